package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newCommittedMachine returns a machine in the cutover from v1 to v2.
func newCommittedMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	m.stage("v2")
	require.NoError(t, m.commit())
	return m
}

func TestNextCommitWaitsForActivation(t *testing.T) {
	m := newCommittedMachine(t)
	require.Equal(t, 10*time.Second, m.GetFenceDelay())
	m.stage("v3")
	require.ErrorContains(t, m.commit(), "not active yet")
	require.NoError(t, m.apply("activate {epoch: 2}"))
	require.ErrorContains(t, m.apply("commit {rollout_id: %d epoch: 2}", m.GetLatestRollout().GetId()), "expected 3")
	require.NoError(t, m.commit())
	require.Error(t, m.apply("activate {epoch: 2}"))
}

func TestFirstOfAbortAndCommitWins(t *testing.T) {
	m := newCommittedMachine(t)
	require.ErrorContains(t, m.execute("abort_rollout {}"), "already committed as epoch 2")
	require.NoError(t, m.apply("activate {epoch: 2}"))
	m.stage("v3")
	require.NoError(t, m.execute("abort_rollout {}"))
	require.ErrorContains(t, m.commit(), "not staging")
	require.Equal(t, "aborted by alice", m.GetLatestRollout().GetReason())
	m.requireCurrent(2, "v2")
}

func TestEarlyActivationNeedsEveryHolderReleasedOrExpired(t *testing.T) {
	m := newCommittedMachine(t)
	require.Error(t, m.apply("activate {epoch: 2 early: true}"))
	require.NoError(t, m.apply("begin_early_activation {epoch: 2}"))
	m.renew("a1", "released_below_epoch: 2")
	m.renew("a2", "")
	m.renew("b1", "relinquished: true")
	m.renew("c1", "released_below_epoch: 1")
	require.ErrorContains(t, m.apply("activate {epoch: 2 early: true}"), "has not released")
	m.expire("c1")
	require.NoError(t, m.apply("activate {epoch: 2 early: true}"))
	require.Error(t, m.apply("cancel_early_activation {epoch: 2}"))
	require.True(t, m.GetLatestRollout().GetReleasedEarly())
}

func TestReleaseCountsOnlyForItsAttempt(t *testing.T) {
	m := newCommittedMachine(t)
	require.NoError(t, m.apply("begin_early_activation {epoch: 2}"))
	for _, site := range siteNames {
		m.renew(site+"1", "released_below_epoch: 2")
	}
	require.NoError(t, m.apply("cancel_early_activation {epoch: 2}"))
	require.Error(t, m.apply("activate {epoch: 2 early: true}"))
	require.Error(t, m.apply("begin_early_activation {epoch: 2}"))

	require.NoError(t, m.apply("begin_early_activation {epoch: 2 attempt: 1}"))
	for _, site := range siteNames {
		m.renew(site+"1", "released_below_epoch: 2")
		require.ErrorContains(t, m.apply("activate {epoch: 2 early: true}"), "has not released")
		m.renew(site+"1", "released_below_epoch: 2 release_attempt: 1")
	}
	require.NoError(t, m.apply("activate {epoch: 2 early: true}"))
}

func TestEachCutoverHasThreeAttemptsAtEarlyActivation(t *testing.T) {
	m := newCommittedMachine(t)
	for attempt := range 3 {
		require.NoError(t, m.apply("begin_early_activation {epoch: 2 attempt: %d}", attempt))
		require.NoError(t, m.apply("cancel_early_activation {epoch: 2}"))
	}
	require.ErrorContains(t, m.apply("begin_early_activation {epoch: 2 attempt: 3}"), "does not allow attempt 3")
	require.NoError(t, m.apply("activate {epoch: 2}"))
	m.stage("v3")
	require.NoError(t, m.commit())
	require.NoError(t, m.apply("begin_early_activation {epoch: 3}"))
}

func TestRecoveryCommitsNewestVersionAboveEveryReportedEpoch(t *testing.T) {
	m := newCommittedMachine(t)
	m.stage("v3")
	require.NoError(t, m.execute(`drain_node {name: "b2" drained: true}`))
	m.index += 1000
	m.BeginRecovery(m.index, nil)
	finish := fmt.Sprintf("finish_recovery {recovery_index: %d}", m.index)
	require.Nil(t, m.NewDesiredState("a", 0))
	require.ErrorContains(t, m.execute(`start_rollout {version: "v1"}`), "recovering")

	require.NoError(t, m.execute(`drain_site {name: "c" drained: true}`))
	m.renew("added-after-backup", fmt.Sprintf("epoch_record {highest_epoch: 8 epoch: 7 %s}", formatVersion("v7")))
	for _, router := range []string{"a1", "a2", "b1"} {
		m.renew(router, fmt.Sprintf("epoch_record {highest_epoch: 7 epoch: 6 %s}", formatVersion("v6")))
	}
	require.NoError(t, m.apply(`renew_leases {renewals {router: "b2" seen_index: 5 epoch_record {}}}`))
	require.ErrorContains(t, m.apply("%s", finish), "[b2]")
	require.Empty(t, m.ListHolders())

	m.renew("b2", "epoch_record {}")
	require.NoError(t, m.apply("%s", finish))
	m.requireCurrent(9, "v7")
	require.ErrorContains(t, m.execute("undo_rollout {}"), "follows an override")
	require.Nil(t, m.GetDesiredState().GetTarget())
	require.Len(t, m.NewDesiredState("a", 0).GetRegistry().GetVersions(), 4)
}
