package worker

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// hangConfirmationDelay is how long an engine must stay silent after the clients of all
// requests before its probe have left. No prefill and no unstreamed response then explains the stall.
const hangConfirmationDelay = 20 * time.Second

// stallState is the part of a crashState that lasts for one stall.
type stallState struct {
	// reviewTimer is nil unless the engine is stalled.
	reviewTimer *time.Timer
	// isSaturated means that the stall has no suspects yet, because unstreamed requests leave the probe no slot.
	isSaturated bool
	// stallSuspects is not empty while crashID identifies the stall.
	stallSuspects []*crashCandidate
}

// attributeStall returns what routers must learn when the engine of digest stalls or recovers.
// Until it recovers, the table publishes further updates by itself.
func (t *streamTable) attributeStall(digest core.Digest, isStalled bool) *workerv1.SuspectUpdates {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	instance := t.instances[digest]
	if instance == nil || instance.monitor == nil {
		return nil
	}
	if !isStalled {
		updates := instance.encodeStall(workerv1.SuspectUpdate_KIND_RECOVERED)
		instance.stallState, instance.crashedAt = stallState{}, time.Time{}
		return updates
	}
	var timer *time.Timer
	timer = time.AfterFunc(core.SuspectRenewalInterval, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.instances[digest] == instance && instance.reviewTimer == timer {
			t.publishSuspects(t.reviewStallLocked(instance))
			timer.Reset(core.SuspectRenewalInterval)
		}
	})
	instance.reviewTimer = timer
	t.selectStallSuspectsLocked(instance)
	return instance.encodeStall(workerv1.SuspectUpdate_KIND_STALLED)
}

// selectStallSuspectsLocked considers the requests that the engine had received before the probe that it does not answer.
func (t *streamTable) selectStallSuspectsLocked(instance *loadedInstance) {
	open := instance.listBeforeProbe(t.listCandidatesLocked(instance))
	instance.isSaturated = len(open) >= t.slotCount && !slices.ContainsFunc(open, func(candidate *crashCandidate) bool { return candidate.isStreamed })
	instance.dropEarlyCancellations()
	if candidates := slices.Concat(open, instance.listBeforeProbe(instance.canceled)); len(candidates) > 0 && !instance.isSaturated {
		instance.stallSuspects = instance.selectSuspects(candidates, instance.monitor.GetSilence().LastOutputAt)
	}
}

func (c *crashState) listBeforeProbe(candidates []*crashCandidate) []*crashCandidate {
	probeStartedAt := c.monitor.GetSilence().ProbeStartedAt
	return filterCandidates(candidates, func(candidate *crashCandidate) bool {
		return !candidate.awaitsHealthCheck && !candidate.startedAt.After(probeStartedAt)
	})
}

// reviewStallLocked returns the updates that renew or confirm the stall of instance.
func (t *streamTable) reviewStallLocked(instance *loadedInstance) *workerv1.SuspectUpdates {
	if instance.isSaturated {
		t.selectStallSuspectsLocked(instance)
	}
	mayExplainSilence := func(candidate *crashCandidate) bool {
		return candidate.canceledAt.IsZero() || time.Since(candidate.canceledAt) < hangConfirmationDelay
	}
	if slices.ContainsFunc(slices.Concat(instance.stallSuspects, instance.listBeforeProbe(t.listCandidatesLocked(instance))), mayExplainSilence) {
		return instance.encodeStall(workerv1.SuspectUpdate_KIND_STALLED)
	}
	return instance.encodeStall(workerv1.SuspectUpdate_KIND_HUNG)
}

func (i *loadedInstance) encodeStall(kind workerv1.SuspectUpdate_Kind) *workerv1.SuspectUpdates {
	updates := &workerv1.SuspectUpdates{}
	for _, suspect := range i.stallSuspects {
		updates.Updates = append(updates.Updates, &workerv1.SuspectUpdate{
			Kind: kind, Fingerprint: suspect.hash.GetFingerprint(i.digest), CrashId: i.crashID, RequestId: suspect.requestID, Region: suspect.region,
			WasStreaming: suspect.hasTokens() && !suspect.isTrial(), IsCrashAmbiguous: suspect.isAmbiguous, CrashAgeMilliseconds: uint32(suspect.crashAge.Milliseconds()),
		})
	}
	return updates
}
