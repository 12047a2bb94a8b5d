package state

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// NewEpochRecord returns what this state knows that a recovery must not lose.
func (s *State) NewEpochRecord() *controlv1.EpochRecord {
	if s.IsRecovering() {
		return s.GetRecovery().GetEpochRecord()
	}
	return controlapi.AdvanceEpochRecord(nil, s.NewDesiredState("", 0), "")
}

// copyOpenRollouts gives desired the rollouts that a recovery resumes.
func (s *State) copyOpenRollouts(desired *controlv1.DesiredState) {
	desired.UnfinishedRollout = copyWithoutProgress(s.GetUnfinishedRollout())
	if staging := s.GetStagingRollout(); IsRollback(staging) {
		desired.StagingRollback = copyWithoutProgress(staging)
	}
}

// copyWithoutProgress keeps the decisions of operators and bakes, which change rarely.
func copyWithoutProgress(rollout *controlv1.Rollout) *controlv1.Rollout {
	if rollout == nil {
		return nil
	}
	copied := proto.CloneOf(rollout)
	copied.Started, copied.Committed, copied.BakeStarted = nil, nil, nil
	copied.Shares, copied.BakeEvidence, copied.Waves, copied.ReleasedEarly = nil, nil, nil, false
	return copied
}

// restoreServingState gives each cohort and each worker the version that it last
// had, under new epochs, and resumes the rollouts that were in progress.
func (t transition) restoreServingState(finish *controlv1.FinishRecovery) error {
	serving := finish.GetServing()
	if err := t.bindVersions(serving.GetPrevious(), serving.GetCurrent(), serving.GetRollbackTarget()); err != nil {
		return err
	}
	assignments := maps.Clone(t.desired.GetAssignments())
	t.abortUnservedRollouts(serving)
	t.restoreWithdrawals(serving)
	interrupted := t.GetUnfinishedRollout()
	if serving.GetIsPreviousRolledBack() {
		t.restoreLostRollback(serving, finish.GetRecoveryIndex())
	}
	rollout := t.appendRollout(serving.GetCurrent().GetName())
	rollout.Kind = controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY
	if unfinished := serving.GetUnfinishedRollout(); unfinished != nil {
		// It keeps its kind, so that commands such as an undo mean what they did before the loss.
		proto.Merge(rollout, unfinished)
		rollout.Id, rollout.State, rollout.Epoch = t.index, controlv1.RolloutState_ROLLOUT_STATE_STAGING, 0
		rollout.Recovered = true
		t.linkResumedRollout(rollout, unfinished, interrupted)
	}
	t.desired.PreviousEpoch, t.desired.Previous, t.desired.LaggingGroups = serving.GetPreviousEpoch(), serving.GetPrevious(), nil
	if lagging := core.DecodeCohortSet(serving.GetLaggingCohorts()); !lagging.IsEmpty() {
		t.resumeWaves(lagging)
	}
	t.commitVersion(rollout, serving.GetCurrent())
	t.desired.SiteBandwidthLimit = rollout.GetOptions().GetSiteBandwidthLimit()
	t.endWave(false)
	if rollback := serving.GetStagingRollback(); rollback != nil {
		// This entry starts two rollouts, whose IDs must differ.
		rollout.Id = finish.GetRecoveryIndex()
		if err := t.stageRollbackAgain(rollback); err != nil {
			return err
		}
	}
	t.restoreAssignments(assignments, finish.GetAssignments())
	return nil
}

// restoreLostRollback adds the last rollback and the rollout that it withdrew to a history
// that lacks them, so that a repeated command cannot start the withdrawn version.
func (t transition) restoreLostRollback(serving *controlv1.ServingState, recoveryIndex uint64) {
	// A recovery skips many log indexes, so no rollout has these IDs.
	for _, lost := range []*controlv1.Rollout{
		{Id: recoveryIndex - 2, Kind: controlv1.RolloutKind_ROLLOUT_KIND_ROLLOUT, Version: serving.GetPrevious().GetName(), Epoch: serving.GetPreviousEpoch()},
		{Id: recoveryIndex - 1, Kind: controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK, Version: serving.GetCurrent().GetName(), Epoch: serving.GetPosition().GetEpoch()},
	} {
		if lost.GetEpoch() > t.desired.GetEpoch() {
			t.supersedeUnfinishedRollout(lost)
			lost.State, lost.Reason, lost.Started = controlv1.RolloutState_ROLLOUT_STATE_ACTIVE, "known only from an epoch record", t.action
			t.snapshot.Rollouts = append(t.snapshot.Rollouts, lost)
		}
	}
}

// bindVersions registers the versions that clients were getting. It replaces other
// content of the same name, which only a group that lost its log can have accepted.
func (t transition) bindVersions(versions ...*controlv1.Version) error {
	return t.editRegistry(func(registry *controlv1.Registry) error {
		for _, version := range versions {
			if version == nil {
				continue
			}
			registry.Versions = slices.DeleteFunc(registry.Versions, func(registered *controlv1.Version) bool {
				return registered.GetName() == version.GetName() && !proto.Equal(registered, version)
			})
			insertVersion(registry, version)
		}
		return nil
	})
}

// restoreAssignments prefers a worker's own record to the surviving state, so that no worker reloads.
func (t transition) restoreAssignments(surviving, reported map[string]string) {
	t.desired.Assignments = map[string]string{}
	maps.Copy(t.desired.Assignments, surviving)
	maps.Copy(t.desired.Assignments, reported)
	t.dropEndedAssignments()
}

// selectNewerServingState returns known unless reported is valid and newer.
func selectNewerServingState(known, reported *controlv1.ServingState) *controlv1.ServingState {
	for _, version := range []*controlv1.Version{reported.GetPrevious(), reported.GetRollbackTarget()} {
		if validateVersion(cmp.Or(version, reported.GetCurrent())) != nil {
			return known
		}
	}
	if validateVersion(reported.GetCurrent()) != nil || known != nil && controlapi.ComparePositions(reported.GetPosition(), known.GetPosition()) <= 0 {
		return known
	}
	return reported
}
