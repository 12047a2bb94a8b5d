// Package wan emulates wide-area links with TCP proxies that need no root.
//
// A Network is the conditions, token buckets and byte counters of every site,
// link and machine. It lives in a memory-mapped file, so the proxy processes
// of all sites charge the same buckets, and a change by the supervisor applies
// to open connections at once.
package wan

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

const (
	// MaxSiteCount limits the sites of a Network.
	MaxSiteCount = 64
	// MaxMachineCount limits the machines of a Network.
	MaxMachineCount = 8192
	// DefaultWindow is about what Linux keeps in flight with its default 4 MiB send buffer.
	DefaultWindow = 2250 * units.KB

	machinesFile = "machines.yaml"
	stateFile    = "state"
)

// Machine is one end of emulated connections.
type Machine struct {
	Name core.NodeName `yaml:"name"`
	Site core.SiteName `yaml:"site"`
	// SourceIP identifies the connections that the machine opens. Without it,
	// only the conditions of the machine's site apply to them.
	SourceIP string `yaml:"source_ip,omitempty"`
}

// Network is one process's mapping of the shared state. It is safe for
// concurrent use. Its methods panic on a name that Create was not given.
type Network struct {
	mapping      []byte
	state        *sharedState
	siteIndexes  map[core.SiteName]int
	machines     map[core.NodeName]*machineState
	machinesByIP map[string]*machineState
	sitesByIP    map[string]core.SiteName
}

// sharedState is the layout of the mapped file. Create replaces the file, so
// only processes of one binary ever share it.
type sharedState struct {
	generation atomic.Int64 // Increases when a block is lifted or a reset is requested.
	windowSize atomic.Int64
	sites      [MaxSiteCount]duplexBuckets
	links      [MaxSiteCount][MaxSiteCount]linkState
	machines   [MaxMachineCount]machineState
}

type duplexBuckets struct {
	ingress, egress bucket
}

type linkState struct {
	bucket
	delay, jitter atomic.Int64
	blocked       atomic.Bool
}

type machineState struct {
	duplexBuckets
	wideAreaSent, wideAreaReceived atomic.Int64
	resetCount                     atomic.Int64
	pendingCorruptions             atomic.Int64
	blocked                        atomic.Bool
}

// Create writes a Network with no delays and no caps to directory, replacing any that is there.
func Create(directory string, machines []Machine) (*Network, error) {
	if err := errors.Join(os.MkdirAll(directory, 0o750), os.RemoveAll(filepath.Join(directory, stateFile))); err != nil {
		return nil, err
	}
	if err := yamlfile.Save(filepath.Join(directory, machinesFile), machines); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(directory, stateFile), make([]byte, unsafe.Sizeof(sharedState{})), 0o600); err != nil {
		return nil, err
	}
	network, err := Open(directory)
	if err != nil {
		return nil, err
	}
	network.SetWindow(DefaultWindow)
	return network, nil
}

// Open maps the Network that Create wrote to directory.
func Open(directory string) (*Network, error) {
	var machines []Machine
	if err := yamlfile.Load(filepath.Join(directory, machinesFile), &machines); err != nil {
		return nil, err
	}
	network := &Network{
		siteIndexes:  map[core.SiteName]int{},
		machines:     map[core.NodeName]*machineState{},
		machinesByIP: map[string]*machineState{},
		sitesByIP:    map[string]core.SiteName{},
	}
	for _, machine := range machines {
		if _, ok := network.siteIndexes[machine.Site]; !ok {
			network.siteIndexes[machine.Site] = len(network.siteIndexes)
		}
	}
	if len(machines) > MaxMachineCount || len(network.siteIndexes) > MaxSiteCount {
		return nil, fmt.Errorf("%d machines in %d sites exceed the emulator's limit of %d machines in %d sites",
			len(machines), len(network.siteIndexes), MaxMachineCount, MaxSiteCount)
	}
	file, err := os.OpenFile(filepath.Join(directory, stateFile), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	network.mapping, err = unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(sharedState{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", file.Name(), err)
	}
	network.state = (*sharedState)(unsafe.Pointer(unsafe.SliceData(network.mapping)))
	for index, machine := range machines {
		network.machines[machine.Name] = &network.state.machines[index]
		network.machinesByIP[machine.SourceIP] = &network.state.machines[index]
		network.sitesByIP[machine.SourceIP] = machine.Site
	}
	return network, nil
}

// Close unmaps the state. Serve must have returned.
func (n *Network) Close() error { return unix.Munmap(n.mapping) }

func (n *Network) getSite(site core.SiteName) *duplexBuckets {
	return &n.state.sites[mustLookUp(n.siteIndexes, site)]
}

func (n *Network) getLink(from, to core.SiteName) *linkState {
	return &n.state.links[mustLookUp(n.siteIndexes, from)][mustLookUp(n.siteIndexes, to)]
}

func (n *Network) getMachine(name core.NodeName) *machineState { return mustLookUp(n.machines, name) }

func mustLookUp[Name ~string, Value any](values map[Name]Value, name Name) Value {
	value, ok := values[name]
	if !ok {
		panic(fmt.Sprintf("the emulated network has no %T %q", name, string(name)))
	}
	return value
}
