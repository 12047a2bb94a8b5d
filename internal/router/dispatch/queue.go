package dispatch

import (
	"cmp"
	"container/list"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
)

const (
	// queuePollInterval is the time between retries while any stream is queued.
	// Polling covers every cause of progress: a slot that any router frees, a
	// worker's or a peer's report, a new lease and the passing of a fence.
	queuePollInterval = 2 * time.Millisecond
	// New requests are refused at once while the oldest queued one has waited
	// for more than Config.QueueTimeout / overloadDelayDivisor.
	overloadDelayDivisor = 4
)

// waitReason is in order of priority.
type waitReason int

const (
	waitForResumption waitReason = iota
	waitForCapacity
	waitForCutover
	waitForFirstEpoch
)

// queueKey groups streams that wait for the same condition, so that none can
// proceed if the first cannot.
type queueKey struct {
	reason waitReason
	digest core.Digest // Only for waitForResumption.
}

var (
	capacityQueue = queueKey{reason: waitForCapacity}
	cutoverQueue  = queueKey{reason: waitForCutover}
)

// enqueue moves stream to the queue for key, unless it is there already. Only
// capacityQueue can refuse it: the lease bounds the duration of a cutover's
// pause, and the client API bounds the memory of all open requests.
func (d *Dispatcher) enqueue(stream *Stream, key queueKey) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if stream.queueElement != nil && stream.queueKey == key {
		return true
	}
	if key == capacityQueue && d.isOverloadedLocked() {
		return false
	}
	d.dequeueLocked(stream)
	if d.queues[key] == nil {
		d.queues[key] = list.New()
	}
	stream.queueKey, stream.queueElement, stream.queuedAt = key, d.queues[key].PushBack(stream), time.Now()
	if len(stream.excluded) > 0 {
		// A stream that returns from an attempt is older than those that are queued.
		d.queues[key].MoveToFront(stream.queueElement)
	}
	d.streamQueued.Notify()
	return true
}

func (d *Dispatcher) dequeueLocked(stream *Stream) {
	if stream.queueElement == nil {
		return
	}
	queue := d.queues[stream.queueKey]
	queue.Remove(stream.queueElement)
	stream.queueElement = nil
	if queue.Len() == 0 {
		delete(d.queues, stream.queueKey)
	}
}

func (d *Dispatcher) peekQueueLocked(key queueKey) *Stream {
	if queue := d.queues[key]; queue != nil {
		return queue.Front().Value.(*Stream)
	}
	return nil
}

func (d *Dispatcher) isOverloadedLocked() bool {
	first := d.peekQueueLocked(capacityQueue)
	return first != nil && (d.queues[capacityQueue].Len() >= d.config.QueueLimit ||
		time.Since(first.queuedAt) > d.config.QueueTimeout/overloadDelayDivisor)
}

func (d *Dispatcher) retryQueuedStreams(ctx context.Context) {
	for ctx.Err() == nil {
		d.mutex.Lock()
		keys := slices.SortedFunc(maps.Keys(d.queues), func(a, b queueKey) int { return cmp.Compare(a.reason, b.reason) })
		d.mutex.Unlock()
		if len(keys) == 0 {
			select {
			case <-ctx.Done():
			case <-d.streamQueued:
			}
			continue
		}
		for _, key := range keys {
			d.retryQueue(key)
		}
		_ = backoff.Sleep(ctx, queuePollInterval)
	}
}

// retryQueue routes the streams of one queue in order, until one stays queued.
func (d *Dispatcher) retryQueue(key queueKey) {
	for isBlocked := false; !isBlocked; {
		d.mutex.Lock()
		stream := d.peekQueueLocked(key)
		d.mutex.Unlock()
		if stream == nil {
			return
		}
		stream.mutex.Lock()
		if stream.queueElement != nil {
			stream.route()
			isBlocked = stream.queueElement != nil && stream.queueKey == key
		}
		stream.mutex.Unlock()
	}
}
