// Package waitqueue orders the requests that cannot start an attempt yet, and
// decides which new ones to refuse. It has no I/O and reads no clock.
package waitqueue

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

// Reason is what a request waits for, in order of priority.
type Reason uint8

const (
	// Resumption is a slot for a response that the client has begun to receive.
	Resumption Reason = iota
	// Retry is a slot after a failed attempt of which the client has nothing.
	Retry
	// Isolation is an engine that starts no other suspect.
	Isolation
	// Trial is the end of the trial of another copy of the request.
	Trial
	// Capacity is a slot for a new request.
	Capacity
	// Memory is an upstream's memory for the bodies of one API key. No other request waits behind it.
	Memory
	// Cutover is the end of a pause in admission.
	Cutover
	// FirstEpoch is the fleet's first commit.
	FirstEpoch
)

// slotClasses compete for the same slots, in this order. Work that has begun precedes
// new work, except that low priority follows everything else.
var slotClasses = []Key{
	{Reason: Resumption, Priority: core.PriorityHigh}, {Reason: Resumption},
	{Reason: Retry, Priority: core.PriorityHigh}, {Reason: Retry},
	{Reason: Capacity, Priority: core.PriorityHigh}, {Reason: Capacity},
	{Reason: Resumption, Priority: core.PriorityLow}, {Reason: Retry, Priority: core.PriorityLow}, {Reason: Capacity, Priority: core.PriorityLow},
}

// firstLowClassIndex is the start of low priority in slotClasses.
const firstLowClassIndex = 6

// Key groups requests that wait for the same condition, so that none can proceed if the first cannot.
type Key struct {
	Reason   Reason
	Priority core.Priority
	// At most one of these is set, depending on Reason.
	Digest  core.Digest
	Cohort  core.Cohort
	Suspect suspect.Fingerprint
	// KeyHash is set with Digest for Memory.
	KeyHash uint64
	// IsRegional is set with Digest if the request cannot leave the router's region.
	IsRegional bool
}

// Position says where and until when a request waits.
type Position struct {
	Key Key
	// Requests with one Key are in order of StartedAt.
	StartedAt time.Time
	// Deadline is zero for a wait that something else bounds.
	Deadline time.Time
	// PromptSize is in bytes.
	PromptSize int
}

// Entry is one request's state in a Queue. The zero value is not queued.
type Entry[Item any] struct {
	item     Item
	position Position
	// element is nil unless the entry is queued.
	element  *list.Element
	queuedAt time.Time
	// pastWaitDuration is the sum of the waits that have ended.
	pastWaitDuration time.Duration
}

// IsQueued reports whether the entry waits for any key.
func (e *Entry[Item]) IsQueued() bool { return e.element != nil }

// IsQueuedFor reports whether the entry waits for key.
func (e *Entry[Item]) IsQueuedFor(key Key) bool { return e.IsQueued() && e.position.Key == key }

// GetWaitDuration returns the sum of the waits that have ended.
func (e *Entry[Item]) GetWaitDuration() time.Duration { return e.pastWaitDuration }

// Queue is not safe for concurrent use.
type Queue[Item any] struct {
	limits Limits
	// lists holds *Entry[Item]. No list is empty.
	lists   map[Key]*list.List
	rollout rolloutWindow
}

// New returns an empty Queue.
func New[Item any](limits Limits) *Queue[Item] {
	limits.RolloutTimeout = max(limits.RolloutTimeout, limits.Timeout)
	return &Queue[Item]{limits: limits, lists: map[Key]*list.List{}}
}

// Put moves entry, which stands for item, to position. It refuses a request that is new to an
// overloaded queue for Capacity, and then changes nothing. The lease bounds the duration of a
// cutover's pause, and the client API bounds the memory of all open requests.
func (q *Queue[Item]) Put(entry *Entry[Item], item Item, position Position, now time.Time) (isQueued bool) {
	key := position.Key
	if entry.IsQueuedFor(key) {
		entry.position.Deadline = position.Deadline
		return true
	}
	if key.Reason == Capacity && q.isOverloaded(key, now) {
		return false
	}
	q.Remove(entry, now)
	if q.lists[key] == nil {
		q.lists[key] = list.New()
	}
	entry.item, entry.position, entry.queuedAt = item, position, now
	entry.element = insertEntry(q.lists[key], entry)
	return true
}

func insertEntry[Item any](entries *list.List, entry *Entry[Item]) *list.Element {
	for element := entries.Back(); element != nil; element = element.Prev() {
		if !element.Value.(*Entry[Item]).position.StartedAt.After(entry.position.StartedAt) {
			return entries.InsertAfter(entry, element)
		}
	}
	return entries.PushFront(entry)
}

// Remove does nothing if entry is not queued.
func (q *Queue[Item]) Remove(entry *Entry[Item], now time.Time) {
	if !entry.IsQueued() {
		return
	}
	q.recordDeparture(entry, now)
	entries := q.lists[entry.position.Key]
	entries.Remove(entry.element)
	entry.element, entry.pastWaitDuration = nil, entry.pastWaitDuration+now.Sub(entry.queuedAt)
	if entries.Len() == 0 {
		delete(q.lists, entry.position.Key)
	}
}

func (q *Queue[Item]) findFirstEntry(key Key) *Entry[Item] {
	if entries := q.lists[key]; entries != nil {
		return entries.Front().Value.(*Entry[Item])
	}
	return nil
}

// FindFirst returns the item that has waited longest for key, or the zero value.
func (q *Queue[Item]) FindFirst(key Key) (item Item) {
	if first := q.findFirstEntry(key); first != nil {
		return first.item
	}
	return item
}

// FindShortest returns the item for key with the shortest prompt, among those that started up to maxLag after the first, or the zero value.
func (q *Queue[Item]) FindShortest(key Key, maxLag time.Duration) (item Item, promptSize int) {
	first := q.findFirstEntry(key)
	if first == nil {
		return item, 0
	}
	shortest := first
	for element := first.element.Next(); element != nil; element = element.Next() {
		entry := element.Value.(*Entry[Item])
		if entry.position.StartedAt.Sub(first.position.StartedAt) > maxLag {
			break
		}
		if entry.position.PromptSize < shortest.position.PromptSize {
			shortest = entry
		}
	}
	return shortest.item, shortest.position.PromptSize
}

// HasPredecessor reports whether another request gets every slot that entry could use before it. entry is or would be at position.
func (q *Queue[Item]) HasPredecessor(entry *Entry[Item], position Position) bool {
	return q.hasPredecessor(entry, position, false) || position.Key.IsRegional && q.hasPredecessor(entry, position, true)
}

// HasRegionalPredecessor reports whether a regional request gets the region's next slot before entry, which can still use those of other regions.
func (q *Queue[Item]) HasRegionalPredecessor(entry *Entry[Item], position Position) bool {
	return !position.Key.IsRegional && q.hasPredecessor(entry, position, true)
}

// hasPredecessor searches the lists with isRegional. Of two requests with one StartedAt, a regional one is first.
func (q *Queue[Item]) hasPredecessor(entry *Entry[Item], position Position, isRegional bool) bool {
	if len(q.lists) == 0 {
		return false
	}
	key := position.Key
	key.IsRegional = isRegional
	rank := slices.Index(slotClasses, Key{Reason: key.Reason, Priority: key.Priority})
	if rank > 0 && q.hasList(key.Digest, isRegional, slotClasses[:rank]) {
		return true
	}
	first := q.findFirstEntry(key)
	if first == nil || first == entry {
		return false
	}
	order := first.position.StartedAt.Compare(position.StartedAt)
	return order < 0 || order == 0 && (isRegional || !position.Key.IsRegional)
}

// IsSlotAwaited reports whether any request above low priority waits for a free slot for digest.
func (q *Queue[Item]) IsSlotAwaited(digest core.Digest) bool {
	return q.hasList(digest, false, slotClasses[:firstLowClassIndex]) || q.hasList(digest, true, slotClasses[:firstLowClassIndex])
}

func (q *Queue[Item]) hasList(digest core.Digest, isRegional bool, classes []Key) bool {
	return slices.ContainsFunc(classes, func(class Key) bool {
		class.Digest, class.IsRegional = digest, isRegional
		return q.lists[class] != nil
	})
}

// ListKeys returns the keys that requests wait for, in order of priority.
func (q *Queue[Item]) ListKeys() (keys []Key) {
	for key := range q.lists {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, func(a, b Key) int {
		return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(b.Priority, a.Priority),
			q.findFirstEntry(a).position.StartedAt.Compare(q.findFirstEntry(b).position.StartedAt))
	})
	return keys
}

// ListExpired returns the items whose deadline has passed.
func (q *Queue[Item]) ListExpired(now time.Time) (expired []Item) {
	for _, entries := range q.lists {
		for element := entries.Front(); element != nil; element = element.Next() {
			if entry := element.Value.(*Entry[Item]); !entry.position.Deadline.IsZero() && now.After(entry.position.Deadline) {
				expired = append(expired, entry.item)
			}
		}
	}
	return expired
}

// GetLongestWait returns the age of the oldest request above low priority that waits for a slot for digest, or 0.
func (q *Queue[Item]) GetLongestWait(digest core.Digest, now time.Time) (longest time.Duration) {
	for _, class := range slotClasses[:firstLowClassIndex] {
		for _, isRegional := range []bool{false, true} {
			class.Digest, class.IsRegional = digest, isRegional
			if first := q.findFirstEntry(class); first != nil {
				longest = max(longest, now.Sub(first.position.StartedAt))
			}
		}
	}
	return longest
}

// CountAboveLowPriority returns the part of CountEntries that a rollout must carry.
func (q *Queue[Item]) CountAboveLowPriority() int {
	return q.countMatches(func(key Key) bool { return key.Priority != core.PriorityLow })
}

// CountRegionalAboveLowPriority returns the part of CountAboveLowPriority that waits for a slot of the router's region.
func (q *Queue[Item]) CountRegionalAboveLowPriority() int {
	return q.countMatches(func(key Key) bool { return key.Priority != core.PriorityLow && key.IsRegional })
}

// CountEntries returns the number of waiting requests.
func (q *Queue[Item]) CountEntries() int { return q.countMatches(func(Key) bool { return true }) }

func (q *Queue[Item]) countMatches(matches func(Key) bool) (entryCount int) {
	for key, entries := range q.lists {
		if matches(key) {
			entryCount += entries.Len()
		}
	}
	return entryCount
}
