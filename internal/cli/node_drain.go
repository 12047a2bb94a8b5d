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

const (
	// drainPropagationDelay is the time within which every connected router applies a drain.
	drainPropagationDelay = 2 * time.Second
	leaseGauge            = "gulmora_router_lease_remaining_seconds"
	registryIndexGauge    = "gulmora_node_registry_log_index"
)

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

// waitUntilIdle returns once none of the named nodes has an open stream or can start one. Of a node
// that neither this command nor the fleet can reach, it waits only for the lease.
func waitUntilIdle(ctx context.Context, control *client.Client, names []string, timeout time.Duration) error {
	drainedAt := time.Now()
	if err := backoff.Sleep(ctx, drainPropagationDelay); err != nil {
		return err
	}
	desired, err := control.GetLatestDesiredState(ctx)
	if err != nil {
		return err
	}
	if err := waitForSiteRouters(ctx, control, desired, names, drainedAt, timeout); err != nil {
		return err
	}
	return waitForNodes(ctx, control, names, timeout-time.Since(drainedAt), func(ctx context.Context, node *controlv1.NodeStatus) error {
		switch streamCount, leaseSeconds, err := fetchActivity(ctx, control.Dialer(), node); {
		case err != nil && node.GetRunning():
			return fmt.Errorf("count the streams of %s: %w", node.GetName(), err)
		case err != nil && mayHoldLease(node, desired, drainedAt):
			return fmt.Errorf("router %s does not answer, and may hold a lease: %w", node.GetName(), err)
		case streamCount > 0:
			return fmt.Errorf("%s has %.0f open streams", node.GetName(), streamCount)
		case leaseSeconds > 0:
			return fmt.Errorf("%s admits requests for the remaining %.1f s of its lease", node.GetName(), leaseSeconds)
		default:
			return nil
		}
	})
}

// mayHoldLease uses the lease TTL if the leader reports no has_lease, as during a recovery.
func mayHoldLease(node *controlv1.NodeStatus, desired *controlv1.DesiredState, drainedAt time.Time) bool {
	if node.HasLease != nil {
		return node.GetHasLease()
	}
	return core.Role(node.GetRole()) == core.RoleRouter && time.Since(drainedAt) <= desired.GetTtlLimit().GetTtl().AsDuration()
}

// waitForSiteRouters returns once each router in the site of a named worker has received the drain, or holds no earlier lease.
func waitForSiteRouters(ctx context.Context, control *client.Client, desired *controlv1.DesiredState, names []string, drainedAt time.Time, timeout time.Duration) error {
	registry, hasDrainedWorker := desired.GetRegistry(), map[core.SiteName]bool{}
	for _, name := range names {
		if member := controlapi.DecodeMember(controlapi.FindMember(registry, name)); member.Role == core.RoleWorker {
			hasDrainedWorker[member.Site] = true
		}
	}
	status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
	if err != nil {
		return err
	}
	// If the leader has applied the drain, any later lease comes with it.
	needsDrainForLease := map[core.NodeName]bool{}
	for _, node := range status.GetNodes() {
		needsDrainForLease[core.NodeName(node.GetName())] = node.HasLease != nil && !node.GetHasLease() && status.GetChangeIndex() >= registry.GetLogIndex()
	}
	var routers []string
	for _, router := range controlapi.ListMembers(registry, core.RoleRouter) {
		if hasDrainedWorker[router.Site] && !needsDrainForLease[router.Name] {
			routers = append(routers, string(router.Name))
		}
	}
	return waitForNodes(ctx, control, routers, timeout-time.Since(drainedAt), func(ctx context.Context, router *controlv1.NodeStatus) error {
		if time.Since(drainedAt) > desired.GetTtlLimit().GetTtl().AsDuration() {
			return nil
		}
		gauges, err := fetchGauges(ctx, control.Dialer(), controlapi.GetStatusMember(router), leaseGauge, registryIndexGauge)
		if err == nil && (gauges[leaseGauge] == 0 || gauges[registryIndexGauge] >= float64(registry.GetLogIndex())) {
			return nil
		}
		return errors.Join(fmt.Errorf("router %s has not confirmed the drain, and may hold a lease", router.GetName()), err)
	})
}

// fetchActivity returns a node's open streams and, for a router, the rest of its lease.
func fetchActivity(ctx context.Context, dialer *transport.Dialer, node *controlv1.NodeStatus) (streamCount, leaseSeconds float64, err error) {
	names := []string{fmt.Sprintf("gulmora_%s_open_streams", node.GetRole())}
	if core.Role(node.GetRole()) == core.RoleRouter {
		names = append(names, leaseGauge)
	}
	gauges, err := fetchGauges(ctx, dialer, controlapi.GetStatusMember(node), names...)
	return gauges[names[0]], gauges[leaseGauge], err
}

// fetchGauges returns the sum of the series of each of names, and an error if one is missing.
func fetchGauges(ctx context.Context, dialer *transport.Dialer, member core.Member, names ...string) (map[string]float64, error) {
	metrics, err := queryNode(ctx, dialer, member, "/metrics")
	if err != nil {
		return nil, err
	}
	parser, sums := expfmt.NewTextParser(model.UTF8Validation), map[string]float64{}
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	for _, name := range names {
		if families[name] == nil {
			err = errors.Join(err, fmt.Errorf("/metrics has no %s", name))
		}
		for _, series := range families[name].GetMetric() {
			sums[name] += series.GetGauge().GetValue()
		}
	}
	return sums, err
}
