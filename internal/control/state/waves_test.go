package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// commitWave leaves the deferred cohorts at their epochs.
func (m *machine) commitWave(deferred ...core.Cohort) error {
	digest := formatDigest(controlapi.GetIncomingVersion(m.GetDesiredState()).GetName())
	for _, site := range siteNames {
		m.renew(site+"1", "cluster_version: 3 capacity {verified_slots: 100 digest: "+digest+"}")
	}
	var cohorts core.CohortSet
	for _, cohort := range deferred {
		cohorts.Add(cohort)
	}
	commit := m.NewCommit()
	commit.DeferredCohorts = cohorts.Encode()
	return m.applyEntry(&controlv1.Entry{Operation: &controlv1.Entry_Commit{Commit: commit}})
}

func (m *machine) runWave(deferred ...core.Cohort) {
	m.t.Helper()
	require.NoError(m.t, m.commitWave(deferred...))
	require.NoError(m.t, m.apply("activate {epoch: %d wave_index: %d}", m.GetDesiredState().GetEpoch(), m.GetDesiredState().GetWaveIndex()))
}

func (m *machine) requireLagging(epoch uint64, version string, cohorts ...core.Cohort) {
	m.t.Helper()
	groups := m.GetDesiredState().GetLaggingGroups()
	require.Len(m.t, groups, 1)
	require.Equal(m.t, epoch, groups[0].GetEpoch())
	require.Equal(m.t, version, groups[0].GetVersion().GetName())
	require.Equal(m.t, cohorts, slices.Collect(core.DecodeCohortSet(groups[0].GetCohorts()).All()))
}

// newSplitMachine has cohorts 1 and 2 at v1, and the others at v2.
func newSplitMachine(t *testing.T, options string) *machine {
	m := newMachine(t)
	m.rollOut("v1")
	require.NoError(t, m.execute(`start_rollout {version: "v2" options {%s}}`, options))
	m.runWave(1, 2)
	m.requireLagging(1, "v1", 1, 2)
	return m
}

func TestUndoBetweenWavesCommitsAHigherEpochForAllCohorts(t *testing.T) {
	m := newSplitMachine(t, "")
	require.ErrorContains(t, m.execute(`undo_rollout {version: "v3"}`), "rollout undo --to v1")
	require.NoError(t, m.execute("undo_rollout {}"))
	require.ErrorContains(t, m.commitWave(2, 3), "defers cohorts of epoch 1")
	m.runWave(3)
	m.requireCurrent(3, "v1")
	m.requireLagging(2, "v2", 3)
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ABORTED, m.ListRollouts()[1].GetState())
	require.NoError(t, m.execute("undo_rollout {}"))
	require.Nil(t, m.GetStagingRollout())
}

func TestThirdVersionWaitsForTheLastWave(t *testing.T) {
	m := newSplitMachine(t, "")
	m.stage("v3")
	require.Error(t, m.commit())
	m.runWave()
	m.requireCurrent(2, "v2")
	m.runWave()
	m.requireCurrent(3, "v3")
}

func TestBakeHoldsTheSecondWave(t *testing.T) {
	m := newSplitMachine(t, "bake {seconds: 60}")
	rolloutID := m.GetBakingRollout().GetId()
	require.ErrorContains(t, m.commitWave(), "has not passed its bake")
	require.NoError(t, m.execute("promote_rollout {}"))
	require.ErrorContains(t, m.commitWave(), "has not passed its bake")

	require.NoError(t, m.apply(`end_bake {rollout_id: %d reason: "errors"}`, rolloutID))
	require.Equal(t, "v1", m.GetStagingRollout().GetVersion())
	require.NoError(t, m.execute("abort_rollout {}"))
	require.ErrorContains(t, m.commitWave(), "has not passed its bake")
	require.Equal(t, "v1", controlapi.AdvanceEpochRecord(nil, m.GetDesiredState(), "").GetVersion().GetName())

	require.ErrorContains(t, m.apply("end_bake {rollout_id: %d passed: true}", rolloutID), "is paused")
	require.NoError(t, m.execute("resume_rollout {}"))
	require.NoError(t, m.apply("end_bake {rollout_id: %d passed: true}", rolloutID))
	m.runWave()
	require.Equal(t, controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, m.FindRollout(rolloutID).GetState())
	require.Equal(t, "v2", controlapi.AdvanceEpochRecord(nil, m.GetDesiredState(), "").GetVersion().GetName())
}

// recoverInPlace runs an override that loses no entry.
func (m *machine) recoverInPlace() {
	m.index++
	m.BeginRecovery(m.index, nil)
	for _, site := range siteNames {
		m.renew(site+"1", "epoch_record {highest_epoch: 3}")
		m.renew(site+"2", "epoch_record {highest_epoch: 3}")
	}
	require.NoError(m.t, m.apply("finish_recovery {recovery_index: %d}", m.GetRecoveryIndex()))
}

func TestRecoveryBetweenWavesKeepsEachCohortsVersion(t *testing.T) {
	m := newSplitMachine(t, "bake {seconds: 60}")
	m.recoverInPlace()
	m.requireLagging(4, "v1", 1, 2)
	m.requireCurrent(5, "v2")
	require.True(t, m.IsBakePending())
}

func TestRecoveryRestartsABakeOfAllCohorts(t *testing.T) {
	for _, hasFailed := range []bool{false, true} {
		m := newMachine(t)
		m.rollOut("v1")
		require.NoError(t, m.execute(`start_rollout {version: "v2" options {bake {seconds: 60}}}`))
		m.runWave()
		if hasFailed {
			require.NoError(t, m.apply(`end_bake {rollout_id: %d reason: "errors"}`, m.GetBakingRollout().GetId()))
		}
		m.recoverInPlace()
		if !hasFailed {
			require.True(t, m.IsBakePending())
			require.EqualValues(t, 1, m.GetDesiredState().GetPreviousEpoch())
			require.NoError(t, m.apply(`end_bake {rollout_id: %d reason: "errors"}`, m.GetBakingRollout().GetId()))
		}
		require.Equal(t, "v1", m.GetStagingRollout().GetVersion())
		m.runWave()
		m.requireCurrent(5, "v1")
	}
}

func TestAssignmentsOfAnAbortedRolloutDoNotApplyToTheNext(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.stage("v2")
	const assign = `assign_workers {rollout_id: %d changes {key: "a-worker" value: "v2"}}`
	require.NoError(t, m.apply(assign, m.GetLatestRollout().GetId()))
	require.NoError(t, m.execute("abort_rollout {}"))
	require.ErrorContains(t, m.apply(assign, m.GetLatestRollout().GetId()), "the one in progress is 0")
	m.stage("v2")
	require.Equal(t, "v1", controlapi.GetResidentVersion(m.GetDesiredState(), "a-worker").GetName())
}

func TestSiteWithoutAssignmentsLearnsThatTheFleetHasSome(t *testing.T) {
	m := newMachine(t)
	m.rollOut("v1")
	m.stage("v2")
	require.False(t, m.NewDesiredState("b", 0).GetFleetHasAssignments())
	require.NoError(t, m.apply(`assign_workers {rollout_id: %d changes {key: "a-worker" value: "v2"}}`, m.GetLatestRollout().GetId()))
	require.Empty(t, m.NewDesiredState("b", 0).GetAssignments())
	require.True(t, m.NewDesiredState("b", 0).GetFleetHasAssignments())
}

// newRollbackMachine has cohort 3 at v2, and the others back at v1.
func newRollbackMachine(t *testing.T) *machine {
	m := newSplitMachine(t, "")
	require.NoError(t, m.execute("undo_rollout {}"))
	m.runWave(3)
	return m
}

func TestUndoLeavesAVersionThatWasStartedDuringItsRollback(t *testing.T) {
	m := newRollbackMachine(t)
	require.NoError(t, m.execute(`start_rollout {version: "v2" options {force: true}}`))
	m.runWave()
	m.requireCurrent(4, "v2")
	require.NoError(t, m.execute("undo_rollout {}"))
	require.Equal(t, "v1", m.GetStagingRollout().GetVersion())
}

func TestStartDuringARollbackKeepsItsBake(t *testing.T) {
	m := newRollbackMachine(t)
	require.NoError(t, m.execute(`start_rollout {version: "v2" options {force: true bake {seconds: 60}}}`))
	require.Equal(t, "v1", controlapi.GetIncomingVersion(m.NewDesiredState("a", 0)).GetName())
	m.runWave()
	m.requireCurrent(3, "v1")
	m.runWave(1, 2)
	require.True(t, m.IsBakePending())
}

func TestStagingThePreviousVersionDoesNotReverseTheWaves(t *testing.T) {
	for _, m := range []*machine{newSplitMachine(t, ""), newRollbackMachine(t)} {
		epoch, current, previous := m.GetDesiredState().GetEpoch(), m.GetDesiredState().GetCurrent().GetName(), m.GetDesiredState().GetPrevious().GetName()
		require.NoError(t, m.execute("start_rollout {version: %q options {force: true stage_only: true}}", previous))
		m.runWave()
		m.requireCurrent(epoch, current)
		require.ErrorContains(t, m.CheckWave(), "is not promoted")
	}
}

func TestPromotionOfThePreviousVersionReversesARollback(t *testing.T) {
	m := newRollbackMachine(t)
	require.NoError(t, m.execute(`start_rollout {version: "v2" options {force: true stage_only: true}}`))
	require.NoError(t, m.execute("promote_rollout {}"))
	m.runWave()
	m.requireCurrent(4, "v2")
}

func TestEpochRecordOmitsAVersionWhoseBakeFailed(t *testing.T) {
	m := newSplitMachine(t, "bake {seconds: 60}")
	require.NoError(t, m.apply(`end_bake {rollout_id: %d reason: "errors"}`, m.GetBakingRollout().GetId()))
	require.Equal(t, "v1", controlapi.AdvanceEpochRecord(nil, m.GetDesiredState(), "").GetVersion().GetName())
}

func TestRecoveryBetweenWavesKeepsAStagingRollback(t *testing.T) {
	m := newSplitMachine(t, "")
	require.NoError(t, m.execute("undo_rollout {options {accept_shedding: true}}"))
	m.recoverInPlace()
	require.True(t, m.GetStagingRollout().GetOptions().GetAcceptShedding())
	require.Same(t, m.GetStagingRollout(), m.FindRollout(m.GetStagingRollout().GetId()))
	m.runWave()
	m.requireCurrent(6, "v1")
}

func TestReleaseCountsOnlyForItsWave(t *testing.T) {
	m := newSplitMachine(t, "")
	require.NoError(t, m.commitWave())
	require.NoError(t, m.apply("begin_early_activation {epoch: 2 wave_index: 1}"))
	for _, waveIndex := range []string{"0", "1"} {
		require.ErrorContains(t, m.apply("activate {epoch: 2 wave_index: 1 early: true}"), "has not released")
		for _, site := range siteNames {
			m.renew(site+"1", "cluster_version: 3 released_below_epoch: 2 released_wave_index: "+waveIndex)
		}
	}
	require.NoError(t, m.apply("activate {epoch: 2 wave_index: 1 early: true}"))
}
