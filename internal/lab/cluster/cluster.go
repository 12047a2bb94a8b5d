// Package cluster runs a fleet on this host: one process for each node, and one
// wide-area proxy for each site. It injects faults into both.
//
// The caller calls Start, then operates the fleet and injects faults from any
// goroutine, and finally calls Close.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/process"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/lab/wan"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// Subdirectories of Options.Directory.
const (
	logDirectory      = "logs"
	metricsDirectory  = "metrics"
	weightsDirectory  = "weights"
	networkDirectory  = "network"
	snapshotDirectory = "snapshots"
	fleetDirectory    = "fleet"
)

// ownedEntries is what RemoveData deletes. A new lab refuses a directory that has any of them.
var ownedEntries = []string{
	weightsDirectory, networkDirectory, snapshotDirectory, fleetDirectory, stateFileName, clusterfile.Name, clientCertificateFile, clientKeyFile,
}

// Options configure a Cluster.
type Options struct {
	// Directory holds everything that the lab writes. A directory that a lab
	// used before is resumed.
	Directory string
	// Executable is the path of the gulmora binary.
	Executable string
	Topology   topology.Topology
	// ProxyLocalTraffic also routes connections inside a site through its proxy,
	// which the faults with fault.Spec.AffectsLocalTraffic require.
	ProxyLocalTraffic bool
	// ShareIP puts all nodes on 127.0.0.1 even if the host has more loopback addresses.
	ShareIP bool
	// OnFailure is called, on any goroutine, when a process exits on its own
	// after Start has returned. It must not call the Cluster.
	OnFailure func(error)
}

// Cluster is a running lab.
type Cluster struct {
	// File is the content of cluster.json.
	File *clusterfile.File
	// Operator calls the control group with the operator credential.
	Operator *Operator

	options  Options
	topology topology.Topology
	machines map[core.NodeName]*machine
	network  *wan.Network
	// reservedCores has the nodes with cores of their own.
	reservedCores map[core.NodeName][]int
	onFailure     atomic.Pointer[func(error)]
	// cleanups run in reverse order in Close.
	cleanups []func() error

	mutex      sync.Mutex
	injections []*Injection
}

// Start starts every process, and returns when the control group accepts commands.
func Start(ctx context.Context, options Options) (_ *Cluster, err error) {
	if err := options.Topology.Validate(); err != nil {
		return nil, err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, topology: options.Topology, machines: make(map[core.NodeName]*machine), reservedCores: map[core.NodeName][]int{}}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c.onFailure.Store((*func(error))(&cancel))
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	c.onFailure.Store(&options.OnFailure)
	return c, nil
}

// startNetwork prepares the directory and starts the emulator.
func (c *Cluster) startNetwork(ctx context.Context) (addressPlan, error) {
	plan, err := c.prepareDirectory()
	if err != nil {
		return plan, err
	}
	if c.network, err = wan.Create(c.getPath(networkDirectory), plan.listMachines()); err != nil {
		return plan, err
	}
	c.cleanups = append(c.cleanups, c.network.Close)
	c.applyNetworkConditions()
	for siteIndex, site := range plan.sites {
		if err := c.startProxy(ctx, site, plan.listRoutes(siteIndex)); err != nil {
			return plan, err
		}
	}
	return plan, nil
}

func (c *Cluster) start(ctx context.Context) error {
	if err := c.reserveRouterCores(); err != nil {
		return err
	}
	_, err := c.startNetwork(ctx)
	if err != nil {
		return err
	}
	if err := c.startNodes(); err != nil {
		return err
	}
	if err := c.serveActions(); err != nil {
		return err
	}
	if c.Operator, err = NewOperator(c.File, c.getPath(weightsDirectory)); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, c.Operator.Close)
	if err := waitForEndpoint(ctx, c.File.Nodes, "/healthz"); err != nil {
		return err
	}
	return c.Operator.waitForLeader(ctx)
}

func (c *Cluster) startNodes() error {
	for _, node := range c.File.Nodes {
		configPath := provision.GetConfigPath(c.FleetDirectory(), node.Name)
		c.machines[node.Name] = &machine{
			node:              node,
			command:           c.describeChild(string(node.Name), 1, "node", string(node.Role), configPath),
			snapshotDirectory: c.getPath(snapshotDirectory, string(node.Name)),
			reportFailure:     c.reportFailure,
		}
	}
	c.cleanups = append(c.cleanups, func() error { return c.forEachMachine(c.File.Nodes, (*machine).close) })
	// Routers close first, so that their logs do not report the other nodes' shutdown as lost links.
	c.cleanups = append(c.cleanups, func() error { return c.forEachMachine(c.File.NodesWithRole(core.RoleRouter), (*machine).close) })
	return c.forEachMachine(c.File.Nodes, (*machine).start)
}

// describeChild limits GOMAXPROCS to four times the child's share of the host's
// cores. With the default, the idle threads of so many Go runtimes spin for a
// quarter of the lab's CPU time.
func (c *Cluster) describeChild(name string, minThreadCount int, arguments ...string) process.Command {
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := min(max(4*coreCount/len(c.File.Nodes), minThreadCount), coreCount)
	cores := c.reservedCores[core.NodeName(name)]
	return process.Command{
		Executable:  c.options.Executable,
		Arguments:   append([]string{"lab"}, arguments...),
		Environment: []string{fmt.Sprintf("GOMAXPROCS=%d", cmp.Or(len(cores), threadCount))},
		Cores:       cores,
		LogPath:     c.LogPath(core.NodeName(name)),
	}
}

// Close kills every process, and keeps the directory. A second call does nothing.
func (c *Cluster) Close() error {
	c.onFailure.Store(nil)
	var problems []error
	for _, cleanup := range slices.Backward(c.cleanups) {
		problems = append(problems, cleanup())
	}
	c.cleanups = nil
	return errors.Join(problems...)
}

// RemoveData deletes everything but logs and metrics. The cluster must be closed.
func (c *Cluster) RemoveData() error {
	var problems []error
	for _, name := range ownedEntries {
		problems = append(problems, os.RemoveAll(c.getPath(name)))
	}
	return errors.Join(problems...)
}

// SaveFile writes cluster.json, which tells other programs that the lab is up.
// Close removes it.
func (c *Cluster) SaveFile() error { return c.File.Save(c.FilePath()) }

// FilePath returns the path that SaveFile writes.
func (c *Cluster) FilePath() string { return c.getPath(clusterfile.Name) }

// FleetDirectory returns the directory of credentials, configuration files and
// data directories, which has the layout that `gulmora init` writes.
func (c *Cluster) FleetDirectory() string { return c.getPath(fleetDirectory) }

// LogPath returns the file that holds the output of all runs of a node.
func (c *Cluster) LogPath(name core.NodeName) string {
	return c.getPath(logDirectory, string(name)+".log")
}

// LoadConfig returns the configuration with which a node runs.
func (c *Cluster) LoadConfig(name core.NodeName) (launch.Config, error) {
	return launch.LoadConfig(provision.GetConfigPath(c.FleetDirectory(), name))
}

// NewCommand returns a gulmora command that is directed at the cluster. It
// requires SaveFile.
func (c *Cluster) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.options.Executable, arguments...)
	command.Env = append(os.Environ(), "GULMORA_CLUSTER="+c.FilePath())
	return command
}

// ListStopTimes returns when each run of a node ended.
func (c *Cluster) ListStopTimes(name core.NodeName) []time.Time {
	target := c.machines[name]
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return slices.Clone(target.stopTimes)
}

// ListInjections returns the active faults.
func (c *Cluster) ListInjections() []*Injection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.injections)
}

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.options.Directory, filepath.Join(elements...))
}

func (c *Cluster) reportFailure(err error) {
	if onFailure := c.onFailure.Load(); onFailure != nil && *onFailure != nil {
		(*onFailure)(err)
	}
}
