package swapcheck_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// removeWorkers stops the workers with indexes, and removes them from the registry.
func (s *simulation) removeWorkers(indexes ...int) {
	s.editDesired(func(desired *controlv1.DesiredState) {
		for _, index := range indexes {
			s.workers[index].isDown = true
			desired.Registry.Members = slices.DeleteFunc(desired.Registry.Members, func(member *controlv1.Member) bool { return member.GetName() == s.workers[index].name })
		}
	})
}

// meetsGate reports whether the origin's site passes the gate.
func (s *simulation) meetsGate() bool {
	var reports []*controlv1.WorkerReport
	for _, worker := range s.measureFleet().Workers {
		reports = append(reports, worker.Report)
	}
	return controlapi.MeetsGate(controlapi.SumCapacity(s.desired, "site1", reports).GetVerifiedSlots(), controlapi.SumRegisteredSlots(s.desired.GetRegistry(), "site1"))
}

func TestReferenceReturnsToServiceIfItsSiteMeetsTheGateOnlyWithIt(t *testing.T) {
	for result, expectedDelay := range map[string]time.Duration{correctResult: referenceLoadTime, hungResult: 30 * time.Second} {
		s := newSettledSimulation(t, 20, setResult(kindReference, "v2", result))
		s.removeWorkers(5)
		s.workers[6].isDown = true
		s.settle()
		require.Contains(t, s.listReferences(), "worker09", "no rollout needs the gate")

		s.stageVersion("v2", 0)
		s.runFor(expectedDelay - messageDelay)
		require.False(t, s.meetsGate(), "the reference must first confirm the version")
		s.runFor(2 * messageDelay)
		require.True(t, s.meetsGate(), result)
		s.commitTarget()
		s.settle()
		require.True(t, s.meetsGate(), "the site must not get another reference")
	}
}

func TestReferenceStaysIfItsSiteMeetsOrFailsTheGateRegardless(t *testing.T) {
	for _, deadIndexes := range [][]int{{5}, {5, 6}} {
		s := newSettledSimulation(t, 20, nil)
		for _, index := range deadIndexes {
			s.workers[index].isDown = true
		}
		s.stageVersion("v2", 0)
		s.settle()
		require.Contains(t, s.listReferences(), "worker09")
	}
}

func TestLastWorkerOfASiteIsNoReference(t *testing.T) {
	s := newSettledSimulation(t, 20, nil)
	s.removeWorkers(5, 6, 7, 8)
	s.settle()
	require.Equal(t, correctResult, s.workers[firstReference].getServedResult("v1"))
}
