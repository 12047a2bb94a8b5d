// Package resolver connects to host names without depending on the speed of any one nameserver.
//
// The system's resolver waits 5 s for each nameserver that does not answer, which exceeds most
// timeouts of a dial. So a lookup here soon asks the other nameservers too, outlives the dial
// that started it, and leaves its result for the dials during which the next lookup is slow.
package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// staleDelay is how long a lookup runs before dials use the result of an earlier one. It leaves time to ask every nameserver.
	staleDelay = (maxNameserverCount + 1) * hedgeDelay
	// fallbackDelay is how long a connection attempt runs before one to the host's next address starts, as in RFC 8305.
	fallbackDelay = 250 * time.Millisecond
)

// Resolver remembers the latest addresses of each host. The zero value uses net.DefaultResolver. It is safe for concurrent use.
type Resolver struct {
	mutex sync.Mutex
	// lookups has the latest lookup of each host.
	lookups map[string]*lookup
}

// Default is shared by all dialers of the process.
var Default Resolver

type lookup struct {
	startedAt time.Time
	// staleAddresses is the result of the previous lookup.
	staleAddresses []netip.Addr
	// done is closed once the remaining fields are set. Exactly one of them is.
	done      chan struct{}
	addresses []netip.Addr
	err       error
}

// Dial opens a TCP connection to address, a host:port, with dialer.
func (r *Resolver) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	host, port, hasName := splitHostName(address)
	if !hasName {
		return dialer.DialContext(ctx, "tcp", address)
	}
	addresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return raceAttempts(ctx, len(addresses), fallbackDelay, func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[index].Unmap().String(), port))
	}, func(conn net.Conn) { _ = conn.Close() })
}

// NewDialFunc returns Dial as an http.Transport's DialContext.
func (r *Resolver) NewDialFunc(dialer *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) { return r.Dial(ctx, dialer, address) }
}

// Prefetch starts the lookup for address, a host:port. After it has ended, however slow it was,
// the result is closed, and no Dial waits for longer than staleDelay for a host that was found.
func (r *Resolver) Prefetch(address string) <-chan struct{} {
	if host, _, hasName := splitHostName(address); hasName {
		return r.startLookup(host).done
	}
	done := make(chan struct{})
	close(done)
	return done
}

func splitHostName(address string) (host, port string, hasName bool) {
	host, port, _ = net.SplitHostPort(address) // net.Dialer reports a malformed address.
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}

func (r *Resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	current := r.startLookup(host)
	var stale <-chan time.Time
	if current.staleAddresses != nil {
		stale = time.After(staleDelay - time.Since(current.startedAt))
	}
	select {
	case <-current.done:
		return current.addresses, current.err
	case <-stale:
		return current.staleAddresses, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no nameserver has answered yet", UnwrapErr: ctx.Err(), IsTimeout: errors.Is(ctx.Err(), context.DeadlineExceeded)}
	}
}

// startLookup returns the running lookup of host, or starts one. The system's own timeouts end it.
func (r *Resolver) startLookup(host string) *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started := &lookup{startedAt: time.Now(), done: make(chan struct{})}
	if previous := r.lookups[host]; previous != nil {
		select {
		case <-previous.done:
			started.staleAddresses = previous.addresses
		default:
			return previous
		}
	}
	if r.lookups == nil {
		r.lookups = map[string]*lookup{}
	}
	r.lookups[host] = started
	system := net.DefaultResolver
	go func() {
		defer close(started.done)
		started.addresses, started.err = lookUpHedged(system, host)
		if started.err != nil && !isNotFound(started.err) && started.staleAddresses != nil {
			started.addresses, started.err = started.staleAddresses, nil
		}
	}()
	return started
}
