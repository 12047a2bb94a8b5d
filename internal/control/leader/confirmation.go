package leader

import (
	"cmp"
	"fmt"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// markUnconfirmedWorkers sets Worker.UnconfirmedScope, and corrects the forecasts that predate a confirmation.
func (a assessment) markUnconfirmedWorkers(fleet *measuredFleet) {
	// No verdict would end the wait.
	if a.state.RequireRouterVersion(core.ClusterVersion4, "a swap check") != nil {
		return
	}
	digest := fleet.versions[planner.Incoming].GetDigest()
	for index := range fleet.Workers {
		worker, forecast := &fleet.Workers[index], &fleet.loadForecasts[index]
		var scope *controlv1.SwapScope
		if engine := fleet.incomingReports[index].GetEngine(); engine.GetIsConfirming() {
			scope = engine.GetScope()
		} else if worker.States[planner.Incoming] == planner.StateVerified {
			scope = forecast.unconfirmedScope
		}
		if scope == nil {
			continue
		}
		switch verdict := controlapi.FindSwapVerdict(a.state.GetDesiredState(), scope); {
		case controlapi.NeedsSwapConfirmation(verdict, digest):
			worker.UnconfirmedScope = string(scope.GetProfile()) + scope.GetPlatform()
		case controlapi.PermitsSwaps(verdict) && forecast.unconfirmedScope != nil && forecast.incoming != 0:
			forecast.incoming = cmp.Or(forecast.sameProfile, verdict.GetSwapDuration().AsDuration(), forecast.incoming)
		}
	}
}

// describeConfirmation requires Plan.AwaitsConfirmation.
func (a assessment) describeConfirmation() string {
	return fmt.Sprintf("waiting for a fresh start of %s to confirm its swap", a.rollout.GetVersion())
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
