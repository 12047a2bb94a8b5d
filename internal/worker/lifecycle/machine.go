package lifecycle

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Machine holds the engines of one worker process.
type Machine struct {
	config Config
	// engines is sorted by ID, and those that occupy the device always satisfy config.CanHold.
	engines []*Engine
	lastID  EngineID
	// attempts has the planned versions of the latest goal.
	attempts         map[core.Digest]*Attempt
	referenceAttempt Attempt
	log              loadLog
	sleepFailure     error
	// effects are those that the next Reconcile returns.
	effects []Effect
	// deadline is the earliest time at which the latest goal can have further effects by itself, or zero.
	deadline time.Time
}

// New returns a Machine without engines.
func New(config Config) *Machine {
	return &Machine{config: config, attempts: map[core.Digest]*Attempt{}}
}

// ListEngines returns the engines in the order of their starts.
func (m *Machine) ListEngines() []Engine {
	engines := make([]Engine, len(m.engines))
	for index, engine := range m.engines {
		engines[index] = *engine
	}
	return engines
}

// FindBoundEngine returns the engine that loads or holds the version with digest for clients. Without one it returns the zero value.
func (m *Machine) FindBoundEngine(digest core.Digest) Engine {
	if engine := m.findEngine(func(engine *Engine) bool { return engine.IsBound() && engine.Version == digest }); engine != nil {
		return *engine
	}
	return Engine{}
}

// ListLoads returns the content of controlv1.WorkerReport.loads, with every fingerprint.
func (m *Machine) ListLoads() []*controlv1.EngineLoad { return slices.Clone(m.log.loads) }

// GetAttempt returns the zero value for a version that is not planned.
func (m *Machine) GetAttempt(digest core.Digest) Attempt { return *m.findAttempt(digest) }

// GetReferenceFailure returns why the latest start of a reference has failed, or nil. A crash or a version's error only causes another start.
func (m *Machine) GetReferenceFailure() error { return m.referenceAttempt.Failure }

// GetDeadline returns when Reconcile must run again even without an event, or zero.
func (m *Machine) GetDeadline() time.Time { return m.deadline }

// HasRoomFor reports whether a further engine of sizeBytes fits in memory.
func (m *Machine) HasRoomFor(sizeBytes int64) bool { return m.hasRoom(sizeBytes, nil) }

// HandleResult ends the operation of the engine with id.
func (m *Machine) HandleResult(now time.Time, id EngineID, result Result) {
	switch engine := m.getEngine(id); engine.State {
	case StateStarting:
		engine.Scope = result.Scope
		engine.Load = m.log.addLoad(now, engine, controlv1.LoadKind_LOAD_KIND_START, result)
		attempt := m.findAttempt(engine.Version)
		attempt.RestartCause, attempt.hasFailedToStart = nil, result.Err != nil && result.Fault == FaultEngine
		m.endLoad(now, engine, result)
	case StateSwapping:
		engine.Load = m.log.addLoad(now, engine, controlv1.LoadKind_LOAD_KIND_SWAP, result)
		if result.Err != nil && result.Fault == FaultEngine {
			m.restartEngine(now, engine, result.Err)
		} else {
			m.endLoad(now, engine, result)
		}
	case StateFallingAsleep, StateWaking:
		m.endSleepOperation(now, engine, result.Err)
	case StateStartingReference, StateLoadingReference:
		m.endReferenceOperation(now, engine, result)
	default: // The engine is stopping.
	}
}

func (m *Machine) endLoad(now time.Time, engine *Engine, result Result) {
	engine.wrongAnswer, engine.isValidated, engine.wasOffered, engine.CanSleep = nil, result.Err == nil, false, result.CanSleep
	switch {
	case result.Err == nil:
		m.findAttempt(engine.Version).recordSuccess()
		engine.setState(now, StateConfirming)
	case result.Fault == FaultNone:
		engine.setState(now, StateIdle)
	case result.Fault == FaultRelease:
		engine.wrongAnswer = result.Err
		engine.setState(now, StateConfirming)
	default:
		m.failEngine(now, engine, Effect{Cause: result.Err})
	}
}

// HandleCrash reports that the engine with id has become unusable by itself. The engine may already have exited.
func (m *Machine) HandleCrash(now time.Time, id EngineID, cause error) {
	switch engine := m.getEngine(id); {
	case engine == nil || engine.State == StateStopping:
	case engine.IsSleeper() || engine.State == StateWaking:
		m.endSleepOperation(now, engine, fmt.Errorf("a sleeping engine has failed: %w", cause))
	default:
		m.failEngine(now, engine, Effect{Cause: cause, HasCrashed: true})
	}
}

// HandleWithdrawal reports that an ActionWithdraw of the latest Reconcile has succeeded. An engine that isStalled does not sleep, because it may never answer.
func (m *Machine) HandleWithdrawal(now time.Time, id EngineID, isStalled bool) {
	engine := m.getEngine(id)
	engine.isValidated = !isStalled
	engine.setState(now, StateIdle)
}

// HandleExit reports that the stopped engine with id has freed its memory.
func (m *Machine) HandleExit(id EngineID) {
	m.engines = slices.DeleteFunc(m.engines, func(engine *Engine) bool { return engine.ID == id })
}

// failEngine performs stop, and delays the next load of the engine's version.
func (m *Machine) failEngine(now time.Time, engine *Engine, stop Effect) {
	attempt := &Attempt{}
	if engine.IsReference() {
		attempt = &m.referenceAttempt
	} else if engine.IsBound() {
		attempt = m.findAttempt(engine.Version)
	}
	if engine.isIn(StateServing, StateReference) && now.Sub(engine.Since) > maxRetryDelay {
		attempt.retryDelay = 0
	}
	attempt.recordFailure(now, stop.Cause, FaultEngine)
	if engine.isIn(StateReference, StateLoadingReference) {
		attempt.Failure = nil
	}
	stop.IsFailure = true
	m.stopEngine(now, engine, stop)
}

// restartEngine replaces engine with a fresh start of its version. That is no failure of the version.
func (m *Machine) restartEngine(now time.Time, engine *Engine, cause error) {
	attempt := m.findAttempt(engine.Version)
	// A wrong answer of this engine proves nothing about the release.
	attempt.RestartCause, attempt.IsWrongAnswer = cause, false
	m.stopEngine(now, engine, Effect{Cause: cause})
}

// stopEngine completes stop, of which the caller sets only the cause.
func (m *Machine) stopEngine(now time.Time, engine *Engine, stop Effect) {
	stop.Action, stop.Engine, stop.Version = ActionStop, engine.ID, engine.Version
	engine.setState(now, StateStopping)
	m.effects = append(m.effects, stop)
}

func (m *Machine) beginAction(now time.Time, engine *Engine, state State, action Action) {
	engine.setState(now, state)
	m.effects = append(m.effects, Effect{Action: action, Engine: engine.ID, Version: engine.Version})
}

func (e *Engine) setState(now time.Time, state State) { e.State, e.Since = state, now }

func (m *Machine) addEngine(digest core.Digest, sizeBytes int64) *Engine {
	m.lastID++
	engine := &Engine{ID: m.lastID, Version: digest, SizeBytes: sizeBytes}
	m.engines = append(m.engines, engine)
	return engine
}

func (m *Machine) getEngine(id EngineID) *Engine {
	return m.findEngine(func(engine *Engine) bool { return engine.ID == id })
}

func (m *Machine) findEngine(matches func(*Engine) bool) *Engine {
	if index := slices.IndexFunc(m.engines, matches); index >= 0 {
		return m.engines[index]
	}
	return nil
}

// findAttempt returns a value that is not retained if the version with digest is not planned.
func (m *Machine) findAttempt(digest core.Digest) *Attempt {
	if attempt := m.attempts[digest]; attempt != nil {
		return attempt
	}
	return &Attempt{}
}

// hasRoom reports whether a version of sizeBytes fits in memory, in place of that of replaced unless it is nil.
func (m *Machine) hasRoom(sizeBytes int64, replaced *Engine) bool {
	engineCount, totalBytes := 1, sizeBytes
	for _, engine := range m.engines {
		if engine != replaced && !engine.hasFreedDevice {
			engineCount, totalBytes = engineCount+1, totalBytes+engine.SizeBytes
		}
	}
	return m.config.CanHold(engineCount, totalBytes)
}

// hasPassed reports whether deadline has passed, and otherwise includes it in GetDeadline.
func (m *Machine) hasPassed(now, deadline time.Time) bool {
	if !now.Before(deadline) {
		return true
	}
	if m.deadline.IsZero() || deadline.Before(m.deadline) {
		m.deadline = deadline
	}
	return false
}
