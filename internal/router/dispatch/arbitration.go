package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// A site's routers have separate queues for the same slots. A full worker tells all of them at once that a
// slot is free. Each request then waits for its arbitration delay, so the most urgent one at any router claims
// the slot. This needs no messages between routers, and a router that fails reserves nothing.
//
// arbitrationStep exceeds queuePollInterval plus the time in which a claim reaches the other routers.
const arbitrationStep = 5 * time.Millisecond

// getArbitrationDelay orders work that has begun, high, normal and low priority. Within
// a priority, the delay falls by up to one step as the request nears its deadline.
func (s *Stream) getArbitrationDelay(now time.Time) time.Duration {
	var stepCount float64
	switch priority := core.Priority(s.request.GetPriority()); {
	case priority == core.PriorityLow:
		stepCount = 5
	case s.response.isPinned() || s.retry.budget.HasFailed():
		return 0
	case priority == core.PriorityHigh:
		stepCount = 1
	default:
		stepCount = 3
	}
	return time.Duration((stepCount + s.retry.budget.GetRemainingShare(now)) * float64(arbitrationStep))
}

// sampleFullness needs no lock, because the link's goroutine is also the only writer of status.
// Low-priority streams do not count, since any other request can preempt them.
func (w *worker) sampleFullness() {
	wasFull := w.isFull
	w.isFull = w.status.Status != nil && w.client.PeerLoad()-w.getPreemptibleLoad() >= w.getSlotCount()
	if wasFull && !w.isFull {
		w.slotFreedAt.Store(new(time.Now()))
	}
}

// isArbitrating reports whether request must still leave the worker's free slots to more urgent requests.
func (w *worker) isArbitrating(request *slotRequest) bool {
	freedAt := w.slotFreedAt.Load()
	return freedAt != nil && max(request.now.Sub(*freedAt), 0) < request.arbitrationDelay
}
