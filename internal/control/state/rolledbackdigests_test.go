package state_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func (m *machine) requireRolledBackDigests(versions ...string) {
	m.t.Helper()
	var expected, actual []string
	for _, version := range versions {
		expected = append(expected, formatDigest(version))
	}
	for _, digest := range m.NewDesiredState("a", 0).GetRolledBackDigests() {
		actual = append(actual, strconv.Quote(string(digest)))
	}
	require.Equal(m.t, expected, actual)
}

func (m *machine) rollBackTo(version string) {
	require.NoError(m.t, m.execute("undo_rollout {version: %q}", version))
	m.reportAllSites()
	m.commitAndActivate()
}

func TestDesiredStateNamesTheVersionsThatRollbacksReplaced(t *testing.T) {
	m := newMachine(t)
	for _, version := range []string{"v1", "v2", "v3"} {
		m.rollOut(version)
		m.requireRolledBackDigests()
	}
	m.rollBackTo("v1")
	m.requireRolledBackDigests("v3")
	m.rollOut("v2")
	m.requireRolledBackDigests("v3")
	m.rollBackTo("v1")
	m.requireRolledBackDigests("v2", "v3")
	m.rollBackTo("v3")
	m.requireRolledBackDigests("v1", "v2")
}

func TestStagingRollbackNamesTheCurrentVersionUntilItIsAborted(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	require.NoError(t, m.execute("undo_rollout {}"))
	m.requireRolledBackDigests("v2")
	require.NoError(t, m.execute("abort_rollout {}"))
	m.requireRolledBackDigests()
}

func TestRolloutOfThePreviousVersionIsNoRollback(t *testing.T) {
	m := newMachine(t)
	for _, version := range []string{"v1", "v2", "v1"} {
		m.rollOut(version)
	}
	m.requireRolledBackDigests()
}

func TestContentThatServesAgainUnderAnotherNameIsNotRolledBack(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.rollOut("v2")
	m.rollBackTo("v1")
	require.NoError(t, m.execute(`register_version {version {name: "retry" digest: %s}}`, formatDigest("v2")))
	require.NoError(t, m.execute(`start_rollout {version: "retry" options {force: true}}`))
	for _, site := range siteNames {
		m.renew(site+"1", "capacity {verified_slots: 100 digest: "+formatDigest("v2")+"}")
	}
	m.commitAndActivate()
	m.requireRolledBackDigests()
}
