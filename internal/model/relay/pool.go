package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	// idleConnectionTimeout is how long an additional connection outlives its last request.
	idleConnectionTimeout = 15 * time.Second
	// A connection to another site takes minPipelineDepth requests, and more up to
	// maxPipelineBytes. The rest wait, so that they can go to connections that open later.
	minPipelineDepth = 2
	maxPipelineBytes = 4 << 20
)

// blockRequest is a BlockRequest or an UnsentRequest, with the expected length of its response.
type blockRequest struct {
	message   scheduler.Message
	version   scheduler.VersionKey
	id        scheduler.RequestID
	byteCount int
}

// sourceConnection is one connection of a source.
type sourceConnection struct {
	conn   *transport.Conn
	queue  *outbox
	cancel context.CancelFunc
	// requests are unanswered, and requestedBytes is their sum.
	requests        []blockRequest
	requestedBytes  int
	usedAt          time.Duration
	outOfOrderCount uint32
}

// connectionPool spreads the requests to one source over its connections, and
// decides how many it needs. The service's mutex guards it.
type connectionPool struct {
	isRemote bool
	path     *scheduler.Path
	budget   *connectionBudget
	// connections[0] carries the subscriptions. Between sites it carries no request once
	// another is open, so that announcements and pings do not wait behind blocks.
	connections []*sourceConnection
	waiting     []blockRequest
	// requestedBytes covers the waiting requests and those of all connections.
	requestedBytes int
	// blockBytes is the block size of the last requested version.
	blockBytes int
	// demand is this pool's part of the budget's demand, and targetCount the connections that take requests.
	demand, targetCount int
	// peakCount does not fall until the pool is idle. BBR takes many seconds to claim
	// the bandwidth that another connection leaves.
	peakCount int
	usedAt    time.Duration
	// isLossTolerant is what the source last said of its congestion control.
	isLossTolerant bool
	lossProbe      lossProbe
}

func (p *connectionPool) closeConnections() {
	for _, connection := range p.connections {
		connection.cancel()
	}
	p.connections, p.waiting, p.requestedBytes, p.peakCount, p.lossProbe = nil, nil, 0, 0, lossProbe{}
	p.updateTarget()
}

// countMissingConnections returns the number of connections that should be opened.
func (p *connectionPool) countMissingConnections() int {
	if p.isRemote && p.targetCount > 0 {
		return 1 + p.targetCount - len(p.connections)
	}
	return p.targetCount - len(p.connections)
}

func (p *connectionPool) isLossLimited() bool {
	return p.lossProbe.connectionCount > 0 && p.requestedBytes > 0
}

// reserveConnections raises peakCount to what carries roundTripBytes.
func (p *connectionPool) reserveConnections(roundTripBytes int) {
	p.peakCount = max(p.peakCount, 1+roundTripBytes/remoteConnectionBytes)
}

func (p *connectionPool) updateTarget() {
	// The first requests only keep a pipeline full, whatever the size of a block.
	excessBytes := max(p.requestedBytes-minPipelineDepth*p.blockBytes, 0)
	previousDemand := p.demand
	if !p.isRemote {
		p.demand = min(1+excessBytes/localConnectionBytes, maxLocalConnectionCount, p.requestedBytes)
		p.budget.localDemand += p.demand - previousDemand
		p.targetCount = p.demand
		return
	}
	if p.requestedBytes > 0 {
		p.reserveConnections(countRoundTripBytes(p.path, excessBytes))
	}
	p.demand = max(p.peakCount, p.lossProbe.connectionCount)
	p.budget.remoteDemand += p.demand - previousDemand
	p.targetCount = p.budget.getShare(p.demand, cmp.Or(p.blockBytes, startupBlockBytes))
	p.path.ExtraConnectionCount = max(min(p.lossProbe.connectionCount, p.targetCount)-1, 0)
}

// prepareWindow lets the connections for a first window open while the manifest is fetched.
func (p *connectionPool) prepareWindow(now time.Duration, windowBytes int) {
	p.usedAt = now
	p.reserveConnections(windowBytes)
	p.updateTarget()
}

func (p *connectionPool) enqueueRequest(now time.Duration, request blockRequest, blockBytes int) {
	p.waiting, p.blockBytes, p.usedAt = append(p.waiting, request), blockBytes, now
	p.requestedBytes += request.byteCount
	p.dispatchRequests(now)
}

// sendBeforeRequests sends message on the first connection. If no request is in flight,
// it also does on the others, so that the requests that start a download cannot overtake it.
func (p *connectionPool) sendBeforeRequests(message scheduler.Message) {
	for index, connection := range p.connections {
		if index == 0 || p.requestedBytes == 0 {
			connection.queue.enqueueMessage(message)
		}
	}
}

// completeRequest ignores an id that connection did not carry, such as scheduler.BatchRequestID.
func (p *connectionPool) completeRequest(now time.Duration, connection *sourceConnection, id scheduler.RequestID) {
	index := slices.IndexFunc(connection.requests, func(request blockRequest) bool { return request.id == id })
	if index < 0 {
		return
	}
	byteCount := connection.requests[index].byteCount
	connection.requests = slices.Delete(connection.requests, index, index+1)
	connection.requestedBytes -= byteCount
	p.requestedBytes -= byteCount
	p.dispatchRequests(now)
}

// dispatchRequests sends each waiting request on the least loaded connection, while that has room.
func (p *connectionPool) dispatchRequests(now time.Duration) {
	p.updateTarget()
	usable := p.connections
	if p.isRemote && len(usable) > 1 {
		usable = usable[1:]
		usable = usable[:min(max(p.targetCount, 1), len(usable))]
	}
	for len(p.waiting) > 0 {
		connection := slices.MinFunc(usable, func(a, b *sourceConnection) int { return cmp.Compare(a.requestedBytes, b.requestedBytes) })
		isFull := connection.requestedBytes >= min(p.requestedBytes/max(p.targetCount, 1), maxPipelineBytes)
		if p.isRemote && isFull && len(connection.requests) >= minPipelineDepth {
			return
		}
		request := p.waiting[0]
		p.waiting = p.waiting[1:]
		connection.requests, connection.usedAt = append(connection.requests, request), now
		connection.requestedBytes += request.byteCount
		connection.queue.enqueueMessage(request.message)
	}
}

// tick closes idle connections and probes for packet loss.
func (p *connectionPool) tick(now time.Duration) {
	if p.requestedBytes == 0 && now-p.usedAt > idleConnectionTimeout {
		p.peakCount, p.lossProbe = 0, lossProbe{}
	}
	p.updateTarget()
	for index := len(p.connections) - 1; index > p.targetCount; index-- {
		if connection := p.connections[index]; len(connection.requests) == 0 && now-connection.usedAt > idleConnectionTimeout {
			connection.cancel()
			p.connections = slices.Delete(p.connections, index, index+1)
		}
	}
	switch {
	case !p.isRemote || p.isLossTolerant || len(p.connections) < 2:
		p.lossProbe = lossProbe{}
	case p.requestedBytes > 0 && p.lossProbe.isDue(now, p.path):
		p.lossProbe.evaluate(now, p.path, p.requestedBytes, p.pollLoss())
	}
}

// pollLoss reports whether any connection has lost a packet since the last call.
func (p *connectionPool) pollLoss() (hasLoss bool) {
	for _, connection := range p.connections {
		count := connection.conn.CountOutOfOrderPackets()
		hasLoss = hasLoss || count != connection.outOfOrderCount
		connection.outOfOrderCount = count
	}
	return hasLoss
}
