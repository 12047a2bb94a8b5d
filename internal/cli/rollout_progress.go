package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/cli/progress"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// followRollout shows each site's progress until the rollout is active, aborted or staged.
func followRollout(command *cobra.Command, client *client.Client, rollout *controlv1.Rollout) (*controlv1.Rollout, error) {
	display := progress.New(command.ErrOrStderr())
	defer display.Close()
	var lastNotice string
	ended, err := client.WaitForRollout(command.Context(), rollout.Id, func(status *controlv1.Status) {
		state := status.Rollout.GetState()
		if state == controlv1.RolloutState_ROLLOUT_STATE_ABORTED {
			// The sites' figures now refer to the current version.
			return
		}
		for _, site := range status.Sites {
			if site.WorkerCount > 0 {
				// A bar is the mean over the site's workers, so its total is one copy.
				display.UpdateWithNote(site.Name, site.StagedBytes/site.WorkerCount, site.TotalBytes/site.WorkerCount, describeSiteProgress(site))
			}
		}
		isNotable := state == controlv1.RolloutState_ROLLOUT_STATE_STALLED || state == controlv1.RolloutState_ROLLOUT_STATE_COMMITTED
		if notice := describeRollout(status.Rollout); isNotable && notice != lastNotice {
			display.Printf("%s", notice)
			lastNotice = notice
		}
	})
	if err != nil {
		return nil, fmt.Errorf("stopped following the rollout of %s, which continues (see `gulmora rollout status --watch`): %w", rollout.Version, err)
	}
	return ended, nil
}

func describeSiteProgress(site *controlv1.SiteStatus) string {
	if !site.Live {
		return describeSiteState(site)
	}
	return fmt.Sprintf("%s on the wire, %s verified", units.Bytes(site.WireBytes), formatShare(site.VerifiedSlots, site.RegisteredSlots))
}

func describeRollout(rollout *controlv1.Rollout) string {
	if rollout == nil {
		return "No rollout has started. Run `gulmora model push`, then `gulmora rollout start`."
	}
	description := fmt.Sprintf("The %s to %s is ", controlapi.FormatEnum(rollout.Kind), rollout.Version)
	if rollout.Staged {
		return description + "staged. Run `gulmora rollout promote` to commit it."
	}
	description += controlapi.FormatEnum(rollout.State)
	if rollout.Epoch > 0 {
		description += fmt.Sprintf(" as epoch %d", rollout.Epoch)
	}
	if rollout.Reason != "" {
		return description + ": " + rollout.Reason
	}
	return description + "."
}

func printRollout(command *cobra.Command, rollout *controlv1.Rollout) error {
	return printMessage(command, controlapi.ToJSONValue(rollout), "%s", describeRollout(rollout))
}

// printRolloutOutcome is printRollout for commands that fail if the rollout aborted.
func printRolloutOutcome(command *cobra.Command, rollout *controlv1.Rollout) error {
	if rollout.State != controlv1.RolloutState_ROLLOUT_STATE_ABORTED {
		return printRollout(command, rollout)
	}
	aborted := errors.New(describeRollout(rollout))
	if cliutil.IsJSON(command) {
		return errors.Join(aborted, printRollout(command, rollout))
	}
	return aborted
}
