package wan

import (
	"math/rand/v2"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
)

// A quantum is what a connection sends in one turn at a capped resource: one
// millisecond at the lowest cap on its path, within these bounds.
const (
	minQuantumSize  = 1500
	maxQuantumSize  = 128 << 10
	quantaPerSecond = 1000
)

type endpoint struct {
	site    core.SiteName
	machine *machineState
}

// path is the resources that one direction of a connection uses.
type path struct {
	sender, receiver *machineState
	link             *linkState
	buckets          []*bucket
	isWideArea       bool
}

func (n *Network) newPath(from, to endpoint) *path {
	link := n.getLink(from.site, to.site)
	result := &path{
		sender:     from.machine,
		receiver:   to.machine,
		link:       link,
		buckets:    []*bucket{&from.machine.egress, &link.bucket, &to.machine.ingress},
		isWideArea: from.site != to.site,
	}
	if result.isWideArea {
		result.buckets = append(result.buckets, &n.getSite(from.site).egress, &n.getSite(to.site).ingress)
	}
	return result
}

func (p *path) isBlocked() bool {
	return p.link.blocked.Load() || p.sender.blocked.Load() || p.receiver.blocked.Load()
}

func (p *path) countResets() int64 { return p.sender.resetCount.Load() + p.receiver.resetCount.Load() }

func (p *path) sampleDelay() time.Duration {
	return time.Duration(p.link.delay.Load() + rand.Int64N(p.link.jitter.Load()+1))
}

func (p *path) getQuantumSize() int {
	size := int64(maxQuantumSize)
	for _, bucket := range p.buckets {
		if rate := bucket.bytesPerSecond.Load(); rate > 0 {
			size = min(size, rate/quantaPerSecond)
		}
	}
	return int(max(size, minQuantumSize))
}

// reserve charges size bytes to every bucket, and returns when the slowest has transmitted them.
func (p *path) reserve(now clock.Instant, size int) clock.Instant {
	transmittedAt := now
	for _, bucket := range p.buckets {
		transmittedAt = max(transmittedAt, bucket.reserve(now, size))
	}
	if p.isWideArea {
		p.sender.wideAreaSent.Add(int64(size))
		p.receiver.wideAreaReceived.Add(int64(size))
	}
	return transmittedAt
}

func (p *path) applyCorruption(data []byte) {
	if pending := &p.sender.pendingCorruptions; pending.Load() > 0 && pending.Add(-1) >= 0 {
		data[len(data)/2] ^= 0xff
	}
}
