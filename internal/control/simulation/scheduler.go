package simulation

import (
	"slices"
	"sort"
	"time"
)

// scheduler runs events in order of virtual time, and equal times in order of scheduling.
type scheduler struct {
	// now is the true time since the start of the run. No simulated node reads it.
	now time.Duration
	// events is in reverse order of execution. It stays short, so insertion is cheap.
	events []event
}

type event struct {
	time time.Duration
	run  func()
}

func (s *scheduler) runAfter(delay time.Duration, run func()) {
	scheduled := event{s.now + delay, run}
	index := sort.Search(len(s.events), func(index int) bool { return s.events[index].time <= scheduled.time })
	s.events = slices.Insert(s.events, index, scheduled)
}

// runUntil runs events until isDone returns true or the time is deadline, and
// reports whether isDone did.
func (s *scheduler) runUntil(deadline time.Duration, isDone func() bool) bool {
	for !isDone() {
		last := len(s.events) - 1
		if last < 0 || s.events[last].time > deadline {
			s.now = deadline
			return false
		}
		next := s.events[last]
		s.now, s.events = next.time, s.events[:last]
		next.run()
	}
	return true
}

func (s *scheduler) runFor(duration time.Duration) {
	s.runUntil(s.now+duration, func() bool { return false })
}
