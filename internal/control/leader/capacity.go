package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// reloadStallTimeout is added to Config.StallTimeout while workers drain or load, which shows no progress until it ends.
const reloadStallTimeout = 15 * time.Minute

const urgentRemedy = "`gulmora rollout promote --urgent` moves all clients now, and refuses those that do not fit"

// listCapacityBlockers returns why the next wave has not committed. It requires that a commit is permitted.
func (a assessment) listCapacityBlockers() (blockers []blocker) {
	plan := a.getPlan()
	if plan.fleet.lacksReport {
		return []blocker{{since: a.now, reason: "waiting for the workers' reports"}}
	}
	// A plan that fits only for moments does not end a stall.
	stallReason := cmp.Or(plan.StallReason, a.progress.stallReason)
	isRetryUnassigned := slices.ContainsFunc(plan.Workers, func(worker planner.Worker) bool { return worker.IsRetry }) &&
		!slices.ContainsFunc(plan.Workers, func(worker planner.Worker) bool { return worker.IsLoading() })
	if failure, hasFailed := a.findFailureBlocker(); hasFailed && (stallReason != planner.StallNone || isRetryUnassigned) {
		if stallReason == planner.StallNone {
			failure.since = a.progress.capacityAdvancedAt
		}
		blockers = append(blockers, failure)
	}
	switch {
	case plan.AwaitsConfirmation:
		return append(blockers, a.newConfirmationBlocker())
	case plan.StalledRegion != "" && stallReason != planner.StallNone:
		return append(blockers, a.newRegionBlocker(plan.StalledRegion))
	case stallReason == planner.StallConfirmation:
		return append(blockers, a.newConfirmationLoadBlocker())
	case stallReason == planner.StallLoad:
		return append(blockers, a.newLoadBlocker())
	case stallReason == planner.StallCanary:
		return append(blockers, a.newCanaryBlocker())
	case stallReason == planner.StallTrial && len(plan.UntriedSiteIndexes) > 0:
		return append(blockers, a.newTrialLoadBlocker())
	case len(blockers) > 0:
		return blockers
	case len(plan.UntriedSiteIndexes) > 0:
		return []blocker{a.newTrialBlocker()}
	default:
		return []blocker{a.newWaitBlocker()}
	}
}

// listPreviewBlockers returns why a stage-only rollout that passes the gate has no worker that has passed its checks.
// It is empty if the load leaves no worker for them.
func (a assessment) listPreviewBlockers() []blocker {
	if a.getPlan().AwaitsConfirmation {
		return []blocker{a.newConfirmationBlocker()}
	}
	if len(a.selectWorkers(matchIncomingState(planner.StateReady)).names) > 0 {
		return nil
	}
	if len(a.selectWorkers((*planner.Worker).IsLoading).names) > 0 {
		return []blocker{a.newWaitBlocker()}
	}
	if failure, hasFailed := a.findFailureBlocker(); hasFailed && len(a.selectWorkers((*planner.Worker).HasFailedToLoad).names) > 0 {
		return []blocker{failure}
	}
	return nil
}

func matchIncomingState(state planner.VersionState) func(*planner.Worker) bool {
	return func(worker *planner.Worker) bool { return worker.States[planner.Incoming] == state }
}

// findFailureBlocker names the workers on which the incoming version has failed. It prefers those that have tried to load it.
func (a assessment) findFailureBlocker() (_ blocker, hasFailed bool) {
	failed := a.selectWorkers((*planner.Worker).HasFailedToLoad)
	if len(failed.names) == 0 {
		failed = a.selectWorkers(matchIncomingState(planner.StateFailed))
	}
	if len(failed.names) == 0 {
		return blocker{}, false
	}
	return blocker{
		sites: failed.sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("%s has failed on %s, and %s reports %.300q", a.rollout.GetVersion(), joinFirst(failed.names, ", "), failed.names[0], a.getWorkerError(failed.names[0])),
		remedy: a.describeFailureRemedy() + "; `gulmora site drain SITE` lets the other sites commit",
	}, true
}

// newRetryBlocker continues the stall that has led to the retry. It requires retryTracker.probeWorker.
func (a assessment) newRetryBlocker() blocker {
	name := a.progress.retries.probeWorker
	return blocker{
		sites: []string{controlapi.FindMember(a.getRegistry(), name).GetSite()}, since: a.now.Add(-a.config.StallTimeout),
		reason: fmt.Sprintf("%s is loading %s again after it reported %.300q", name, a.rollout.GetVersion(), a.progress.retries.workers[name].errorText),
		remedy: a.describeFailureRemedy(),
	}
}

func (a assessment) describeFailureRemedy() string {
	return "fix the reported errors, or run `gulmora rollout " + a.getCancelCommand() + "` if the version is at fault"
}

// newWaitBlocker explains a plan that fits, and waits for workers or streams.
func (a assessment) newWaitBlocker() blocker {
	version := a.rollout.GetVersion()
	ready := a.selectWorkers(matchIncomingState(planner.StateReady))
	incomplete := a.selectWorkers(matchIncomingState(planner.StateIncomplete))
	loading := a.selectWorkers(func(worker *planner.Worker) bool {
		return worker.IsLoading() && worker.States[planner.Incoming] != planner.StateIncomplete
	})
	switch {
	case len(loading.names) > 0:
		return blocker{
			sites: loading.sites, since: a.progress.capacityAdvancedAt.Add(reloadStallTimeout),
			reason: fmt.Sprintf("draining or loading %s on %s, with %d ready", version, english.Plural(len(loading.names), "worker", ""), len(ready.names)),
			remedy: fmt.Sprintf("check the engines of %s; %s", joinFirst(loading.names, ", "), urgentRemedy),
		}
	case len(incomplete.names) > 0:
		return blocker{
			sites: incomplete.sites, since: a.progress.capacityAdvancedAt,
			reason: fmt.Sprintf("the load needs more than the %.0f slots that have %s loaded, and %s must still fetch it", ready.slots, version, joinFirst(incomplete.names, ", ")),
			remedy: "check the origins and those workers' links; " + urgentRemedy,
		}
	default:
		return blocker{since: a.progress.capacityAdvancedAt.Add(reloadStallTimeout), reason: "waiting for earlier streams to end", remedy: urgentRemedy}
	}
}

// newCanaryBlocker explains planner.StallCanary.
func (a assessment) newCanaryBlocker() blocker {
	all := a.selectWorkers(func(*planner.Worker) bool { return true })
	streamCount := a.getPlan().fleet.SumDemand(core.GetAllCohorts()).GetStreamCount()
	return blocker{
		sites: all.sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("%.0f open streams use %.0f%% of %.0f slots on %s, so the other clients cannot spare a worker for as long as the canary of %s bakes",
			streamCount, 100*streamCount/max(all.slots, 1), all.slots, english.Plural(len(all.names), "worker", ""), a.rollout.GetVersion()),
		remedy: fmt.Sprintf("add workers, wait for lower load, or run `gulmora rollout start %s` with a larger `--canary` or with `--canary 0`", a.rollout.GetVersion()),
	}
}

// newLoadBlocker explains planner.StallLoad.
func (a assessment) newLoadBlocker() blocker {
	fleet := a.getPlan().fleet
	all := a.selectWorkers(func(*planner.Worker) bool { return true })
	streamCount := fleet.SumDemand(core.GetAllCohorts()).GetStreamCount()
	largest := core.DefaultCohort
	for cohort := range core.Cohort(core.CohortCount) {
		if fleet.Demands[cohort].GetStreamCount() > fleet.Demands[largest].GetStreamCount() {
			largest = cohort
		}
	}
	groupCount, group, remedy := fleet.Demands[largest].GetStreamCount(), "of the busiest cohort", "give a very busy client several client IDs"
	if largest == core.DefaultCohort {
		group, remedy = "without a client ID", "name the end user in each request's Gulmora-Client-Id header, which a key with `--client-ids` enforces"
	}
	return blocker{
		sites: all.sites, since: a.progress.feasibleAt,
		reason: fmt.Sprintf("%.0f open streams use %.0f%% of %.0f slots, which leaves too few workers to load %s for the %.0f streams %s, which must move together "+
			"and would wait too long for the routers' rollout_queue_timeout of %v",
			streamCount, 100*streamCount/max(all.slots, 1), all.slots, a.rollout.GetVersion(), groupCount, group, fleet.QueueTimeout),
		remedy: fmt.Sprintf("%s, let the engines swap weights, add workers or wait until under %.0f%% of the slots are used, or run `gulmora rollout promote --accept-shedding`",
			remedy, 100*streamCount/max(streamCount+groupCount, 1)/(1+a.config.CapacitySlack)),
	}
}

func (a assessment) getCancelCommand() string {
	if a.rollout.GetEpoch() == 0 {
		return "abort"
	}
	return "undo"
}

func (a assessment) getWorkerError(name string) string {
	for _, site := range a.gate.Sites {
		if report := indexReports(a.listSiteWorkers(site.Site, a.now))[name]; report != nil {
			return controlapi.FindWorkerVersion(report, controlapi.GetIncomingVersion(a.state.GetDesiredState()).GetDigest()).GetError()
		}
	}
	return ""
}

type workerSelection struct {
	names, sites []string
	slots        float64
}

func (a assessment) selectWorkers(matches func(*planner.Worker) bool) workerSelection {
	var selection workerSelection
	plan := a.getPlan()
	for index := range plan.Workers {
		if worker := &plan.Workers[index]; matches(worker) {
			name := plan.fleet.workerNames[index]
			selection.names = append(selection.names, name)
			selection.sites = append(selection.sites, controlapi.FindMember(a.getRegistry(), name).GetSite())
			selection.slots += worker.Slots
		}
	}
	selection.sites = slices.Compact(selection.sites)
	return selection
}

func (a assessment) estimateProgress() *controlv1.WaveProgress {
	plan := a.getPlan()
	moved := plan.fleet.Cohorts[planner.Incoming].Subtract(plan.fleet.Cohorts[planner.Outgoing])
	progress := &controlv1.WaveProgress{MovedShare: float64(moved.Len()) / core.CohortCount}
	if share := a.demand.getTrafficShare(moved); share != nil {
		progress.MovedShare = *share
	}
	progress.Preparation = describePreparation(plan)
	if plan.StallReason != planner.StallNone || a.rollout.GetEpoch() == 0 && !a.gate.Passes() {
		return progress
	}
	waveCount, timeLeft := a.estimateRemainingWaves()
	timeLeft += a.estimateBakeTime()
	progress.EstimatedWaveCount, progress.TimeLeft = a.rollout.GetWaveCount()+waveCount, durationpb.New(timeLeft.Round(time.Second))
	return progress
}
