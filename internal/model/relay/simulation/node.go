package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	// Every node holds the version currentKey, and the rollout is of targetKey.
	currentKey          = scheduler.VersionKey(1)
	targetKey           = scheduler.VersionKey(2)
	redialDelay         = time.Second
	retransmissionDelay = 500 * time.Millisecond
	// handshakeDelayCount is the number of one-way delays in a TCP and a TLS handshake.
	handshakeDelayCount = 4
)

// Node is a simulated worker or origin.
type Node struct {
	Member          core.Member
	Ingress, Egress Resource
	// Processor is shared by the bytes that the node receives and sends.
	Processor Resource
	// Blocks is the content of the disk, which survives Kill.
	Blocks *bitset.BitSet
	// HasManifest is true if the disk has the manifest.
	HasManifest bool
	// IsFrozen stops the process and leaves its connections open.
	IsFrozen bool
	// IsDiskFull makes every write fail.
	IsDiskFull bool
	// IgnoresTarget keeps the version out of the node's desired state.
	IgnoresTarget bool
	// RehashDuration is the time from Start until the stored versions are rehashed.
	RehashDuration time.Duration
	// CompletedAt is the time from the rollout's start to the last block, or 0 before it.
	CompletedAt time.Duration
	// MaxSourceCount is the largest number of peers that the node has dialed at once.
	MaxSourceCount int

	fleet     *Fleet
	site      *Site
	heldCount int
	rehash    rehash
	// scheduler is nil while the node is killed.
	scheduler   *scheduler.Scheduler
	sources     map[core.NodeName]*connection
	subscribers map[scheduler.SubscriberID]*connection
}

// connection joins a subscriber to a source.
type connection struct {
	subscriber           scheduler.Subscriber
	upstream, downstream stream
	// blocks carries the responses to requests between sites, as the relay's data connections do.
	blocks   stream
	isClosed bool
}

// Start starts the process of a killed node.
func (n *Node) Start() {
	started := scheduler.New(n.Member, scheduler.Options{Seed: n.fleet.random.Uint64(), PipelineDuration: scheduler.DefaultPipelineDuration})
	n.scheduler, n.sources, n.subscribers = started, map[core.NodeName]*connection{}, map[scheduler.SubscriberID]*connection{}
	n.rehash = rehash{startedAt: n.fleet.now, duration: n.RehashDuration, includesTarget: n.HasManifest}
	n.applyDesiredState()
	var tick func()
	tick = func() {
		if n.scheduler != started {
			return
		}
		if !n.IsFrozen {
			n.update(func(now time.Duration) {
				n.advanceRehash(now)
				started.Tick(now)
			})
		}
		n.fleet.scheduleAfter(scheduler.TickInterval, tick)
	}
	n.fleet.scheduleAfter(n.fleet.drawDuration(scheduler.TickInterval), tick)
}

// Kill ends the node's process and resets its connections.
func (n *Node) Kill() {
	n.scheduler = nil
	for _, name := range slices.Sorted(maps.Keys(n.sources)) {
		n.disconnectSource(name)
	}
	for _, id := range slices.Sorted(maps.Keys(n.subscribers)) {
		c := n.subscribers[id]
		c.isClosed = true
		n.fleet.scheduleAfter(c.downstream.getLink().Delay, c.failAndRedial)
	}
}

func (n *Node) isRunning() bool { return n.scheduler != nil && !n.IsFrozen }

func (n *Node) applyDesiredState() {
	state := scheduler.DesiredState{
		Members:            n.fleet.members,
		Versions:           []scheduler.VersionKey{currentKey},
		ExpectedBytes:      int64(n.fleet.model.BlockCount * n.fleet.model.BlockBytes),
		SiteBytesPerSecond: float64(n.fleet.SiteBandwidthLimit),
	}
	if n.fleet.isRollingOut && !n.IgnoresTarget {
		state.Versions = append(state.Versions, targetKey)
	}
	n.update(func(now time.Duration) {
		n.scheduler.SetDesiredState(now, state)
		n.reportInventories(now)
		n.scheduler.Tick(now)
	})
}

// update calls change unless the node is killed, and then carries out the effects.
func (n *Node) update(change func(now time.Duration)) {
	if n.scheduler == nil {
		return
	}
	change(n.fleet.now)
	for _, effect := range n.scheduler.TakeEffects() {
		switch effect.Kind {
		case scheduler.EffectConnect:
			n.dialSource(n.fleet.nodes[effect.Source.Name], 0)
		case scheduler.EffectDisconnect:
			n.disconnectSource(effect.Source.Name)
		case scheduler.EffectSendToSource:
			n.sources[effect.Source.Name].upstream.sendMessage(effect.Message)
		case scheduler.EffectSendToSubscriber:
			if data, isData := effect.Message.(scheduler.BlockData); isData && !n.Blocks.Test(uint(data.Block)) {
				panic(fmt.Sprintf("%s sends block %d, which it does not have", n.Member.Name, data.Block))
			}
			n.subscribers[effect.Subscriber].sendToSubscriber(effect.Message)
		}
	}
}

func (n *Node) dialSource(source *Node, delay time.Duration) {
	n.fleet.lastSubscriberID++
	c := &connection{subscriber: scheduler.Subscriber{ID: n.fleet.lastSubscriberID, Name: n.Member.Name, IsRemote: n.site != source.site}}
	c.upstream = stream{connection: c, from: n, to: source, deliver: func(message scheduler.Message) {
		source.update(func(now time.Duration) {
			if err := source.scheduler.HandleSubscriberMessage(now, c.subscriber, message); err != nil {
				panic(err)
			}
		})
	}}
	c.downstream = stream{connection: c, from: source, to: n, deliver: func(message scheduler.Message) {
		n.update(func(now time.Duration) { n.receiveMessage(now, source.Member.Name, message) })
	}}
	c.blocks = c.downstream
	n.sources[source.Member.Name] = c
	n.MaxSourceCount = max(n.MaxSourceCount, len(n.sources))
	n.fleet.scheduleAfter(delay+handshakeDelayCount*c.upstream.getLink().Delay, c.completeHandshake)
}

func (n *Node) disconnectSource(name core.NodeName) {
	c := n.sources[name]
	c.isClosed = true
	delete(n.sources, name)
	if source := c.upstream.to; source.scheduler != nil {
		delete(source.subscribers, c.subscriber.ID)
		source.scheduler.HandleSubscriberDisconnected(c.subscriber.ID)
	}
}

func (c *connection) sendToSubscriber(message scheduler.Message) {
	switch message.(type) {
	case scheduler.BlockData, scheduler.Unavailable:
		if c.subscriber.IsRemote {
			c.blocks.sendMessage(message)
			return
		}
	}
	c.downstream.sendMessage(message)
}

func (c *connection) completeHandshake() {
	subscriber, source := c.upstream.from, c.upstream.to
	switch {
	case c.isClosed:
	case subscriber.IsFrozen || source.IsFrozen || c.upstream.getLink().IsCut || c.downstream.getLink().IsCut:
		subscriber.fleet.scheduleAfter(retransmissionDelay, c.completeHandshake)
	case source.scheduler == nil:
		c.failAndRedial()
	default:
		source.subscribers[c.subscriber.ID] = c
		subscriber.update(func(now time.Duration) { subscriber.scheduler.HandleSourceConnected(now, source.Member.Name) })
	}
}

func (c *connection) failAndRedial() {
	subscriber, source := c.upstream.from, c.upstream.to
	if subscriber.sources[source.Member.Name] == c {
		subscriber.update(func(now time.Duration) { subscriber.scheduler.HandleSourceDisconnected(now, source.Member.Name) })
		subscriber.dialSource(source, redialDelay)
	}
}

func (n *Node) receiveMessage(now time.Duration, source core.NodeName, message scheduler.Message) {
	if data, isBlock := message.(scheduler.BlockData); isBlock {
		n.scheduler.HandleBlock(now, source, scheduler.BlockReceipt{
			BlockData: data, ByteCount: n.fleet.model.getWireBytes(data.Block), Outcome: n.storeBlock(uint(data.Block)),
		})
		return
	}
	n.scheduler.HandleSourceMessage(now, source, message)
	if _, isManifest := message.(scheduler.ManifestData); isManifest && !n.HasManifest {
		n.HasManifest = true
		n.reportInventories(now)
		n.scheduler.Tick(now)
	}
}

func (n *Node) storeBlock(block uint) scheduler.BlockOutcome {
	if n.IsDiskFull {
		return scheduler.BlockWriteFailed
	}
	if !n.Blocks.Test(block) {
		n.Blocks.Set(block)
		if n.heldCount++; n.heldCount == n.fleet.model.BlockCount {
			n.CompletedAt = n.fleet.now - n.fleet.rolloutStartedAt
		}
	}
	return scheduler.BlockStored
}
