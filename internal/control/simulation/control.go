package simulation

import (
	"errors"
	"os"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/core"
)

const (
	// batchRate is the probability that an input shares its Flush with later ones.
	batchRate = 0.1
	// watchRate is the probability that a router watches a given control node at a change.
	watchRate = 0.4
)

// controlNode stands in for package control and consensus.Group.
type controlNode struct {
	*machine
	disk          *disk
	markers       consensus.MemoryMarkerStore
	foundingImage consensus.MemoryStorage
	// catchUpIndex is nonzero from a loss of the node's data or membership until
	// the node is ready and has applied this index.
	catchUpIndex uint64

	// The remaining fields are zero while the process is down.
	replica     *consensus.Replica
	application *checkedApplication
	leadership  consensus.Leadership
	isChanged   bool
}

func newControlNode(w *world, name core.NodeName, site core.SiteName) *controlNode {
	control := &controlNode{disk: &disk{}}
	control.machine = w.addMachine(name, core.RoleControl, site, control)
	return control
}

func (c *controlNode) start() {
	w, logger := c.world, c.world.logger.With("node", c.Name)
	c.application = &checkedApplication{node: c, Coordinator: leader.New(leader.Options{
		Name: c.Name, Incarnation: core.Incarnation(w.random.Uint64() | 1), Config: w.parameters.coordinator, Clock: c, Logger: logger, OnChange: func() { c.isChanged = true },
	})}
	isReboot := w.drawBoolean(w.parameters.rebootRate)
	if isReboot {
		c.markers = consensus.MemoryMarkerStore{}
	}
	var err error
	c.replica, err = consensus.NewReplica(consensus.ReplicaOptions{
		Name: c.Name, Seeds: w.listControlMembers(), Config: w.parameters.raft, Application: c.application,
		Storage: c.disk, Markers: &c.markers, Clock: c, Logger: logger, Send: c.sendToPeer, GenerateRandom: w.random.Uint64,
	})
	c.setTimer(w.drawUniform(0, consensus.TickInterval), c.handleTick)
	c.finishInput(err)
}

func (c *controlNode) discardState() {
	c.replica, c.application, c.leadership, c.isChanged = nil, nil, consensus.Leadership{}, false
}

func (c *controlNode) handleTick() {
	c.setTimer(consensus.TickInterval, c.handleTick)
	if c.catchUpIndex != 0 && c.isReady() && c.replica.GetStatus().AppliedIndex >= c.catchUpIndex {
		c.catchUpIndex = 0
		c.world.recordEvent("control node recovered", "node", c.Name)
	}
	c.collectRevocations()
	c.finishInput(c.replica.Tick())
}

// collectRevocations models only which nodes answer, because no simulated node has revocations.
func (c *controlNode) collectRevocations() {
	for _, source := range c.application.ListRevocationSources() {
		if c.reachesNode(source.Name) {
			c.application.CollectRevocations(source.Name, nil)
		} else {
			c.application.RecordCollectionFailure(source.Name, os.ErrDeadlineExceeded)
		}
	}
}

func (c *controlNode) reachesNode(name core.NodeName) bool {
	w := c.world
	for _, site := range w.sites {
		for _, member := range site.workers {
			if member.Name == name {
				return member.isRunning(w.now)
			}
		}
	}
	return slices.ContainsFunc(w.machines, func(node *machine) bool {
		return node.Name == name && node.isRunning() && w.network.isOpen(c.machine, node) && w.network.isOpen(node, c.machine)
	})
}

func (c *controlNode) isReady() bool {
	return c.leadership.Leader != "" && c.replica.GetStatus().Reason == ""
}

func (c *controlNode) transferLeadership() bool {
	if c.replica == nil || c.isPaused() {
		return false
	}
	return c.replica.TransferLeadership()
}

// finishInput flushes after an input whose result was err.
func (c *controlNode) finishInput(err error) {
	shouldFlush := err == nil && !c.world.drawBoolean(batchRate)
	if shouldFlush {
		err = c.replica.Flush()
	}
	if errors.Is(err, errPowerLoss) {
		c.crashFor(c.world.drawFaultLength())
		return
	}
	requireSuccess(err)
	if c.isChanged {
		c.isChanged = false
		c.notifyWatchers()
	}
}

func (c *controlNode) notifyWatchers() {
	for _, watcher := range c.world.routers {
		isWatching := c.world.drawBoolean(watchRate)
		if isWatching {
			update := c.application.NewWatchResponse(watcher.Site, 0)
			c.world.network.sendMessage(c.machine, watcher.machine, func() { watcher.handleDesiredState(update.GetDesiredState()) })
		}
	}
}

func (c *controlNode) sendToPeer(recipient core.Member, message consensus.Message) {
	peer := c.world.findControl(recipient.Name)
	if message.Raft.GetType() == raftpb.MsgVoteResp && !message.Raft.GetReject() {
		c.world.triggerFault(c.machine, peer.machine)
	}
	replacementCount := c.world.diskReplacementCount
	c.world.network.sendMessage(c.machine, peer.machine, func() {
		// No connection outlives the replacement of every disk.
		if replacementCount == c.world.diskReplacementCount {
			peer.finishInput(peer.replica.Step(message))
		}
	})
}

func (w *world) findControl(name core.NodeName) *controlNode {
	for _, control := range w.controls {
		if control.Name == name {
			return control
		}
	}
	return nil
}

// callLeader sends a request from caller to a random control node, which forwards
// it to the leader that it knows. handle runs on the node that gets it last.
func (w *world) callLeader(caller *machine, handle func(*controlNode)) {
	serve := func(server *controlNode) {
		handle(server)
		server.finishInput(nil)
	}
	first := chooseOne(w.random, w.controls...)
	leader := w.findLeader()
	prefersLeader := leader != nil && w.drawBoolean(0.5)
	if prefersLeader {
		first = leader
	}
	w.network.sendMessage(caller, first.machine, func() {
		if leader := w.findControl(first.leadership.Leader); leader != nil && leader != first {
			w.network.sendMessage(first.machine, leader.machine, func() { serve(leader) })
			return
		}
		serve(first)
	})
}
