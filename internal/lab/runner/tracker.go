package runner

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

const (
	// statusWait is the longest that one status request waits for a change.
	statusWait            = 50 * time.Millisecond
	stagingSampleInterval = 250 * time.Millisecond
)

// rolloutTracker turns the status of one rollout into events and observations.
type rolloutTracker struct {
	run  *run
	step scenario.Step
	// outcome receives the first state that ends the step.
	outcome chan *controlv1.Rollout
	// done is closed when pollStatus has returned.
	done          chan struct{}
	latestRollout atomic.Pointer[controlv1.Rollout]
	proposedAt    atomic.Pointer[time.Time]
	// promotedAt is guarded by run.mutex.
	promotedAt time.Time

	// pollStatus owns the remaining fields until done is closed.
	result report.Rollout
	// commits has the observed waves, without their digest.
	commits []checker.Commit
	// polledAt is when the latest status request was sent that found the rollout unfinished.
	polledAt     time.Time
	hasPolled    bool
	samples      []report.StagingSample
	nextSampleAt time.Time
	wireBytes    wireMeter
	hasVerified  map[core.NodeName]bool
}

func newRolloutTracker(r *run, step scenario.Step) *rolloutTracker {
	now := time.Now()
	return &rolloutTracker{
		run:         r,
		step:        step,
		outcome:     make(chan *controlv1.Rollout, 1),
		done:        make(chan struct{}),
		result:      report.Rollout{Version: step.GetRollout().Version, IsRollback: step.Rollback != nil, Start: now, Outcome: "not started"},
		polledAt:    now,
		hasVerified: make(map[core.NodeName]bool),
	}
}

// recordPromotion notes that the command `rollout promote` begins for the latest rollout.
func (r *run) recordPromotion() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.trackers) > 0 {
		r.trackers[len(r.trackers)-1].promotedAt = time.Now()
	}
}

// pollStatus runs until ctx ends, or the rollout is aborted, or it is active and
// every worker has its version.
func (t *rolloutTracker) pollStatus(ctx context.Context, rolloutID uint64) {
	defer close(t.done)
	request := &controlv1.GetStatusRequest{RolloutId: rolloutID, IncludeNodes: true, Wait: durationpb.New(statusWait)}
	for ctx.Err() == nil {
		sentAt := time.Now()
		status, err := t.run.cluster.Operator.GetStatus(ctx, request)
		if err != nil {
			_ = backoff.Sleep(ctx, statusWait) // A fault may have stopped the control group.
			continue
		}
		request.AfterChangeIndex = status.GetChangeIndex()
		isComplete := t.observeWorkers(status)
		t.observeRollout(status.GetRollout())
		t.hasPolled = true
		if status.GetRollout().GetEnded() == nil {
			t.polledAt = sentAt
		}
		if status.GetRollout().GetState() == controlv1.RolloutState_ROLLOUT_STATE_ABORTED || t.result.Outcome == report.OutcomeActive && isComplete {
			return
		}
	}
}

func (t *rolloutTracker) observeRollout(rollout *controlv1.Rollout) {
	t.latestRollout.Store(rollout)
	if rollout.GetEpoch() != 0 {
		t.observeWaves(rollout)
	}
	if rollout.GetStaged() && t.recordEvent(scenario.EventPromotable, time.Now()) {
		t.run.markEvent(t.step, "promotable")
	}
	t.result.Outcome, t.result.Reason = report.Outcome(controlapi.FormatEnum(rollout.GetState())), rollout.GetReason()
	event := scenario.Event(t.result.Outcome)
	if event == scenario.EventAborted && rollout.GetEpoch() != 0 {
		t.result.Outcome = report.OutcomeRolledBack
	}
	switch event {
	case scenario.EventStalled, scenario.EventActive, scenario.EventAborted:
		isNewEvent := t.recordEvent(event, time.Now())
		if !isNewEvent {
			return
		}
		t.run.markEvent(t.step, t.describeState())
		isStallExpected := t.step.Expect != nil && t.step.Expect.Outcome == report.OutcomeStalled
		if (event != scenario.EventStalled || isStallExpected) && len(t.outcome) == 0 {
			t.outcome <- rollout
		}
	default:
	}
}

// observeWorkers reports whether every worker has verified the version.
func (t *rolloutTracker) observeWorkers(status *controlv1.Status) bool {
	copies, injections := cluster.ListWorkerCopies(status, t.result.Version), t.run.cluster.ListInjections()
	workers := t.run.cluster.File.NodesWithRole(core.RoleWorker)
	isReplicated := true
	for _, worker := range workers {
		if copies[worker.Name].GetState() >= controlv1.VersionState_VERSION_STATE_VERIFIED {
			t.hasVerified[worker.Name] = true
		}
		if held := copies[worker.Name]; !t.hasPolled && held.GetState() == controlv1.VersionState_VERSION_STATE_READY {
			t.result.LoadedSlotCount += worker.SlotCount
		}
		isImpaired := slices.ContainsFunc(injections, func(injection *cluster.Injection) bool {
			return injection.Spec.ImpairsStaging() && injection.HasNode(worker.Name)
		})
		isReplicated = isReplicated && (t.hasVerified[worker.Name] || isImpaired)
	}
	isComplete := len(t.hasVerified) == len(workers)
	t.wireBytes.recordCopies(workers, copies)
	t.observeStagedBytes(status, copies, isComplete)
	if now := time.Now(); isReplicated && len(t.hasVerified) > 0 {
		if isFirst := t.recordEvent(scenario.EventReplicated, now); isFirst {
			t.result.ReplicatedAt = now
		}
	}
	return isComplete
}

func (t *rolloutTracker) observeStagedBytes(status *controlv1.Status, copies map[core.NodeName]*controlv1.WorkerVersion, isComplete bool) {
	size := float64(max(cluster.FindVersion(status, t.result.Version).GetSizeBytes(), 1))
	siteCopies, workerCounts := make(map[core.SiteName]float64), make(map[core.SiteName]float64)
	var fleetCopies float64
	workers := t.run.cluster.File.NodesWithRole(core.RoleWorker)
	for _, worker := range workers {
		fraction := float64(copies[worker.Name].GetStagedBytes()) / size
		siteCopies[worker.Site] += fraction
		workerCounts[worker.Site]++
		fleetCopies += fraction
	}
	if isComplete {
		fleetCopies = float64(len(workers))
	}
	t.recordShare(scenario.EventStaged, fleetCopies/float64(len(workers)))
	if now := time.Now(); now.After(t.nextSampleAt) {
		t.nextSampleAt = now.Add(stagingSampleInterval)
		for _, site := range status.GetSites() {
			if site.GetRunningWorkerCount() == 0 {
				siteCopies[core.SiteName(site.GetName())] = math.NaN()
			}
		}
		for site, workerCount := range workerCounts {
			t.samples = append(t.samples, report.StagingSample{Time: now, Site: site, Fraction: siteCopies[site] / workerCount})
		}
	}
}

// recordShare records the triggers on event whose percentage share has reached.
func (t *rolloutTracker) recordShare(event scenario.Event, share float64) {
	for _, trigger := range t.run.scenario.ListTriggers() {
		if trigger.Step == t.step.Name && trigger.Event == event && 100*share >= trigger.Percent {
			trigger.Offset = 0
			t.run.events.recordEvent(trigger, time.Now())
		}
	}
}

func (t *rolloutTracker) recordEvent(event scenario.Event, at time.Time) bool {
	return t.run.events.recordEvent(scenario.Trigger{Step: t.step.Name, Event: event}, at)
}

func (t *rolloutTracker) describeState() string {
	rollout := t.latestRollout.Load()
	return strings.TrimSuffix(controlapi.FormatEnum(rollout.GetState())+": "+rollout.GetReason(), ": ")
}
