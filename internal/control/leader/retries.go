package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/planner"
	"github.com/gulmora/gulmora/internal/core/clock"
)

const (
	// A retry that fails costs its worker two reloads, so the interval doubles with each one.
	minRetryInterval  = 30 * time.Second
	maxRetryDoublings = 3
	maxRetryInterval  = minRetryInterval << maxRetryDoublings
)

// retryTracker decides when the workers that have failed to load the incoming version, and have since returned
// to the outgoing one, try again. Until then they count neither toward the gate nor toward a plan.
type retryTracker struct {
	// workers has, by name, those that have failed and have not been ready since.
	workers    map[string]*failedWorker
	retryCount int
	// clearedAt is when such a worker last became ready, and retriedAt when one was last retrying.
	clearedAt, retriedAt clock.Instant
	// probeWorker is retrying while no worker is ready, or is "".
	probeWorker string
	isProbeDue  bool
}

type failedWorker struct {
	errorText string
	// triedAt is when the worker last had the incoming version as its assignment.
	triedAt               clock.Instant
	isWaiting, hasRetried bool
}

// markRetries sets Worker.IsRetry. Only a stalled rollout starts a retry.
func (t *retryTracker) markRetries(fleet *measuredFleet, isStalled bool, now clock.Instant) {
	waiting := t.updateWorkers(fleet, now)
	hasReadyWorker := slices.ContainsFunc(fleet.Workers, func(worker planner.Worker) bool { return worker.States[planner.Incoming] == planner.StateReady })
	retryIndex := slices.IndexFunc(fleet.Workers, func(worker planner.Worker) bool { return worker.IsRetry })
	if t.probeWorker = ""; retryIndex >= 0 && !hasReadyWorker {
		t.probeWorker = fleet.workerNames[retryIndex]
	}
	if !isStalled || len(waiting) == 0 {
		return
	}
	getFailure := func(index int) *failedWorker { return t.workers[fleet.workerNames[index]] }
	isAnyDue := retryIndex >= 0
	for _, index := range waiting {
		// Where the version has loaded, the cause has probably cleared on the others too.
		if failure := getFailure(index); failure.triedAt < t.clearedAt || hasReadyWorker && !failure.hasRetried {
			markRetry(&fleet.Workers[index])
			isAnyDue = true
		}
	}
	interval := minRetryInterval << min(t.retryCount, maxRetryDoublings)
	if slices.ContainsFunc(fleet.Workers, func(worker planner.Worker) bool { return worker.Assignment == planner.Incoming }) {
		interval = maxRetryInterval // That worker retries by itself, but it may be the only faulty one.
	}
	slices.SortStableFunc(waiting, func(first, second int) int { return cmp.Compare(getFailure(first).triedAt, getFailure(second).triedAt) })
	// The worker that has waited longest keeps its turn while another makes room for it.
	isDue := now.Sub(max(getFailure(waiting[len(waiting)-1]).triedAt, t.retriedAt)) >= interval
	if t.isProbeDue = !isAnyDue && (t.isProbeDue || isDue); t.isProbeDue {
		markRetry(&fleet.Workers[waiting[0]])
	}
}

// updateWorkers marks the retries that have started, and returns the indexes of the workers that wait for one.
func (t *retryTracker) updateWorkers(fleet *measuredFleet, now clock.Instant) (waiting []int) {
	for index, name := range fleet.workerNames {
		worker, reported := &fleet.Workers[index], fleet.incomingReports[index]
		if t.workers[name] == nil && worker.IsSingleResident && worker.HasFailedToLoad() {
			t.workers[name] = &failedWorker{errorText: reported.GetError(), triedAt: now}
		}
		switch failure := t.workers[name]; {
		case failure == nil:
		case worker.States[planner.Incoming] == planner.StateReady:
			delete(t.workers, name)
			t.clearedAt = now
		case worker.Assignment == planner.Incoming:
			if failure.isWaiting {
				t.retryCount, t.isProbeDue = t.retryCount+1, false
				failure.isWaiting, failure.hasRetried = false, true
			}
			if failure.triedAt = now; failure.hasRetried && (reported.GetAwaitsRetry() || worker.States[planner.Incoming] == planner.StateVerified) {
				markRetry(worker)
				t.retriedAt = now
			}
		case reported.GetAwaitsRetry():
			failure.isWaiting, waiting = true, append(waiting, index)
		}
	}
	return waiting
}

func markRetry(worker *planner.Worker) {
	worker.IsRetry, worker.States[planner.Incoming] = true, planner.StateVerified
}
