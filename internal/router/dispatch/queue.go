package dispatch

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

const (
	// queuePollInterval is the time between retries while any stream is queued.
	// Polling covers every cause of progress: a slot that any router frees, a
	// worker's or a peer's report, a new lease and the passing of a fence.
	queuePollInterval = 2 * time.Millisecond
	// expiryInterval is the resolution of the deadlines of the streams behind a queue's first.
	expiryInterval = 25 * time.Millisecond
	// New requests are refused at once while the oldest queued one has waited
	// for more than the queue timeout / overloadDelayDivisor.
	overloadDelayDivisor = 4
)

// waitReason is in order of priority.
type waitReason int

const (
	waitForResumption waitReason = iota
	// waitForRetry follows a failed attempt of which the client has nothing.
	waitForRetry
	waitForIsolation
	waitForTrial
	waitForCapacity
	waitForCutover
	waitForFirstEpoch
)

// queueKey groups streams that wait for the same condition, so that none can
// proceed if the first cannot.
type queueKey struct {
	reason waitReason
	// At most one of these is set, depending on reason.
	digest  core.Digest
	cohort  core.Cohort
	suspect suspect.Fingerprint
}

// queueEntry is a stream's position in a queue. Dispatcher.mutex guards it.
type queueEntry struct {
	stream  *Stream
	key     queueKey
	element *list.Element
	// A queue is in order of searchStartedAt. It and deadline are copies from the stream's search.
	searchStartedAt, deadline, queuedAt time.Time
}

// enqueue moves stream to the queue for key, unless it is there already. Only a
// queue for capacity can refuse it: the lease bounds the duration of a cutover's
// pause, and the client API bounds the memory of all open requests.
func (d *Dispatcher) enqueue(stream *Stream, key queueKey) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if stream.queueEntry != nil && stream.queueEntry.key == key {
		return true
	}
	if key.reason == waitForCapacity && d.isOverloadedLocked(key.digest) {
		return false
	}
	d.dequeueLocked(stream)
	if d.queues[key] == nil {
		d.queues[key] = list.New()
	}
	entry := &queueEntry{stream: stream, key: key, searchStartedAt: stream.search.startedAt, deadline: stream.search.deadline, queuedAt: time.Now()}
	stream.queueEntry, entry.element = entry, insertEntry(d.queues[key], entry)
	d.streamQueued.Notify()
	return true
}

func insertEntry(queue *list.List, entry *queueEntry) *list.Element {
	for element := queue.Back(); element != nil; element = element.Prev() {
		if !element.Value.(*queueEntry).searchStartedAt.After(entry.searchStartedAt) {
			return queue.InsertAfter(entry, element)
		}
	}
	return queue.PushFront(entry)
}

func (d *Dispatcher) dequeue(stream *Stream) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.dequeueLocked(stream)
}

func (d *Dispatcher) dequeueLocked(stream *Stream) {
	entry := stream.queueEntry
	if entry == nil {
		return
	}
	queue := d.queues[entry.key]
	queue.Remove(entry.element)
	stream.queueEntry = nil
	if queue.Len() == 0 {
		delete(d.queues, entry.key)
	}
}

func (d *Dispatcher) peekQueueLocked(key queueKey) *queueEntry {
	if queue := d.queues[key]; queue != nil {
		return queue.Front().Value.(*queueEntry)
	}
	return nil
}

// hasPrecedingStreamLocked reports whether a queued stream gets the next slot before stream, whose queue is key.
func (d *Dispatcher) hasPrecedingStreamLocked(stream *Stream, key queueKey) bool {
	if key.reason == waitForCapacity && d.hasQueueLocked(key.digest, waitForResumption, waitForRetry) ||
		key.reason == waitForRetry && d.hasQueueLocked(key.digest, waitForResumption) {
		return true
	}
	first := d.peekQueueLocked(key)
	return first != nil && first.stream != stream && !first.searchStartedAt.After(stream.search.startedAt)
}

// isSlotAwaitedLocked reports whether any stream waits for a free slot for digest.
func (d *Dispatcher) isSlotAwaitedLocked(digest core.Digest) bool {
	return d.hasQueueLocked(digest, waitForResumption, waitForRetry, waitForCapacity)
}

func (d *Dispatcher) hasQueueLocked(digest core.Digest, reasons ...waitReason) bool {
	return slices.ContainsFunc(reasons, func(reason waitReason) bool { return d.queues[queueKey{reason: reason, digest: digest}] != nil })
}

func (d *Dispatcher) setWorkersAssignedLocked(areAssigned bool) {
	if !areAssigned && d.areWorkersAssigned.Load() {
		d.assignmentsEndedAt.Store(new(time.Now()))
	}
	d.areWorkersAssigned.Store(areAssigned)
}

// isRolloutLimitingCapacity outlasts the assignments. They end when the last workers
// begin to reload, and requests that were queued by then may still be waiting.
func (d *Dispatcher) isRolloutLimitingCapacity() bool {
	if d.areWorkersAssigned.Load() {
		return true
	}
	endedAt := d.assignmentsEndedAt.Load()
	return endedAt != nil && time.Since(*endedAt) < d.config.RolloutQueueTimeout
}

func (d *Dispatcher) getQueueTimeout() time.Duration {
	if d.isRolloutLimitingCapacity() {
		return max(d.config.QueueTimeout, d.config.RolloutQueueTimeout)
	}
	return d.config.QueueTimeout
}

func (d *Dispatcher) isOverloadedLocked(digest core.Digest) bool {
	key := queueKey{reason: waitForCapacity, digest: digest}
	first := d.peekQueueLocked(key)
	return first != nil && (d.queues[key].Len() >= d.config.QueueLimit ||
		time.Since(first.queuedAt) > d.getQueueTimeout()/overloadDelayDivisor)
}

// listQueueHeads returns the first entry of each queue, in order of priority.
func (d *Dispatcher) listQueueHeads() (heads []*queueEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key := range d.queues {
		heads = append(heads, d.peekQueueLocked(key))
	}
	slices.SortFunc(heads, func(a, b *queueEntry) int {
		return cmp.Or(cmp.Compare(a.key.reason, b.key.reason), a.searchStartedAt.Compare(b.searchStartedAt))
	})
	return heads
}

func (d *Dispatcher) listExpiredEntries(now time.Time) (expired []*queueEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, queue := range d.queues {
		for element := queue.Front(); element != nil; element = element.Next() {
			if entry := element.Value.(*queueEntry); !entry.deadline.IsZero() && now.After(entry.deadline) {
				expired = append(expired, entry)
			}
		}
	}
	return expired
}

func (d *Dispatcher) retryQueuedStreams(ctx context.Context) {
	var nextExpiryAt time.Time
	for ctx.Err() == nil {
		heads := d.listQueueHeads()
		if len(heads) == 0 {
			select {
			case <-ctx.Done():
			case <-d.streamQueued:
			}
			continue
		}
		for _, head := range heads {
			d.retryQueue(head)
		}
		if now := time.Now(); now.After(nextExpiryAt) {
			nextExpiryAt = now.Add(expiryInterval)
			for _, expired := range d.listExpiredEntries(now) {
				expired.retryStream()
			}
		}
		_ = backoff.Sleep(ctx, queuePollInterval)
	}
}

// retryQueue routes the streams of first's queue in order, until one stays queued.
func (d *Dispatcher) retryQueue(first *queueEntry) {
	for first != nil {
		if isQueued := first.retryStream(); isQueued {
			return
		}
		d.mutex.Lock()
		first = d.peekQueueLocked(first.key)
		d.mutex.Unlock()
	}
}

// retryStream routes e's stream, and reports whether it still has e's position.
func (e *queueEntry) retryStream() (isQueued bool) {
	e.stream.mutex.Lock()
	defer e.stream.mutex.Unlock()
	if e.stream.queueEntry == e {
		e.stream.route()
	}
	return e.stream.queueEntry == e
}
