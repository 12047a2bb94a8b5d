package swapcheck_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

// getSwapError is stale state after a small release.
func getSwapError(event loadEvent) float32 {
	return map[bool]float32{true: 0.001}[event.kind == kindSwap]
}

// getRoundingError makes every load of a version differ from the others.
func getRoundingError(event loadEvent) float32 {
	return float32(event.workerIndex)*1e-4 + float32(event.kind)*1e-5 + float32(event.loadIndex)*1e-6
}

func (s *simulation) countRandomSwaps() (count int) {
	for _, event := range s.loads {
		if event.kind == kindStart && event.hasRandomSwap {
			count++
		}
	}
	return count
}

func TestStaleSwapWithinTheToleranceNeverServesWithoutAReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, assigned := range [][]int{{0, 1, 2, 5}, {0, 1, 2, 3, 4, 5, 6, 7, 8}} {
		for suffix, expectedBan := range map[string]string{swapDifferenceSuffix: "differed from an ordinary load", swapErrorSuffix: "failed, so no swap can be confirmed: a crash"} {
			s := newSettledSimulation(t, 9, setResult(kindStart, "v2", correctResult+suffix))
			s.getLogprobError = getSwapError
			s.stageVersion("v2", assigned...)
			for tick := range 10 * startTime / tickInterval {
				if s.runTick(); tick == 2*startTime/tickInterval {
					s.commitTarget()
				}
				for _, worker := range s.workers {
					if worker.getServedResult("v2") != "" {
						require.Equal(t, kindStart, worker.machine.ListEngines()[0].Load.GetKind(), worker.name)
					}
				}
			}
			require.Contains(t, s.getRecord().GetBanReason(), expectedBan)
			s.requireCorrectWorkers("v2", 9)
		}
	}
}

func TestScopeWhoseStartsVaryPaysOneFurtherStartOnce(t *testing.T) {
	s := newSimulation(t, 9, nil)
	s.getLogprobError = getRoundingError
	s.settle()
	s.stageVersion("v2", 0, 1, 5)
	s.runFor(swapTime + messageDelay)
	require.Equal(t, swapcheck.ConfirmationByStart, s.job.GetConfirmation(s.desired, scope, s.desired.GetTarget().GetDigest()))
	s.runFor(2*startTime + swapTime + messageDelay)
	s.requireCorrectWorkers("v2", 3)
	s.commitTarget()
	s.settle()
	s.stageVersion("v3", 0, 1, 5)
	s.runFor(swapTime + startTime + 2*messageDelay)
	s.requireCorrectWorkers("v3", 3)
	require.Equal(t, swapcheck.ConfirmerCount, s.countRandomSwaps())
	require.Equal(t, swapcheck.ConfirmerCount, s.countLoads(kindStart, "v2"))
	require.Empty(t, s.getRecord().GetBanReason())
}

func TestExactSwapsAndReferencesNeedNoFurtherStart(t *testing.T) {
	for workerCount, getLogprobError := range map[int]func(loadEvent) float32{9: nil, 20: getRoundingError} {
		s := newSimulation(t, workerCount, nil)
		s.getLogprobError = getLogprobError
		s.settle()
		s.stageVersion("v2", 0, 1, 5)
		s.runFor(swapTime + startTime + 2*messageDelay)
		s.requireCorrectWorkers("v2", 3)
		require.Zero(t, s.countRandomSwaps())
	}
}
