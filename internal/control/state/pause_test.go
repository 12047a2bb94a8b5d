package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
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
