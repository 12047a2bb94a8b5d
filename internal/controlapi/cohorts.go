package controlapi

import (
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsCutoverPending reports whether the committed epoch is not active for every cohort yet.
func IsCutoverPending(desired *controlv1.DesiredState) bool {
	return desired.GetEpoch() != 0 && desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE
}

// IsWavePending reports whether the latest wave is not active yet.
func IsWavePending(desired *controlv1.DesiredState) bool {
	return IsCutoverPending(desired) && desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_BETWEEN_WAVES
}

// AreCohortsSplit reports whether the epoch of a request can depend on its cohort.
func AreCohortsSplit(desired *controlv1.DesiredState) bool {
	return len(desired.GetLaggingGroups()) > 0
}

// ListLaggingGroups returns the cohorts that can be admitted below the committed epoch.
func ListLaggingGroups(desired *controlv1.DesiredState) []*controlv1.CohortGroup {
	if AreCohortsSplit(desired) || !IsCutoverPending(desired) || desired.GetPreviousEpoch() == 0 {
		return desired.GetLaggingGroups()
	}
	return []*controlv1.CohortGroup{{Epoch: desired.GetPreviousEpoch(), Version: desired.GetPrevious(), Cohorts: core.GetAllCohorts().Encode()}}
}

// GetLaggingCohorts returns the union of ListLaggingGroups.
func GetLaggingCohorts(desired *controlv1.DesiredState) core.CohortSet {
	var cohorts core.CohortSet
	for _, group := range ListLaggingGroups(desired) {
		cohorts = cohorts.Union(core.DecodeCohortSet(group.GetCohorts()))
	}
	return cohorts
}

// GetMovingCohorts returns the cohorts of the pending wave.
func GetMovingCohorts(desired *controlv1.DesiredState) core.CohortSet {
	if AreCohortsSplit(desired) {
		return core.DecodeCohortSet(desired.GetMovingCohorts())
	}
	return GetLaggingCohorts(desired)
}

// IsTargetQueued reports whether the target must wait for the remaining waves or
// the bake of the committed epoch, because at most two versions admit requests.
func IsTargetQueued(desired *controlv1.DesiredState) bool {
	return (AreCohortsSplit(desired) || desired.GetBaking()) && !isReversalNext(desired)
}

// isReversalNext reports whether the next wave returns to the previous version.
func isReversalNext(desired *controlv1.DesiredState) bool {
	return desired.GetTarget().GetName() == desired.GetPrevious().GetName() && !desired.GetPreviousQueued()
}

// GetIncomingVersion returns the version of the next wave, or the current one if there is none.
func GetIncomingVersion(desired *controlv1.DesiredState) *controlv1.Version {
	if IsTargetQueued(desired) {
		return desired.GetCurrent()
	}
	return GetNewestVersion(desired)
}
