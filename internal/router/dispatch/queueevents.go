package dispatch

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/node/eventlog"
)

const queueSampleInterval = 500 * time.Millisecond

// recordQueues records when requests above the low priority begin and cease to wait, until ctx ends.
func recordQueues(ctx context.Context, slots *scheduler, events *eventlog.Log) {
	for peakLength := 0; backoff.Sleep(ctx, queueSampleInterval) == nil; {
		if length := callWithLock(slots, slots.queue.CountAboveLowPriority); length > 0 {
			peakLength = max(peakLength, length)
			events.Record(eventlog.Event{Subject: eventlog.QueueSubject, State: eventlog.StateQueueing})
		} else if peakLength > 0 {
			events.Record(eventlog.Event{Subject: eventlog.QueueSubject, State: eventlog.StateIdle, PeakLength: peakLength})
			peakLength = 0
		}
	}
}
