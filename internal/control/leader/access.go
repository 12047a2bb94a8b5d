package leader

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/control/consensus"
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

// ListRevocationSources returns the nodes whose revocations the current recovery needs. The caller must ask each, and call CollectRevocations or RecordCollectionFailure.
func (c *Coordinator) ListRevocationSources() []core.Member {
	if c.leader == nil || !c.state.IsRecovering() {
		return nil
	}
	return c.leader.records.ListRevocationSources()
}

// CollectRevocations takes all revocations that node knows. Node remains a source until they have applied.
func (c *Coordinator) CollectRevocations(node core.NodeName, revocations *controlv1.Access) {
	if c.leader == nil {
		return
	}
	name, records := string(node), c.leader.records
	records.RecordAnswer(name)
	idempotencyKey := fmt.Sprintf("revocations-%s-%d-%d", node, c.leadership.Term, c.readClock())
	c.ReportRevocations(name, idempotencyKey, revocations, func(error) {
		// The command is rejected if another node's report applied first.
		records.RecordRevocations(name, c.state.MergeReportedAccess(name, controlapi.ExtractRevocations(revocations)) == nil)
	})
}

// RecordCollectionFailure ends the wait for the revocations of node, unless recovery needs its epoch record.
func (c *Coordinator) RecordCollectionFailure(node core.NodeName, cause error) {
	if c.leader != nil {
		c.leader.records.RecordFailure(string(node), cause)
	}
}

// IsRevoked implements consensus.Application.
func (c *Coordinator) IsRevoked(requester consensus.Requester) bool {
	return requester.CredentialGeneration < controlapi.FindCredential(c.state.GetAccess(), string(requester.Name)).GetGeneration()
}
