package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/health"
	"github.com/gulmora/gulmora/internal/provision"
)

func newNodeCommand() *cobra.Command {
	return cliutil.NewGroup("node", "List, add, update, drain and remove nodes",
		newNodeListCommand(), newNodeAddCommand(), newNodeTokenCommand(), newNodeDrainCommand(), newNodeUndrainCommand(), newNodeWaitCommand(),
		newNodeUpdateCommand(), newNodeRenderConfigCommand(), newNodeRemoveCommand())
}

func newNodeAddCommand() *cobra.Command {
	var entry provision.Node
	command := &cobra.Command{
		Use:   "add NAME --role ROLE --site SITE --address HOST:PORT",
		Short: "Write a new node's files to the fleet directory, and register it",
		Long: `Write a new node's files to the fleet directory, and register it.

A site exists once it has a node. A new control node starts with an empty data
directory, and votes after it has caught up.`,
		Example: "  gulmora node add eu-west-worker-7 --role worker --site eu-west --address 192.0.2.17:7400 --slots 256",
		Args:    cobra.ExactArgs(1),
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, arguments []string) error {
			entry.Name = core.NodeName(arguments[0])
			if err := entry.Validate(); err != nil {
				return cliutil.NewUsageError("%w", err)
			}
			if err := addNode(command, client, entry); err != nil {
				return err
			}
			return printMessage(command, entry.Member, "Registered %s. Install %s from the fleet directory on its machine, and start it.",
				entry.Name, provision.GetNodeDirectory("", entry.Name))
		}),
	}
	flags := command.Flags()
	flags.StringVar((*string)(&entry.Role), "role", "", "control, router, worker or origin")
	flags.StringVar((*string)(&entry.Site), "site", "", "the node's site")
	flags.StringVar(&entry.Address, "address", "", "`host:port` at which other nodes reach it")
	flags.IntVar(&entry.SlotCount, "slots", 0, "a worker's stream slots")
	flags.StringVar(&entry.ClientListen, "client-listen", "", "`host:port` at which a router accepts clients")
	flags.StringVar(&entry.URL, "url", "", "URL at which clients reach a router")
	addMachineFlags(flags, &entry)
	for _, name := range []string{"role", "site", "address"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

// addMachineFlags adds the flags that `node add` and `join` share.
func addMachineFlags(flags *pflag.FlagSet, entry *provision.Node) {
	flags.StringVar(&entry.Listen, "listen", "", "`host:port` to bind (default the port of --address)")
	flags.StringVar(&entry.AdminListen, "admin-listen", "", "`host:port` for /healthz, /readyz and /metrics")
	flags.StringVar(&entry.DataDir, "data-dir", "", "the node's data `directory` (default the fleet's)")
}

func newNodeListCommand() *cobra.Command {
	var site string
	command := &cobra.Command{
		Use:   "list",
		Short: "List nodes, with each worker's speed, settings, versions, errors and next load",
		Long: `List nodes, with each worker's speed, settings, versions, errors and next load.

STATE begins with leader, running or unreachable, or with one of these:

  unknown    The leader is new, or no router of the worker's site reports.
  not_ready  Its /readyz fails, or it is a router that refuses the control group.
  joining    The worker has never served, and is not connected.
  loading    It serves no version, and is fetching or loading one.
  failed     It serves no version, because of an error.
  stalled    Its engine produces no output.
  ejected    A router avoids it for its latency.

It may add slow, disk_failed, duplicated, reference, ephemeral and drained.

SPEED is the time between tokens, without what prefills or a higher load explain,
and the token rate as a share of the median of comparable workers. It needs about
3 s of streaming, and expires after a minute without streams.

SETTINGS is a hash. It shows "differs" if they are not the fleet directory's or,
without that directory, the most common ones.`,
		Example: "  gulmora node list --site eu-west",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
			if err != nil {
				return err
			}
			values, rows, isDiffering := []any{}, [][]string{}, findDifferingWorkers(command, status.Nodes)
			for _, node := range status.Nodes {
				if site == "" || node.Site == site {
					value := controlapi.ToJSONValue(node).(map[string]any)
					value["settings_differ"] = isDiffering[node.Name]
					values = append(values, value)
					rows = append(rows, []string{
						node.Name, node.Role, node.Site, node.Address, fmt.Sprint(node.Slots), describeNodeState(node, status), cmp.Or(health.DescribeSpeed(node), absentFigure),
						cmp.Or(node.GetBinary().GetVersion(), "-"), describeSettings(node, isDiffering[node.Name]), describeWorkerVersions(node, status), describeNextLoad(node.NextLoad),
					})
				}
			}
			return cliutil.PrintResult(command, map[string]any{"nodes": values}, func(output io.Writer) error {
				return cliutil.PrintTable(output, []string{"NAME", "ROLE", "SITE", "ADDRESS", "SLOTS", "STATE", "SPEED", "BINARY", "SETTINGS", "VERSIONS", "NEXT LOAD"}, rows)
			})
		}),
	}
	command.Flags().StringVar(&site, "site", "", "list only this site's nodes")
	_ = command.RegisterFlagCompletionFunc("site", completeNames((*controlv1.Status).GetSites))
	return command
}

func describeNodeState(node *controlv1.NodeStatus, status *controlv1.Status) string {
	var states []string
	switch {
	case node.Name == status.Leader:
		states = append(states, "leader")
	case node.State != controlv1.NodeState_NODE_STATE_UNSPECIFIED:
		states = append(states, controlapi.FormatEnum(node.State))
	}
	if node.Slow {
		states = append(states, "slow")
	}
	if node.DiskError != "" {
		states = append(states, "disk_failed")
	}
	if node.DuplicateAddress != "" {
		states = append(states, "duplicated")
	}
	if node.Reference {
		states = append(states, "reference")
	}
	if node.Ephemeral {
		states = append(states, "ephemeral")
	}
	if node.Drained {
		states = append(states, "drained")
	}
	return cmp.Or(strings.Join(states, ","), "-")
}

func describeWorkerVersions(node *controlv1.NodeStatus, status *controlv1.Status) string {
	var descriptions []string
	for _, version := range status.Versions {
		staged := controlapi.FindWorkerVersion(&controlv1.WorkerReport{Versions: node.Versions}, version.Digest)
		if staged == nil {
			continue
		}
		description := version.Name + " " + controlapi.FormatEnum(staged.State)
		if staged.State == controlv1.VersionState_VERSION_STATE_FETCHING {
			description += " " + formatShare(staged.StagedBytes, version.SizeBytes)
		}
		if staged.IsAsleep {
			description += " asleep"
		}
		if staged.Error != "" {
			description += fmt.Sprintf(" %q", staged.Error)
		}
		descriptions = append(descriptions, description)
	}
	if node.DiskError != "" {
		descriptions = append(descriptions, fmt.Sprintf("disk %q", node.DiskError))
	}
	return strings.Join(descriptions, ", ")
}

// describeNextLoad says whether a worker will start, swap or wake, how long that takes, and what prevents or slows it.
func describeNextLoad(forecast *controlv1.LoadForecast) string {
	if forecast == nil {
		return ""
	}
	description := "start"
	if forecast.Swaps {
		description = "swap"
	} else if forecast.Wakes {
		description = "wake"
	}
	if forecast.Duration != nil {
		description += " in " + health.FormatSeconds(forecast.Duration.AsDuration().Seconds())
	}
	if reason := cmp.Or(forecast.RestartReason, forecast.HostMemoryProblem); reason != "" {
		description += fmt.Sprintf(" %q", reason)
	}
	if forecast.SleepProblem != "" {
		description += fmt.Sprintf(", no sleep %q", forecast.SleepProblem)
	}
	return description
}
