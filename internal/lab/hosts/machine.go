package hosts

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// The subdirectories of Layout.Directory have an entry for each node, and for each host.
const (
	dataDirectory = "data"
	hostDirectory = "hosts"
)

// minThreadCount keeps a node that hashes weights responsive.
const minThreadCount = 2

// Machine is one host's part of a Plan, on that host.
type Machine struct {
	plan       *Plan
	host       Host
	executable string
	progress   io.Writer
	nodes      []*localNode
}

// OpenMachine returns the part of the host with address. executable is the gulmora binary, and progress receives one line for each event.
func (p *Plan) OpenMachine(address, executable string, progress io.Writer) (*Machine, error) {
	host, exists := p.layout.findHost(func(host Host) bool { return host.Address == address })
	if !exists {
		return nil, fmt.Errorf("%s has no host with the address %q", p.getPath(layoutFile), address)
	}
	m := &Machine{plan: p, host: host, executable: executable, progress: progress}
	for _, node := range p.listNodes(slices.DeleteFunc(slices.Clone(p.nodes), func(node placement) bool { return node.host.Address != address })) {
		configPath := provision.GetConfigPath(p.getPath(fleetDirectory), node.Name)
		m.nodes = append(m.nodes, &localNode{
			Node: node, daemon: m.describeDaemon(string(node.Name), string(node.Role), "--config", configPath), faultCounts: map[fault.Kind]int{},
		})
	}
	// As in a lab on one host, the idle threads of many Go runtimes would otherwise spin.
	for _, node := range m.nodes {
		coreCount := runtime.GOMAXPROCS(0)
		node.daemon.environment = []string{fmt.Sprintf("GOMAXPROCS=%d", min(max(4*coreCount/len(m.nodes), minThreadCount), coreCount))}
	}
	return m, os.MkdirAll(m.getPath(), 0o750)
}

// listNodes returns the cluster file's entries of placements.
func (p *Plan) listNodes(placements []placement) []clusterfile.Node {
	isListed := map[core.NodeName]bool{}
	for _, node := range placements {
		isListed[node.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(p.cluster.Nodes), func(node clusterfile.Node) bool { return !isListed[node.Name] })
}

func (m *Machine) getPath(elements ...string) string {
	return filepath.Join(m.plan.layout.Directory, hostDirectory, m.host.Address, filepath.Join(elements...))
}

func (m *Machine) describeDaemon(name string, arguments ...string) daemon {
	return daemon{name: name, pidPath: m.getPath(name + ".pid"), logPath: m.getPath(name + ".log"), executable: m.executable, arguments: arguments}
}

// StartNodes starts those of the host's processes that do not exist. They outlive the caller.
func (m *Machine) StartNodes() error {
	var problems []error
	if m.host.hasLinks() {
		problems = append(problems, m.describeLinks().ensureStarted())
	}
	for _, node := range m.nodes {
		if _, err := os.Stat(node.DataDir); err != nil && node.Role == core.RoleControl {
			seedDirectory := filepath.Join(provision.GetNodeDirectory(m.plan.getPath(fleetDirectory), node.Name), dataDirectory)
			problems = append(problems, os.CopyFS(node.DataDir, os.DirFS(seedDirectory)))
		}
		problems = append(problems, node.changeFault("", 0))
	}
	return errors.Join(problems...)
}

// StopNodes kills the host's processes, and deletes their disks, logs and histories.
func (m *Machine) StopNodes() error {
	problems := []error{m.describeLinks().killProcess()}
	for _, node := range m.nodes {
		problems = append(problems, node.daemon.killProcess(), os.RemoveAll(node.DataDir))
	}
	if err := errors.Join(problems...); err != nil {
		return err
	}
	return os.RemoveAll(m.getPath())
}

// localNode supervises one node. Its process state is a function of its active faults, so that they compose.
type localNode struct {
	clusterfile.Node
	daemon daemon

	mutex       sync.Mutex
	faultCounts map[fault.Kind]int
	// isFrozen is set from a silent crash until the process is replaced.
	isFrozen  bool
	stopTimes []time.Time
}

// changeFault adds change to the count of kind, and then reconciles the process.
func (n *localNode) changeFault(kind fault.Kind, change int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faultCounts[kind] += change
	switch {
	case n.faultCounts[fault.Crash] > 0:
		n.stopTimes = append(n.stopTimes, time.Now())
		return n.daemon.killProcess()
	case n.faultCounts[fault.SilentCrash] > 0:
		n.isFrozen, n.stopTimes = true, append(n.stopTimes, time.Now())
		return n.daemon.sendSignal(syscall.SIGSTOP)
	case n.isFrozen:
		if err := n.daemon.killProcess(); err != nil {
			return err
		}
		n.isFrozen = false
	}
	signal := syscall.SIGCONT
	if n.faultCounts[fault.Pause] > 0 {
		signal = syscall.SIGSTOP
	}
	return errors.Join(n.daemon.ensureStarted(), n.daemon.sendSignal(signal))
}

// isRunning is false while a fault stops the process.
func (n *localNode) isRunning() bool {
	status, exists := n.daemon.readStatus()
	return exists && status.State != "T"
}

// hasExited reports an exit that no fault has caused. It is false during a change of faults.
func (n *localNode) hasExited() bool {
	if !n.mutex.TryLock() {
		return false
	}
	defer n.mutex.Unlock()
	_, exists := n.daemon.readStatus()
	return !exists && n.faultCounts[fault.Crash]+n.faultCounts[fault.SilentCrash] == 0
}
