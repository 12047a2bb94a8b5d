package wan

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	// statePollInterval bounds the delay of a heal or a reset. Other changes apply at once.
	statePollInterval = 25 * time.Millisecond
	// connectTimeout is how long a new connection waits for a blocked path.
	connectTimeout = 15 * time.Second
	// receiveBufferSize stops the kernel from growing the proxy's sockets into a hidden queue of many megabytes.
	receiveBufferSize = 128 << 10
)

// Route is an address at which one site reaches one machine. Without SourceSite, every site does, and
// a connection that comes from no Machine.SourceIP is closed.
type Route struct {
	Listen      string        `json:"listen"      yaml:"listen"`
	SourceSite  core.SiteName `json:"source_site" yaml:"source_site"`
	Target      string        `json:"target"      yaml:"target"`
	TargetSite  core.SiteName `json:"target_site" yaml:"target_site"`
	Destination core.NodeName `json:"destination" yaml:"destination"`
}

// Listener is a Route whose address is bound.
type Listener struct {
	*net.TCPListener
	route Route
}

// Listen binds the address of every route.
func Listen(routes []Route) ([]Listener, error) {
	listeners := make([]Listener, 0, len(routes))
	for _, route := range routes {
		listener, err := net.Listen("tcp", route.Listen)
		if err != nil {
			closeListeners(listeners)
			return nil, fmt.Errorf("route from %s to %s: %w", route.SourceSite, route.Destination, err)
		}
		listeners = append(listeners, Listener{listener.(*net.TCPListener), route})
	}
	return listeners, nil
}

func closeListeners(listeners []Listener) {
	for _, listener := range listeners {
		_ = listener.Close()
	}
}

type proxy struct {
	network *Network

	mutex       sync.Mutex
	changed     chan struct{} // Closed and replaced when the state's generation changes.
	connections map[*path]openConnection
}

type openConnection struct {
	initialResetCount int64
	reset             context.CancelFunc
}

// Serve forwards the connections of listeners under n's conditions. When ctx
// ends, it closes the listeners and every connection.
func (n *Network) Serve(ctx context.Context, listeners []Listener) error {
	proxy := &proxy{network: n, changed: make(chan struct{}), connections: map[*path]openConnection{}}
	group, ctx := errgroup.WithContext(ctx)
	for _, listener := range listeners {
		group.Go(func() error {
			for {
				client, err := listener.AcceptTCP()
				if err != nil {
					if ctx.Err() != nil {
						return nil
					}
					return err
				}
				group.Go(func() error {
					proxy.serveConnection(ctx, client, listener.route)
					return nil
				})
			}
		})
	}
	proxy.watchState(ctx)
	closeListeners(listeners)
	return group.Wait()
}

// watchState applies other processes' changes to open connections, until ctx ends.
func (p *proxy) watchState(ctx context.Context) {
	var appliedGeneration int64
	for backoff.Sleep(ctx, statePollInterval) == nil {
		generation := p.network.state.generation.Load()
		if generation == appliedGeneration {
			continue
		}
		appliedGeneration = generation
		p.mutex.Lock()
		for forward, connection := range p.connections {
			if forward.countResets() != connection.initialResetCount {
				connection.reset()
			}
		}
		close(p.changed)
		p.changed = make(chan struct{})
		p.mutex.Unlock()
	}
}

func (p *proxy) waitUntilOpen(ctx context.Context, path *path) error {
	for ctx.Err() == nil && path.isBlocked() {
		p.mutex.Lock()
		changed := p.changed
		p.mutex.Unlock()
		if path.isBlocked() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func (p *proxy) serveConnection(ctx context.Context, client *net.TCPConn, route Route) {
	sourceIP := client.RemoteAddr().(*net.TCPAddr).IP.String()
	source := endpoint{cmp.Or(route.SourceSite, p.network.sitesByIP[sourceIP]), p.network.machinesByIP[sourceIP]}
	if source.site == "" {
		_ = client.Close()
		return
	}
	if source.machine == nil {
		source.machine = &machineState{}
	}
	target := endpoint{route.TargetSite, p.network.getMachine(route.Destination)}
	forward, reverse := p.network.newPath(source, target), p.network.newPath(target, source)

	ctx, reset := context.WithCancel(ctx)
	defer reset()
	p.mutex.Lock()
	p.connections[forward] = openConnection{initialResetCount: forward.countResets(), reset: reset}
	p.mutex.Unlock()
	defer func() {
		p.mutex.Lock()
		delete(p.connections, forward)
		p.mutex.Unlock()
	}()

	defer adoptSocket(ctx, client)()
	server, err := p.connect(ctx, route.Target, forward, reverse)
	if err != nil {
		reset()
		return
	}
	defer adoptSocket(ctx, server)()

	var deliveries sync.WaitGroup
	for _, pipe := range []*pipe{p.newPipe(client, server, forward, reverse), p.newPipe(server, client, reverse, forward)} {
		sendContext, stopSending := context.WithCancel(ctx)
		deliveries.Go(func() { pipe.send(sendContext) })
		deliveries.Go(func() {
			if err := pipe.deliver(ctx); err != nil {
				reset()
			}
			stopSending()
			_ = pipe.source.SetReadDeadline(time.Now())
		})
	}
	deliveries.Wait()
}

// connect dials address after the round trip of an emulated TCP handshake.
func (p *proxy) connect(ctx context.Context, address string, paths ...*path) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, path := range paths {
		if err := backoff.Sleep(ctx, path.sampleDelay()); err != nil {
			return nil, err
		}
		if err := p.waitUntilOpen(ctx, path); err != nil {
			return nil, err
		}
	}
	server, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return server.(*net.TCPConn), nil
}

// adoptSocket limits socket's receive buffer, and resets socket when ctx ends.
// The returned function closes it normally if ctx has not ended.
func adoptSocket(ctx context.Context, socket *net.TCPConn) (closeSocket func()) {
	_ = socket.SetReadBuffer(receiveBufferSize)
	closeSocket = func() {
		if ctx.Err() != nil {
			_ = socket.SetLinger(0)
		}
		_ = socket.Close()
	}
	context.AfterFunc(ctx, closeSocket)
	return closeSocket
}
