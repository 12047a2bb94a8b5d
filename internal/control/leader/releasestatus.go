package leader

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// listVersionShares counts the cohorts of a pending wave at their old epoch.
func (l *leader) listVersionShares() (shares []*controlv1.VersionShare) {
	desired := l.state.GetDesiredState()
	current := core.GetAllCohorts().Subtract(controlapi.GetLaggingCohorts(desired))
	groups := []*controlv1.CohortGroup{{Epoch: desired.GetEpoch(), Version: desired.GetCurrent(), Cohorts: current.Encode()}}
	for _, group := range append(groups, controlapi.ListLaggingGroups(desired)...) {
		cohorts := core.DecodeCohortSet(group.GetCohorts())
		if group.GetEpoch() == 0 || cohorts.IsEmpty() {
			continue
		}
		share := &controlv1.VersionShare{Version: group.GetVersion().GetName(), Epoch: group.GetEpoch(), IncludesAnonymous: cohorts.Contains(core.DefaultCohort)}
		clientCohortCount := cohorts.Len()
		if share.IncludesAnonymous {
			clientCohortCount--
		}
		share.ClientIdShare = float64(clientCohortCount) / core.ClientCohortCount
		share.TrafficShare = l.demand.getTrafficShare(cohorts)
		shares = append(shares, share)
	}
	slices.SortFunc(shares, func(a, b *controlv1.VersionShare) int { return cmp.Compare(b.GetEpoch(), a.GetEpoch()) })
	return shares
}

// describeRolledBack returns the value of Status.RolledBack for a status about rollback.
func (l *leader) describeRolledBack(rollback *controlv1.Rollout) *controlv1.Rollout {
	if !state.IsRollback(rollback) || rollback.GetEpoch() == 0 && rollback.GetEnded() != nil {
		return nil
	}
	rollouts := l.state.ListRollouts()
	for _, earlier := range slices.Backward(rollouts[:slices.Index(rollouts, rollback)]) {
		if earlier.GetEpoch() == 0 {
			continue
		}
		replaced := proto.CloneOf(earlier)
		if !controlapi.HasFailedBake(earlier) {
			replaced.Reason = "requested by " + rollback.GetStarted().GetActor()
			if reason := rollback.GetOptions().GetReason(); reason != "" {
				replaced.Reason += fmt.Sprintf(": %q", reason)
			}
		}
		return replaced
	}
	return nil
}
