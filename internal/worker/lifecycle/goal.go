package lifecycle

import (
	"bytes"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Config is constant for a Machine.
type Config struct {
	Worker core.NodeName
	// CanHold reports whether engineCount engines with versions of totalBytes fit in memory.
	CanHold func(engineCount int, totalBytes int64) bool
}

// Goal is what the worker should run.
type Goal struct {
	// Desired supplies the reference table, the worker's role, and the versions of a reference.
	Desired *controlv1.DesiredState
	// Versions has the versions of Desired that the worker stages.
	Versions map[core.Digest]Version
	// Planned has the keys of Versions that should serve, most urgent first. They fit in
	// memory together. It is empty for a worker with the reference role.
	Planned []core.Digest
	// Retainable has the keys of Versions whose engines may be asleep, most urgent first. Their weights fit in host memory together.
	Retainable []core.Digest
	// StandbyVersions has the versions of engines for which memory and disk have room beside a reference. Versions may lack them.
	StandbyVersions []core.Digest
	// Retired has the versions of engines whose files are still complete, although Versions lacks them.
	Retired []core.Digest
}

// Version is what the worker knows about the files of a version.
type Version struct {
	SizeBytes int64
	// IsPrepared means that the files are complete and inspected. A start can begin earlier.
	IsPrepared bool
	// Profile is zero unless the version is prepared, and its engines can swap. So is FullProfile, which
	// also covers the chat template and the generation defaults, and is the scope of an engine that cannot swap those.
	Profile, FullProfile core.Digest
	// IsRehashing means that the version needs the disk, so no less urgent one begins to load.
	IsRehashing bool
	// NeedsChecks means that a load runs the release's checks. A wrong answer is then not
	// retried, which would reload the version without end, and let it pass by chance.
	NeedsChecks bool
}

func (v Version) listProfiles() []core.Digest {
	return slices.DeleteFunc([]core.Digest{v.Profile, v.FullProfile}, core.Digest.IsZero)
}

func (g Goal) isPlanned(digest core.Digest) bool { return slices.Contains(g.Planned, digest) }

// canSwap reports whether engine, once it is idle, may swap to the version with digest.
func (g Goal) canSwap(engine *Engine, digest core.Digest) bool {
	return g.hasProfile(digest, engine.Scope.GetProfile()) && controlapi.GetSwapRefusal(g.Desired, engine.Scope, digest[:]) == ""
}

func (g Goal) hasProfile(digest core.Digest, profile []byte) bool {
	return slices.ContainsFunc(g.Versions[digest].listProfiles(), func(own core.Digest) bool { return bytes.Equal(own[:], profile) })
}

// maySwapLater is canSwap for an engine that is idle or still starting, where what is unknown counts as favorable.
func (g Goal) maySwapLater(engine *Engine, digest core.Digest) bool {
	isUnprepared := !g.Versions[digest].IsPrepared
	if engine.State != StateStarting {
		return g.canSwap(engine, digest) || isUnprepared && controlapi.GetSwapRefusal(g.Desired, engine.Scope, digest[:]) == ""
	}
	_, isStaged := g.Versions[engine.Version]
	return (isStaged || engine.wasCommitted && slices.Contains(g.Retired, engine.Version)) &&
		slices.ContainsFunc(engine.profiles, func(profile core.Digest) bool {
			return (isUnprepared || g.hasProfile(digest, profile[:])) && PermitsSwap(g.Desired, profile, digest)
		})
}

// isSwapPresumedCorrect reports whether a wrong answer of engine's unconfirmed swap counts against the release: only
// a fresh start could confirm the swap, and a swap of the scope has equaled one. Each bad release would otherwise cost that start.
func (g Goal) isSwapPresumedCorrect(engine *Engine) bool {
	record := controlapi.FindScopeRecord(g.Desired, engine.Scope)
	return !record.GetHasQualifiedReference() && len(controlapi.FindVersionRecord(record, engine.Version[:]).GetAccepted()) == 0 &&
		slices.ContainsFunc(record.GetVersions(), controlapi.HasConfirmedSwap)
}

// describeStart copies to a starting engine what it must still know after later commits have retired its version.
func (g Goal) describeStart(engine *Engine) {
	if version, isStaged := g.Versions[engine.Version]; isStaged {
		engine.profiles = version.listProfiles()
		engine.wasCommitted = engine.wasCommitted ||
			engine.Version == controlapi.GetDigest(g.Desired.GetCurrent()) || engine.Version == controlapi.GetDigest(g.Desired.GetPrevious())
	}
}

// PermitsSwap reports whether desired lets the engines of profile swap to the version with digest, on any platform.
func PermitsSwap(desired *controlv1.DesiredState, profile, digest core.Digest) bool {
	return slices.ContainsFunc(desired.GetReferenceTable(), func(record *controlv1.ScopeRecord) bool {
		return bytes.Equal(record.GetScope().GetProfile(), profile[:]) && controlapi.GetSwapRefusal(desired, record.GetScope(), digest[:]) == ""
	})
}
