package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

const bakeOption = "bake {seconds: 60}"

// newQueuedMachine has v3 queued behind the waves of v2.
func newQueuedMachine(t *testing.T, runningOptions, queuedOptions string) *machine {
	m := newSplitMachine(t, runningOptions)
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.execute(`start_rollout {version: "v3" options {%s}}`, queuedOptions))
	require.Equal(t, "v3", m.GetQueuedRollout().GetVersion())
	return m
}

func TestRollbackOfTheRunningRolloutDoesNotWithdrawTheQueuedOne(t *testing.T) {
	for name, rollBack := range map[string]func(*machine) error{
		"undo": func(m *machine) error { return m.execute("undo_rollout {}") },
		"failed bake": func(m *machine) error {
			return m.apply(`end_bake {rollout_id: %d reason: "errors"}`, m.GetUnfinishedRollout().GetId())
		},
	} {
		m := newQueuedMachine(t, bakeOption, "stage_only: true")
		require.NoError(t, rollBack(m), name)
		m.runWave()
		m.requireCurrent(3, "v1")
		require.ErrorContains(t, m.execute(`start_rollout {version: "v2"}`), "was rolled back", name)
		require.NoError(t, m.execute(`start_rollout {version: "v3"}`), name)
	}
}

func TestRepeatedUndoKeepsTheVersionThatIsQueuedBehindTheRollback(t *testing.T) {
	m := newSplitMachine(t, "")
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.execute("undo_rollout {}"))
	m.runWave(3)
	require.NoError(t, m.execute(`start_rollout {version: "v3"}`))
	require.NoError(t, m.execute("undo_rollout {options {accept_shedding: true}}"))
	require.True(t, m.GetUnfinishedRollout().GetOptions().GetAcceptShedding())
	require.Equal(t, "v3", m.GetQueuedRollout().GetVersion())
}

func TestCommandsForAQueuedRollbackAlsoApplyToTheRunningOne(t *testing.T) {
	m := newSplitMachine(t, "")
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.execute("undo_rollout {}"))
	m.runWave(3)
	for _, command := range []string{`undo_rollout {version: "v3"}`, "undo_rollout {options {accept_shedding: true}}"} {
		require.NoError(t, m.execute("pause_rollout {}"))
		require.ErrorContains(t, m.execute("promote_rollout {urgent: true}"), "is paused")
		require.NoError(t, m.execute("%s", command))
		require.Nil(t, m.GetUnfinishedRollout().GetPaused(), command)
		require.Equal(t, "v3", m.GetQueuedRollout().GetVersion())
	}
	require.True(t, m.GetUnfinishedRollout().GetOptions().GetAcceptShedding())
	require.NoError(t, m.execute("promote_rollout {urgent: true}"))
	require.True(t, m.GetUnfinishedRollout().GetOptions().GetUrgent())
	require.True(t, m.GetQueuedRollout().GetOptions().GetUrgent())
}

func TestPromotionAppliesToTheRunningRolloutIfItHasAnEffectThere(t *testing.T) {
	m := newQueuedMachine(t, bakeOption, "stage_only: true")
	require.NoError(t, m.execute("promote_rollout {overdue_bake_rollout_id: %d}", m.GetUnfinishedRollout().GetId()))
	require.True(t, m.GetUnfinishedRollout().GetBakeWaived())
	require.NoError(t, m.execute("promote_rollout {accept_shedding: true}"))
	require.True(t, m.GetUnfinishedRollout().GetOptions().GetAcceptShedding())
	require.Nil(t, m.GetQueuedRollout().GetPromoted())

	require.NoError(t, m.execute("promote_rollout {}"))
	require.NotNil(t, m.GetQueuedRollout().GetPromoted())
}

func TestSecondAbortIsRefusedWhileTheEarlierRolloutContinues(t *testing.T) {
	m := newQueuedMachine(t, "", "")
	require.NoError(t, m.execute("abort_rollout {}"))
	require.Nil(t, m.GetUnfinishedRollout().GetPaused())
	require.ErrorContains(t, m.execute("abort_rollout {}"), "the rollout of v2 is already committed")
}

func TestAbortOfARollbackPausesTheUndoneRollout(t *testing.T) {
	m := newSplitMachine(t, "")
	m.setClusterVersion(core.ClusterVersion5)
	require.NoError(t, m.execute("undo_rollout {}"))
	require.NoError(t, m.execute("abort_rollout {}"))
	require.ErrorContains(t, m.commitWave(), "is paused")
	require.NoError(t, m.execute("resume_rollout {}"))
	m.runWave()
	m.requireCurrent(2, "v2")
}
