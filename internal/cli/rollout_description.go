package cli

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func describeRollout(rollout *controlv1.Rollout) string {
	if rollout == nil {
		return "No rollout has started. Run `gulmora model push`, then `gulmora rollout start`."
	}
	description := fmt.Sprintf("The %s to %s ", controlapi.FormatEnum(rollout.Kind), rollout.Version)
	switch {
	case isPaused(rollout):
		return description + fmt.Sprintf("was paused by %s. Run `gulmora rollout resume` to continue it.", rollout.Paused.Actor)
	case rollout.Staged:
		return description + "is staged. Run `gulmora rollout promote` to commit it."
	case rollout.Reason == controlapi.ResumedReason:
		description += fmt.Sprintf("was epoch %d", rollout.Epoch)
	case isRolledBack(rollout):
		description += fmt.Sprintf("(epoch %d) was rolled back", rollout.Epoch)
	case rollout.Epoch > 0:
		description += fmt.Sprintf("is %s as epoch %d", controlapi.FormatEnum(rollout.State), rollout.Epoch)
	default:
		description += "is " + controlapi.FormatEnum(rollout.State)
	}
	if len(rollout.WithdrawnSites) > 0 {
		description += ", after withdrawing " + strings.Join(rollout.WithdrawnSites, ", ")
	}
	if rollout.Reason != "" {
		return description + ": " + rollout.Reason
	}
	return description + "."
}

func isRolledBack(rollout *controlv1.Rollout) bool {
	return rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ABORTED && rollout.GetEpoch() != 0 && rollout.GetReason() != controlapi.ResumedReason
}

func isPaused(rollout *controlv1.Rollout) bool {
	return rollout.GetPaused() != nil && rollout.GetEnded() == nil
}

func isBaking(rollout *controlv1.Rollout) bool {
	return rollout.GetBakeStarted() != nil && rollout.GetBakePassed() == nil
}

// describeProgress returns one line on an unfinished rollout, or "".
func describeProgress(rollout *controlv1.Rollout) string {
	if staging := rollout.GetStaging(); staging != nil {
		text := fmt.Sprintf("%s staged; the slowest site is %s, at %s", formatFraction(staging.StagedShare), staging.SlowestSite, formatFraction(staging.SlowestSiteShare))
		if staging.TimeLeft != nil {
			text += fmt.Sprintf("; about %v of transfer left", staging.TimeLeft.AsDuration())
		}
		if staging.LimitedBy != "" {
			text += "; limited by " + staging.LimitedBy
		}
		return text + "."
	}
	waves := rollout.GetProgress()
	if waves == nil || rollout.Staged {
		return ""
	}
	text := describeStep(rollout)
	if isBaking(rollout) {
		text += "; baking"
	}
	if waves.GetTimeLeft().AsDuration() > 0 && !isPaused(rollout) && rollout.State != controlv1.RolloutState_ROLLOUT_STATE_STALLED {
		text += fmt.Sprintf("; about %v left", waves.TimeLeft.AsDuration())
	}
	return text + "."
}

// describeStep names the preparation or the latest wave.
func describeStep(rollout *controlv1.Rollout) string {
	waves := rollout.GetProgress()
	if preparation := waves.GetPreparation(); preparation != nil {
		return fmt.Sprintf("Preparing engines: %s done; %s of starts to go", formatFraction(preparation.PreparedShare), english.Plural(int(preparation.RoundCount), "round", ""))
	}
	text := "Before wave 1"
	if rollout.WaveCount > 0 {
		text = fmt.Sprintf("Wave %d", rollout.WaveCount)
	}
	if waves.EstimatedWaveCount > max(rollout.WaveCount, 1) {
		text += fmt.Sprintf(" of about %d", waves.EstimatedWaveCount)
	}
	if rollout.WaveCount > 0 && waves.MovedShare == 0 {
		return text + ": the first clients are moving"
	}
	return text + fmt.Sprintf(": %s of the traffic has moved", formatFraction(waves.MovedShare))
}

// describeShare returns the clients of one epoch, such as "4.1% of the traffic, 3.9% of the client IDs".
func describeShare(share *controlv1.VersionShare) string {
	if share.ClientIdShare == 1 && share.IncludesAnonymous {
		return "all clients"
	}
	text := formatFraction(share.ClientIdShare) + " of the client IDs"
	if share.IncludesAnonymous {
		text += " and all requests without one"
	}
	if share.TrafficShare != nil {
		text = formatFraction(share.GetTrafficShare()) + " of the traffic, " + text
	}
	return text
}

// describeRolledBack returns why status's rollback replaces a version, or "".
func describeRolledBack(status *controlv1.Status) string {
	if status.GetRolledBack() == nil {
		return ""
	}
	tense := "was"
	if status.GetRollout().GetEnded() == nil {
		tense = "is being"
	}
	return fmt.Sprintf("%s %s rolled back: %s.", status.RolledBack.Version, tense, status.RolledBack.Reason)
}

// describeQueued returns one line on the rollout that waits for status's rollout, or "".
func describeQueued(status *controlv1.Status) string {
	queued := status.GetQueuedRollout()
	if queued == nil {
		return ""
	}
	return fmt.Sprintf("The %s to %s is queued. `gulmora rollout abort` ends it.", controlapi.FormatEnum(queued.Kind), queued.Version)
}

// describeEvidence returns one line on a bake that has no verdict, or "".
func describeEvidence(rollout *controlv1.Rollout) string {
	evidence := rollout.GetBakeEvidence()
	switch {
	case evidence == nil || !isBaking(rollout) || rollout.GetState() != controlv1.RolloutState_ROLLOUT_STATE_COMMITTED:
		return ""
	case evidence.Deficiency != "":
		return "Bake: " + evidence.Deficiency + "."
	default:
		return fmt.Sprintf("Bake: no regression so far, with complete answers for %d sampled clients.", evidence.AnsweredCount)
	}
}

// formatFraction rounds down, so that only a whole is 100%.
func formatFraction(fraction float64) string {
	return units.Share(math.Floor(fraction*1000+1e-6) / 1000).String()
}
