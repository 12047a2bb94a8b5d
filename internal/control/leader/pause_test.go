package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestAPausedRolloutKeepsItsCohortsAndCapacityAcrossALeaderChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, command := range []string{`resume_rollout {}`, undo} {
		f := newLoadedFleet(t, newLoadOptions(0.65, 0))
		f.execute(startV2)
		f.runUntilMoved(0.2)
		f.execute(`pause_rollout {}`)
		f.runFor(time.Second)
		lagging := controlapi.GetLaggingCohorts(f.GetState().GetDesiredState())
		f.electLeader()
		f.runFor(5 * time.Minute)
		require.False(t, lagging.IsEmpty())
		require.Equal(t, lagging, controlapi.GetLaggingCohorts(f.GetState().GetDesiredState()))
		require.Equal(t, "committed", f.getRolloutState())
		require.Contains(t, f.getStatus().GetRollout().GetReason(), "gulmora rollout resume")
		require.Greater(t, f.countWorkers("v1"), len(f.workers)/2)
		f.runRollout(command)
		f.requireNoQueueing()
	}
}

func TestAPauseBeforeTheFirstWaveSuspendsTheDeadline(t *testing.T) {
	f := newFleet(t, true)
	f.sites[0].setReadyWorkerCount(0)
	f.execute(`start_rollout {version: "v2" options {deadline {seconds: 10}}}`)
	f.execute(`pause_rollout {}`)
	f.sites[0].setReadyWorkerCount(workersPerSite)
	f.execute(`start_rollout {version: "v2" options {deadline {seconds: 10}}}`)
	f.runFor(30 * time.Second)
	require.Equal(t, "staging", f.getRolloutState())
	f.execute(`resume_rollout {}`)
	require.Less(t, f.runUntilState("active"), 2*time.Second)
}

func TestAPausedBakeDoesNotPassButStillRollsBack(t *testing.T) {
	outcomes := slices.Repeat(servedOutcome, 20)
	f := startBakingFleet(t, `bake {seconds: 5}`, &outcomes)
	f.execute(`pause_rollout {}`)
	f.runFor(20 * time.Second)
	require.True(t, f.GetState().IsBakePending())
	outcomes = slices.Repeat(failedOutcome, 20)
	f.runUntilState("active")
	require.Equal(t, "v1", f.getStatus().GetVersion())
}
