package dispatch

import (
	"context"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

const (
	// queuePollInterval is the time between retries while any stream is queued.
	// Polling covers every cause of progress: a worker's credit, a
	// worker's or a peer's report, a new lease and the passing of a fence.
	queuePollInterval = 2 * time.Millisecond
	// expiryInterval is the resolution of the deadlines of the streams behind a queue's first.
	expiryInterval = 25 * time.Millisecond
)

// retryQueuedStreams routes the streams in the wait queue of slots until ctx ends.
func retryQueuedStreams(ctx context.Context, slots *scheduler) {
	var nextExpiryAt time.Time
	for ctx.Err() == nil {
		keys := callWithLock(slots, slots.queue.ListKeys)
		if len(keys) == 0 {
			select {
			case <-ctx.Done():
			case <-slots.streamQueued:
			}
			continue
		}
		retryQueues(slots, keys)
		slots.claimsChanged.Notify()
		if now := time.Now(); now.After(nextExpiryAt) {
			nextExpiryAt = now.Add(expiryInterval)
			for _, expired := range callWithLock(slots, func() []*Stream { return slots.queue.ListExpired(now) }) {
				retryQueuedStream(expired, waitqueue.Key{})
			}
		}
		_ = backoff.Sleep(ctx, queuePollInterval)
	}
}

// retryQueues repeats its pass while a regional queue advances, because that takes turns with the other of its class, in order of arrival.
func retryQueues(slots *scheduler, keys []waitqueue.Key) {
	for needsPass := true; needsPass; {
		needsPass = false
		for _, key := range keys {
			needsPass = retryQueue(slots, key) && key.IsRegional || needsPass
		}
	}
}

// retryQueue routes the streams that wait for key in order, after the short prompts that may overtake them.
func retryQueue(slots *scheduler, key waitqueue.Key) (hasAdvanced bool) {
	retryStreams(slots, key, func() *Stream { return slots.findShortPromptLocked(key, time.Now()) })
	return retryStreams(slots, key, func() *Stream { return slots.queue.FindFirst(key) })
}

// retryStreams routes the results of findLocked, until one is nil or stays queued for key.
func retryStreams(slots *scheduler, key waitqueue.Key, findLocked func() *Stream) (hasAdvanced bool) {
	for ; ; hasAdvanced = true {
		first := callWithLock(slots, findLocked)
		if first == nil || retryQueuedStream(first, key) {
			return hasAdvanced
		}
	}
}

// retryQueuedStream locks and routes stream, and reports whether it then waits for key.
func retryQueuedStream(stream *Stream, key waitqueue.Key) (isQueued bool) {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.queueEntry.IsQueued() {
		stream.route()
	}
	return stream.queueEntry.IsQueuedFor(key)
}
