package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gulmora/gulmora/internal/cli/cliutil"
	"github.com/gulmora/gulmora/internal/cli/progress"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/controlapi/client"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// followRollout returns the rollout's last state. If that is rolled back, it first follows the rollback.
func followRollout(command *cobra.Command, client *client.Client, rollout *controlv1.Rollout) (*controlv1.Rollout, error) {
	ended, err := showProgress(command, client, rollout)
	if err != nil || !isRolledBack(ended) {
		return ended, err
	}
	status, err := client.GetStatus(command.Context(), &controlv1.GetStatusRequest{})
	if rollback := status.GetRollout(); rollback.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_ROLLBACK {
		_, err = showProgress(command, client, rollback)
	}
	if err != nil {
		return nil, errors.Join(errors.New(describeRollout(ended)), err)
	}
	return ended, nil
}

// showProgress shows each site's progress until the rollout is active, aborted or staged.
func showProgress(command *cobra.Command, client *client.Client, rollout *controlv1.Rollout) (*controlv1.Rollout, error) {
	follower := rolloutFollower{display: progress.New(command.ErrOrStderr()), printedAt: time.Now()}
	defer follower.display.Close()
	hasFetchedEstimates := false
	ended, err := client.WaitForRollout(command.Context(), rollout.Id, func(status *controlv1.Status) {
		if !hasFetchedEstimates && hasInspectedWorker(status) {
			hasFetchedEstimates = true
			for _, estimate := range fetchEstimates(command.Context(), client, status.GetRollout()) {
				follower.display.Printf("%s", estimate.GetDescription())
			}
		}
		follower.showStatus(status)
	})
	if err != nil {
		return nil, fmt.Errorf("stopped following the rollout of %s, which continues (see `gulmora rollout status --watch`): %w", rollout.Version, cmp.Or(context.Cause(command.Context()), err))
	}
	return ended, nil
}

// progressLineInterval is the period of the summary line while the rollout's step stays the same.
const progressLineInterval = 10 * time.Second

// rolloutFollower prints successive statuses of one rollout.
type rolloutFollower struct {
	display   *progress.Display
	printedAt time.Time
	printed   *controlv1.Rollout
}

func (f *rolloutFollower) showStatus(status *controlv1.Status) {
	rollout := status.GetRollout()
	// After the commit or an abort, the sites' figures can refer to another version.
	if f.printed.GetEpoch() == 0 && rollout.GetState() != controlv1.RolloutState_ROLLOUT_STATE_ABORTED {
		for _, site := range status.Sites {
			if site.WorkerCount > 0 {
				// A bar is the mean over the site's workers, so its total is one copy.
				f.display.UpdateBar(site.Name, site.GetStagedBytes()/site.WorkerCount, site.TotalBytes/site.WorkerCount, describeSiteProgress(site))
			}
		}
	}
	hasNewState := rollout.GetState() != f.printed.GetState() || isPaused(rollout) != isPaused(f.printed) ||
		rollout.GetReason() != "" && !slices.Equal(rollout.GetBlockingSites(), f.printed.GetBlockingSites())
	hasNewStep := rollout.GetWaveCount() != f.printed.GetWaveCount() || isBaking(rollout) != isBaking(f.printed)
	isStaging := rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STAGING
	isDue := hasNewState && !isStaging || hasNewStep || time.Since(f.printedAt) >= progressLineInterval
	if !isDue || rollout.GetEnded() != nil {
		return
	}
	isBlockedAnew := rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_STALLED && rollout.GetReason() != f.printed.GetReason()
	if f.printed == nil && status.GetRolledBack() != nil {
		f.display.Printf("%s", describeRolledBack(status))
	}
	if hasNewState && !isStaging || isBlockedAnew {
		f.display.Printf("%s", describeRollout(rollout))
	}
	for _, summary := range []string{describeProgress(rollout), describeEvidence(rollout)} {
		if summary != "" {
			f.display.Printf("%s", summary)
		}
	}
	f.printedAt, f.printed = time.Now(), rollout
}

func describeSiteProgress(site *controlv1.SiteStatus) string {
	if !site.Live {
		return describeSiteState(site)
	}
	if site.RunningWorkerCount == nil {
		return unknownFigure
	}
	return fmt.Sprintf("%s on the wire, %s verified", units.Bytes(site.GetWireBytes()), formatShare(site.GetVerifiedSlots(), site.RegisteredSlots))
}

func printRollout(command *cobra.Command, rollout *controlv1.Rollout) error {
	return printMessage(command, controlapi.ToJSONValue(rollout), "%s", describeRollout(rollout))
}

// describeFailure returns why a command that has followed rollout fails, or "". rolledBack is the rollout that it replaces, or nil.
func describeFailure(rollout, rolledBack *controlv1.Rollout, acceptsStaged bool) string {
	switch {
	case rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ABORTED:
		return describeRollout(rollout)
	case rollout.GetStaged() && !acceptsStaged:
		return "another command has added --stage-only, so no client has moved. " + describeRollout(rollout)
	case controlapi.HasFailedBake(rolledBack):
		return describeRolledBack(&controlv1.Status{Rollout: rollout, RolledBack: rolledBack}) + "\n" + describeRollout(rollout)
	default:
		return ""
	}
}

// printRolloutOutcome is printRollout if failure is empty, and otherwise returns it as an error.
func printRolloutOutcome(command *cobra.Command, rollout *controlv1.Rollout, failure string) error {
	switch {
	case failure == "":
		return printRollout(command, rollout)
	case cliutil.IsJSON(command):
		return errors.Join(errors.New(failure), printRollout(command, rollout))
	default:
		return errors.New(failure)
	}
}
