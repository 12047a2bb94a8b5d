package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// reportSamples makes every site report traffic in all cohorts, and *outcomes at epoch 2.
func (f *fleet) reportSamples(outcomes *[]controlv1.AttemptOutcome) {
	for _, s := range f.sites {
		s.sampleReport = func() *controlv1.SiteReport {
			report := s.newStaticReport(workersPerSite)
			report.ActiveStreams = core.CohortCount
			report.Load = &controlv1.LoadReport{CohortStreamCounts: slices.Repeat([]uint32{1}, core.CohortCount)}
			report.EpochSamples = []*controlv1.EpochSamples{
				{Epoch: 1, Identified: &controlv1.SampleTable{Outcomes: slices.Repeat(servedOutcome, 100)}},
				{Epoch: 2, Identified: &controlv1.SampleTable{Outcomes: *outcomes}},
			}
			return report
		}
	}
	f.runFor(5 * time.Second)
}

var (
	servedOutcome = []controlv1.AttemptOutcome{controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED}
	failedOutcome = []controlv1.AttemptOutcome{controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED}
)

func startBakingFleet(t *testing.T, options string, outcomes *[]controlv1.AttemptOutcome) *fleet {
	f := newFleet(t, true)
	f.stepInterval = 50 * time.Millisecond
	f.reportSamples(outcomes)
	f.execute(`start_rollout {version: "v2" options {` + options + `}}`)
	f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetBakeStarted() != nil })
	return f
}

func TestABakeKeepsItsTimeAcrossALeaderChangeAndAClockStep(t *testing.T) {
	f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 20}`, new(slices.Repeat(servedOutcome, 20)))
	f.runFor(8 * time.Second)
	f.now.Wall = f.now.Wall.Add(time.Hour)
	f.electLeader()
	require.InDelta(t, 12.5, f.runUntilState("active").Seconds(), 1)
	require.EqualValues(t, 20, f.getStatus().GetRollout().GetBakeEvidence().GetComparisons()[0].GetSampleCount())
}

func TestANewLeaderRollsBackARegression(t *testing.T) {
	f := startBakingFleet(t, `canary_share: 0.01`, new(slices.Repeat(failedOutcome, 20)))
	f.runFor(time.Second)
	f.electLeader()
	require.Less(t, f.runUntilState("active"), 6*time.Second)
	status := f.getStatus()
	require.Equal(t, []any{"v1", uint64(3)}, []any{status.GetVersion(), status.GetEpoch()})
	rollouts, err := f.GetHistory()
	require.NoError(t, err)
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, rollouts[1].GetState())
	require.Contains(t, rollouts[1].GetReason(), "engine errors (5xx) for 100.0% of 20 sampled clients, against 0.0% of 100")
}

func TestACanaryWithoutClientsBakesAgainAfterTheLastWave(t *testing.T) {
	outcomes := servedOutcome
	f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 10}`, &outcomes)
	f.runFor(14 * time.Second)
	require.Equal(t, controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE, f.getStatus().GetPhase())
	outcomes = slices.Repeat(failedOutcome, 20)
	f.runUntilState("active")
	require.Equal(t, "v1", f.getStatus().GetVersion())
}
