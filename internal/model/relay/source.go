package relay

import (
	"cmp"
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
	// idleConnectionTimeout is how long an additional connection outlives its last request.
	idleConnectionTimeout = 15 * time.Second
)

// connectionPolicy says when a source gets more connections.
type connectionPolicy struct {
	// requestedBytes is the unanswered data on every connection at which more are opened.
	requestedBytes int
	maxCount       int
}

var (
	// Between sites, more connections overcome the kernel's limit on one TCP window.
	remoteConnectionPolicy = connectionPolicy{requestedBytes: 3 << 20, maxCount: 128}
	// Inside a site, they only spread decryption and hashing over cores.
	localConnectionPolicy = connectionPolicy{requestedBytes: 1 << 20, maxCount: 4}
)

// source is the set of connections to a peer from which this node downloads. The
// service's mutex guards it.
type source struct {
	service *Service
	member  core.Member
	policy  connectionPolicy
	cancel  context.CancelFunc
	// redial ends the wait before the next dial.
	redial wakeup.Signal
	// connections[0] carries the subscriptions, and the others only requests. A
	// failure of any of them ends all. It is empty while the peer is disconnected.
	connections []*sourceConnection
	// dialCount is the number of additional connections that are being dialed.
	dialCount int
	// nextDialAt delays additional connections after a failed dial.
	nextDialAt time.Duration
}

// sourceConnection is one connection of a source.
type sourceConnection struct {
	queue  *outbox
	cancel context.CancelFunc
	// requestCount is the number of unanswered requests.
	requestCount int
	usedAt       time.Duration
}

func (s *Service) startSource(member core.Member) *source {
	src := &source{service: s, member: member, policy: remoteConnectionPolicy, redial: wakeup.NewSignal()}
	if member.Site == s.site {
		src.policy = localConnectionPolicy
	}
	src.cancel = s.startTask(src.maintainConnection)
	return src
}

func (src *source) stop() {
	src.cancel()
	src.closeConnections()
}

func (src *source) closeConnections() {
	for _, connection := range src.connections {
		connection.cancel()
	}
	src.connections = nil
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
	conn, err := s.dialer.Dial(dialContext, src.member, protocolName, legacyProtocolName)
	cancelDial()
	connection := &sourceConnection{queue: newOutbox(), cancel: cancel}
	s.update(func(now time.Duration) {
		if connection.usedAt = now; handleDial(now, err) {
			src.connections = append(src.connections, connection)
		} else {
			cancel()
		}
	})
	if err == nil {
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

func (src *source) sendMessage(now time.Duration, message scheduler.Message) {
	switch request := message.(type) {
	case scheduler.BlockRequest:
		src.sendRequest(now, request.Version, message)
	case scheduler.UnsentRequest:
		src.sendRequest(now, request.Version, message)
	default:
		src.connections[0].queue.enqueueMessage(message)
	}
}

// sendRequest sends a request for a block of key on the least loaded connection.
func (src *source) sendRequest(now time.Duration, key scheduler.VersionKey, request scheduler.Message) {
	connection := slices.MinFunc(src.connections, func(a, b *sourceConnection) int {
		return cmp.Compare(a.requestCount, b.requestCount)
	})
	connection.requestCount++
	connection.usedAt = now
	connection.queue.enqueueMessage(request)
	// Two requests only keep the pipeline full, whatever the size of a block.
	blockSize := src.service.versions[key].manifest.BlockSize()
	if connection.requestCount > max(2, src.policy.requestedBytes/blockSize) && src.dialCount == 0 && now >= src.nextDialAt {
		src.addConnections(blockSize)
	}
}

// addConnections triples the number of connections, within the limits.
func (src *source) addConnections(blockSize int) {
	s := src.service
	for range min(2*len(src.connections), src.policy.maxCount-len(src.connections), s.countAvailableConnections(blockSize)) {
		src.dialCount++
		s.startTask(func(ctx context.Context) { src.dialAndReceive(ctx, src.handleAdditionalDial) })
	}
}

// countAvailableConnections returns the number of connections that may still be
// opened. The only connection of an idle source buffers no block, so it is not charged to MaxBufferBytes.
func (s *Service) countAvailableConnections(blockSize int) int {
	connectionCount, bufferCount := s.config.MaxConnectionCount, int(s.config.MaxBufferBytes)/blockSize
	for _, src := range s.sources {
		connectionCount -= len(src.connections) + src.dialCount
		bufferCount -= src.dialCount
		if len(src.connections) > 1 || len(src.connections) == 1 && src.connections[0].requestCount > 0 {
			bufferCount -= len(src.connections)
		}
	}
	return min(connectionCount, bufferCount)
}

func (src *source) handleAdditionalDial(now time.Duration, dialErr error) bool {
	src.dialCount--
	if dialErr != nil {
		src.nextDialAt = now + maxRedialDelay
	}
	return dialErr == nil && len(src.connections) > 0
}

func (src *source) closeIdleConnections(now time.Duration) {
	for index := len(src.connections) - 1; index > 0; index-- {
		if connection := src.connections[index]; connection.requestCount == 0 && now-connection.usedAt > idleConnectionTimeout {
			connection.cancel()
			src.connections = slices.Delete(src.connections, index, index+1)
		}
	}
}
