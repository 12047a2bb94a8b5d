package wan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// queueDelayLimit is the buffer of a saturated resource. A connection that
// sends less than its fair share waits this long at most. The remainder of a
// bucket's schedule stands for data that congestion control keeps at the senders.
const queueDelayLimit = 50 * time.Millisecond

// segment is some data, or the error with which the sender's socket ended.
type segment struct {
	data    []byte
	readErr error
}

// pipe is one direction of a connection.
type pipe struct {
	proxy               *proxy
	source, destination *net.TCPConn
	path, reversePath   *path
	segments            *delayQueue[segment]
	acknowledgements    *delayQueue[int] // Sizes of delivered segments.
}

func (p *proxy) newPipe(source, destination *net.TCPConn, forward, reverse *path) *pipe {
	return &pipe{
		proxy: p, source: source, destination: destination, path: forward, reversePath: reverse,
		segments: newDelayQueue[segment](), acknowledgements: newDelayQueue[int](),
	}
}

// send reads from source as fast as the window and the caps allow. Each
// connection has one quantum in the buckets' schedules at a time, which shares
// every cap max-min fairly between connections.
func (p *pipe) send(ctx context.Context) {
	source := rawsocket.Wrap(p.source)
	var (
		buffer                        = make([]byte, minQuantumSize)
		inFlightSize, quantumLeftSize int
		quantumEndsAt                 clock.Instant
	)
	for {
		for inFlightSize >= int(p.proxy.network.state.windowSize.Load()) || p.acknowledgements.hasArrival() {
			size, err := p.acknowledgements.pop(ctx)
			if err != nil {
				return
			}
			inFlightSize -= size
		}
		quantumSize := p.path.getQuantumSize()
		size, err := source.Read(buffer[:min(len(buffer), quantumSize)])
		// A sender that gets no acknowledgements stops using its other resources.
		if err := p.proxy.waitUntilOpen(ctx, p.path); err != nil {
			return
		}
		now := readClock()
		if err != nil {
			p.segments.push(segment{readErr: err}, now.Add(p.path.sampleDelay()))
			return
		}
		data := bytes.Clone(buffer[:size])
		p.path.applyCorruption(data)
		if size == len(buffer) && size < quantumSize {
			buffer = make([]byte, quantumSize)
		}

		transmittedAt := p.path.reserve(now, size)
		if quantumLeftSize <= 0 {
			quantumLeftSize, quantumEndsAt = quantumSize, transmittedAt
		}
		quantumLeftSize = min(quantumLeftSize, quantumSize) - size
		nextReadAt := now
		if size == quantumSize {
			nextReadAt = transmittedAt
		} else if quantumLeftSize <= 0 {
			nextReadAt = quantumEndsAt
		}
		departsAt := max(nextReadAt, min(transmittedAt, now.Add(queueDelayLimit)))
		p.segments.push(segment{data: data}, departsAt.Add(p.path.sampleDelay()))
		inFlightSize += size
		if sleepUntil(ctx, nextReadAt) != nil {
			return
		}
	}
}

// deliver writes segments to destination as they arrive. An error means that
// the whole connection must be reset.
func (p *pipe) deliver(ctx context.Context) error {
	destination := rawsocket.Wrap(p.destination)
	for {
		next, err := p.segments.pop(ctx)
		if err != nil {
			return err
		}
		if err := p.proxy.waitUntilOpen(ctx, p.path); err != nil {
			return err
		}
		// If destination is closed, the opposite pipe reports that, after its own delay.
		if errors.Is(next.readErr, io.EOF) {
			_ = p.destination.CloseWrite()
			return nil
		}
		if next.readErr != nil {
			return next.readErr
		}
		if _, err := destination.Write(next.data); err != nil {
			return nil
		}
		p.acknowledgements.push(len(next.data), readClock().Add(p.reversePath.sampleDelay()))
	}
}
