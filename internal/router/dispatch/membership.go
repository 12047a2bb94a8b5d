package dispatch

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

const (
	dialTimeout       = 4 * time.Second
	minReconnectDelay = 50 * time.Millisecond
	maxReconnectDelay = time.Second
)

// ApplyDesiredState forwards desired to the site's workers, and connects to the
// members of its registry. It does not block.
func (d *Dispatcher) ApplyDesiredState(desired *controlv1.DesiredState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update := desired
	if d.desired != nil && desired.GetRegistry().GetLogIndex() == d.desired.GetRegistry().GetLogIndex() {
		update = proto.CloneOf(desired)
		update.Registry = nil
	} else {
		d.linksChanged.Notify()
	}
	d.desired = desired
	d.setWorkersAssignedLocked(len(desired.GetAssignments()) > 0)
	for _, connected := range d.workers {
		connected.applyRegistry(desired.GetRegistry())
		connected.client.SendState(update)
	}
	for _, connected := range d.peers {
		connected.applyRegistry(desired.GetRegistry())
	}
}

// linkKey identifies one of the connections to an upstream member. A worker has only index 0.
type linkKey struct {
	member core.Member
	index  int
}

// listNeededLinks returns the connections to this site's workers and to the other sites' routers.
func (d *Dispatcher) listNeededLinks() map[linkKey]bool {
	d.mutex.Lock()
	registry := d.desired.GetRegistry()
	d.mutex.Unlock()
	keys := map[linkKey]bool{}
	for _, member := range controlapi.ListMembers(registry, core.RoleWorker, core.RoleRouter) {
		if isLocal := member.Site == d.site; isLocal == (member.Role == core.RoleWorker) {
			member.SlotCount = 0 // A change of registered slots must not close the link.
			keys[linkKey{member: member}] = true
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, listed := range d.peers {
		if !keys[linkKey{member: listed.member}] {
			continue
		}
		for index := range listed.demand.CountLinks() {
			keys[linkKey{listed.member, index}] = true
		}
		for _, connected := range listed.links {
			if !connected.isUnused() {
				keys[linkKey{listed.member, connected.index}] = true
			}
		}
	}
	return keys
}

// maintainConnections runs one maintainConnection for each needed link.
func (d *Dispatcher) maintainConnections(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	cancels := map[linkKey]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.linksChanged:
		}
		keys := d.listNeededLinks()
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
				connections.Go(func() { d.maintainConnection(linkContext, key) })
			}
		}
	}
}

func (d *Dispatcher) runLink(ctx context.Context, key linkKey, conn net.Conn) error {
	if key.member.Role == core.RoleRouter {
		return d.runPeerLink(ctx, key, streamlink.NewClient(conn, peerSilenceTimeout+d.config.SilenceMargin))
	}
	return d.runWorkerLink(ctx, key.member, streamlink.NewClient(conn, streamlink.DefaultSilenceTimeout+d.config.SilenceMargin))
}

func (d *Dispatcher) maintainConnection(ctx context.Context, key linkKey) {
	member, protocol := key.member, streamlink.Protocol
	if member.Role == core.RoleRouter {
		protocol = SpillProtocol
	}
	logger := d.logger.With("upstream", member.Name)
	retry := backoff.Backoff{Min: minReconnectDelay, Max: maxReconnectDelay}
	for isFirstAttempt := true; ctx.Err() == nil; isFirstAttempt = false {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := d.dialer.DialStreaming(dialContext, member, protocol)
		cancel()
		if err == nil {
			connectedAt := time.Now()
			logger.Info("upstream connected")
			err = d.runLink(ctx, key, conn)
			if time.Since(connectedAt) > maxReconnectDelay {
				retry.Reset()
			}
		}
		if (conn != nil || isFirstAttempt) && ctx.Err() == nil {
			logger.Warn("upstream unavailable", "error", err)
		}
		_ = retry.Wait(ctx)
	}
}
