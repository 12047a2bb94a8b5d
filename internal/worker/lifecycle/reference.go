package lifecycle

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// directReference keeps one reference for the profile of the current version while the worker has that role, and has it load each version once.
func (m *Machine) directReference(now time.Time, goal Goal) {
	hasRole := controlapi.IsReference(goal.Desired, m.config.Worker)
	if !hasRole {
		m.referenceAttempt = Attempt{}
	}
	current := controlapi.GetDigest(goal.Desired.GetCurrent())
	template := goal.Versions[current]
	switch engine := m.findEngine((*Engine).IsReference); {
	case engine == nil:
		isDeviceFree := m.findEngine(func(other *Engine) bool { return other.State != StateAsleep }) == nil
		if hasRole && isDeviceFree && !template.Profile.IsZero() && m.hasPassed(now, m.referenceAttempt.retryAt) {
			engine = m.addEngine(current, template.SizeBytes)
			engine.profiles = template.listProfiles()
			m.beginAction(now, engine, StateStartingReference, ActionStartReference)
		}
	case !hasRole || template.IsPrepared && !goal.mayLoadReference(engine, current):
		m.stopEngine(now, engine, Effect{})
	case engine.State == StateReference:
		for _, version := range controlapi.ListReferenceVersions(goal.Desired, engine.Scope) {
			if digest := controlapi.GetDigest(version); goal.mayLoadReference(engine, digest) && !m.log.hasReferenceLoad(engine.Scope, digest) {
				engine.Version, engine.SizeBytes = digest, goal.Versions[digest].SizeBytes
				m.beginAction(now, engine, StateLoadingReference, ActionLoadReference)
				return
			}
		}
	}
}

func (m *Machine) findStandby() *Engine {
	return m.findEngine(func(engine *Engine) bool { return engine.isStandby && engine.IsSleeper() })
}

// directStandby makes the standby the source of a planned version that lacks an engine. If it has no use, it becomes an ordinary sleeper.
func (m *Machine) directStandby(goal Goal, sources map[core.Digest]*Engine) {
	standby := m.findStandby()
	if standby == nil {
		return
	}
	if standby.isStandby = m.mayBeStandby(goal, standby); !standby.isStandby || goal.isPlanned(standby.Version) || controlapi.IsReference(goal.Desired, m.config.Worker) {
		return
	}
	index := slices.IndexFunc(goal.Planned, func(digest core.Digest) bool {
		return m.needsEngine(digest) && sources[digest] == nil && goal.maySwapLater(standby, digest)
	})
	if standby.isStandby = index >= 0; standby.isStandby {
		sources[goal.Planned[index]] = standby
	}
}

// mayBeStandby reports whether engine could serve a version of goal after a wake, or the current one after a swap too.
func (m *Machine) mayBeStandby(goal Goal, engine *Engine) bool {
	_, isStaged := goal.Versions[engine.Version]
	return m.canServeAfterWake(goal, engine) && slices.Contains(goal.StandbyVersions, engine.Version) &&
		(isStaged || goal.maySwapLater(engine, controlapi.GetDigest(goal.Desired.GetCurrent())))
}

// mayLoadReference reports whether the version with digest has the profile of reference, or one that it may have after its start.
func (g Goal) mayLoadReference(reference *Engine, digest core.Digest) bool {
	if reference.Scope != nil {
		return g.hasProfile(digest, reference.Scope.GetProfile())
	}
	return slices.ContainsFunc(reference.profiles, func(profile core.Digest) bool { return g.hasProfile(digest, profile[:]) })
}

func (m *Machine) endReferenceOperation(now time.Time, engine *Engine, result Result) {
	if engine.State == StateStartingReference {
		engine.Scope = result.Scope
	} else {
		m.log.addLoad(now, engine, controlv1.LoadKind_LOAD_KIND_REFERENCE, result)
	}
	if result.Err != nil {
		m.failEngine(now, engine, Effect{Cause: result.Err})
		return
	}
	m.referenceAttempt.recordSuccess()
	engine.setState(now, StateReference)
}
