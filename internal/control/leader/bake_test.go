package leader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/controlapi"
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
			var answered []bool
			for _, outcome := range *outcomes {
				answered = append(answered, outcome == servedOutcome[0])
			}
			report.EpochSamples = []*controlv1.EpochSamples{
				{Epoch: 1, Identified: &controlv1.SampleTable{Outcomes: slices.Repeat(servedOutcome, 100)}},
				{Epoch: 2, Identified: &controlv1.SampleTable{Outcomes: *outcomes, Answered: answered}},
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

func TestABakeKeepsItsTimeAcrossARestart(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 60}`, new(slices.Repeat(servedOutcome, 20)))
		f.runFor(20 * time.Second)
		snapshot := consensus.Entry{Position: consensus.Position{Index: 1}, Data: f.foundingSnapshot}
		if hasSnapshot {
			data, err := f.EncodeSnapshot()
			require.NoError(t, err)
			snapshot, f.appliedEntries = consensus.Entry{Position: f.position, Data: data}, nil
		}
		f.runFor(20 * time.Second)
		f.SetLeadership(consensus.Leadership{Term: f.position.Term})
		f.now.Wall, snapshot.AppendedAt = f.now.Wall.Add(time.Hour), f.now.Boot
		require.NoError(t, f.RestoreSnapshot(snapshot))
		for _, entry := range f.appliedEntries {
			entry.AppendedAt = f.now.Boot
			require.NoError(t, f.Apply(entry))
		}
		f.electLeader()
		require.InDelta(t, 20, f.getStatus().GetRollout().GetBakeTimeLeft().AsDuration().Seconds(), 2)
	}
}

func TestAQueuedRolloutNeitherHidesTheBakeNorSpendsItsDeadline(t *testing.T) {
	f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 40}`, new(slices.Repeat(servedOutcome, 20)))
	f.sites[1].getTargetState = func(int) controlv1.VersionState { return fetching }
	f.execute(`start_rollout {version: "v3" options {deadline {seconds: 20}}}`)
	status := f.getStatus()
	require.Equal(t, []string{"v2", "v3"}, []string{status.GetRollout().GetVersion(), status.GetQueuedRollout().GetVersion()})
	require.NotNil(t, status.GetRollout().GetBakeTimeLeft())
	f.runUntil(func(rollout *controlv1.Rollout) bool { return rollout.GetVersion() == "v3" })
	requireAbout(t, 20*time.Second, f.runUntilState("aborted"))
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

// startBakeWithoutEvidence returns a fleet without any traffic, whose bake has outlasted its time.
func startBakeWithoutEvidence(t *testing.T) *fleet {
	f := newFleet(t, true)
	f.stepInterval = 50 * time.Millisecond
	f.execute(`start_rollout {version: "v2" options {canary_share: 0.05 bake {seconds: 5} deadline {seconds: 90}}}`)
	f.runUntilState("stalled")
	f.electLeader()
	f.runFor(30 * time.Second)
	require.Equal(t, "stalled", f.getRolloutState())
	require.Contains(t, f.getStatus().GetRollout().GetReason(), "the bake lacks evidence: only 0 of the required 5")
	require.Equal(t, core.CohortCount-12, controlapi.GetLaggingCohorts(f.GetState().GetDesiredState()).Len())
	return f
}

func TestABakeWithoutEvidenceHoldsUntilEvidenceArrives(t *testing.T) {
	for version, outcome := range map[string][]controlv1.AttemptOutcome{"v1": failedOutcome, "v2": servedOutcome} {
		f := startBakeWithoutEvidence(t)
		f.reportSamples(new(slices.Repeat(outcome, 20)))
		require.Less(t, f.runUntilState("active"), time.Second)
		require.Equal(t, version, f.getStatus().GetVersion())
	}
}

func TestABakeWithoutEvidenceEndsAtAPromotion(t *testing.T) {
	f := startBakeWithoutEvidence(t)
	f.execute(`promote_rollout {}`)
	f.runUntilState("active")
	require.Equal(t, "v2", f.getStatus().GetVersion())
	require.True(t, f.getStatus().GetRollout().GetBakeWaived())
}

func TestABakeWithoutEvidenceRollsBackAtTheDeadline(t *testing.T) {
	f := startBakeWithoutEvidence(t)
	require.InDelta(t, 55, f.runUntilState("active").Seconds(), 2)
	require.Equal(t, "v1", f.getStatus().GetVersion())
	require.Contains(t, f.GetState().ListRollouts()[1].GetReason(), "the deadline of 1m30s passed, and the bake lacked evidence")
}

func TestAPromotionDoesNotShortenABake(t *testing.T) {
	f := startBakingFleet(t, `canary_share: 0.01 bake {seconds: 20}`, new(slices.Repeat(servedOutcome, 20)))
	f.execute(fmt.Sprintf(`promote_rollout {overdue_bake_rollout_id: %d}`, f.getStatus().GetRollout().GetId()))
	require.InDelta(t, 20.5, f.runUntilState("active").Seconds(), 1)
}
