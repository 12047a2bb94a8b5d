package leader

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/control/swapcheck"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// markUnconfirmedWorkers sets Worker.UnconfirmedScope and Worker.IsConfirmationImminent, and corrects the forecasts by the reference table.
func (a assessment) markUnconfirmedWorkers(fleet *measuredFleet) {
	desired, digest := a.state.GetDesiredState(), fleet.versions[planner.Incoming].GetDigest()
	for _, record := range desired.GetReferenceTable() {
		version, scope := controlapi.FindVersionRecord(record, digest), record.GetScope()
		confirmation := a.swapJob.GetConfirmation(desired, scope, digest)
		// A rollback's first wave follows its first swapped engine at once, without another log entry.
		if state.IsRollback(a.rollout) && len(version.GetAccepted()) > 0 && confirmation == swapcheck.ConfirmationImminent && record.GetSwapDuration() != nil {
			confirmation = swapcheck.ConfirmationComplete
		}
		for index := range fleet.Workers {
			worker, forecast := &fleet.Workers[index], &fleet.loadForecasts[index]
			isStarting := slices.ContainsFunc(version.GetFreshStarts(), func(start *controlv1.FreshStart) bool { return start.GetWorker() == fleet.workerNames[index] })
			isSwapping := worker.States[planner.Incoming] == planner.StateVerified && controlapi.IsSameScope(forecast.swap.GetScope(), scope)
			switch startDuration := cmp.Or(forecast.swap.GetStartDuration().AsDuration(), unknownLoadDuration); {
			case !isStarting && !isSwapping:
				continue
			case isSwapping && controlapi.GetSwapRefusal(desired, scope, digest) != "":
				forecast.incoming = startDuration // The report predates the ban.
				continue
			case isSwapping && confirmation == swapcheck.ConfirmationByStart:
				forecast.incoming = cmp.Or(forecast.swap.GetDuration(), record.GetSwapDuration()).AsDuration() + startDuration
			case isSwapping && forecast.swap.GetDuration() == nil:
				forecast.incoming = cmp.Or(record.GetSwapDuration().AsDuration(), startDuration)
			}
			if confirmation != swapcheck.ConfirmationComplete && (isStarting || !forecast.hasVoted) {
				worker.UnconfirmedScope = string(scope.GetProfile()) + scope.GetPlatform()
				worker.IsConfirmationImminent = confirmation == swapcheck.ConfirmationImminent && record.GetSwapDuration() != nil
			}
		}
	}
}

// describeConfirmation requires Plan.AwaitsConfirmation.
func (a assessment) describeConfirmation() string {
	if len(swapcheck.ListConfirmingWorkers(a.state.GetDesiredState())) > 0 {
		return fmt.Sprintf("waiting for a fresh start of %s to confirm its swap", a.rollout.GetVersion())
	}
	return fmt.Sprintf("waiting for a swap to %s to equal an independent load", a.rollout.GetVersion())
}

// newConfirmationBlocker requires Plan.AwaitsConfirmation.
func (a assessment) newConfirmationBlocker() blocker {
	confirming := a.selectWorkers((*planner.Worker).IsConfirming)
	return blocker{
		sites: confirming.sites, since: a.progress.capacityAdvancedAt.Add(reloadStallTimeout), reason: a.describeConfirmation(),
		remedy: "check the engines of " + joinFirst(confirming.names, ", "),
	}
}

// newConfirmationLoadBlocker explains planner.StallConfirmation.
func (a assessment) newConfirmationLoadBlocker() blocker {
	all := a.selectWorkers(func(*planner.Worker) bool { return true })
	streamCount := a.getPlan().fleet.SumDemand(core.GetAllCohorts()).GetStreamCount()
	return blocker{
		sites: all.sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("%.0f open streams use %.0f%% of %.0f slots, which leaves no worker for the fresh start of %s that must confirm its swap",
			streamCount, 100*streamCount/max(all.slots, 1), all.slots, a.rollout.GetVersion()),
		remedy: "add workers, wait for lower load, or run `gulmora rollout promote --accept-shedding`",
	}
}
