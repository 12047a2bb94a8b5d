package dispatch

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// peerSilenceTimeout allows for one retransmission at a round trip of 250 ms.
	peerSilenceTimeout = 1250 * time.Millisecond
)

// connector keeps a link open to each worker of this site and to the routers of peerSelection.
type connector struct {
	*services
	name    core.NodeName
	flusher *flusher
	dialer  *transport.Dialer
}

// run runs one maintainConnection for each needed link.
func (c *connector) run(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	cancels, handshakeChecks := map[linkKey]context.CancelFunc{}, time.Tick(firstAnswerTimeout/3)
	for {
		select {
		case <-ctx.Done():
			return
		case <-handshakeChecks:
			c.postponeDeadlines()
			continue
		case <-c.scheduler.peers.linksChanged:
		}
		keys := c.listNeededLinks()
		for key, cancel := range cancels {
			if !keys[key] {
				cancel()
				delete(cancels, key)
			}
		}
		for key := range keys {
			if cancels[key] == nil {
				linkContext, cancel := context.WithCancel(ctx)
				cancels[key] = cancel
				connections.Go(func() { c.maintainConnection(linkContext, key) })
			}
		}
	}
}

func (c *connector) listNeededLinks() map[linkKey]bool {
	registry, keys := c.scheduler.getDesiredState().GetRegistry(), map[linkKey]bool{}
	for _, member := range controlapi.ListMembers(registry, core.RoleWorker) {
		if member.Site == c.site {
			member.SlotCount = 0 // A change of registered slots must not close the link.
			keys[linkKey{member: member}] = true
		}
	}
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	peers := c.scheduler.peers.selection.selectPeers(registry, core.Member{Name: c.name, Site: c.site, Region: c.scheduler.region.getRegion()}, time.Now())
	c.scheduler.peers.addLinks(keys, peers, listRouters(registry))
	return keys
}

func (c *connector) maintainConnection(ctx context.Context, key linkKey) {
	member, protocol := key.member, streamlink.Protocol
	if member.Role == core.RoleRouter {
		protocol = SpillProtocol
	}
	logger := c.logger.With("upstream", member.Name)
	reconnection := backoff.Backoff{Min: minReconnectDelay, Max: maxReconnectDelay}
	for isFirstAttempt := true; ctx.Err() == nil; isFirstAttempt = false {
		conn, err := c.dialer.DialStreaming(ctx, member, protocol)
		if err == nil {
			connectedAt := time.Now()
			logger.Info("upstream connected")
			err = c.runLink(ctx, key, conn)
			if time.Since(connectedAt) > maxReconnectDelay {
				reconnection.Reset()
			}
		}
		if (conn != nil || isFirstAttempt) && ctx.Err() == nil {
			logger.Warn("upstream unavailable", "error", err)
		}
		if member.Role == core.RoleRouter && key.index == 0 && ctx.Err() == nil {
			c.replacePeer(member)
		}
		_ = reconnection.Wait(ctx)
	}
}

func (c *connector) postponeDeadlines() {
	if c.dialer.HasWaitingRemoteHandshakes() {
		c.scheduler.mutex.Lock()
		defer c.scheduler.mutex.Unlock()
		c.scheduler.peers.selection.postponeDeadlines(time.Now())
	}
}

func (c *connector) replacePeer(member core.Member) {
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	if c.scheduler.peers.selection.replacePeer(member, time.Now()) {
		c.scheduler.peers.linksChanged.Notify()
	}
}

func (c *connector) runLink(ctx context.Context, key linkKey, conn net.Conn) error {
	if key.member.Role == core.RoleRouter {
		return c.runPeerLink(ctx, key, streamlink.NewClient(conn, peerSilenceTimeout+c.config.SilenceMargin))
	}
	return c.runWorkerLink(ctx, key.member, streamlink.NewClient(conn, streamlink.DefaultSilenceTimeout+c.config.SilenceMargin))
}

// newReceiver also sends the link's first update of suspects, which informs a
// router that has restarted or was cut off, and subscribes to a worker's relay.
func (c *connector) newReceiver(member core.Member, client link) receiver {
	connected := newUpstream(member, client, c.config.SilenceMargin)
	connected.sendSuspects(c.suspects.ListUpdates(time.Now()))
	return receiver{services: c.services, flusher: c.flusher, upstream: connected}
}

func (c *connector) runWorkerLink(ctx context.Context, member core.Member, client link) error {
	events := &workerReceiver{receiver: c.newReceiver(member, client)}
	events.worker = newWorker(events.upstream)
	events.states = c.states.Subscribe(client)
	defer events.states.Cancel()
	c.scheduler.addWorker(events.worker)
	err := client.Run(ctx, events)
	c.scheduler.removeWorker(events.worker)
	c.lease.NotifyReportChanged()
	events.handleClose()
	return err
}

func (c *connector) runPeerLink(ctx context.Context, key linkKey, client link) error {
	events := &peerReceiver{c.newReceiver(key.member, client)}
	c.scheduler.addPeerLink(events.upstream, key.index)
	err := client.Run(ctx, events)
	c.scheduler.removePeerLink(events.upstream)
	events.handleClose()
	return err
}
