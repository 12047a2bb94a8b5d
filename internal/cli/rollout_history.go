package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newRolloutHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "history",
		Short:   "Show who did what and when, and each site's verified share at each commit",
		Example: "  gulmora rollout history",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			rollouts, err := client.GetHistory(command.Context())
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, controlapi.ToJSONValue(&controlv1.GetHistoryResponse{Rollouts: rollouts}), func(output io.Writer) error {
				if len(rollouts) == 0 {
					fmt.Fprintln(output, describeRollout(nil))
				}
				for _, rollout := range rollouts {
					printHistoryEntry(output, rollout)
				}
				return nil
			})
		}),
	}
}

func printHistoryEntry(output io.Writer, rollout *controlv1.Rollout) {
	printAction := func(label string, action *controlv1.Action) {
		if action != nil {
			fmt.Fprintf(output, "  %-10s %s by %s\n", label, action.Time.AsTime().Format(time.RFC3339), action.Actor)
		}
	}
	fmt.Fprintln(output, describeRollout(rollout))
	printAction("started", rollout.Started)
	printAction("promoted", rollout.Promoted)
	printAction("committed", rollout.Committed)
	if rollout.State == controlv1.RolloutState_ROLLOUT_STATE_ABORTED {
		printAction("aborted", rollout.Ended)
	} else {
		printAction("activated", rollout.Ended)
	}
	var shares []string
	for _, share := range rollout.Shares {
		shares = append(shares, share.Site+" "+formatShare(share.VerifiedSlots, share.RegisteredSlots))
	}
	if len(shares) > 0 {
		fmt.Fprintf(output, "  %-10s %s\n", "verified", strings.Join(shares, ", "))
	}
}
