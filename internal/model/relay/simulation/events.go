package simulation

import (
	"container/heap"
	"time"
)

type event struct {
	at time.Duration
	// sequence keeps simultaneous events in order of scheduling.
	sequence uint64
	run      func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// eventQueue is the simulated clock.
type eventQueue struct {
	now          time.Duration
	events       eventHeap
	lastSequence uint64
}

func (q *eventQueue) scheduleAt(at time.Duration, run func()) {
	q.lastSequence++
	heap.Push(&q.events, &event{at: at, sequence: q.lastSequence, run: run})
}

func (q *eventQueue) scheduleAfter(delay time.Duration, run func()) { q.scheduleAt(q.now+delay, run) }

// runUntil runs events until isDone, and reports false if deadline comes first.
func (q *eventQueue) runUntil(deadline time.Duration, isDone func() bool) bool {
	for !isDone() {
		if len(q.events) == 0 || q.events[0].at > deadline {
			q.now = deadline
			return false
		}
		next := heap.Pop(&q.events).(*event)
		q.now = next.at
		next.run()
	}
	return true
}
