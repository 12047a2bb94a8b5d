package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
)

func TestOnlyResumeEndsThePauseOfARollout(t *testing.T) {
	m := newSplitMachine(t, "")
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.execute(`start_rollout {version: "v2"}`))
	require.ErrorContains(t, m.execute("promote_rollout {urgent: true}"), "is paused")
	require.ErrorContains(t, m.commitWave(), "is paused")
	require.NoError(t, m.execute("resume_rollout {}"))
	require.NoError(t, m.commitWave())
	require.ErrorContains(t, m.execute("pause_rollout {}"), "last wave to v2 is already committed")
}

func TestUndoContinuesAPausedRollback(t *testing.T) {
	m := newRollbackMachine(t)
	require.NoError(t, m.execute("pause_rollout {}"))
	require.ErrorContains(t, m.commitWave(), "the rollback to v1 is paused")
	require.NoError(t, m.execute("undo_rollout {}"))
	m.runWave()
	require.ErrorContains(t, m.execute("pause_rollout {}"), "no rollout is in progress")
}

func TestUrgentStartDoesNotEndAPausedBake(t *testing.T) {
	m := newSplitMachine(t, bakeOption)
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.execute(`start_rollout {version: "v2"}`))
	for _, command := range []string{"start_rollout", "undo_rollout"} {
		require.ErrorContains(t, m.execute(`%s {version: "v2" options {urgent: true}}`, command), "is paused")
		require.True(t, m.IsBakePending())
	}
	require.NoError(t, m.execute("resume_rollout {}"))
	require.NoError(t, m.execute(`start_rollout {version: "v2" options {urgent: true}}`))
	require.False(t, m.IsBakePending())
}

func TestPauseDuringTheLastWaveAppliesToTheQueuedRollout(t *testing.T) {
	m := newQueuedMachine(t, "", "")
	require.NoError(t, m.commitWave())
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.execute("resume_rollout {}"))
	require.Nil(t, m.GetQueuedRollout().GetPaused())
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.apply("activate {epoch: 2 wave_index: 1}"))
	require.ErrorContains(t, m.commitWave(), "the rollout to v3 is paused")
	require.NoError(t, m.execute("resume_rollout {}"))
	m.runWave()
	m.requireCurrent(3, "v3")
}

func TestFailedBakeEndsThePauseOfAQueuedRolloutOfThePreviousVersion(t *testing.T) {
	m := newSplitMachine(t, bakeOption)
	m.setClusterVersion(core.ClusterVersion5)
	bakingID := m.GetUnfinishedRollout().GetId()
	require.NoError(t, m.apply("end_bake {rollout_id: %d passed: true}", bakingID))
	require.NoError(t, m.execute(`start_rollout {version: "v1" options {stage_only: true}}`))
	require.NoError(t, m.commitWave())
	require.NoError(t, m.execute("pause_rollout {}"))
	require.NoError(t, m.apply(`end_bake {rollout_id: %d reason: "errors"}`, bakingID))
	require.True(t, state.IsRollback(m.GetStagingRollout()))
	require.Nil(t, m.GetStagingRollout().GetPaused())
}
