package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// waitForCatchUp gives the worker that audits a swap a second deadline. That worker has
// had the current version, and the leader may order its restart at any time in the first.
func (r *run) waitForCatchUp(ctx context.Context, step scenario.Step, nodes []clusterfile.Node) error {
	var auditors []clusterfile.Node
	err := r.waitForNodes(ctx, step, nodes, func(status *controlv1.Status) (others []clusterfile.Node) {
		auditors, others = separateAuditor(status, nodes)
		return others
	})
	if err != nil || len(auditors) == 0 {
		return err
	}
	return r.waitForNodes(ctx, step, auditors, func(*controlv1.Status) []clusterfile.Node { return auditors })
}

// waitForNodes requires, within the step's deadline, that the selected nodes are current and that the sites of all nodes serve that epoch.
func (r *run) waitForNodes(ctx context.Context, step scenario.Step, nodes []clusterfile.Node, selectNodes func(*controlv1.Status) []clusterfile.Node) error {
	deadline, start := step.CatchUp.Deadline, time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, deadline, fmt.Errorf("the deadline of %s passed", deadline))
	defer cancel()
	epoch, err := r.cluster.Operator.WaitUntilSelectedCurrent(ctx, selectNodes)
	if err != nil {
		return err
	}
	if err := r.generator.WaitForEpoch(ctx, epoch, cluster.ListSites(nodes)); err != nil {
		return err
	}
	r.markEvent(step, fmt.Sprintf("%s caught up with epoch %d in %.1fs", r.describeNodes(nodes), epoch, time.Since(start).Seconds()))
	return nil
}

// separateAuditor returns at most one auditor. A first check is no audit: its worker need not have served the version.
func separateAuditor(status *controlv1.Status, nodes []clusterfile.Node) (auditors, others []clusterfile.Node) {
	swaps := status.GetSwaps()
	index := slices.IndexFunc(nodes, func(node clusterfile.Node) bool { return string(node.Name) == swaps.GetCheckingWorker() })
	if index < 0 || !swaps.GetAwaitsAudit() {
		return nil, nodes
	}
	return nodes[index : index+1], slices.Concat(nodes[:index], nodes[index+1:])
}
