package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func newInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "init FLEET.yaml",
		Short: "Write certificates, node configurations and cluster.json for real machines",
		Long: `Write certificates, node configurations and cluster.json for real machines.

Run it again on the same directory to apply changed settings. That keeps the
certificate authority and the API keys, and never creates a second control group.
A node registers a changed address, site or number of slots when it restarts.`,
		Example: "  gulmora init fleet.yaml --dir fleet",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			description, err := provision.Initialize(directory, arguments[0])
			if err != nil {
				return err
			}
			for _, site := range description.Sites {
				// That is no error, because routers may join the site later.
				if !slices.ContainsFunc(description.Nodes, func(node provision.Node) bool { return node.Site == site.Name }) {
					fmt.Fprintf(command.ErrOrStderr(), "warning: sites lists %q, which is no node's site, so only routers that join it get its region\n", site.Name)
				}
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote the files of %d nodes. Install %s on each machine, then:\n  export GULMORA_CLUSTER=%s\n",
				len(description.Nodes), provision.GetNodeDirectory(directory, "NAME"), filepath.Join(directory, clusterfile.Name))
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "fleet", "the fleet `directory` to write")
	return command
}

// updateFleetNodes applies update to the fleet directory's list of nodes, and rewrites the cluster file.
func updateFleetNodes(command *cobra.Command, update func([]provision.Node) []provision.Node) error {
	return withFleetDirectory(func(command *cobra.Command, directory string, _ []string) error {
		clusterPath, err := cliutil.GetClusterPath(command)
		if err != nil {
			return err
		}
		return provision.UpdateNodes(directory, clusterPath, update)
	})(command, nil)
}

var errNoFleetDirectory = errors.New("the cluster file has no fleet_directory: use the one that `gulmora init` wrote")

// withFleetDirectory adapts a command that changes the fleet directory.
func withFleetDirectory(run func(command *cobra.Command, directory string, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := cliutil.LoadCluster(command)
		if err != nil {
			return err
		}
		if cluster.FleetDirectory == "" {
			return errNoFleetDirectory
		}
		return run(command, cluster.FleetDirectory, arguments)
	}
}
