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
// Recovery waits for every router's renewal, so they apply before any lease is granted.
func (c *Coordinator) restoreAccess(request *controlv1.RenewRequest) {
	if c.state.MergeReportedAccess(request.GetAccess()) == nil || c.state.CheckAccessRestore(request.GetAccess()) != nil {
		return
	}
	renewal := request.GetRenewal()
	c.Execute(&controlv1.ExecuteRequest{Actor: renewal.GetRouter(), Command: &controlv1.Command{
		IdempotencyKey: fmt.Sprintf("%x-%d", renewal.GetIncarnation(), renewal.GetSequence()),
		Operation:      &controlv1.Command_RestoreAccess{RestoreAccess: request.GetAccess()},
	}}, func(*controlv1.ExecuteResponse, error) {})
}

// ReportRevocations logs the revocations that only node still has, and calls reply exactly once.
// After an error the node repeats its report.
func (c *Coordinator) ReportRevocations(node, idempotencyKey string, reported *controlv1.Access, reply func(error)) {
	revocations := controlapi.SubtractRevocations(reported, c.state.GetAccess())
	if err := c.checkAcceptsRequests(); err != nil || c.state.MergeReportedAccess(revocations) == nil {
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
