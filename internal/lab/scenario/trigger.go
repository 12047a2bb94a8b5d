package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Event is an instant in the execution of a step.
type Event string

// Every step has EventStart and EventEnd. Rollouts and rollbacks also have the others.
const (
	EventStart      Event = "start"
	EventEnd        Event = "end"
	EventStaged     Event = "staged"     // the workers hold a given share of the bytes
	EventStalled    Event = "stalled"    // the rollout reports a stall
	EventPromotable Event = "promotable" // a stage-only rollout waits for its promotion
	EventProposed   Event = "proposed"   // the leader proposes the commit entry
	EventCommitted  Event = "committed"  // the commit entry has applied
	EventReleasing  Event = "releasing"  // the leader proposes early activation
	EventWave       Event = "wave"       // the leader proposes a given wave, counted from 1
	EventMoved      Event = "moved"      // a given share of the traffic has moved
	EventBaking     Event = "baking"     // the first wave is active, and its bake has started
	EventActive     Event = "active"     // every client has moved, and the bake has passed
	EventAborted    Event = "aborted"    // the rollout was aborted or rolled back
	EventReplicated Event = "replicated" // every healthy worker has the version
)

var events = []Event{
	EventStart, EventEnd, EventStaged, EventStalled, EventPromotable, EventProposed,
	EventCommitted, EventReleasing, EventWave, EventMoved, EventBaking, EventActive, EventAborted, EventReplicated,
}

// Trigger is an instant on the timeline, written as "5s", "upgrade.staged(40%)"
// or "upgrade.committed + 2s". The zero value is the start of the timeline.
type Trigger struct {
	// Step is empty for an offset from the start of the timeline.
	Step  string
	Event Event
	// Percent is the share for EventStaged and EventMoved.
	Percent float64
	// WaveNumber is set for EventWave.
	WaveNumber int
	Offset     time.Duration
}

const stepNameExpression = `[A-Za-z][A-Za-z0-9_-]*`

var triggerPattern = regexp.MustCompile(`^(` + stepNameExpression + `)\.([A-Za-z]+)(?:\(([0-9.]+%?)\))?([+-].+)?$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Trigger) UnmarshalText(text []byte) (err error) {
	compact := strings.Join(strings.Fields(string(text)), "")
	if offset, err := time.ParseDuration(compact); err == nil {
		*t = Trigger{Offset: offset}
		return nil
	}
	groups := triggerPattern.FindStringSubmatch(compact)
	if groups == nil {
		return fmt.Errorf(`trigger %q must have the form "5s", "STEP.EVENT", "STEP.EVENT + 2s" or "STEP.staged(40%%)"`, text)
	}
	*t = Trigger{Step: groups[1], Event: Event(strings.ToLower(groups[2]))}
	argument, offset := groups[3], groups[4]
	if !slices.Contains(events, t.Event) {
		return fmt.Errorf("trigger %q: event %q is not one of %v", text, t.Event, events)
	}
	if err := t.parseArgument(argument); err != nil {
		return fmt.Errorf("trigger %q: %w", text, err)
	}
	if offset != "" {
		if t.Offset, err = time.ParseDuration(offset); err != nil {
			return fmt.Errorf("trigger %q: %w", text, err)
		}
	}
	return nil
}

// parseArgument takes the text between the parentheses.
func (t *Trigger) parseArgument(argument string) (err error) {
	switch t.Event {
	case EventStaged, EventMoved:
		number, isPercentage := strings.CutSuffix(argument, "%")
		if t.Percent, err = strconv.ParseFloat(number, 64); err != nil || !isPercentage || t.Percent <= 0 || t.Percent > 100 {
			return fmt.Errorf("%s requires a percentage above 0 and at most 100, as in %[1]s(40%%)", t.Event)
		}
	case EventWave:
		if t.WaveNumber, err = strconv.Atoi(argument); err != nil || t.WaveNumber < 1 {
			return errors.New("wave requires a number from 1, as in wave(2)")
		}
	default:
		if argument != "" {
			return fmt.Errorf("event %s takes no argument", t.Event)
		}
	}
	return nil
}

// String returns the form that UnmarshalText reads.
func (t Trigger) String() string {
	if t.Step == "" {
		return t.Offset.String()
	}
	text := t.Step + "." + string(t.Event)
	if t.WaveNumber != 0 {
		text += fmt.Sprintf("(%d)", t.WaveNumber)
	}
	if t.Percent != 0 {
		text += "(" + strconv.FormatFloat(t.Percent, 'f', -1, 64) + "%)"
	}
	switch {
	case t.Offset > 0:
		text += " + " + t.Offset.String()
	case t.Offset < 0:
		text += " - " + strings.TrimPrefix(t.Offset.String(), "-")
	}
	return text
}
