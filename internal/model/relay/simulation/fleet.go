// Package simulation runs the block scheduler of every node of a fleet over a
// simulated network, deterministically. It models delays, bandwidth caps,
// faults and the rehash after a restart. It does not model TCP or disk speed.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	minRoundTrip = 80 * time.Millisecond
	maxRoundTrip = 250 * time.Millisecond
	// warmUpDuration lets the standby connections open before the rollout.
	warmUpDuration = 2 * time.Second
	// maxDesiredStateDelay is the time within which every site learns of the rollout.
	maxDesiredStateDelay = time.Second
)

// Model is the size of the version.
type Model struct {
	BlockCount int
	BlockBytes int
	// WireBytes has the coded size of each block, or is nil if blocks travel plain.
	WireBytes []int
}

// GetTotalBytes returns the size of one copy on the wire.
func (m Model) GetTotalBytes() (total float64) {
	for block := range scheduler.BlockIndex(m.BlockCount) {
		total += float64(m.getWireBytes(block))
	}
	return total
}

func (m Model) getWireBytes(block scheduler.BlockIndex) int {
	if m.WireBytes == nil {
		return m.BlockBytes
	}
	return m.WireBytes[block]
}

// SiteSize is the number of nodes in a site.
type SiteSize struct {
	WorkerCount int
	OriginCount int
}

// Site is a simulated site.
type Site struct {
	// Workers is in rank order: the default owners are first.
	Workers []*Node
	Origins []*Node
	// Ingress and Egress carry the traffic with other sites.
	Ingress, Egress Resource
	// Links[i] leads to site i.
	Links []Link
	index int
}

// Fleet is a simulated fleet. The caller may change the exported fields of its
// sites, links and nodes between calls.
type Fleet struct {
	Sites []*Site
	// SiteBandwidthLimit is the operator's cap, read by StartRollout.
	SiteBandwidthLimit units.Bandwidth
	// WideAreaByteCost is the number of local bytes that load a Processor as much as one wide-area byte.
	WideAreaByteCost int
	// StoredByteCost is the same for decoding and storing one received byte.
	StoredByteCost int
	// SendsWholeLocalBlocks makes a large simulation several times faster. It is off
	// by default because local connections then get 8 times the share of a machine's
	// cap that wide-area ones get. See journal/relay-distribution.md.
	SendsWholeLocalBlocks bool

	eventQueue
	model            Model
	random           *rand.Rand
	members          []core.Member
	nodes            map[core.NodeName]*Node
	lastSubscriberID scheduler.SubscriberID
	isRollingOut     bool
	rolloutStartedAt time.Duration
	phases           []mincut.Phase
}

// NewFleet returns an idle fleet with no bandwidth caps, whose origins hold model.
func NewFleet(sizes []SiteSize, model Model, seed uint64) *Fleet {
	f := &Fleet{WideAreaByteCost: 1, model: model, random: rand.New(rand.NewPCG(seed, 0)), nodes: map[core.NodeName]*Node{}}
	for index, size := range sizes {
		site := &Site{index: index, Links: make([]Link, len(sizes))}
		site.Links[index].Delay = localDelay
		for _, other := range f.Sites {
			delay := (minRoundTrip + f.drawDuration(maxRoundTrip-minRoundTrip)) / 2
			site.Links[other.index].Delay, other.Links[index].Delay = delay, delay
		}
		site.Workers = f.addNodes(site, core.RoleWorker, size.WorkerCount)
		site.Origins = f.addNodes(site, core.RoleOrigin, size.OriginCount)
		f.Sites = append(f.Sites, site)
	}
	for _, member := range f.members {
		f.nodes[member.Name].Start()
	}
	f.RunFor(warmUpDuration)
	return f
}

func (f *Fleet) addNodes(site *Site, role core.Role, count int) []*Node {
	nodes := make([]*Node, count)
	for index := range nodes {
		member := core.Member{
			Name: core.NodeName(fmt.Sprintf("site%02d-%s%d", site.index, role, index)),
			Site: site.getName(),
			Role: role,
		}
		node := &Node{Member: member, Blocks: bitset.New(uint(f.model.BlockCount)), fleet: f, site: site}
		if role == core.RoleOrigin {
			node.HasManifest = true
			node.Blocks.SetAll()
		}
		nodes[index], f.nodes[member.Name], f.members = node, node, append(f.members, member)
	}
	slices.SortFunc(nodes, func(a, b *Node) int { return scheduler.CompareRank(&a.Member, &b.Member) })
	return nodes
}

func (f *Fleet) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit)))
}

// StartRollout tells each site of the version, after a random delay.
func (f *Fleet) StartRollout() {
	f.isRollingOut, f.rolloutStartedAt = true, f.now
	for _, site := range f.Sites {
		f.scheduleAfter(f.drawDuration(maxDesiredStateDelay), func() {
			for _, node := range slices.Concat(site.Origins, site.Workers) {
				node.receiveDesiredState()
			}
		})
	}
}

func (n *Node) receiveDesiredState() {
	if n.IsFrozen {
		n.fleet.scheduleAfter(retransmissionDelay, n.receiveDesiredState)
		return
	}
	n.applyDesiredState()
}

// RunFor advances the simulated time by duration.
func (f *Fleet) RunFor(duration time.Duration) {
	f.runUntil(f.now+duration, func() bool { return false })
}

// ListRunningWorkers returns the workers that are neither killed nor frozen.
func (f *Fleet) ListRunningWorkers() []*Node {
	var workers []*Node
	for _, site := range f.Sites {
		workers = append(workers, site.Workers...)
	}
	return slices.DeleteFunc(workers, func(n *Node) bool { return !n.isRunning() })
}

// RunUntilComplete runs until all of nodes have every block, and returns the time
// from the start of the rollout. It fails if that time would exceed timeout.
func (f *Fleet) RunUntilComplete(nodes []*Node, timeout time.Duration) (time.Duration, error) {
	var elapsed time.Duration
	for _, node := range nodes {
		if !f.runUntil(f.rolloutStartedAt+timeout, func() bool { return node.CompletedAt != 0 }) {
			return 0, fmt.Errorf("%s has %d of %d blocks after %s", node.Member.Name, node.heldCount, f.model.BlockCount, timeout)
		}
		elapsed = max(elapsed, node.CompletedAt)
	}
	// An earlier call may have run past the timeout.
	if len(nodes) == 0 || elapsed > timeout {
		return 0, fmt.Errorf("%d nodes completed after %s, expected at least 1 node and at most %s", len(nodes), elapsed, timeout)
	}
	return elapsed, nil
}
