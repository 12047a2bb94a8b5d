package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// runRollout starts a rollout or rollback. It returns when that is aborted or rolled
// back, has stalled as expected, or is active and served by every required site.
func (r *run) runRollout(ctx context.Context, step scenario.Step) error {
	tracker := r.addTracker(step)
	rollout, err := SubmitRollout(ctx, r.cluster.Operator, step)
	if err != nil {
		return err
	}
	if err := r.followRollout(ctx, tracker, rollout); err != nil {
		return err
	}
	tracker.recordEvent(scenario.EventEnd, time.Now())
	r.observers.Go(func() {
		<-tracker.done
		r.events.closeStep(step.Name)
	})
	return nil
}

func (r *run) followRollout(ctx context.Context, tracker *rolloutTracker, rollout *controlv1.Rollout) error {
	isClaimed := r.claimRolloutID(rollout.GetId())
	if !isClaimed {
		return fmt.Errorf("version %s is already active or staging", rollout.GetVersion())
	}
	r.markEvent(tracker.step, "staging "+rollout.GetVersion())
	tracker.result.Version = core.VersionName(rollout.GetVersion())
	r.observers.Go(func() { tracker.pollStatus(r.observerContext, rollout.GetId()) })
	var ended *controlv1.Rollout
	select {
	case ended = <-tracker.outcome:
	case <-ctx.Done():
		return fmt.Errorf("the rollout has not ended (%s): %w", tracker.describeState(), context.Cause(ctx))
	}
	switch state := ended.GetState(); {
	case state == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE:
		return r.waitForRequiredSites(ctx, tracker.step, core.Epoch(ended.GetEpoch()))
	case state == controlv1.RolloutState_ROLLOUT_STATE_ABORTED && ended.GetEpoch() != 0:
		return r.followAutomaticRollback(ctx, tracker)
	default:
		return nil
	}
}

// waitForRequiredSites resolves the sites repeatedly, because a fault step that
// the expectation names may fire after the activation.
func (r *run) waitForRequiredSites(ctx context.Context, step scenario.Step, epoch core.Epoch) error {
	return cluster.WaitUntil(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return r.generator.WaitForEpoch(attempt, epoch, r.resolveExpectation(step).SelectSites(r.scenario.Topology.SiteNames()))
	})
}

func (r *run) addTracker(step scenario.Step) *rolloutTracker {
	tracker := newRolloutTracker(r, step)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.trackers = append(r.trackers, tracker)
	for _, node := range r.cluster.File.Nodes {
		r.sentBytesAtRollout[node.Name] = r.cluster.GetSentBytes(node.Name)
	}
	return tracker
}

// claimRolloutID reports whether id is a new rollout. IDs are log indexes, so they increase.
func (r *run) claimRolloutID(id uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isNew := id > r.lastRolloutID
	r.lastRolloutID = max(r.lastRolloutID, id)
	return isNew
}

// SubmitRollout sends the command of a rollout or rollback step.
func SubmitRollout(ctx context.Context, operator *cluster.Operator, step scenario.Step) (*controlv1.Rollout, error) {
	arguments := step.GetRollout()
	options := &controlv1.RolloutOptions{
		Urgent:             arguments.Urgent,
		Force:              arguments.Force,
		StageOnly:          arguments.StageOnly,
		AcceptShedding:     arguments.AcceptShedding,
		WithdrawSites:      arguments.WithdrawSites,
		SiteBandwidthLimit: int64(arguments.Bandwidth),
		CanaryShare:        (*float64)(arguments.Canary),
	}
	if arguments.AbortAfter > 0 {
		options.Deadline = durationpb.New(arguments.AbortAfter)
	}
	if arguments.MaxDelay != nil {
		options.MaxDelay = durationpb.New(*arguments.MaxDelay)
	}
	if arguments.Bake != nil {
		options.Bake = durationpb.New(*arguments.Bake)
	}
	if step.Rollback != nil {
		return operator.UndoRollout(ctx, arguments.Version, options)
	}
	return operator.StartRollout(ctx, arguments.Version, options)
}

// abortRollout accepts a refusal, because the commit may come first. It checks
// that the rollout's outcome agrees with the reply.
func (r *run) abortRollout(ctx context.Context, step scenario.Step) error {
	expected, reply := scenario.EventAborted, "accepted"
	_, err := r.cluster.Operator.AbortRollout(ctx, "scenario step "+step.Name)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		expected, reply = scenario.EventCommitted, "refused"
	} else if err != nil {
		return err
	}
	r.markEvent(step, "abort "+reply)
	if waitErr := r.events.waitForTrigger(ctx, scenario.Trigger{Step: step.Abort, Event: expected}); waitErr != nil {
		return errors.Join(fmt.Errorf("the abort was %s, but %w", reply, waitErr), err)
	}
	return nil
}

func (r *run) resolveExpectation(step scenario.Step) (expectation report.RolloutExpectation) {
	if step.Expect != nil {
		expectation = *step.Expect
	}
	expectation.RequiredSites = r.expandSites(expectation.RequiredSites)
	expectation.ExcludedSites = r.expandSites(expectation.ExcludedSites)
	return expectation
}
