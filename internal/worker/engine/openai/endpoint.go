package openai

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"syscall"

	"github.com/gulmora/gulmora/internal/node/subprocess"
)

// endpoint is the address at which a server is told to listen.
type endpoint interface {
	// getHost returns the host of the server's URLs.
	getHost() string
	// findListeners returns an endpoint that dials only what listens at present.
	findListeners() (endpoint, error)
	// checkPrivate fails if other machines can connect to the server.
	checkPrivate() error
	// checkOwner fails unless the listeners are tree's. hasModelName means that they list the name that only tree was given.
	checkOwner(tree *subprocess.Tree, hasModelName bool) error
	// excludeLaterListeners keeps connections from any socket that listens at the same address later.
	excludeLaterListeners() error
	// checkUnchanged fails if the listeners have closed, or another has appeared.
	checkUnchanged() error
	dial(ctx context.Context) (net.Conn, error)
}

func newTransport(server endpoint) *http.Transport {
	return &http.Transport{
		DialContext:        func(ctx context.Context, _, _ string) (net.Conn, error) { return server.dial(ctx) },
		DisableCompression: true, MaxIdleConnsPerHost: idleConnectionLimit, IdleConnTimeout: idleConnectionTimeout,
	}
}

// socketEndpoint is the path of a Unix socket in a directory that only the worker's
// user can enter. The path is never reused, so it identifies the server.
type socketEndpoint string

func (socketEndpoint) getHost() string { return "localhost" }

func (e socketEndpoint) findListeners() (endpoint, error) { return e, e.checkUnchanged() }

func (socketEndpoint) checkPrivate() error { return nil }

func (socketEndpoint) checkOwner(*subprocess.Tree, bool) error { return nil }

func (socketEndpoint) excludeLaterListeners() error { return nil }

// checkUnchanged connects, because the file can outlive its listener.
func (e socketEndpoint) checkUnchanged() error {
	connection, err := e.dial(context.Background())
	switch {
	case err == nil:
		_ = connection.Close() // Nothing was written.
	case errors.Is(err, os.ErrNotExist), errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("the engine is not listening on %s", e)
	}
	return nil
}

func (e socketEndpoint) dial(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, "unix", string(e))
}
