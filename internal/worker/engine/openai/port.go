package openai

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

const (
	// The ports are below Linux's ephemeral range, so that no other socket takes one while the server
	// starts. So are those 10,000 higher, which SGLang derives, and none is among Kubernetes' node ports.
	firstPort        = 11000
	lastPort         = 11999
	portAttemptCount = 100
	// derivedPortOffset gives the port of SGLang's gRPC API.
	derivedPortOffset = 10000
)

// errListenerQuery is a fault of the worker, such as a lack of descriptors, not of the server.
var errListenerQuery = errors.New("cannot list the listeners")

// portEndpoint is a loopback port together with the sockets that listened on it at
// one instant. A port alone does not identify a server: any process can bind it
// after the server has closed it, or beside the server with SO_REUSEPORT.
type portEndpoint struct {
	port      int
	listeners []subprocess.SocketID
}

// reservePort returns a free TCP port, which no other worker of this machine chooses
// until reservation is closed. The reservation is the UDP port of the same number,
// because the server could not bind a TCP port that the worker holds.
func reservePort() (port int, reservation io.Closer, err error) {
	for range portAttemptCount {
		port = firstPort + rand.IntN(lastPort+1-firstPort)
		address := portEndpoint{port: port}.getHost()
		if reservation, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address); err == nil {
			_ = listener.Close()
			return port, reservation, nil
		}
		_ = reservation.Close()
	}
	return 0, nil, fmt.Errorf("find a free port from %d to %d: %w", firstPort, lastPort, err)
}

func (e portEndpoint) getHost() string { return fmt.Sprint("127.0.0.1:", e.port) }

// listListeners returns the sockets that can accept a connection to getHost.
func (e portEndpoint) listListeners() (listeners []subprocess.SocketID, _ error) {
	sockets, err := subprocess.ListListeners(e.port)
	if err != nil {
		return nil, fmt.Errorf("%w of port %d: %w", errListenerQuery, e.port, err)
	}
	for _, socket := range sockets {
		if socket.Address.IsUnspecified() || socket.Address.Equal(net.IPv4(127, 0, 0, 1)) {
			listeners = append(listeners, socket.ID)
		}
	}
	if len(listeners) == 0 {
		return nil, fmt.Errorf("the engine is not listening on %s", e.getHost())
	}
	return listeners, nil
}

func (e portEndpoint) findListeners() (endpoint, error) {
	listeners, err := e.listListeners()
	return portEndpoint{e.port, listeners}, err
}

// checkPrivate also counts a socket outside the process tree, which may be a container's.
func (e portEndpoint) checkPrivate() error {
	sockets, _ := subprocess.ListListeners(e.port) // listListeners reports the error, so the server does not become ready.
	for _, socket := range sockets {
		if !socket.Address.IsLoopback() {
			return newExposureError(socket)
		}
	}
	return nil
}

func newExposureError(listener subprocess.Listener) error {
	return fmt.Errorf("the engine listens on %s, where other machines reach it without authentication: bind it only to 127.0.0.1, as with --host 127.0.0.1", formatAddress(listener))
}

func formatAddress(listener subprocess.Listener) string {
	return net.JoinHostPort(listener.Address.String(), strconv.Itoa(listener.Port))
}

// checkOtherListeners fails if other machines reach the ready server's second API. It only reports further
// listeners that they reach, because PyTorch's rendezvous store and NCCL cannot be bound to loopback.
func (s *server) checkOtherListeners() error {
	listeners, err := s.process.ListListeners()
	if err != nil {
		return fmt.Errorf("%w: %w", errListenerQuery, err)
	}
	var addresses []string
	for _, listener := range listeners {
		if listener.Address.IsLoopback() {
			continue
		}
		if api, hasPort := s.endpoint.(portEndpoint); hasPort && listener.Port == api.port+derivedPortOffset {
			return newExposureError(listener)
		}
		addresses = append(addresses, formatAddress(listener))
	}
	if len(addresses) > 0 {
		s.logger.Warn("other machines reach further ports of the engine, so a firewall must admit only the worker's own port", "addresses", addresses)
	}
	return nil
}

func isSubset(sockets, superset []subprocess.SocketID) bool {
	return !slices.ContainsFunc(sockets, func(socket subprocess.SocketID) bool { return !slices.Contains(superset, socket) })
}

// checkOwner also accepts a server in a container, which is outside the tree.
func (e portEndpoint) checkOwner(tree *subprocess.Tree, hasModelName bool) error {
	if hasModelName && len(e.listeners) == 1 || isSubset(e.listeners, tree.ListSockets()) {
		return nil
	}
	return fmt.Errorf("another server listens on the engine's port %d: it does not descend from the command, and its /v1/models lacks %s", e.port, modelPlaceholder)
}

func (e portEndpoint) checkUnchanged() error {
	present, err := e.listListeners()
	if err == nil && !isSubset(present, e.listeners) {
		err = fmt.Errorf("another server listens on the engine's port %d", e.port)
	}
	return err
}

// dial returns a connection to one of the listeners. They were open before the
// handshake, and are the only ones after it.
func (e portEndpoint) dial(ctx context.Context) (net.Conn, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.getHost())
	if err != nil {
		return nil, err
	}
	if err := e.checkUnchanged(); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection, nil
}
