package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// eventLog holds the time of each event of the timeline. It is safe for concurrent use.
type eventLog struct {
	mutex sync.Mutex
	// times is keyed by triggers without an offset.
	times map[scenario.Trigger]time.Time
	// isClosed holds the steps that will record no more events.
	isClosed map[string]bool
	// changed is closed and replaced on every update.
	changed chan struct{}
}

func newEventLog(start time.Time) *eventLog {
	return &eventLog{
		times:    map[scenario.Trigger]time.Time{{}: start},
		isClosed: make(map[string]bool),
		changed:  make(chan struct{}),
	}
}

// recordEvent stores the time of event, and reports whether it had none yet.
func (l *eventLog) recordEvent(event scenario.Trigger, at time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, exists := l.times[event]; exists {
		return false
	}
	l.times[event] = at
	l.notifyWaiters()
	return true
}

// closeStep fails the triggers that wait for an event that step has not recorded.
func (l *eventLog) closeStep(step string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed[step] = true
	l.notifyWaiters()
}

func (l *eventLog) notifyWaiters() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// isPrecluded reports whether trigger waits for an event that an active rollout cannot have.
func (l *eventLog) isPrecluded(trigger scenario.Trigger) bool {
	_, isActive := l.times[scenario.Trigger{Step: trigger.Step, Event: scenario.EventActive}]
	earlierEvents := []scenario.Event{scenario.EventStalled, scenario.EventPromotable, scenario.EventAborted, scenario.EventWave, scenario.EventBaking}
	return isActive && slices.Contains(earlierEvents, trigger.Event)
}

// getTime returns the instant of trigger, if its event has occurred.
func (l *eventLog) getTime(trigger scenario.Trigger) (time.Time, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := trigger.Offset
	trigger.Offset = 0
	at, exists := l.times[trigger]
	return at.Add(offset), exists
}

// waitForTrigger blocks until the instant of trigger.
func (l *eventLog) waitForTrigger(ctx context.Context, trigger scenario.Trigger) error {
	for ctx.Err() == nil {
		l.mutex.Lock()
		isClosed, changed := l.isClosed[trigger.Step] || l.isPrecluded(trigger), l.changed
		l.mutex.Unlock()
		at, exists := l.getTime(trigger)
		if exists && backoff.Sleep(ctx, time.Until(at)) == nil {
			return nil
		}
		if !exists && isClosed {
			return fmt.Errorf("trigger %q never fired: step %s can no longer have that event", trigger, trigger.Step)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return fmt.Errorf("trigger %q never fired: %w", trigger, context.Cause(ctx))
}
