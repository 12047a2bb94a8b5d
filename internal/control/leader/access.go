package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// GetAccess returns the API keys and the credentials. The result is never modified.
func (c *Coordinator) GetAccess() (*controlv1.Access, error) {
	if c.leader == nil {
		return nil, consensus.ErrNotLeader
	}
	return c.state.GetAccess(), nil
}

// GetChanges returns the audit log, oldest first.
func (c *Coordinator) GetChanges() ([]*controlv1.Change, error) {
	if c.leader == nil {
		return nil, consensus.ErrNotLeader
	}
	return slices.Clone(c.state.ListChanges()), nil
}

// restoreAccess logs the keys and revocations that only the renewing router still has.
// Recovery waits for every router's epoch record. The renewal is logged without its record
// until they have applied, so that a later leader also waits for them.
func (c *Coordinator) restoreAccess(request *controlv1.RenewRequest) {
	renewal := request.GetRenewal()
	if c.state.MergeReportedAccess(renewal.GetRouter(), request.GetAccess()) == nil {
		return
	}
	renewal.EpochRecord = nil
	if c.state.CheckAccessRestore(request.GetAccess()) != nil {
		return
	}
	c.Execute(&controlv1.ExecuteRequest{Actor: renewal.GetRouter(), Command: &controlv1.Command{
		IdempotencyKey: fmt.Sprintf("%x-%d", renewal.GetIncarnation(), renewal.GetSequence()),
		Operation:      &controlv1.Command_RestoreAccess{RestoreAccess: request.GetAccess()},
	}}, func(*controlv1.ExecuteResponse, error) {})
}

// ReportRevocations logs the revocations that only node still has, and calls reply exactly once.
// After an error the node repeats its report.
func (c *Coordinator) ReportRevocations(node, idempotencyKey string, reported *controlv1.Access, reply func(error)) {
	revocations := controlapi.SubtractRevocations(reported, c.state.GetAccess())
	if err := c.checkAcceptsRequests(); err != nil || c.state.MergeReportedAccess(node, revocations) == nil {
		reply(err)
		return
	}
	if err := c.state.CheckAccessRestore(revocations); err != nil {
		reply(RejectionError{err})
		return
	}
	c.Execute(&controlv1.ExecuteRequest{Actor: node, Command: &controlv1.Command{
		IdempotencyKey: idempotencyKey, Operation: &controlv1.Command_RestoreAccess{RestoreAccess: revocations},
	}}, func(_ *controlv1.ExecuteResponse, err error) { reply(err) })
}

// ListRevocationSources returns the registered nodes whose revocations this leader has not logged
// in the current recovery, and the routers of listRunningRouters. The caller must ask each, and call CollectRevocations or RecordCollectionFailure.
func (c *Coordinator) ListRevocationSources() []core.Member {
	if c.leader == nil || !c.state.IsRecovering() {
		return nil
	}
	members := controlapi.ListMembers(c.getRegistry(), core.RoleControl, core.RoleRouter, core.RoleWorker, core.RoleOrigin)
	members = slices.DeleteFunc(members, func(member core.Member) bool { return c.leader.records.hasRevocations[member.Name] })
	for _, name := range c.leader.listRunningRouters() {
		if router := c.leader.records.runningRouters[core.NodeName(name)]; !slices.Contains(members, router) {
			members = append(members, router)
		}
	}
	return members
}

// CollectRevocations takes all revocations that node knows. Node remains a source until they have applied.
func (c *Coordinator) CollectRevocations(node core.NodeName, revocations *controlv1.Access) {
	if c.leader == nil {
		return
	}
	member := controlapi.DecodeMember(controlapi.FindMember(c.getRegistry(), string(node)))
	if _, hasReported := c.leader.records.isComplete[string(node)]; member.Role == core.RoleRouter && !hasReported {
		c.leader.records.runningRouters[node] = member
	}
	hasRevocations := c.leader.records.hasRevocations
	idempotencyKey := fmt.Sprintf("revocations-%s-%d-%d", node, c.leadership.Term, c.readClock())
	c.ReportRevocations(string(node), idempotencyKey, revocations, func(error) {
		// The command is rejected if another node's report applied first.
		hasRevocations[node] = c.state.MergeReportedAccess(string(node), controlapi.ExtractRevocations(revocations)) == nil
	})
}

// RecordCollectionFailure ends the wait for the revocations of node, unless recovery needs its epoch record.
func (c *Coordinator) RecordCollectionFailure(node core.NodeName, cause error) {
	if c.leader == nil {
		return
	}
	delete(c.leader.records.runningRouters, node)
	if !c.leader.records.isUnreachable[node] {
		c.leader.records.isUnreachable[node] = true
		c.options.Logger.Warn("revocations not collected", "source", node, "error", cause)
	}
}

// listPendingSources returns the nodes that have neither supplied their revocations nor failed to.
func (l *leader) listPendingSources() (names []string) {
	for _, member := range l.ListRevocationSources() {
		if !l.records.isUnreachable[member.Name] && !l.records.hasRevocations[member.Name] {
			names = append(names, string(member.Name))
		}
	}
	return names
}

// IsRevoked implements consensus.Application.
func (c *Coordinator) IsRevoked(requester consensus.Requester) bool {
	return requester.CredentialGeneration < controlapi.FindCredential(c.state.GetAccess(), string(requester.Name)).GetGeneration()
}

// checkRecoveryRequester fails if the admin who started the current recovery was revoked in another log. Such a recovery never ends.
func (c *Coordinator) checkRecoveryRequester() error {
	requester := c.leadership.Requester
	if !c.state.IsRecovering() || !c.IsRevoked(requester) {
		return nil
	}
	if !c.listNamesAfter(c.state.GetRecoveryIndex(), func(change *controlv1.Change) bool { return change.GetOperation() == "revoke_credential" })[string(requester.Name)] {
		return fmt.Errorf("the revoked admin %s started this recovery: repair the network to the other control nodes, "+
			"or run `gulmora quorum restore FILE` or `gulmora quorum override` with a valid credential", requester.Name)
	}
	return nil
}

type overrideRequest struct {
	operator      core.NodeName
	isRestore     bool
	replacedState *controlv1.DesiredState
}

// RecordOverrideRequest names the operator behind the next ApplyRecovery. It must precede the RestoreSnapshot of a backup.
func (c *Coordinator) RecordOverrideRequest(operator core.NodeName, isRestore bool) {
	c.override = overrideRequest{operator, isRestore, c.state.NewReplacedState()}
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
