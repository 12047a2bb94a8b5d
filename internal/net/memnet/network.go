// Package memnet is an in-memory TCP network for tests. It blocks only on timers and
// condition variables, so inside a testing/synctest bubble it runs in virtual time.
//
// It models buffering, deadlines, half-close, resets, latency, bandwidth and partitions.
// It has no packet loss, no TCP keep-alive and no limit on a listener's backlog.
package memnet

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Network connects Hosts. It is safe for concurrent use.
type Network struct {
	// mutex guards the network and all of its hosts, listeners and connections.
	mutex sync.Mutex
	// healed is closed and replaced by each Heal.
	healed  chan struct{}
	hosts   map[netip.Addr]*Host
	lastIP  netip.Addr
	links   map[[2]core.SiteName]*link
	filters []func(from, to *Host) (isBlocked bool)
	// connections holds each end until it is closed and has transmitted everything.
	connections map[*Conn]struct{}
}

// Link describes the path between two sites, in each direction. The zero value has no delay.
type Link struct {
	// Latency is half of the round trip.
	Latency time.Duration
	// BytesPerSecond is shared by all connections, in FIFO order. 0 is unlimited.
	BytesPerSecond int64
}

// link is one direction of a Link.
type link struct {
	Link
	busyUntil time.Time
}

// New returns a Network without hosts.
func New() *Network {
	return &Network{
		healed:      make(chan struct{}),
		hosts:       map[netip.Addr]*Host{},
		lastIP:      netip.AddrFrom4([4]byte{127, 0, 1, 0}),
		links:       map[[2]core.SiteName]*link{},
		connections: map[*Conn]struct{}{},
	}
}

// AddHost returns a new machine in site. Its IP address is a loopback address, which
// configurations accept without TLS.
func (n *Network) AddHost(site core.SiteName) *Host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastIP = n.lastIP.Next()
	host := &Host{network: n, ip: n.lastIP, site: site, listeners: map[uint16]*listener{}}
	n.hosts[host.ip] = host
	return host
}

// SetLink applies to the bytes that are sent from now on. The sites may be equal.
func (n *Network) SetLink(first, second core.SiteName, settings Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.getLink(first, second).Link = settings
	n.getLink(second, first).Link = settings
}

func (n *Network) getLink(from, to core.SiteName) *link {
	key := [2]core.SiteName{from, to}
	if n.links[key] == nil {
		n.links[key] = &link{}
	}
	return n.links[key]
}

// scheduleArrival occupies the link with byteCount bytes, and returns when they arrive.
func (l *link) scheduleArrival(byteCount int) time.Time {
	if now := time.Now(); l.busyUntil.Before(now) {
		l.busyUntil = now
	}
	if l.BytesPerSecond > 0 {
		l.busyUntil = l.busyUntil.Add(time.Duration(int64(byteCount) * int64(time.Second) / l.BytesPerSecond))
	}
	return l.busyUntil.Add(l.Latency)
}

// Partition silently separates side from all other hosts until Heal. Dials wait, and
// connections stay open and deliver their bytes afterwards.
func (n *Network) Partition(side ...*Host) {
	n.addFilter(func(from, to *Host) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

// PartitionSite is Partition for all present and future hosts of site.
func (n *Network) PartitionSite(site core.SiteName) {
	n.addFilter(func(from, to *Host) bool { return (from.site == site) != (to.site == site) })
}

// Block is Partition for one direction between two hosts.
func (n *Network) Block(sender, receiver *Host) {
	n.addFilter(func(from, to *Host) bool { return from == sender && to == receiver })
}

func (n *Network) addFilter(isBlocked func(from, to *Host) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filters = append(n.filters, isBlocked)
}

func (n *Network) isBlocked(from, to *Host) bool {
	return slices.ContainsFunc(n.filters, func(isBlocked func(from, to *Host) bool) bool { return isBlocked(from, to) })
}

// Heal ends every partition.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filters = nil
	close(n.healed)
	n.healed = make(chan struct{})
	for conn := range n.connections {
		conn.transmitSegments()
	}
}
