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
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	readinessPollInterval = 200 * time.Millisecond
	nodeQueryTimeout      = 3 * time.Second
)

func newNodeWaitCommand() *cobra.Command {
	var timeout time.Duration
	command := newNodesCommand("wait", "Wait until nodes are ready, as after a restart. A worker is once its engine has loaded", func(command *cobra.Command, control *client.Client, names []string) error {
		desired, err := control.GetDesiredState(command.Context())
		if err != nil {
			return err
		}
		deadline := time.Now().Add(timeout)
		for _, name := range names {
			member := controlapi.FindMember(desired.GetRegistry(), name)
			if member == nil {
				return fmt.Errorf("node %q is not registered", name)
			}
			if err := waitUntilReady(command.Context(), control.Dialer(), controlapi.DecodeMember(member), deadline); err != nil {
				return fmt.Errorf("%s is not ready within --timeout %v: %w", name, timeout, err)
			}
		}
		return printNodesResult(command, names, "ready", "ready", true)
	})
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Minute, "fail if a node is not ready after this time")
	return command
}

func waitUntilReady(ctx context.Context, dialer *transport.Dialer, member core.Member, deadline time.Time) error {
	for {
		_, err := queryNode(ctx, dialer, member, "/readyz")
		if err == nil || time.Now().After(deadline) || backoff.Sleep(ctx, readinessPollInterval) != nil {
			return err
		}
	}
}

// queryNode returns the body of one of a node's diagnostic paths.
func queryNode(ctx context.Context, dialer *transport.Dialer, member core.Member, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeQueryTimeout)
	defer cancel()
	httpClient, baseURL := dialer.HTTPClient(member)
	return transport.FetchBody(ctx, httpClient, baseURL+path)
}
