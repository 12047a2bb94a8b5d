package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the epoch, the latest rollout and every site",
		Example: "  gulmora status\n  gulmora status --json",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, controlapi.ToJSONValue(status), func(output io.Writer) error {
				fmt.Fprintf(output, "Epoch:    %d\nVersion:  %s\nPrevious: %s\nLeader:   %s\n",
					status.Epoch, cmp.Or(status.Version, "none"), cmp.Or(status.PreviousVersion, "none"), status.Leader)
				if status.Recovery != "" {
					fmt.Fprintf(output, "Recovery: %s\n", status.Recovery)
				}
				if status.LeaseTtlWarning != "" {
					fmt.Fprintf(output, "Leases:   %s\n", status.LeaseTtlWarning)
				}
				return printRolloutAndSites(output, status)
			})
		}),
	}
}

func printRolloutAndSites(output io.Writer, status *controlv1.Status) error {
	fmt.Fprintln(output, describeRollout(status.Rollout))
	if summary := describeProgress(status.Rollout); summary != "" {
		fmt.Fprintln(output, summary)
	}
	fmt.Fprintln(output)
	var rows [][]string
	for _, site := range status.Sites {
		rows = append(rows, []string{
			site.Name,
			describeSiteState(site),
			fmt.Sprint(site.Epoch),
			fmt.Sprint(site.LeaseCount),
			fmt.Sprintf("%d/%d", site.RunningWorkerCount, site.WorkerCount),
			formatShare(site.StagedBytes, site.TotalBytes),
			formatShare(site.VerifiedSlots, site.RegisteredSlots),
			fmt.Sprintf("%d/%d", site.ActiveStreams, site.RegisteredSlots),
		})
	}
	return cliutil.PrintTable(output, []string{"SITE", "STATE", "EPOCH", "LEASES", "WORKERS", "STAGED", "VERIFIED", "STREAMS"}, rows)
}

func describeSiteState(site *controlv1.SiteStatus) string {
	switch {
	case site.Drained && site.Live:
		return "draining"
	case site.Drained:
		return "drained"
	case site.Live:
		return "live"
	default:
		return "no lease"
	}
}
