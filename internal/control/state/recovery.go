package state

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsRecovering reports whether committed entries may have been lost, and the
// epoch that replaces theirs is not committed yet.
func (s *State) IsRecovering() bool { return s.snapshot.GetRecovery() != nil }

// GetRecoveryIndex returns the log index at which the current recovery began, or 0.
func (s *State) GetRecoveryIndex() uint64 { return s.snapshot.GetRecovery().GetLogIndex() }

// BeginRecovery records an override or a restore from backup. No lease is
// granted until a FinishRecovery entry applies.
func (s *State) BeginRecovery(index uint64, action *controlv1.Action) {
	t := transition{State: s, index: index, action: action}
	if t.GetStagingRollout() != nil {
		t.abortStaging("the control group was overridden or restored")
	}
	if controlapi.IsCutoverPending(t.desired) {
		t.endCutover(false)
	}
	record := cmp.Or(
		t.snapshot.GetRecovery().GetEpochRecord(),
		&controlv1.EpochRecord{HighestEpoch: t.snapshot.GetHighestEpoch(), Epoch: t.desired.GetEpoch(), Version: t.desired.GetCurrent()},
	)
	t.snapshot.Recovery = &controlv1.Recovery{LogIndex: index, EpochRecord: record}
	t.snapshot.FenceDelay = durationpb.New(max(t.GetFenceDelay(), t.getLongestTTL()))
	t.snapshot.Holders = nil
	t.stampDesiredState()
}

// recordEpoch accepts the record of any router, because the registry may be
// older than the fleet. A router counts as reported only once it has seen the
// recovery, and so has dropped the lease of the lost log.
func (t transition) recordEpoch(renewal *controlv1.Renewal) {
	recovery, reported := t.snapshot.GetRecovery(), renewal.GetEpochRecord()
	if reported == nil || renewal.GetSeenIndex() < recovery.GetLogIndex() {
		return
	}
	newest := recovery.GetEpochRecord()
	highestEpoch := max(newest.GetHighestEpoch(), reported.GetHighestEpoch())
	if reported.GetEpoch() > newest.GetEpoch() && validateVersion(reported.GetVersion()) == nil {
		newest = reported
	}
	recovery.EpochRecord = &controlv1.EpochRecord{HighestEpoch: highestEpoch, Epoch: newest.GetEpoch(), Version: newest.GetVersion()}
	recovery.ReportedRouters = insertSorted(recovery.ReportedRouters, renewal.GetRouter())
}

// ListUnreportedRouters returns the routers that recovery waits for. Any of them
// may be the only one that served the highest epoch, even one that this state
// calls drained: the lost log may have undrained it.
func (s *State) ListUnreportedRouters() []string {
	var routers []string
	for _, member := range s.desired.GetRegistry().GetMembers() {
		if hasRole(member, core.RoleRouter) && !slices.Contains(s.snapshot.GetRecovery().GetReportedRouters(), member.GetName()) {
			routers = append(routers, member.GetName())
		}
	}
	return routers
}

// excludeFromRecovery records the operator's decision not to wait for routers.
func (t transition) excludeFromRecovery(routers ...string) {
	if recovery := t.snapshot.GetRecovery(); recovery != nil {
		for _, router := range routers {
			recovery.ReportedRouters = insertSorted(recovery.ReportedRouters, router)
		}
	}
}

// finishRecovery commits the newest version that any router knows, under an
// epoch above every reported one.
func (t transition) finishRecovery(finish *controlv1.FinishRecovery) error {
	if !t.IsRecovering() || finish.GetRecoveryIndex() != t.GetRecoveryIndex() {
		return fmt.Errorf("recovery %d is not in progress", finish.GetRecoveryIndex())
	}
	if routers := t.ListUnreportedRouters(); len(routers) > 0 {
		return fmt.Errorf("routers %v have not reported their epochs", routers)
	}
	record := t.snapshot.GetRecovery().GetEpochRecord()
	version := record.GetVersion()
	err := t.editRegistry(func(registry *controlv1.Registry) error {
		if version != nil {
			insertVersion(registry, version)
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.snapshot.Recovery, t.snapshot.HighestEpoch = nil, record.GetHighestEpoch()
	if version == nil {
		return nil
	}
	if record.GetEpoch() != t.desired.GetEpoch() {
		// Workers have deleted the version that this state calls previous.
		t.desired.PreviousEpoch, t.desired.Previous = 0, nil
	}
	rollout := t.appendRollout(version.GetName())
	rollout.Kind = controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY
	t.commitVersion(rollout, version)
	t.endCutover(false)
	return nil
}
