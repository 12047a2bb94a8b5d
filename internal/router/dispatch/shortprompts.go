package dispatch

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// A worker that has just loaded fills only as fast as it prefills, while full workers have prefill to spare. During
// a rollout, short prompts therefore overtake the queue to such a worker, and leave the long ones to the full workers.
const (
	// A short prompt has at most shortPromptShare of the mean prefill.
	shortPromptShare = 2.0 / 3
	// It overtakes only the requests that arrived up to maxOvertakeDuration earlier.
	maxOvertakeDuration = time.Second
	// maxOvertakeBacklog keeps the worker above the backlog at which it would get long prompts.
	maxOvertakeBacklog = balance.MaxStartBacklog * 4 / 3
)

func isShortPrompt(promptSize int, estimate prefill.Estimate) bool {
	return promptSize > 0 && float64(estimate.GetDuration(promptSize)) < shortPromptShare*float64(estimate.MeanDuration)
}

// acceptsShortPrompt reports whether the worker has so many free slots that its prefill, and not a slot, is what the queue waits for.
func (w *worker) acceptsShortPrompt(key waitqueue.Key, estimate prefill.Estimate, now time.Time) bool {
	fillDuration := time.Duration(w.countUsableSlots(viewPreemptible, key.GetRank())) * estimate.MeanDelay
	return w.isReady(key.Digest) && w.isHealthy(now) && fillDuration > balance.MaxStartBacklog && w.getBacklog(estimate) <= maxOvertakeBacklog
}

// findShortPromptLocked returns the stream that may overtake the queue for key now, or nil.
func (s *scheduler) findShortPromptLocked(key waitqueue.Key, now time.Time) *Stream {
	if key.Reason == waitqueue.Cutover {
		// These requests leave together, for the few workers that have the new version. A long prompt would delay all that follow it.
		shortest, _ := s.queue.FindShortest(key, maxOvertakeDuration)
		return shortest
	}
	if key.Reason != waitqueue.Capacity || key.GetRank() == waitqueue.RankUnclaimed || !s.queue.IsShortagePlanned(key.Digest, now) {
		return nil
	}
	estimate := s.workers.prefill.GetEstimate()
	if !slices.ContainsFunc(s.workers.members, func(listed *worker) bool { return listed.acceptsShortPrompt(key, estimate, now) }) {
		return nil
	}
	if shortest, promptSize := s.queue.FindShortest(key, maxOvertakeDuration); isShortPrompt(promptSize, estimate) {
		return shortest
	}
	return nil
}

// assignShortPromptSlotLocked returns the zero attempt unless request is the result of findShortPromptLocked. Otherwise it dequeues entry.
func (s *scheduler) assignShortPromptSlotLocked(request *slotRequest, entry *queueEntry, key waitqueue.Key) attempt {
	if !entry.IsQueuedFor(key) || s.findShortPromptLocked(key, request.now) != request.stream {
		return attempt{}
	}
	estimate := s.workers.prefill.GetEstimate()
	chosen := s.workers.chooseWorker(request, func(candidate *worker) bool { return candidate.acceptsShortPrompt(key, estimate, request.now) })
	if chosen.upstream != nil {
		s.queue.Remove(entry, request.now)
	}
	return s.reserveSlotLocked(request, chosen)
}
