package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/provision"
)

const shortHashLength = 6

func newNodeRenderConfigCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "render-config [WORKER]",
		Short: "Read a joined worker's configuration file, and print it with the fleet directory's settings",
		Long: `Read a joined worker's configuration file, and print it with the fleet directory's settings.

With WORKER, it fails if the file is another worker's, or if WORKER is registered as a provisioned worker.`,
		Example: "  ssh eu-west-worker-7 sudo cat /etc/gulmora/worker/config.yaml | gulmora node render-config eu-west-worker-7",
		Args:    cobra.MaximumNArgs(1),
		RunE: withFleetDirectory(func(command *cobra.Command, directory string, names []string) error {
			content, err := io.ReadAll(command.InOrStdin())
			var name core.NodeName
			if err == nil {
				content, name, err = provision.RenderJoinedConfig(directory, content)
			}
			if err == nil && len(names) > 0 {
				if string(name) != names[0] {
					return fmt.Errorf("the configuration is that of worker %s, expected %s", name, names[0])
				}
				err = withControlClient(checkNotProvisioned)(command, names)
			}
			if err == nil {
				_, err = command.OutOrStdout().Write(content)
			}
			return err
		}),
	}
}

// checkNotProvisioned finds a machine whose key `node remove` and `node add` have superseded. Without
// a control group it passes, because the machine then only keeps the key that it has.
func checkNotProvisioned(command *cobra.Command, control *client.Client, names []string) error {
	ctx, cancel := context.WithTimeout(command.Context(), optionalControlTimeout)
	defer cancel()
	desired, _ := control.GetLatestDesiredState(ctx)
	if member := controlapi.FindMember(desired.GetRegistry(), names[0]); member != nil && len(member.GetKeySha256()) == 0 {
		return fmt.Errorf("%s is registered as a provisioned %s, but the machine has joined with a token: stop its worker, and delete /etc/gulmora/worker there", names[0], member.GetRole())
	}
	return nil
}

// hasSettings reports whether worker runs the settings with hash, and would keep them at a restart.
func hasSettings(worker *controlv1.NodeStatus, hash string) bool {
	return worker.GetProcess().GetSettingsHash() == hash && !worker.GetProcess().GetHasPendingSettings()
}

// hasOtherSettings is false for a worker that the fleet directory does not describe.
func hasOtherSettings(expected provision.ExpectedWorkers, worker *controlv1.NodeStatus) bool {
	member := controlapi.GetStatusMember(worker)
	member.SlotCount = int(worker.GetSlots())
	goal, isDescribed := expected.FindWorker(member, worker.GetJoined())
	return isDescribed && (!hasSettings(worker, goal.SettingsHash) || goal.Member != member)
}

// findDifferingWorkers returns the running workers whose settings are not the fleet
// directory's or, for a credential without that directory, not the most common ones.
func findDifferingWorkers(command *cobra.Command, nodes []*controlv1.NodeStatus) map[string]bool {
	workers := slices.DeleteFunc(slices.Clone(nodes), func(node *controlv1.NodeStatus) bool { return node.GetProcess() == nil })
	commonHash := findMostCommonSettings(workers)
	isDifferent := func(worker *controlv1.NodeStatus) bool { return !hasSettings(worker, commonHash) }
	if cluster, err := cliutil.LoadCluster(command); err == nil && cluster.FleetDirectory != "" {
		expected, err := provision.LoadExpectedWorkers(cluster.FleetDirectory)
		if err == nil {
			isDifferent = func(worker *controlv1.NodeStatus) bool { return hasOtherSettings(expected, worker) }
		} else {
			command.PrintErrf("Settings are compared with the most common ones: %v\n", err)
		}
	}
	differing := map[string]bool{}
	for _, worker := range workers {
		differing[worker.GetName()] = isDifferent(worker)
	}
	return differing
}

func findMostCommonSettings(workers []*controlv1.NodeStatus) (commonHash string) {
	counts := map[string]int{}
	for _, worker := range workers {
		counts[worker.GetProcess().GetSettingsHash()]++
	}
	for _, hash := range slices.Sorted(maps.Keys(counts)) {
		if counts[hash] > counts[commonHash] {
			commonHash = hash
		}
	}
	return commonHash
}

func describeSettings(node *controlv1.NodeStatus, isDifferent bool) string {
	hash := node.GetProcess().GetSettingsHash()
	switch {
	case len(hash) < shortHashLength:
		return "-"
	case isDifferent:
		return hash[:shortHashLength] + ",differs"
	default:
		return hash[:shortHashLength]
	}
}
