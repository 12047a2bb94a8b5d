package cli

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const nodePollInterval = 500 * time.Millisecond

// waitForNodes repeats check on each named node until it has passed. After timeout it returns the remaining errors.
func waitForNodes(ctx context.Context, control *client.Client, names []string, timeout time.Duration, check func(context.Context, *controlv1.NodeStatus) error) error {
	isPending := map[string]bool{}
	for _, name := range names {
		isPending[name] = true
	}
	for deadline := time.Now().Add(timeout); ctx.Err() == nil; _ = backoff.Sleep(ctx, nodePollInterval) {
		status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
		if err != nil {
			return err
		}
		nodes := slices.DeleteFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return !isPending[node.GetName()] })
		problems := make([]error, len(nodes))
		var checks sync.WaitGroup
		for index, node := range nodes {
			checks.Go(func() { problems[index] = check(ctx, node) })
		}
		checks.Wait()
		if err := errors.Join(problems...); err == nil || time.Now().After(deadline) {
			return err
		}
		for index, node := range nodes {
			isPending[node.GetName()] = problems[index] != nil
		}
	}
	return ctx.Err()
}
