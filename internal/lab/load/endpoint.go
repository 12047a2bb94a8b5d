package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/resolver"
)

// minHealthCheckTimeout leaves time for a handshake over a wide-area link.
const minHealthCheckTimeout = time.Second

// endpoint is one router's client address, with its connections.
type endpoint struct {
	name      core.NodeName
	url       *url.URL
	tlsConfig *tls.Config
	newPool   func(*net.Dialer) connectionPool
	// pools maps each clientPopulation to its connectionPool.
	pools sync.Map
	// isWithdrawn is set while the latest health check has failed.
	isWithdrawn atomic.Bool
}

// clientPopulation is the clients that share connections. Those that fail over to a site open their own.
type clientPopulation struct {
	site  core.SiteName
	group string
	// sourceIP is the zero value if the kernel chooses it.
	sourceIP netip.Addr
}

func (c clientPopulation) newDialer() *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1, Control: enableAllSourcePorts}
	if c.sourceIP.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: c.sourceIP.AsSlice()}
	}
	return dialer
}

func (e *endpoint) getPool(clients clientPopulation) connectionPool {
	pool, isFound := e.pools.Load(clients)
	if !isFound {
		pool, _ = e.pools.LoadOrStore(clients, e.newPool(clients.newDialer()))
	}
	return pool.(connectionPool)
}

func (e *endpoint) closeConnections() {
	for _, pool := range e.pools.Range {
		pool.(connectionPool).closeConnections()
	}
}

// connectionPool holds the connections of one HTTP version to one address.
type connectionPool interface {
	// openExchange connects if necessary, within timeout.
	openExchange(ctx context.Context, timeout time.Duration) (exchange, error)
	// closeConnections requires that no exchange is open.
	closeConnections()
}

// exchange carries one request and its response.
type exchange interface {
	// roundTrip returns once the response's headers have arrived.
	roundTrip(host string, sent encodedRequest, onFirstByte func()) (*http.Response, error)
	// setTimeout makes calls and body reads fail with os.ErrDeadlineExceeded after timeout.
	setTimeout(timeout time.Duration)
	// paceReads sets the pause between reads, and returns the total pause since its last call.
	paceReads(interval time.Duration) time.Duration
	// abort fails calls and body reads. Any goroutine may call it.
	abort()
	// close ends the exchange. isReusable means that the whole response was read.
	close(isReusable bool)
}

func newEndpoint(rawURL string, tlsConfig *tls.Config, usesHTTP2 bool) (*endpoint, error) {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return nil, fmt.Errorf("parse URL: %w", err)
	}
	if (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || len(parsed.Path) > 1 {
		return nil, fmt.Errorf("URL is %q, expected http://HOST:PORT or https://HOST:PORT", rawURL)
	}
	created := &endpoint{url: parsed}
	if parsed.Scheme == "https" {
		created.tlsConfig = cmp.Or(tlsConfig.Clone(), &tls.Config{MinVersion: tls.VersionTLS12})
		created.tlsConfig.ServerName = cmp.Or(created.tlsConfig.ServerName, parsed.Hostname())
		// A post-quantum key share would be a third of the cost of a flood of connections.
		created.tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256}
		created.tlsConfig.NextProtos = []string{"http/1.1"}
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	created.newPool = func(dialer *net.Dialer) connectionPool {
		if usesHTTP2 {
			return newHTTP2Pool(parsed.Scheme, address, created.tlsConfig, dialer)
		}
		return &http1Pool{address: address, tlsConfig: created.tlsConfig, dialer: dialer}
	}
	return created, nil
}

// runHealthChecks polls /readyz until ctx ends. An interval of 0 disables it.
func (e *endpoint) runHealthChecks(ctx context.Context, interval time.Duration) {
	transport := &http.Transport{DialContext: resolver.Default.NewDialFunc(&net.Dialer{}), TLSClientConfig: e.tlsConfig}
	client := &http.Client{Transport: transport, Timeout: max(interval, minHealthCheckTimeout)}
	defer client.CloseIdleConnections()
	for interval > 0 {
		_ = backoff.Sleep(ctx, interval) // The check fails at once after ctx has ended.
		isReady := e.checkReadiness(ctx, client)
		if ctx.Err() != nil {
			return
		}
		e.isWithdrawn.Store(!isReady)
	}
}

func (e *endpoint) checkReadiness(ctx context.Context, client *http.Client) bool {
	check, err := http.NewRequestWithContext(ctx, http.MethodGet, e.url.JoinPath("readyz").String(), http.NoBody)
	if err != nil {
		return false
	}
	response, err := client.Do(check)
	if err != nil {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	err = errors.Join(err, response.Body.Close())
	return err == nil && response.StatusCode == http.StatusOK
}
