package relay

import (
	"context"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
)

const (
	dialTimeout    = 10 * time.Second
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 2 * time.Second
	// acknowledgementTimeout allows for three retransmissions at a round trip of 250 ms.
	acknowledgementTimeout = 5 * time.Second
)

// source opens the connections to a peer from which this node downloads. A failure
// of any of them ends all. The service's mutex guards it.
type source struct {
	connectionPool
	service *Service
	member  core.Member
	cancel  context.CancelFunc
	// redial ends the wait before the next dial.
	redial wakeup.Signal
	// dialCount is the number of additional connections that are being dialed.
	dialCount int
	// nextDialAt delays additional connections after a failed dial.
	nextDialAt time.Duration
}

func (s *Service) startSource(member core.Member, path *scheduler.Path) *source {
	src := &source{
		connectionPool: connectionPool{isRemote: member.Site != s.site, path: path, budget: &s.budget},
		service:        s, member: member, redial: wakeup.NewSignal(),
	}
	src.cancel = s.startTask(src.maintainConnection)
	return src
}

func (src *source) stop() {
	src.cancel()
	src.closeConnections()
}

// maintainConnection keeps the first connection open until ctx ends.
func (src *source) maintainConnection(ctx context.Context) {
	delay := backoff.Backoff{Min: minRedialDelay, Max: maxRedialDelay}
	for ctx.Err() == nil {
		startTime := time.Now()
		src.dialAndReceive(ctx, func(now time.Duration, dialErr error) bool {
			switch {
			case ctx.Err() != nil:
				return false
			case dialErr != nil:
				src.service.scheduler.HandleSourceDisconnected(now, src.member.Name)
				return false
			default:
				src.service.scheduler.HandleSourceConnected(now, src.member.Name)
				return true
			}
		})
		if time.Since(startTime) > maxRedialDelay {
			delay.Reset()
		}
		select {
		case <-ctx.Done():
		case <-src.redial:
		case <-time.After(delay.Next()):
		}
	}
}

// dialAndReceive runs one connection. It calls handleDial, with the mutex held,
// with the result of the dial, and uses the connection if that returns true.
func (src *source) dialAndReceive(ctx context.Context, handleDial func(now time.Duration, dialErr error) bool) {
	s := src.service
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	conn, err := s.dialer.Dial(dialContext, src.member, protocolName)
	cancelDial()
	connection := &sourceConnection{conn: conn, cancel: cancel}
	s.update(func(now time.Duration) {
		if isAccepted := handleDial(now, err); isAccepted {
			connection.queue, connection.usedAt = newOutbox(conn), now
			src.connections = append(src.connections, connection)
			src.dispatchRequests(now)
		}
	})
	if err == nil && connection.queue == nil {
		_ = conn.NetConn().Close() // The connection was rejected before it carried a message.
		return
	}
	if err == nil {
		conn.SetAcknowledgementTimeout(acknowledgementTimeout)
		err = s.runConnection(ctx, conn, connection.queue, func(reader *messageReader) error {
			return (&receiver{source: src, connection: connection, conn: conn, reader: reader}).receiveMessages()
		})
	}
	s.logDisconnection(src.member.Name, err)
	src.updateIfOpen(connection, func(now time.Duration) {
		src.closeConnections()
		s.scheduler.HandleSourceDisconnected(now, src.member.Name)
	})
}

// updateIfOpen is Service.update for an event of connection. The scheduler never
// sees an event of a connection that it regards as closed.
func (src *source) updateIfOpen(connection *sourceConnection, change func(now time.Duration)) {
	src.service.update(func(now time.Duration) {
		if slices.Contains(src.connections, connection) {
			change(now)
		}
	})
}

func (src *source) sendMessage(now time.Duration, effect scheduler.Effect) {
	request := blockRequest{message: effect.Message, byteCount: effect.ResponseBytes}
	switch message := effect.Message.(type) {
	case scheduler.BlockRequest:
		request.version, request.id = message.Version, message.ID
	case scheduler.UnsentRequest:
		request.version, request.id = message.Version, message.ID
	case scheduler.Holdings:
		src.sendBeforeRequests(message)
		return
	default:
		src.connections[0].queue.enqueueMessage(message)
		if effect.ResponseBytes > 0 {
			src.prepareWindow(now, effect.ResponseBytes)
			src.addConnections(now)
		}
		return
	}
	src.enqueueRequest(now, request, src.service.versions[request.version].manifest.BlockSize())
	src.addConnections(now)
}

func (src *source) addConnections(now time.Duration) {
	for now >= src.nextDialAt && src.dialCount < src.countMissingConnections() {
		src.dialCount++
		src.service.startTask(func(ctx context.Context) { src.dialAndReceive(ctx, src.handleAdditionalDial) })
	}
}

func (src *source) handleAdditionalDial(now time.Duration, dialErr error) bool {
	src.dialCount--
	if dialErr != nil {
		src.nextDialAt = now + maxRedialDelay
	}
	return dialErr == nil && len(src.connections) > 0
}
