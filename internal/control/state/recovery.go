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

const recoveryAbortReason = "the control group was overridden or restored"

// IsRecovering reports whether committed entries may have been lost, and the
// epoch that replaces theirs is not committed yet.
func (s *State) IsRecovering() bool { return s.snapshot.GetRecovery() != nil }

// GetRecovery returns the current recovery, or nil.
func (s *State) GetRecovery() *controlv1.Recovery { return s.snapshot.GetRecovery() }

// GetRecoveryIndex returns the log index at which the current recovery began, or 0.
func (s *State) GetRecoveryIndex() uint64 { return s.snapshot.GetRecovery().GetLogIndex() }

// BeginRecovery records an override or a restore from backup. No lease is
// granted until a FinishRecovery entry applies.
func (s *State) BeginRecovery(index uint64, action *controlv1.Action) {
	t := transition{State: s, index: index, action: action}
	serving := selectNewerServingState(nil, s.NewEpochRecord().GetServing())
	if t.GetStagingRollout() != nil {
		t.abortStaging(recoveryAbortReason)
	}
	if controlapi.IsWavePending(t.desired) {
		t.endWave(false)
	}
	recovery := t.snapshot.GetRecovery()
	if recovery == nil {
		longestTTL := max(t.GetLongestTTL(), t.desired.GetTtlLimit().GetTtl().AsDuration())
		t.snapshot.FenceDelay = durationpb.New(longestTTL)
		recovery = &controlv1.Recovery{
			EpochRecord:   &controlv1.EpochRecord{HighestEpoch: t.snapshot.GetHighestEpoch(), Epoch: t.desired.GetEpoch(), Version: t.desired.GetCurrent(), Serving: serving},
			RegistryIndex: t.desired.GetRegistry().GetLogIndex(),
		}
	}
	recovery.LogIndex, recovery.SettledNodes, recovery.StoppedRouters = index, nil, nil
	t.snapshot.Recovery = recovery
	// Nodes may have persisted a lower limit of the lost log, so the leader announces one again.
	t.desired.TtlLimit, t.snapshot.GrantableTtl = nil, nil
	t.snapshot.Holders = nil
	t.clearFencing()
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
	recovery.EpochRecord = MergeEpochRecords(recovery.GetEpochRecord(), reported)
	recovery.SettledNodes = insertSorted(recovery.SettledNodes, renewal.GetRouter())
	isRouter := hasRole(controlapi.FindMember(t.desired.GetRegistry(), renewal.GetRouter()), core.RoleRouter)
	if t.GetClusterVersion() >= core.ClusterVersion5 && isRouter && renewal.GetClusterVersion() < core.ClusterVersion4 {
		recovery.HasOutdatedRouter = true
	}
}

// MergeEpochRecords returns the highest epoch, the newest version and serving state, and the longest TTL of both records.
func MergeEpochRecords(known, reported *controlv1.EpochRecord) *controlv1.EpochRecord {
	newest, limit := known, known.GetTtlLimit()
	if reported.GetEpoch() > known.GetEpoch() && validateVersion(reported.GetVersion()) == nil {
		newest = reported
	}
	if reported.GetTtlLimit().GetTtl().AsDuration() > limit.GetTtl().AsDuration() {
		limit = reported.GetTtlLimit()
	}
	return &controlv1.EpochRecord{
		HighestEpoch: max(known.GetHighestEpoch(), reported.GetHighestEpoch()),
		Epoch:        newest.GetEpoch(),
		Version:      newest.GetVersion(),
		TtlLimit:     limit,
		Serving:      selectNewerServingState(known.GetServing(), reported.GetServing()),
	}
}

// IsSettled reports whether node is a router that has reported in the current
// recovery, or was drained during it.
func (s *State) IsSettled(node string) bool {
	_, isSettled := slices.BinarySearch(s.GetRecovery().GetSettledNodes(), node)
	return isSettled
}

// IsRouterStopped reports whether an operator has drained the named router during the current recovery, which states that it is
// stopped. Below cluster version 6, the state cannot tell that from a report by a router that was drained before.
func (s *State) IsRouterStopped(name string) bool {
	if s.GetClusterVersion() < core.ClusterVersion6 {
		return s.IsSettled(name) && !s.IsRouterInService(name)
	}
	return slices.Contains(s.GetRecovery().GetStoppedRouters(), name)
}

// ListUnreportedRouters returns the routers that recovery waits for. Any of them
// may be the only one that served the highest epoch, even one that this state
// calls drained: the lost log may have undrained it.
func (s *State) ListUnreportedRouters() []string {
	var routers []string
	for _, member := range s.desired.GetRegistry().GetMembers() {
		if hasRole(member, core.RoleRouter) && !s.IsSettled(member.GetName()) {
			routers = append(routers, member.GetName())
		}
	}
	return routers
}

// excludeFromRecovery records the operator's decision not to wait for the members that match.
func (t transition) excludeFromRecovery(matches func(*controlv1.Member) bool) {
	for _, member := range t.desired.GetRegistry().GetMembers() {
		if recovery := t.GetRecovery(); recovery != nil && matches(member) && !t.isVersion1 {
			recovery.SettledNodes = insertSorted(recovery.SettledNodes, member.GetName())
			if hasRole(member, core.RoleRouter) && t.GetClusterVersion() >= core.ClusterVersion6 {
				recovery.StoppedRouters = insertSorted(recovery.StoppedRouters, member.GetName())
			}
		}
	}
}

// recordRecoveryRemovals must run before edited replaces the registry.
func (t transition) recordRecoveryRemovals(edited *controlv1.Registry) {
	recovery := t.GetRecovery()
	if recovery == nil {
		return
	}
	for _, member := range t.desired.GetRegistry().GetMembers() {
		if t.GetClusterVersion() >= core.ClusterVersion5 && controlapi.FindMember(edited, member.GetName()) == nil {
			recovery.RemovedNodes = insertSorted(recovery.RemovedNodes, member.GetName())
		}
	}
	if len(controlapi.ListMembers(edited, core.RoleRouter)) < len(controlapi.ListMembers(t.desired.GetRegistry(), core.RoleRouter)) {
		recovery.HasRemovedRouter = true
	}
}

// finishRecovery commits the newest state that any node knows, under epochs above every reported one.
func (t transition) finishRecovery(finish *controlv1.FinishRecovery) error {
	if err := t.checkRecoveryIndex(finish.GetRecoveryIndex()); err != nil {
		return err
	}
	if routers := slices.DeleteFunc(t.ListUnreportedRouters(), t.isExemptInVersion1); len(routers) > 0 {
		return fmt.Errorf("routers %v have not reported their epochs", routers)
	}
	recovery := t.GetRecovery()
	record := recovery.GetEpochRecord()
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		// Every cohort gets an epoch above all earlier ones, so the rule may change although the cohorts are split.
		t.desired.ClientIdsOnAnyKey = !recovery.GetHasOutdatedRouter()
	}
	t.snapshot.Recovery, t.snapshot.HighestEpoch = nil, record.GetHighestEpoch()
	t.restartLineage(finish)
	t.bindNames(finish.GetNameBindings())
	if err := cmp.Or(t.completeAdoption(recovery, finish.GetRemovedNodes()), t.restoreDepartures(finish.GetDepartedWorkers())); err != nil {
		return err
	}
	if finish.GetServing() != nil {
		return t.restoreServingState(finish)
	}
	return t.restoreVersion(record, finish.GetRecoveryIndex())
}

// restoreVersion ends a recovery in which the last epoch is known only from records of cluster version 3, which have no cohorts.
func (t transition) restoreVersion(record *controlv1.EpochRecord, recoveryIndex uint64) error {
	version := record.GetVersion()
	err := t.editRegistry(func(registry *controlv1.Registry) error {
		if version != nil {
			insertVersion(registry, version)
		}
		return nil
	})
	if err != nil || version == nil {
		return err
	}
	if record.GetEpoch() != t.desired.GetEpoch() {
		// Workers have deleted the version that this state calls previous.
		t.desired.PreviousEpoch, t.desired.Previous, t.desired.LaggingGroups = 0, nil, nil
	}
	interrupted := t.GetLatestRollout()
	rollout := t.appendRollout(version.GetName())
	rollout.Kind = controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY
	unfinished := t.GetUnfinishedRollout()
	if t.awaitsVerdict(unfinished) {
		rollout.Options = &controlv1.RolloutOptions{Bake: unfinished.GetOptions().GetBake()}
	}
	if unfinished.GetVersion() == version.GetName() {
		t.linkResumedRollout(rollout, unfinished, unfinished)
	}
	if controlapi.AreCohortsSplit(t.desired) {
		t.resumeWaves(controlapi.GetLaggingCohorts(t.desired))
	}
	t.commitVersion(rollout, version)
	t.endWave(false)
	return t.resumeRollback(interrupted, recoveryIndex)
}

// resumeRollback stages interrupted again if it is a rollback that recovery aborted
// between waves or during a bake. Every client could otherwise end with the rejected version.
func (t transition) resumeRollback(interrupted *controlv1.Rollout, recoveryIndex uint64) error {
	if !IsRollback(interrupted) || interrupted.GetReason() != recoveryAbortReason ||
		t.GetUnfinishedRollout() == nil || interrupted.GetVersion() != t.desired.GetPrevious().GetName() {
		return nil
	}
	// This entry starts two rollouts, whose IDs must differ.
	t.GetUnfinishedRollout().Id = recoveryIndex
	return t.stageRollbackAgain(interrupted)
}
