package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// waitForCatchUp requires, within the step's deadline, that nodes are current and that their sites serve that epoch.
func (r *run) waitForCatchUp(ctx context.Context, step scenario.Step, nodes []clusterfile.Node) error {
	deadline, start := step.CatchUp.Deadline, time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, deadline, fmt.Errorf("the deadline of %s passed", deadline))
	defer cancel()
	epoch, err := r.cluster.Operator.WaitUntilCurrent(ctx, nodes)
	if err != nil {
		return err
	}
	if err := r.generator.WaitForEpoch(ctx, epoch, cluster.ListSites(nodes)); err != nil {
		return err
	}
	r.markEvent(step, fmt.Sprintf("%s caught up with epoch %d in %.1fs", r.describeNodes(nodes), epoch, time.Since(start).Seconds()))
	return nil
}
