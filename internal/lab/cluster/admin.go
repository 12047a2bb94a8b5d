package cluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

const pollInterval = 25 * time.Millisecond

var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 3 * time.Second}

// WaitUntil polls check until it returns nil. If ctx ends first, the error has
// both the cause and the last error of check.
func WaitUntil(ctx context.Context, check func() error) error {
	lastErr := check()
	for lastErr != nil {
		if backoff.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastErr)
		}
		// The error of a check that ctx interrupted does not say what is missing.
		if err := check(); err == nil || ctx.Err() == nil {
			lastErr = err
		}
	}
	return nil
}

// WaitUntilReady waits until /readyz has succeeded on each of nodes.
func WaitUntilReady(ctx context.Context, nodes []clusterfile.Node) error {
	return waitForEndpoint(ctx, nodes, "/readyz")
}

func waitForEndpoint(ctx context.Context, nodes []clusterfile.Node, path string) error {
	for _, node := range nodes {
		err := WaitUntil(ctx, func() error {
			_, err := ReadEndpoint(ctx, node, path)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s is not ready: %w", node.Name, err)
		}
	}
	return nil
}

// SaveMetrics writes the metrics of each node that responds to metrics/NODE.txt
// in the lab's directory.
func (c *Cluster) SaveMetrics(ctx context.Context) error {
	if err := os.MkdirAll(c.getPath(metricsDirectory), 0o750); err != nil {
		return err
	}
	return c.forEachMachine(c.File.Nodes, func(target *machine) error {
		if metrics, err := ReadEndpoint(ctx, target.node, "/metrics"); err == nil {
			return os.WriteFile(c.getPath(metricsDirectory, string(target.node.Name)+".txt"), metrics, 0o600)
		}
		return nil
	})
}

// ReadEndpoint returns the body of a successful response from path on the admin address of node.
func ReadEndpoint(ctx context.Context, node clusterfile.Node, path string) ([]byte, error) {
	return transport.FetchBody(ctx, adminClient, node.AdminURL+path)
}
