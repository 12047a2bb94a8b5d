package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minPrintedPValue replaces a bound that has underflowed to 0.
const minPrintedPValue = 1e-99

func newRolloutHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "history",
		Short:   "Show who did what and when, each bake's evidence, and each site's verified share",
		Example: "  gulmora rollout history",
		Args:    cobra.NoArgs,
		RunE: withControlClient(func(command *cobra.Command, client *client.Client, _ []string) error {
			rollouts, err := client.GetHistory(command.Context())
			if err != nil {
				return err
			}
			status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			return cliutil.PrintResult(command, controlapi.ToJSONValue(&controlv1.GetHistoryResponse{Rollouts: rollouts}), func(output io.Writer) error {
				if len(rollouts) == 0 {
					fmt.Fprintln(output, describeRollout(nil))
				}
				printHistory(output, rollouts, status.VersionShares)
				return nil
			})
		}),
	}
}

func printHistory(output io.Writer, rollouts []*controlv1.Rollout, shares []*controlv1.VersionShare) {
	for _, rollout := range rollouts {
		shareIndex := slices.IndexFunc(shares, func(share *controlv1.VersionShare) bool { return share.Epoch == rollout.Epoch })
		isActive := rollout.State == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE
		isCurrent := isActive && shareIndex >= 0 && len(shares) == 1
		switch {
		case isCurrent:
			fmt.Fprintln(output, describeRollout(rollout), "(current)")
		case shareIndex >= 0 && isRolledBack(rollout):
			fmt.Fprintf(output, "The %s to %s (epoch %d) is being rolled back: %s\n", controlapi.FormatEnum(rollout.Kind), rollout.Version, rollout.Epoch, rollout.Reason)
		case shareIndex < 0 && isActive && len(shares) > 0:
			fmt.Fprintf(output, "The %s to %s was epoch %d, and is superseded.\n", controlapi.FormatEnum(rollout.Kind), rollout.Version, rollout.Epoch)
		default:
			fmt.Fprintln(output, describeRollout(rollout))
		}
		if shareIndex >= 0 && !isCurrent {
			fmt.Fprintf(output, "  %-10s %s\n", "serves", describeShare(shares[shareIndex]))
		}
		printRecoveredCohorts(output, rollout, shares)
		if reason := rollout.GetOptions().GetReason(); reason != "" {
			fmt.Fprintf(output, "  %-10s %q\n", "reason", reason)
		}
		printHistoryDetails(output, rollout)
		printBakeEvidence(output, rollout.BakeEvidence)
	}
}

// printRecoveredCohorts shows the epoch that a recovery gave the lagging cohorts, which has no rollout of its own.
func printRecoveredCohorts(output io.Writer, rollout *controlv1.Rollout, shares []*controlv1.VersionShare) {
	if !controlapi.IsRecovery(rollout) || len(rollout.Waves) == 0 {
		return
	}
	for _, lagging := range rollout.Waves[0].Lagging {
		description := fmt.Sprintf("the other clients kept %s, as epoch %d", lagging.Version, lagging.Epoch)
		if index := slices.IndexFunc(shares, func(share *controlv1.VersionShare) bool { return share.Epoch == lagging.Epoch }); index >= 0 {
			description += ", which serves " + describeShare(shares[index])
		}
		fmt.Fprintf(output, "  %-10s %s\n", "recovered", description)
	}
}

// printBakeEvidence omits the outcomes that neither version had.
func printBakeEvidence(output io.Writer, evidence *controlv1.BakeEvidence) {
	if evidence.GetAnsweredCount() > 0 {
		fmt.Fprintf(output, "  %-10s complete answers for %s\n", "evidence", english.Plural(int(evidence.AnsweredCount), "sampled client", ""))
	}
	for _, comparison := range evidence.GetComparisons() {
		if comparison.Regression {
			fmt.Fprintf(output, "  %-10s %s; p <= %.1g\n", "regression", bake.DescribeComparison(comparison), max(comparison.PValue, minPrintedPValue))
		} else if comparison.Share > 0 || comparison.BaselineShare > 0 || comparison.LimitMilliseconds > 0 {
			fmt.Fprintf(output, "  %-10s %s\n", "evidence", bake.DescribeComparison(comparison))
		}
	}
}

func printHistoryDetails(output io.Writer, rollout *controlv1.Rollout) {
	printAction := func(label string, action *controlv1.Action) {
		if action != nil {
			fmt.Fprintf(output, "  %-10s %s by %s\n", label, action.Time.AsTime().Format(time.RFC3339), action.Actor)
		}
	}
	printAction("started", rollout.Started)
	printAction("promoted", rollout.Promoted)
	printAction("committed", rollout.Committed)
	printAction("baking", rollout.BakeStarted)
	if rollout.BakeWaived {
		printAction("waived", rollout.BakePassed)
	} else {
		printAction("baked", rollout.BakePassed)
	}
	printAction("paused", rollout.Paused)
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
