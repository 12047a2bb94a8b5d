package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/frame"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	protocolName = "gulmora-raft/1"
	// messageQueueLength bounds each other control node's send queue, and the receive queue.
	messageQueueLength = 1024
	// idleLinkTimeout ends the redialing of a control node to which nothing is sent.
	idleLinkTimeout = time.Minute
)

const (
	// The payload of frameKeepalive is the sender's configured address, which may be empty.
	frameKeepalive frame.Type = iota + 1
	frameEnvelope
)

// network carries Messages over one outgoing connection for each other control node. Both ends
// send keepalives and drop a silent connection, because TCP's retransmission
// backoff would keep it stalled long after a partition heals.
type network struct {
	config   Config
	dialer   *transport.Dialer
	logger   *slog.Logger
	received chan Message
	// address is this node's own, or empty.
	address string
	// loggedControls has the latest Replica.loggedControls, which is never modified.
	loggedControls atomic.Value
	// advertisedAddresses maps a control node's name to the address in its latest keepalive, and
	// connectedControls to the core.Member of the latest dial that succeeded.
	advertisedAddresses, connectedControls sync.Map

	mutex  sync.Mutex
	queues map[core.Member]chan Message
	links  sync.WaitGroup
}

// send queues message for recipient, or drops it if the queue is full.
func (n *network) send(ctx context.Context, recipient core.Member, message Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	queue, exists := n.queues[recipient]
	if !exists {
		queue = make(chan Message, messageQueueLength)
		n.queues[recipient] = queue
		n.links.Go(func() { n.maintainLink(ctx, recipient, queue) })
	}
	select {
	case queue <- message:
	default:
	}
}

// maintainLink keeps a connection to control open even while queue is empty, so
// that an election between followers does not wait for handshakes.
func (n *network) maintainLink(ctx context.Context, control core.Member, queue chan Message) {
	for usedAt := time.Now(); time.Since(usedAt) < idleLinkTimeout; {
		connection, err := n.dialControl(ctx, control)
		if err == nil {
			err = n.exchangeFrames(ctx, connection, queue)
			usedAt = time.Now()
		}
		n.logger.Debug("no Raft connection", "control", control.Name, "error", err)
		for len(queue) > 0 {
			<-queue
			usedAt = time.Now()
		}
		if backoff.Sleep(ctx, backoff.Jitter(n.config.HeartbeatInterval)) != nil {
			break
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.queues, control)
}

// listCandidates returns control with each address that it may have, the one of the latest connection first. A node that has moved
// cannot change this node's configuration, and cannot register its address while the quorum needs it, so it advertises
// that. A node that has yet to move is still at its address in the log, although the configuration has the next one.
func (n *network) listCandidates(control core.Member) []core.Member {
	candidates := []core.Member{control}
	addAddress := func(address string) {
		if control.Address = address; !slices.Contains(candidates, control) {
			candidates = append(candidates, control)
		}
	}
	if address, exists := n.advertisedAddresses.Load(control.Name); exists {
		addAddress(address.(string))
	}
	logged, _ := n.loggedControls.Load().([]core.Member)
	if index, exists := searchControls(logged, control.Name); exists {
		addAddress(logged[index].Address)
	}
	connected, _ := n.connectedControls.Load(control.Name)
	if index := slices.IndexFunc(candidates, func(candidate core.Member) bool { return connected == candidate }); index > 0 {
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
	return candidates
}

func (n *network) dialControl(ctx context.Context, control core.Member) (connection *transport.Conn, err error) {
	for _, candidate := range n.listCandidates(control) {
		connection, err = n.dialer.DialWithConnectTimeout(ctx, candidate, n.config.getLinkTimeout(), protocolName)
		if err == nil {
			n.connectedControls.Store(control.Name, candidate)
			break
		}
	}
	return connection, err
}

func (n *network) handleConnection(ctx context.Context, connection *transport.Conn) {
	err := n.exchangeFrames(ctx, connection, nil)
	if ctx.Err() == nil {
		n.logger.Info("incoming Raft connection ended", "control", connection.Peer.Name, "error", err)
	}
}

// exchangeFrames writes queue to connection and delivers what it reads, until
// either fails. queue is nil for an incoming connection.
func (n *network) exchangeFrames(ctx context.Context, connection *transport.Conn, queue <-chan Message) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.readFrames(ctx, connection) })
	group.Go(func() error { return n.writeFrames(ctx, connection, queue) })
	group.Go(func() error {
		<-ctx.Done()
		// Closing the TLS layer would wait to write an alert to a silent control node.
		return connection.NetConn().Close()
	})
	return group.Wait()
}

func (n *network) writeFrames(ctx context.Context, connection net.Conn, queue <-chan Message) error {
	keepalive := time.NewTicker(n.config.getPollInterval())
	defer keepalive.Stop()
	for {
		var encoded []byte
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-keepalive.C:
			encoded = frame.Append(nil, frameKeepalive, []byte(n.address))
		case message := <-queue:
			payload, err := encodeMessage(message)
			if err != nil {
				return err
			}
			encoded = frame.Append(nil, frameEnvelope, payload)
		}
		if _, err := connection.Write(encoded); err != nil {
			return err
		}
	}
}

func (n *network) readFrames(ctx context.Context, connection *transport.Conn) error {
	reader := frame.NewReader(idleTimeoutReader{connection, n.config.getLinkTimeout()}, MaxSnapshotBytes)
	for {
		frameType, payload, err := reader.Next()
		switch {
		case err != nil:
			return err
		case frameType == frameKeepalive:
			if len(payload) > 0 {
				n.advertisedAddresses.Store(connection.Peer.Name, string(payload))
			}
			continue
		case frameType != frameEnvelope:
			return fmt.Errorf("unknown frame type %d", frameType)
		}
		message, err := decodeMessage(connection.Peer.Name, payload)
		if err != nil {
			return err
		}
		select {
		case n.received <- message:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// idleTimeoutReader fails a Read that receives nothing within timeout. It waits in
// steps, so that a pause of this process, with input unread, counts as one step.
type idleTimeoutReader struct {
	connection net.Conn
	timeout    time.Duration
}

const idleTimeoutStepCount = 4

func (r idleTimeoutReader) Read(buffer []byte) (byteCount int, err error) {
	for range idleTimeoutStepCount {
		if err := r.connection.SetReadDeadline(time.Now().Add(r.timeout / idleTimeoutStepCount)); err != nil {
			return 0, err
		}
		byteCount, err = r.connection.Read(buffer)
		if byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
	}
	return byteCount, err
}
