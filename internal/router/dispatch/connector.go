package dispatch

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/router/spill"
)

const (
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
	// peerSilenceTimeout allows for one retransmission at a round trip of 250 ms.
	peerSilenceTimeout = 1250 * time.Millisecond
)

// connector keeps a link open to each worker of this site and to the routers of spill.ListPeers.
type connector struct {
	*services
	name    core.NodeName
	flusher *flusher
	dialer  *transport.Dialer
	// unreachablePeers has each peer whose first link has failed, until that link has opened again or is no longer needed.
	unreachablePeers lockedSet[core.Member]
}

// run runs one maintainConnection for each needed link.
func (c *connector) run(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	cancels := map[linkKey]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return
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
	routers := controlapi.ListMembers(registry, core.RoleRouter)
	peers := spill.ListPeers(routers, c.name, c.site, func(router core.Member) bool {
		return !c.unreachablePeers.hasElement(router) && !controlapi.IsDrained(registry, controlapi.FindMember(registry, router.Name))
	})
	c.scheduler.mutex.Lock()
	defer c.scheduler.mutex.Unlock()
	c.scheduler.peers.addLinks(keys, peers, routers)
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
			c.recordReachability(key, true)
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
		c.recordReachability(key, false)
		_ = reconnection.Wait(ctx)
	}
	c.recordReachability(key, true)
}

func (c *connector) recordReachability(key linkKey, isReachable bool) {
	switch {
	case key.member.Role != core.RoleRouter || key.index != 0 || isReachable != c.unreachablePeers.hasElement(key.member):
		return
	case isReachable:
		c.unreachablePeers.removeElement(key.member)
	default:
		c.unreachablePeers.addElement(key.member)
	}
	c.scheduler.peers.linksChanged.Notify()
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
	client.SendSuspects(&workerv1.SuspectUpdates{Updates: append(c.suspects.ListRetractions(), c.suspects.ListQuarantined(time.Now())...)})
	return receiver{services: c.services, flusher: c.flusher, upstream: newUpstream(member, client, c.config.SilenceMargin)}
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
