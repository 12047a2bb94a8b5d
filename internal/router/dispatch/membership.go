package dispatch

import (
	"context"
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
		d.registryChanged.Notify()
	}
	d.recordRollbackLocked(desired)
	d.desired = desired
	d.areWorkersAssigned.Store(len(desired.GetAssignments()) > 0)
	for _, connected := range d.workers {
		connected.applyRegistry(desired.GetRegistry())
		connected.client.SendState(update)
	}
	for _, connected := range d.peers {
		connected.applyRegistry(desired.GetRegistry())
	}
}

// listUpstreamMembers returns this site's workers and the other sites' routers.
func (d *Dispatcher) listUpstreamMembers() map[core.Member]bool {
	d.mutex.Lock()
	registry := d.desired.GetRegistry()
	d.mutex.Unlock()
	members := map[core.Member]bool{}
	for _, member := range controlapi.ListMembers(registry, core.RoleWorker, core.RoleRouter) {
		if isLocal := member.Site == d.site; isLocal == (member.Role == core.RoleWorker) {
			member.SlotCount = 0 // A change of registered slots must not close the link.
			members[member] = true
		}
	}
	return members
}

// maintainConnections runs one maintainConnection for each upstream member.
func (d *Dispatcher) maintainConnections(ctx context.Context) {
	var connections sync.WaitGroup
	defer connections.Wait()
	cancels := map[core.Member]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.registryChanged:
		}
		members := d.listUpstreamMembers()
		for member, cancel := range cancels {
			if !members[member] {
				cancel()
				delete(cancels, member)
			}
		}
		for member := range members {
			if cancels[member] == nil {
				memberContext, cancel := context.WithCancel(ctx)
				cancels[member] = cancel
				connections.Go(func() { d.maintainConnection(memberContext, member) })
			}
		}
	}
}

func (d *Dispatcher) maintainConnection(ctx context.Context, member core.Member) {
	protocol, silenceTimeout, runLink := streamlink.Protocol, streamlink.DefaultSilenceTimeout, d.runWorkerLink
	if member.Role == core.RoleRouter {
		protocol, silenceTimeout, runLink = SpillProtocol, peerSilenceTimeout, d.runPeerLink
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
			err = runLink(ctx, member, streamlink.NewClient(conn, silenceTimeout))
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
