package lifecycle

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

// FindSleeper returns the engine that holds the version with digest, and is falling asleep or asleep. Without one it returns the zero value.
func (m *Machine) FindSleeper(digest core.Digest) Engine {
	if engine := m.findSleeper(digest); engine != nil {
		return *engine
	}
	return Engine{}
}

// GetSleepFailure returns the first error of a sleep, a sleeper or a wake, or nil. No engine sleeps after it.
func (m *Machine) GetSleepFailure() error { return m.sleepFailure }

func (m *Machine) findSleeper(digest core.Digest) *Engine {
	return m.findEngine(func(engine *Engine) bool { return engine.IsSleeper() && engine.Version == digest })
}

func (m *Machine) canServeAfterWake(goal Goal, engine *Engine) bool {
	judgment, _ := m.judgeEngine(goal, engine)
	return engine.isValidated && judgment == controlapi.JudgmentServe
}

// mayRetain reports whether engine, which does not serve, may be asleep without being the standby.
func (m *Machine) mayRetain(goal Goal, engine *Engine) bool {
	return m.canServeAfterWake(goal, engine) && slices.Contains(goal.Retainable, engine.Version)
}

// retireEngine frees the device memory of an engine that no planned version can use.
func (m *Machine) retireEngine(now time.Time, goal Goal, engine *Engine) {
	isStandby := controlapi.IsReference(goal.Desired, m.config.Worker) && m.findStandby() == nil && m.mayBeStandby(goal, engine)
	if engine.State == StateIdle && engine.CanSleep && m.sleepFailure == nil && !goal.isPlanned(engine.Version) && (isStandby || m.mayRetain(goal, engine)) {
		engine.HasHostCopy, engine.isStandby = true, isStandby
		m.beginAction(now, engine, StateFallingAsleep, ActionSleep)
	} else {
		m.stopEngine(now, engine, Effect{})
	}
}

// stopUnneededSleepers leaves the standby, the sleepers that are about to wake, and the most urgent other one, because each keeps some device memory.
// It leaves no other one after a failed start of a committed version, for which that memory may have been missing.
func (m *Machine) stopUnneededSleepers(now time.Time, goal Goal) {
	var spare *Engine
	needsAllMemory := slices.ContainsFunc(goal.Planned, func(digest core.Digest) bool {
		return m.attempts[digest].hasFailedToStart && digest != controlapi.GetDigest(goal.Desired.GetTarget())
	})
	for _, digest := range goal.Retainable {
		if engine := m.findSleeper(digest); spare == nil && engine != nil && !goal.isPlanned(digest) && !needsAllMemory {
			spare = engine
		}
	}
	for _, engine := range m.engines {
		if engine.IsSleeper() && !engine.isStandby && (engine != spare && !goal.isPlanned(engine.Version) || !m.mayRetain(goal, engine)) {
			m.stopEngine(now, engine, Effect{})
		}
	}
}

// isSleeperExiting reports whether a stopped sleeper still has the memory that it had kept. A start would measure too little free memory.
func (m *Machine) isSleeperExiting() bool {
	return m.findEngine(func(engine *Engine) bool { return engine.State == StateStopping && engine.hasFreedDevice }) != nil
}

// endSleepOperation ends a sleep or a wake. A failure concerns the worker and not the version, which starts again at once if it is planned.
func (m *Machine) endSleepOperation(now time.Time, engine *Engine, err error) {
	switch {
	case err != nil:
		if m.sleepFailure == nil {
			m.sleepFailure = err
		}
		m.stopEngine(now, engine, Effect{Cause: err})
	case engine.State == StateFallingAsleep:
		engine.hasFreedDevice = true
		engine.setState(now, StateAsleep)
	default:
		m.findAttempt(engine.Version).recordSuccess()
		engine.setState(now, StateConfirming)
	}
}
