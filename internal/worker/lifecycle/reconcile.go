package lifecycle

import (
	"errors"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// DrainGracePeriod keeps a version without streams loaded for requests that a router
	// assigned before it learned of the drain.
	DrainGracePeriod = 300 * time.Millisecond
	// swapGracePeriod replaces it where swaps or wakes make a load short. A router retries a request that comes later.
	swapGracePeriod = 30 * time.Millisecond
)

// Reconcile moves the engines toward goal, and returns the effects since its last call.
func (m *Machine) Reconcile(now time.Time, goal Goal) []Effect {
	m.deadline = time.Time{}
	m.log.retainVersions(goal.Versions)
	attempts := map[core.Digest]*Attempt{}
	for _, digest := range goal.Planned {
		attempts[digest] = m.findAttempt(digest)
	}
	m.attempts = attempts

	for _, engine := range m.engines {
		if engine.State == StateStarting {
			goal.describeStart(engine)
		} else if engine.IsLoaded() || engine.State == StateIdle {
			m.directLoadedEngine(now, goal, engine)
		}
	}
	sources := m.retireUnneededEngines(now, goal)
	m.directStandby(goal, sources)
	m.stopUnneededSleepers(now, goal)
	m.loadPlannedVersions(now, goal, sources)
	m.directReference(now, goal)
	effects := m.effects
	m.effects = nil
	return effects
}

// directLoadedEngine applies the plan and the reference table to an engine without an operation in progress.
func (m *Machine) directLoadedEngine(now time.Time, goal Goal, engine *Engine) {
	judgment, reason := m.judgeEngine(goal, engine)
	isPlanned := goal.isPlanned(engine.Version)
	shouldServe := isPlanned && judgment == controlapi.JudgmentServe
	switch {
	case judgment == controlapi.JudgmentReject && engine.Load.GetKind() == controlv1.LoadKind_LOAD_KIND_START:
		m.failEngine(now, engine, Effect{Cause: errors.New(reason)})
	case judgment == controlapi.JudgmentReject, judgment == controlapi.JudgmentRestart && isPlanned && !engine.AcceptsStreams():
		m.restartEngine(now, engine, errors.New(reason))
	case engine.State == StateConfirming && engine.wrongAnswer != nil && (judgment == controlapi.JudgmentServe || goal.isSwapPresumedCorrect(engine)):
		m.findAttempt(engine.Version).recordFailure(now, engine.wrongAnswer, FaultRelease)
		engine.setState(now, StateIdle)
	case engine.State == StateConfirming && shouldServe:
		engine.wasOffered = true
		m.beginAction(now, engine, StateServing, ActionOffer)
	case engine.State == StateConfirming && !isPlanned:
		engine.setState(now, StateIdle)
	case engine.State == StateDraining && shouldServe:
		engine.setState(now, StateServing)
	case engine.State == StateServing && !shouldServe:
		engine.setState(now, StateDraining)
	}
	if engine.State == StateDraining && m.hasPassed(now, engine.Since.Add(m.getGracePeriod(goal, engine))) {
		m.effects = append(m.effects, Effect{Action: ActionWithdraw, Engine: engine.ID, Version: engine.Version})
	}
}

// judgeEngine treats an engine that has served and then slept as one that has kept serving, because a wake has the same fingerprint.
func (m *Machine) judgeEngine(goal Goal, engine *Engine) (_ controlapi.Judgment, reason string) {
	if engine.Load == nil {
		return controlapi.JudgmentServe, ""
	}
	return controlapi.JudgeLoad(goal.Desired, m.config.Worker, engine.Load, m.log.loads, engine.wasOffered)
}

func (m *Machine) getGracePeriod(goal Goal, engine *Engine) time.Duration {
	hasSleeper := func(digest core.Digest) bool { return m.findSleeper(digest) != nil }
	if controlapi.GetSwapRefusal(goal.Desired, engine.Scope, nil) == "" || slices.ContainsFunc(goal.Planned, hasSleeper) {
		return swapGracePeriod
	}
	return DrainGracePeriod
}

// retireUnneededEngines gives each planned version that lacks an engine, awake or asleep, one that is idle, or whose start has lost its
// purpose, if that may swap to it. Finishing a start takes less time than repeating it. It retires the other such engines.
func (m *Machine) retireUnneededEngines(now time.Time, goal Goal) (sources map[core.Digest]*Engine) {
	var unneeded []*Engine
	for _, state := range []State{StateIdle, StateStarting} {
		for _, engine := range m.engines {
			if engine.State == state && (state == StateIdle || !goal.isPlanned(engine.Version)) {
				unneeded = append(unneeded, engine)
			}
		}
	}
	sources = map[core.Digest]*Engine{}
	for _, digest := range goal.Planned {
		if !m.needsEngine(digest) {
			continue
		}
		if index := slices.IndexFunc(unneeded, func(engine *Engine) bool { return goal.maySwapLater(engine, digest) }); index >= 0 {
			sources[digest] = unneeded[index]
			unneeded = slices.Delete(unneeded, index, index+1)
		}
	}
	for _, engine := range unneeded {
		m.retireEngine(now, goal, engine)
	}
	return sources
}

// needsEngine reports whether the planned version with digest has no engine, and may take one for a swap.
func (m *Machine) needsEngine(digest core.Digest) bool {
	return !m.FindBoundEngine(digest).IsBound() && m.findSleeper(digest) == nil && m.attempts[digest].RestartCause == nil
}

// loadPlannedVersions begins wakes, swaps and starts in the order of urgency. A version that waits for memory keeps the later ones from taking it.
func (m *Machine) loadPlannedVersions(now time.Time, goal Goal, sources map[core.Digest]*Engine) {
	for _, digest := range goal.Planned {
		version, attempt, source, sleeper := goal.Versions[digest], m.attempts[digest], sources[digest], m.findSleeper(digest)
		sizeBytes := version.SizeBytes
		if source != nil && source.isStandby {
			sleeper, sizeBytes = source, source.SizeBytes
		}
		switch {
		case m.FindBoundEngine(digest).IsBound(), !m.hasPassed(now, attempt.retryAt), attempt.IsWrongAnswer && version.NeedsChecks:
		case source != nil && (source.State == StateStarting || !version.IsPrepared):
		case sleeper != nil && sleeper.State == StateFallingAsleep:
			return
		case !m.hasRoom(sizeBytes, source):
			m.stopBlockingSources(now, sources, digest)
			return
		case sleeper != nil:
			sleeper.hasFreedDevice, sleeper.isStandby = false, false
			m.beginAction(now, sleeper, StateWaking, ActionWake)
		case source != nil:
			source.Version, source.SizeBytes, source.Load = digest, version.SizeBytes, nil
			m.beginAction(now, source, StateSwapping, ActionSwap)
		case m.isSleeperExiting():
			return
		default:
			m.beginAction(now, m.addEngine(digest, version.SizeBytes), StateStarting, ActionStart)
		}
		if version.IsRehashing {
			return
		}
	}
}

// stopBlockingSources frees the memory that is held for other versions than that with digest, unless a drain, a sleep
// or an exit is about to free some. Such an engine can be larger than the version for which it is held.
func (m *Machine) stopBlockingSources(now time.Time, sources map[core.Digest]*Engine, digest core.Digest) {
	if m.findEngine(func(engine *Engine) bool {
		return engine.isIn(StateDraining, StateStopping, StateSwapping, StateFallingAsleep, StateWaking)
	}) != nil {
		return
	}
	for _, engine := range m.engines {
		if _, isPlanned := m.attempts[engine.Version]; engine != sources[digest] && (engine.State == StateIdle || engine.State == StateStarting && !isPlanned) {
			m.stopEngine(now, engine, Effect{})
		}
	}
}
