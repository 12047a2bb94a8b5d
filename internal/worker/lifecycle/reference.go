package lifecycle

import (
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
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
		if hasRole && len(m.engines) == 0 && !template.Profile.IsZero() && m.hasPassed(now, m.referenceAttempt.retryAt) {
			engine = m.addEngine(current, template.SizeBytes)
			engine.profile = template.Profile
			m.beginAction(now, engine, StateStartingReference, ActionStartReference)
		}
	case !hasRole || template.IsPrepared && template.Profile != engine.profile:
		m.stopEngine(now, engine, Effect{})
	case engine.State == StateReference:
		for _, version := range controlapi.ListReferenceVersions(goal.Desired, engine.Scope) {
			if digest := controlapi.GetDigest(version); goal.hasProfile(digest, engine.profile[:]) && !m.log.hasReferenceLoad(engine.Scope, digest) {
				engine.Version, engine.SizeBytes = digest, goal.Versions[digest].SizeBytes
				m.beginAction(now, engine, StateLoadingReference, ActionLoadReference)
				return
			}
		}
	}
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
