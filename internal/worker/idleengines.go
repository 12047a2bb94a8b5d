package worker

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// idleEngine is a process between two versions. It occupies the memory of the last.
type idleEngine struct {
	engine.Process
	inspection engine.Inspection
	sizeBytes  int64
	isStopping bool
	hasStopped atomic.Bool
}

// idleEngines is owned by the reconciler's goroutine.
type idleEngines struct {
	engines []*idleEngine
	stops   sync.WaitGroup
}

// listRunning returns the engines that can still swap.
func (e *idleEngines) listRunning() []*idleEngine {
	return slices.DeleteFunc(slices.Clone(e.engines), func(idle *idleEngine) bool { return idle.isStopping })
}

// findEngine returns a running engine whose inspection matches, or nil.
func (e *idleEngines) findEngine(matches func(engine.Inspection) bool) *idleEngine {
	for _, idle := range e.listRunning() {
		if matches(idle.inspection) {
			return idle
		}
	}
	return nil
}

func (e *idleEngines) removeEngine(removed *idleEngine) {
	e.engines = slices.DeleteFunc(e.engines, func(idle *idleEngine) bool { return idle == removed })
}

func (e *idleEngines) removeStopped() {
	e.engines = slices.DeleteFunc(e.engines, func(idle *idleEngine) bool { return idle.hasStopped.Load() })
}

// stopAll returns at once, and notifies changed after each exit.
func (e *idleEngines) stopAll(changed wakeup.Signal) {
	for _, idle := range e.listRunning() {
		idle.isStopping = true
		e.stops.Go(func() {
			idle.Close()
			idle.hasStopped.Store(true)
			changed.Notify()
		})
	}
}
