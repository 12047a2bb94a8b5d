package worker

import (
	"cmp"
	"container/list"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// cancellationPollInterval is the time without a result of any request after which llama-server notices a cancellation.
const cancellationPollInterval = time.Second

// hasSlotLocked reports whether a slot is free, or held by a stream that request may preempt.
func (t *streamTable) hasSlotLocked(request *workerv1.Request) bool {
	canPreempt := t.preemptible.Len() > 0 || t.countPreemptibleLocked() > 0 && time.Since(t.holdEndedAt) >= cancellationPollInterval
	return t.countOccupiedLocked() < t.slotCount || core.Priority(request.Priority) > core.PriorityLow && canPreempt
}

// countPreemptibleLocked counts the streams whose preemption can free a slot of their engine. An
// engine that holds slots notices a cancellation only while no stream has output.
func (t *streamTable) countPreemptibleLocked() int {
	if t.streamedCount > 0 {
		return t.preemptible.Len()
	}
	return t.preemptible.Len() + t.heldPreemptible.Len()
}

func (t *streamTable) removePreemptibleLocked(removed *stream) {
	if removed.preemptibleElement != nil {
		// A list ignores an element of another.
		t.preemptible.Remove(removed.preemptibleElement)
		t.heldPreemptible.Remove(removed.preemptibleElement)
		removed.preemptibleElement = nil
	}
}

// addPreemptibleLocked makes a new stream the next to be preempted, because it has the least work to lose.
// A resumed stream becomes the last, or it would repeat its prefill at every preemption.
func (t *streamTable) addPreemptibleLocked(started *stream, request *workerv1.Request) *list.Element {
	if request.IsResumption {
		return t.preemptible.PushFront(started)
	}
	return t.preemptible.PushBack(started)
}

// preemptIfFullLocked requires hasSlotLocked.
func (t *streamTable) preemptIfFullLocked() {
	if t.countOccupiedLocked() >= t.slotCount {
		t.preemptLocked(cmp.Or(t.preemptible.Back(), t.heldPreemptible.Back()), "a request of higher priority needs the slot")
	}
}

// preemptForKVMemoryLocked makes room for started, which would otherwise wait in its engine until streams of low priority have ended.
func (t *streamTable) preemptForKVMemoryLocked(started *stream) {
	for started.preemptibleElement == nil && t.preemptible.Len() > 0 && t.prompts.LacksKVMemory(started.prompt) {
		t.preemptLocked(t.preemptible.Back(), "a request of higher priority needs the KV memory")
	}
}

func (t *streamTable) preemptLocked(element *list.Element, reason string) {
	preempted := element.Value.(*stream)
	t.releaseLocked(preempted, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_PREEMPTED, reason))
	preempted.Flush()
}
