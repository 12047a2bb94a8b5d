package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/provision"
)

// rotationWaitTimeout covers two renewals of a joined worker's certificate.
const rotationWaitTimeout = 10 * time.Minute

// waitForJoinedWorkers returns once step would cut off no worker that
// joined with a token. The operator installs no files on those workers.
func waitForJoinedWorkers(command *cobra.Command, control *client.Client, directory string, step pki.RotationStep) error {
	if step == pki.RotationPrepare {
		// After this step, a stopped worker can still be started in time.
		ctx, cancel := context.WithTimeout(command.Context(), optionalControlTimeout)
		defer cancel()
		return reportDepartedWorkers(ctx, command, control, nil)
	}
	dialer, err := provision.NewRotatedDialer(directory, step)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The step is repeated.
	} else if err != nil {
		return err
	}
	defer dialer.Close()
	desired, err := control.GetLatestDesiredState(command.Context())
	if err != nil {
		return fmt.Errorf("step %s may cut off workers that joined with a token, and --%s skips their check: %w", step, acceptOutageFlag, err)
	}
	if err := reportDepartedWorkers(command.Context(), command, control, nil); err != nil {
		return err
	}
	names := listJoinedWorkers(desired)
	if len(names) == 0 {
		return nil
	}
	command.PrintErrf("Waiting for the previous step to reach %s. Each fetches it within 5 minutes, or when it restarts.\n", english.Plural(len(names), "joined worker", ""))
	err = waitForNodes(command.Context(), control, names, rotationWaitTimeout, func(ctx context.Context, node *controlv1.NodeStatus) error {
		if _, err := queryNode(ctx, dialer, controlapi.GetStatusMember(node), "/healthz"); err != nil {
			return fmt.Errorf("step %s would cut off %s; install every control node, and start, upgrade or remove the worker: %w", step, node.GetName(), err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The wait skips an ephemeral worker that stops meanwhile.
	return reportDepartedWorkers(command.Context(), command, control, names)
}

// reportDepartedWorkers does not wait for them, because under an autoscaler most never return. A nil candidates selects all.
func reportDepartedWorkers(ctx context.Context, command *cobra.Command, control *client.Client, candidates []string) error {
	status, err := control.GetStatus(ctx, &controlv1.GetStatusRequest{IncludeNodes: true})
	names := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(status.GetDepartedWorkers()))), func(name string) bool {
		return candidates != nil && !slices.Contains(candidates, name) ||
			slices.ContainsFunc(status.GetNodes(), func(node *controlv1.NodeStatus) bool { return node.GetName() == name })
	})
	if len(names) > 0 {
		command.PrintErrf("These ephemeral workers are stopped, and must join again with an empty --dir if they miss a step: %s\n", strings.Join(names, ", "))
	}
	return err
}

func listJoinedWorkers(desired *controlv1.DesiredState) (names []string) {
	for _, member := range desired.GetRegistry().GetMembers() {
		if len(member.GetKeySha256()) > 0 {
			names = append(names, member.GetName())
		}
	}
	return names
}
