package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// drainPropagationDelay is the time within which every connected router applies a drain.
const drainPropagationDelay = 2 * time.Second

func newNodeDrainCommand() *cobra.Command {
	var shouldWait bool
	var timeout time.Duration
	command := newNodesCommand("drain", "Send no new requests to workers, or stop renewing routers' leases", func(command *cobra.Command, control *client.Client, names []string) error {
		if err := setNodesDrained(command, control, names, true); err != nil {
			return err
		}
		if shouldWait || command.Flags().Changed("timeout") {
			if err := waitUntilIdle(command.Context(), control, names, timeout); err != nil {
				return fmt.Errorf("the drain applies, but the wait for its streams failed: %w", err)
			}
		}
		return printNodesResult(command, names, "drained", "drained", true)
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "return once the nodes have no open stream, and routers no lease")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "fail if streams remain after this time; implies --wait")
	return addAcceptOutageFlag(command)
}

func newNodeUndrainCommand() *cobra.Command {
	return newNodesCommand("undrain", "Return drained nodes to service", func(command *cobra.Command, control *client.Client, names []string) error {
		if err := setNodesDrained(command, control, names, false); err != nil {
			return err
		}
		return printNodesResult(command, names, "undrained", "drained", false)
	})
}

func setNodesDrained(command *cobra.Command, control *client.Client, names []string, isDrained bool) error {
	change := &controlv1.Command{Operation: &controlv1.Command_DrainNodes{DrainNodes: &controlv1.DrainNodes{Names: names, Drained: isDrained}}}
	return executeChange(command, control, change)
}

// waitUntilIdle returns once none of the named nodes has an open stream or can start one. It does
// not wait for a node that neither this command nor the fleet can reach.
func waitUntilIdle(ctx context.Context, control *client.Client, names []string, timeout time.Duration) error {
	if err := backoff.Sleep(ctx, drainPropagationDelay); err != nil {
		return err
	}
	return waitForNodes(ctx, control, names, timeout-drainPropagationDelay, func(ctx context.Context, node *controlv1.NodeStatus) error {
		switch streamCount, leaseSeconds, err := fetchActivity(ctx, control.Dialer(), node); {
		case err != nil && node.GetRunning():
			return fmt.Errorf("count the streams of %s: %w", node.GetName(), err)
		case streamCount > 0:
			return fmt.Errorf("%s has %.0f open streams", node.GetName(), streamCount)
		case leaseSeconds > 0:
			return fmt.Errorf("%s admits requests for the remaining %.1f s of its lease", node.GetName(), leaseSeconds)
		default:
			return nil
		}
	})
}

// fetchActivity returns a node's open streams and, for a router, the rest of its lease.
func fetchActivity(ctx context.Context, dialer *transport.Dialer, node *controlv1.NodeStatus) (streamCount, leaseSeconds float64, err error) {
	metrics, err := queryNode(ctx, dialer, controlapi.GetStatusMember(node), "/metrics")
	if err != nil {
		return 0, 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	sumGauge := func(name string) (sum float64) {
		if families[name] == nil {
			err = errors.Join(err, fmt.Errorf("/metrics has no %s", name))
		}
		for _, series := range families[name].GetMetric() {
			sum += series.GetGauge().GetValue()
		}
		return sum
	}
	streamCount = sumGauge(fmt.Sprintf("gulmora_%s_open_streams", node.GetRole()))
	if core.Role(node.GetRole()) == core.RoleRouter {
		leaseSeconds = sumGauge("gulmora_router_lease_remaining_seconds")
	}
	return streamCount, leaseSeconds, err
}
