package openai

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

const (
	// firstPort is above Linux's ephemeral range, so that no other socket takes the
	// port while the server starts.
	firstPort        = 61000
	portAttemptCount = 100
)

// errListenerQuery is a fault of the worker, such as a lack of descriptors, not of the server.
var errListenerQuery = errors.New("cannot list the listeners")

// endpoint is a loopback port together with the sockets that listened on it at
// one instant. A port alone does not identify a server: any process can bind it
// after the server has closed it, or beside the server with SO_REUSEPORT.
type endpoint struct {
	port      int
	listeners []subprocess.SocketID
}

// reservePort returns a free TCP port, which no other worker of this machine chooses
// until reservation is closed. The reservation is the UDP port of the same number,
// because the server could not bind a TCP port that the worker holds.
func reservePort() (port int, reservation io.Closer, err error) {
	for range portAttemptCount {
		port = firstPort + rand.IntN(math.MaxUint16+1-firstPort)
		address := endpoint{port: port}.getAddress()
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
	return 0, nil, fmt.Errorf("find a free port from %d: %w", firstPort, err)
}

// findEndpoint returns the present listeners of port.
func findEndpoint(port int) (endpoint, error) {
	listeners, err := subprocess.ListListeners(port)
	if err != nil {
		return endpoint{}, fmt.Errorf("%w of port %d: %w", errListenerQuery, port, err)
	}
	if len(listeners) == 0 {
		return endpoint{}, fmt.Errorf("the engine is not listening on 127.0.0.1:%d", port)
	}
	return endpoint{port, listeners}, nil
}

func (e endpoint) getAddress() string { return fmt.Sprint("127.0.0.1:", e.port) }

func (e endpoint) isSubsetOf(sockets []subprocess.SocketID) bool {
	return !slices.ContainsFunc(e.listeners, func(listener subprocess.SocketID) bool { return !slices.Contains(sockets, listener) })
}

// checkUnchanged passes if the port has a listener, and no new one.
func (e endpoint) checkUnchanged() error {
	present, err := findEndpoint(e.port)
	if err == nil && !present.isSubsetOf(e.listeners) {
		err = fmt.Errorf("another server listens on the engine's port %d", e.port)
	}
	return err
}

// dial returns a connection to one of the listeners. They were open before the
// handshake, and are the only ones after it.
func (e endpoint) dial(ctx context.Context) (*net.TCPConn, error) {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", e.getAddress())
	if err != nil {
		return nil, err
	}
	if err := e.checkUnchanged(); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return connection.(*net.TCPConn), nil
}

// dialHTTP adapts dial to http.Transport.
func (e endpoint) dialHTTP(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := e.dial(ctx)
	if err != nil {
		return nil, err
	}
	return connection, nil
}
