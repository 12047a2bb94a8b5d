package relay

import (
	"cmp"
	"time"

	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	// remoteConnectionBytes is the data of one round trip for which a connection to
	// another site is opened. A default send buffer carries four times as much, and the
	// margin lets the rate grow while the next connections are dialed.
	remoteConnectionBytes = 512 << 10
	// startupBlockBytes is the block size that is assumed before the manifest arrives.
	startupBlockBytes = 1 << 20
	// Inside a site, connections only spread decryption and hashing over cores. One carries 5-10 Gb/s.
	localConnectionBytes    = 1 << 20
	maxLocalConnectionCount = 16

	// lossProbeRoundTripCount covers a dial and TCP's slow start.
	lossProbeRoundTripCount = 6
	// lossProbeIncrement is added to the connections in each step, so that the flows
	// through one bottleneck converge to equal shares.
	lossProbeIncrement = 4
	// minRoundTripBytes is the least that a connection should carry in a round trip. It
	// ends the growth on a bottleneck whose buffer is too shallow to show a queue.
	minRoundTripBytes = 4 << 10
	// queuedPingFactor is the ratio of a ping to the round trip that shows a queue at the bottleneck.
	queuedPingFactor = 1.2
)

// countRoundTripBytes returns the bytes that path delivers in one round trip, by Little's law.
func countRoundTripBytes(path *scheduler.Path, requestedBytes int) int {
	if path.Latency <= path.RoundTrip {
		return requestedBytes
	}
	return int(float64(requestedBytes) * path.RoundTrip.Seconds() / path.Latency.Seconds())
}

// lossProbe finds the number of connections that fill a path on which random packet
// loss limits each one, because the sender's congestion control is loss-based.
type lossProbe struct {
	// connectionCount is 0 until loss has limited the path.
	connectionCount int
	evaluatedAt     time.Duration
	wasQueued       bool
}

func (p *lossProbe) isDue(now time.Duration, path *scheduler.Path) bool {
	return path.Latency > 0 && now-p.evaluatedAt >= max(lossProbeRoundTripCount*path.RoundTrip, scheduler.PingInterval)
}

// evaluate adds connections while packets are lost although the path has no queue,
// and removes some while it has one.
func (p *lossProbe) evaluate(now time.Duration, path *scheduler.Path, requestedBytes int, hasLoss bool) {
	isQueued := path.LastPingTime.Seconds() > queuedPingFactor*path.RoundTrip.Seconds()
	count := p.connectionCount
	switch {
	case isQueued:
		count = min(count, count*3/4+lossProbeIncrement)
	case hasLoss && p.wasQueued:
		count += lossProbeIncrement
	case hasLoss:
		count = 2 * (count + lossProbeIncrement)
	}
	count = min(count, 2*lossProbeIncrement+countRoundTripBytes(path, requestedBytes)/minRoundTripBytes)
	*p = lossProbe{connectionCount: count, evaluatedAt: now, wasQueued: isQueued}
}

// connectionBudget divides the node's limits among its sources.
type connectionBudget struct {
	config Config
	// localDemand and remoteDemand are the connections that all sources could use.
	localDemand, remoteDemand int
}

// getShare returns the number of connections for a remote source that could use demand.
func (b *connectionBudget) getShare(demand, blockBytes int) int {
	bufferBytes := cmp.Or(int(b.config.MaxBufferBytes), defaultBufferedBlockCount*max(blockBytes, startupBlockBytes))
	available := min(b.config.MaxConnectionCount, bufferBytes/blockBytes) - b.localDemand
	return min(demand, max(demand*available/max(b.remoteDemand, 1), 1))
}
