package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// observeWaves requires a rollout that has an epoch.
func (t *rolloutTracker) observeWaves(rollout *controlv1.Rollout) {
	if waveCount := max(int(rollout.GetWaveCount()), 1); waveCount > t.result.WaveCount {
		t.observeCommit(rollout, waveCount)
	}
	if rollout.GetBakeStarted() != nil {
		if isFirst := t.recordEvent(scenario.EventBaking, time.Now()); isFirst {
			t.run.markEvent(t.step, fmt.Sprintf("baking for %v", rollout.GetOptions().GetBake().AsDuration()))
		}
	}
	movedShare := rollout.GetProgress().GetMovedShare()
	if rollout.GetState() == controlv1.RolloutState_ROLLOUT_STATE_ACTIVE {
		movedShare = 1
	}
	t.recordShare(scenario.EventMoved, movedShare)
}

func (t *rolloutTracker) observeCommit(rollout *controlv1.Rollout, waveCount int) {
	commit := checker.Commit{
		Epoch: core.Epoch(rollout.GetEpoch()), Version: t.result.Version, WaveIndex: t.result.WaveCount, Earliest: t.polledAt, Latest: time.Now(),
	}
	// After a failover, an entry applies seconds after a majority has stored it.
	if proposedAt := t.proposedAt.Swap(nil); proposedAt != nil && proposedAt.Before(commit.Earliest) {
		commit.Earliest = *proposedAt
	}
	if commit.WaveIndex == 0 {
		for _, share := range rollout.GetShares() {
			commit.LiveSites = append(commit.LiveSites, core.SiteName(share.GetSite()))
		}
	}
	t.commits = append(t.commits, commit)
	t.result.Epoch, t.result.CommittedAt, t.result.WaveCount = commit.Epoch, t.commits[0].Earliest, waveCount
	for waveIndex := range waveCount {
		t.recordWave(waveIndex+1, commit.Latest)
	}
	isNewEvent := t.recordEvent(scenario.EventCommitted, commit.Latest)
	if isNewEvent {
		t.run.markEvent(t.step, fmt.Sprintf("committed as epoch %d", commit.Epoch))
	} else {
		t.run.markEvent(t.step, fmt.Sprintf("wave %d, with %.0f%% of the traffic moved so far", waveCount, 100*rollout.GetProgress().GetMovedShare()))
	}
}

// observeProposal records an event from a control node's log.
func (t *rolloutTracker) observeProposal(event scenario.Event, waveNumber int, at time.Time) {
	if event == scenario.EventProposed {
		t.proposedAt.Store(&at)
		t.recordWave(waveNumber, at)
	}
	t.recordEvent(event, at)
}

func (t *rolloutTracker) recordWave(waveNumber int, at time.Time) {
	t.run.events.recordEvent(scenario.Trigger{Step: t.step.Name, Event: scenario.EventWave, WaveNumber: waveNumber}, at)
}

// followAutomaticRollback follows the rollback with which the control group has
// replaced failed, unless a step of the timeline started that.
func (r *run) followAutomaticRollback(ctx context.Context, failed *rolloutTracker) error {
	rollouts, err := r.cluster.Operator.GetHistory(ctx)
	if err != nil {
		return err
	}
	<-failed.done
	index := slices.IndexFunc(rollouts, func(rollout *controlv1.Rollout) bool { return rollout.GetId() > failed.latestRollout.Load().GetId() })
	if index < 0 || r.findNextTracker(failed) != nil {
		return nil
	}
	sites := cmp.Or(failed.step.Expect, &report.RolloutExpectation{})
	tracker := r.addTracker(scenario.Step{
		Name:     failed.step.Name + ", automatic rollback",
		Rollback: &scenario.Rollout{},
		Expect:   &report.RolloutExpectation{RequiredSites: sites.RequiredSites, ExcludedSites: sites.ExcludedSites},
	})
	tracker.result.Start, tracker.polledAt = failed.polledAt, failed.polledAt
	return r.followRollout(ctx, tracker, rollouts[index])
}

// findNextTracker returns the tracker that was added after previous, or nil.
func (r *run) findNextTracker(previous *rolloutTracker) *rolloutTracker {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.trackers, previous) + 1; index < len(r.trackers) {
		return r.trackers[index]
	}
	return nil
}

// linkRollbacks sets RolledBackAt in each result. It requires that every tracker is done.
func (r *run) linkRollbacks() {
	for _, tracker := range r.trackers {
		if next := r.findNextTracker(tracker); next != nil && tracker.result.Outcome == report.OutcomeRolledBack {
			tracker.result.RolledBackAt, _ = r.events.getTime(scenario.Trigger{Step: next.step.Name, Event: scenario.EventActive})
		}
	}
}
