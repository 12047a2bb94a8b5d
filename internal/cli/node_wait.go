package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	readinessPollInterval   = 200 * time.Millisecond
	nodeQueryTimeout        = 3 * time.Second
	registryRefreshInterval = time.Second
	// registrationTimeout is how long a name may be absent from the registry.
	registrationTimeout = 10 * time.Second
)

func newNodeWaitCommand() *cobra.Command {
	var timeout time.Duration
	command := newNodesCommand("wait", "Wait until nodes are ready, as after a restart. A worker is once its engine has loaded, and a drained router once it runs", func(command *cobra.Command, control *client.Client, names []string) error {
		desired, err := control.GetDesiredState(command.Context())
		if err != nil {
			return err
		}
		waiter := &readinessWaiter{control: control, registry: desired.GetRegistry(), startedAt: time.Now(), timeout: timeout}
		for _, name := range names {
			if err := waiter.waitUntilReady(command.Context(), name); err != nil {
				return err
			}
		}
		return printNodesResult(command, names, "ready", "ready", true)
	})
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Minute, "fail if a node is not ready after this time")
	return command
}

// readinessWaiter follows the registry, because a node registers a new address, or returns as an ephemeral worker, only after its start.
type readinessWaiter struct {
	control   *client.Client
	registry  *controlv1.Registry
	startedAt time.Time
	timeout   time.Duration
	// isRegistryConfirmed means that registry is from the leader, so it has every change that preceded the command.
	isRegistryConfirmed bool
}

func (w *readinessWaiter) waitUntilReady(ctx context.Context, name string) error {
	registeredAt, refreshedAt := time.Now(), time.Now()
	for {
		if member := controlapi.FindMember(w.registry, name); member != nil {
			_, err := queryNode(ctx, w.control.Dialer(), controlapi.DecodeMember(member), "/readyz")
			if err == nil || w.isRunningDrainedRouter(ctx, member) {
				return nil
			} else if time.Since(w.startedAt) > w.timeout {
				return fmt.Errorf("%s is not ready within --timeout %v: %w", name, w.timeout, err)
			}
			registeredAt = time.Now()
		} else if time.Since(registeredAt) > min(w.timeout, registrationTimeout) {
			return fmt.Errorf("node %q is not registered", name)
		}
		if err := backoff.Sleep(ctx, readinessPollInterval); err != nil {
			return err
		}
		if time.Since(refreshedAt) >= registryRefreshInterval {
			w.refreshRegistry(ctx)
			refreshedAt = time.Now()
		}
	}
}

// isRunningDrainedRouter reports whether member is a drained router that has received the registry. Its /readyz fails until the drain ends.
func (w *readinessWaiter) isRunningDrainedRouter(ctx context.Context, member *controlv1.Member) bool {
	if !w.isRegistryConfirmed || core.Role(member.GetRole()) != core.RoleRouter || !controlapi.IsDrained(w.registry, member) {
		return false
	}
	gauges, err := fetchGauges(ctx, w.control.Dialer(), controlapi.DecodeMember(member), registryIndexGauge)
	return err == nil && gauges[registryIndexGauge] >= float64(w.registry.GetLogIndex())
}

// refreshRegistry keeps the earlier registry without a quorum. Only the node's own answer ends the wait.
func (w *readinessWaiter) refreshRegistry(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	if desired, err := w.control.GetLatestDesiredState(ctx); err == nil {
		w.registry, w.isRegistryConfirmed = desired.GetRegistry(), true
	}
}

// queryNode returns the body of one of a node's diagnostic paths.
func queryNode(ctx context.Context, dialer *transport.Dialer, member core.Member, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	httpClient, baseURL := dialer.HTTPClient(member)
	return transport.FetchBody(ctx, httpClient, baseURL+path)
}
