package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newRolledBackMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	require.NoError(t, m.execute("undo_rollout {}"))
	m.reportAllSites()
	m.commitAndActivate()
	return m
}

func TestRolledBackVersionStartsOnlyWithForce(t *testing.T) {
	m := newRolledBackMachine(t)
	require.ErrorContains(t, m.execute(`start_rollout {version: "v2"}`), "version v2 was rolled back to v1 by alice")
	require.ErrorContains(t, m.execute(`start_rollout {version: "v2" options {stage_only: true}}`), "--force")
	require.NoError(t, m.execute(`start_rollout {version: "v1"}`))
	m.rollOut("v3")
	require.ErrorContains(t, m.execute(`start_rollout {version: "v2"}`), "--force", "after a later release")

	require.NoError(t, m.execute(`start_rollout {version: "v2" options {force: true}}`))
	require.NoError(t, m.execute(`start_rollout {version: "v2"}`), "a retry follows the forced rollout")
	require.NoError(t, m.execute(`abort_rollout {}`))
	require.ErrorContains(t, m.execute(`start_rollout {version: "v2"}`), "--force", "after the forced rollout was aborted")

	require.NoError(t, m.execute(`start_rollout {version: "v2" options {force: true}}`))
	m.reportAllSites()
	m.commitAndActivate()
	m.rollOut("v3")
	m.rollOut("v2")
	m.requireCurrent(7, "v2")
}

func TestRolledBackContentIsRefusedUnderAnotherName(t *testing.T) {
	m := newRolledBackMachine(t)
	m.rollOut("v3")
	require.NoError(t, m.execute(`remove_version {name: "v2"}`))
	require.NoError(t, m.execute(`register_version {version {name: "retry" digest: %s}}`, formatDigest("v2")))
	require.ErrorContains(t, m.execute(`start_rollout {version: "retry"}`), "retry has the same content as v2, which was rolled back")
}

func TestVersionWithdrawnWhileStagingStartsOnlyWithForce(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	m.stage("v3")
	require.NoError(t, m.execute(`abort_rollout {}`))
	m.stage("v3")
	require.NoError(t, m.execute(`undo_rollout {version: "v1"}`))
	m.reportAllSites()
	m.commitAndActivate()
	for _, version := range []string{"v2", "v3"} {
		require.ErrorContains(t, m.execute(`start_rollout {version: %q}`, version), "was rolled back to v1")
	}
}
