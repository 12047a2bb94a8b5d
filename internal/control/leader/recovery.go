package leader

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// recordCollectionPeriod is long enough for a running worker to find that no
// router is connected, and to report to the leader itself. Recovery therefore
// also reads the disks of running nodes that are drained or not registered.
const recordCollectionPeriod = 10 * time.Second

var errAdoptionUnsupported = errors.New("the routers have a newer registry, which the group adopts once every running control node supports cluster version 6: " +
	"upgrade those that `gulmora node list` shows with an earlier binary")

type overrideRequest struct {
	operator  core.NodeName
	isRestore bool
}

// RecordOverrideRequest names the operator behind the next ApplyRecovery.
func (c *Coordinator) RecordOverrideRequest(operator core.NodeName, isRestore bool) {
	c.override = overrideRequest{operator, isRestore}
}

func (c *Coordinator) describeOverride(index uint64) *controlv1.Change {
	change := &controlv1.Change{
		LogIndex:  index,
		Action:    c.newAction(string(cmp.Or(c.override.operator, c.options.Name))),
		Operation: state.OperationOverride,
		Arguments: "node=" + string(c.options.Name),
	}
	if c.override.isRestore {
		change.Operation = state.OperationRestore
	}
	return change
}

// EncodeRecoveryRecord implements consensus.Application.
func (c *Coordinator) EncodeRecoveryRecord() []byte {
	encoded, _ := proto.Marshal(c.state.NewEpochRecord()) // Only invalid UTF-8 fails, and the strings come from the log.
	return encoded
}

// MergeRecoveryRecord implements consensus.Application.
func (c *Coordinator) MergeRecoveryRecord(control core.NodeName, encoded []byte) {
	if c.leader == nil || !c.state.IsRecovering() {
		return
	}
	var record controlv1.EpochRecord
	if err := proto.Unmarshal(encoded, &record); err != nil {
		c.options.Logger.Error("epoch record discarded", "control", control, "error", err)
		return
	}
	c.leader.records.AddRecord(string(control), core.RoleControl, &record)
}

// ListAwaitedWorkers returns the workers that the current recovery waits for.
func (c *Coordinator) ListAwaitedWorkers() (workers []core.Member) {
	if c.leader == nil || !c.state.IsRecovering() {
		return nil
	}
	for _, name := range c.leader.records.ListUnreportedWorkers() {
		workers = append(workers, controlapi.DecodeMember(controlapi.FindMember(c.getRegistry(), name)))
	}
	return workers
}

func (s step) advanceRecovery() {
	if s.checkRecoverySource() != nil {
		return
	}
	if s.getCollectionWait(s.now) <= 0 && s.describeUnreportedNodes() == "" {
		s.records.ResolveGroups()
	}
	adoption := s.records.NewAdoption()
	if adoption != nil && s.checkAdoption() == nil && !isPending(s.leader, (*controlv1.Entry).GetAdoptRegistry) {
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_AdoptRegistry{AdoptRegistry: adoption}}})
	}
	isIdle := adoption == nil && !isPending(s.leader, (*controlv1.Entry).GetAdoptRegistry) &&
		!isPending(s.leader, (*controlv1.Entry).GetCommand) && !isPending(s.leader, (*controlv1.Entry).GetFinishRecovery)
	hasSealEnded := s.describeUnsealedRouters() == "" && s.getExtensionWait(s.now) <= 0
	canFinish := isIdle && hasSealEnded && s.getLeaseWait(s.now) <= 0 && s.getCollectionWait(s.now) <= 0 && s.describeUnreportedNodes() == ""
	merged := s.records.NewLoggedRecord()
	if canFinish {
		merged.HighestEpoch = max(merged.GetHighestEpoch(), s.getLostEpochBound())
	}
	if !proto.Equal(merged, s.state.GetRecovery().GetEpochRecord()) {
		s.proposeRecord(merged)
	} else if canFinish {
		s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_FinishRecovery{FinishRecovery: s.records.NewFinish()}}})
	}
}

// checkRecoverySource fails if the current recovery must never end.
func (l *leader) checkRecoverySource() error {
	return cmp.Or(l.checkRecoveryRequester(), l.records.CheckSource())
}

// checkRecoveryRequester fails if the admin who started the current recovery was revoked in another log.
func (c *Coordinator) checkRecoveryRequester() error {
	requester := c.leadership.Requester
	isRevocation := func(command *controlv1.Command) bool {
		return command.GetRevokeCredential().GetName() == string(requester.Name)
	}
	if !c.state.IsRecovering() || !c.IsRevoked(requester) || c.state.HasRecoveryCommand(isRevocation) {
		return nil
	}
	return fmt.Errorf("the revoked admin %s started this recovery: repair the network to the other control nodes, "+
		"or run `gulmora quorum restore FILE` or `gulmora quorum override` with a valid credential", requester.Name)
}

// checkAdoption fails if the recovery needs an entry that some control node cannot apply.
func (l *leader) checkAdoption() error {
	if l.state.GetClusterVersion() < core.ClusterVersion6 && l.records.NewAdoption() != nil {
		return errAdoptionUnsupported
	}
	return nil
}

// mustLogRegistration reports whether a recovery needs the entry of register although the registry has its values.
func (c *Coordinator) mustLogRegistration(register *controlv1.RegisterNode) bool {
	member := register.GetMember()
	isEarlierRegistration := func(command *controlv1.Command) bool {
		return command.GetRegisterNode().GetMember().GetName() == member.GetName()
	}
	return c.state.IsRecovering() && c.state.GetClusterVersion() >= core.ClusterVersion6 &&
		!register.GetLeave() && !member.GetLeaving() && !c.state.HasRecoveryCommand(isEarlierRegistration)
}

// getLostEpochBound returns the Unix time of the override in seconds, from its log index in microseconds. That exceeds the epochs that
// no node reports, also those that follow an earlier recovery with this bound: a fleet commits far fewer than one epoch a second.
// No set of reports makes it unnecessary, because the lost log may have added a router after all known ones were cut off.
func (l *leader) getLostEpochBound() uint64 {
	return l.state.GetRecoveryIndex() / uint64(time.Second/time.Microsecond)
}

// proposeRecord logs record as the leader's own report. Members of every cluster
// version apply that, and a restored backup can have any version.
func (s step) proposeRecord(record *controlv1.EpochRecord) {
	if proto.Equal(record, s.proposedRecord) {
		return
	}
	report := &controlv1.Renewal{Router: string(s.options.Name), SeenIndex: s.state.GetRecoveryIndex(), EpochRecord: record}
	batch := &controlv1.RenewLeases{Renewals: []*controlv1.Renewal{report}}
	isAppended := s.propose(proposal{entry: &controlv1.Entry{Operation: &controlv1.Entry_RenewLeases{RenewLeases: batch}}})
	if isAppended {
		s.proposedRecord = record
	}
}

// describeUnreportedNodes returns "" once recovery has every record that it needs.
func (l *leader) describeUnreportedNodes() string {
	if names, format := l.records.FindMissingReports(); len(names) > 0 {
		return fmt.Sprintf(format, joinFirst(names, ", "))
	}
	return ""
}

func (l *leader) getCollectionWait(now clock.Instant) time.Duration {
	if !l.records.NeedsWorkerRecords() {
		return 0
	}
	return l.electedAt.Add(recordCollectionPeriod).Sub(now)
}

// getLeaseWait returns the time until every lease of the lost log has expired.
func (l *leader) getLeaseWait(now clock.Instant) time.Duration {
	reportedTTL := l.state.GetRecovery().GetEpochRecord().GetTtlLimit().GetTtl().AsDuration()
	longestTTL := max(l.state.GetFenceDelay(), l.config.LeaseTTL, reportedTTL)
	return l.fenceAppendedAt.Add(l.config.toUpperBound(longestTTL)).Sub(now)
}

// describeRecovery returns what recovery waits for, or "" outside recovery.
func (l *leader) describeRecovery(now clock.Instant) string {
	if !l.state.IsRecovering() {
		return ""
	}
	if err := cmp.Or(l.checkRecoverySource(), l.checkAdoption()); err != nil {
		return err.Error()
	}
	if description := cmp.Or(l.describeUnreportedNodes(), l.describeUnsealedRouters()); description != "" {
		return description
	}
	leaseWait := max(l.getLeaseWait(now), l.getExtensionWait(now), 0)
	if wait := l.getCollectionWait(now); wait > leaseWait {
		return fmt.Sprintf("waiting %v for the highest epoch of drained and unregistered nodes", wait.Round(time.Second))
	}
	return fmt.Sprintf("waiting %v for earlier leases to expire", leaseWait.Round(time.Second))
}
