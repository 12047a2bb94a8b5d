package labcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/topology"
)

type upOptions struct {
	directory, configPath string
	counts                topology.Topology
	siteMbit, linkMbit    float64
	keepEmpty             bool
}

func newUpCommand() *cobra.Command {
	var options upOptions
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start a local cluster in the foreground",
		Long: `Start a local cluster in the foreground, with one process for each node and
emulated wide-area links between the sites. It listens on loopback only.

DIR/cluster.json exists while the cluster accepts commands. Ctrl-C stops every
process, and a second start in DIR resumes from the nodes' disks.

DIR also has logs/NODE.log, the fleet directory in fleet/, and the original files of
each synthetic version in weights/. The lab does not run a node that "node add" registers.`,
		Example: `  gulmora lab up --dir /tmp/lab
  gulmora lab up --dir /tmp/lab12 --sites 12 --workers 5 --site-mbit 100
  gulmora lab up --dir /tmp/custom --config topology.yaml`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.runCluster(command); command.Context().Err() == nil {
				return err
			}
			return nil // A signal is the normal way to stop.
		},
	}
	flags, defaults := command.Flags(), topology.Default()
	flags.StringVar(&options.directory, "dir", "", "`directory` for credentials, disks, logs and cluster.json")
	flags.StringVar(&options.configPath, "config", "", "YAML `file` with the keys of a scenario's topology section")
	flags.IntVar(&options.counts.SiteCount, "sites", defaults.SiteCount, "number of sites")
	flags.IntVar(&options.counts.WorkerCount, "workers", defaults.WorkerCount, "workers in each site")
	flags.IntVar(&options.counts.RouterCount, "routers", defaults.RouterCount, "routers in each site")
	flags.IntVar(&options.counts.ControlCount, "controls", defaults.ControlCount, "control nodes, spread over the sites")
	flags.Float64Var(&options.siteMbit, "site-mbit", 0, "cap in Mbit/s on each site's wide-area traffic, in each direction")
	flags.Float64Var(&options.linkMbit, "link-mbit", 0, "cap in Mbit/s on each directed pair of sites")
	flags.BoolVar(&options.keepEmpty, "empty", false, "start with no version instead of a small synthetic one")
	_ = command.MarkFlagRequired("dir")
	_ = command.MarkFlagDirname("dir")
	for _, name := range []string{"sites", "workers", "routers", "controls", "site-mbit", "link-mbit"} {
		command.MarkFlagsMutuallyExclusive("config", name)
	}
	return command
}

// buildTopology applies the flags that were given to the directory's saved topology.
func (o upOptions) buildTopology(flags *pflag.FlagSet) (topology.Topology, error) {
	if o.configPath != "" {
		fleet := topology.Default()
		err := yamlfile.Load(o.configPath, &fleet)
		return fleet, err
	}
	fleet, err := cluster.LoadTopology(o.directory)
	if err != nil {
		return fleet, err
	}
	if areCapsValid := o.siteMbit >= 0 && o.linkMbit >= 0; !areCapsValid {
		return fleet, cliutil.NewUsageError("--site-mbit is %v and --link-mbit is %v, neither may be negative", o.siteMbit, o.linkMbit)
	}
	for name, applyFlag := range map[string]func(){
		"sites":     func() { fleet.SiteCount, fleet.Sites = o.counts.SiteCount, nil },
		"workers":   func() { fleet.WorkerCount = o.counts.WorkerCount },
		"routers":   func() { fleet.RouterCount = o.counts.RouterCount },
		"controls":  func() { fleet.ControlCount, fleet.ControlSites = o.counts.ControlCount, nil },
		"site-mbit": func() { fleet.Network.SiteBandwidth = units.Bandwidth(o.siteMbit) * units.Mbit },
		"link-mbit": func() { fleet.Network.LinkBandwidth = units.Bandwidth(o.linkMbit) * units.Mbit },
	} {
		if flags.Changed(name) {
			applyFlag()
		}
	}
	if err := fleet.Validate(); err != nil {
		return fleet, cliutil.NewUsageError("%w", err)
	}
	return fleet, nil
}

func (o upOptions) runCluster(command *cobra.Command) (err error) {
	untilFailure, fail := context.WithCancelCause(command.Context())
	defer fail(nil)
	options := cluster.Options{Directory: o.directory, OnFailure: func(err error) {
		command.PrintErrln(err)
		fail(err)
	}}
	if options.Topology, err = o.buildTopology(command.Flags()); err != nil {
		return err
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	command.PrintErrf("Starting %d nodes in %s\n", len(options.Topology.Nodes()), english.Plural(len(options.Topology.SiteNames()), "site", ""))
	lab, err := cluster.Start(untilFailure, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lab.Close()) }()
	if err := lab.Operator.EnsureServing(untilFailure, o.keepEmpty); err != nil {
		return err
	}
	if err := lab.SaveFile(); err != nil {
		return err
	}
	printUsageHints(command.OutOrStdout(), lab)
	<-command.Context().Done()
	return nil
}

func printUsageHints(output io.Writer, lab *cluster.Cluster) {
	fmt.Fprintf(output, `The cluster is up. Ctrl-C stops it. In another terminal:

  export GULMORA_CLUSTER=%q
  gulmora status

Client API: %s/v1, with the api_key in cluster.json
Logs:       %s
`, lab.FilePath(), lab.File.NodesWithRole(core.RoleRouter)[0].URL, lab.LogPath("NODE"))
}
