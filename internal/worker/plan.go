package worker

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// plan is what one worker should hold for a desired state.
type plan struct {
	// named has the current, target and previous digests, most urgent first.
	named []core.Digest
	// rejected has the named digests that exceed memory_limit. They are not fetched.
	rejected map[core.Digest]error
	// resident has the named digests that should be loaded. It is empty for a reference.
	resident []core.Digest
	// singleResident means that the versions before and after the next cutover
	// cannot be loaded together.
	singleResident bool
	// retainsPrevious means that the previous version stays loaded in place of the target, or did so.
	retainsPrevious bool
}

func computePlan(desired *controlv1.DesiredState, name core.NodeName, config Config, isLoaded func(core.Digest) bool, prepared preparations) plan {
	result := plan{rejected: map[core.Digest]error{}}
	previous, assigned := desired.GetPrevious(), controlapi.FindAssignment(desired, name)
	isRetained := config.getResidentVersionLimit() > 1 && previous != nil && assigned == previous && isLoaded(controlapi.GetDigest(previous))
	var candidates []*controlv1.Version
	for _, version := range listByUrgency(desired, isRetained) {
		digest := controlapi.GetDigest(version)
		if digest.IsZero() || slices.Contains(result.named, digest) {
			continue
		}
		result.named = append(result.named, digest)
		if config.canHold(1, version.SizeBytes) {
			candidates = append(candidates, version)
		} else {
			result.rejected[digest] = fmt.Errorf("version %s has %v, above memory_limit %v", version.Name, units.Bytes(version.SizeBytes), config.MemoryLimit)
		}
	}
	result.singleResident = config.getResidentVersionLimit() == 1 ||
		len(candidates) > 1 && !config.canHold(2, candidates[0].SizeBytes+candidates[1].SizeBytes)

	candidates = slices.DeleteFunc(candidates, func(version *controlv1.Version) bool {
		digest := controlapi.GetDigest(version)
		return prepared.getFailure(digest) != nil && !isLoaded(digest)
	})
	if result.singleResident {
		candidates = selectSingleResident(candidates, controlapi.GetDigest(controlapi.GetResidentVersion(desired, name)), isLoaded, prepared)
	}
	if controlapi.IsReference(desired, name) {
		return result
	}
	var totalBytes int64
	for index, version := range candidates {
		if totalBytes += version.SizeBytes; !config.canHold(index+1, totalBytes) {
			break
		}
		result.resident = append(result.resident, controlapi.GetDigest(version))
	}
	target := desired.GetTarget()
	result.retainsPrevious = !result.singleResident && target != nil &&
		(assigned == target || isRetained && !slices.Contains(result.resident, controlapi.GetDigest(target)))
	return result
}

// selectSingleResident keeps a loaded version until the preferred one is known to be usable.
func selectSingleResident(candidates []*controlv1.Version, preferred core.Digest, isLoaded func(core.Digest) bool, prepared preparations) []*controlv1.Version {
	index := slices.IndexFunc(candidates, func(version *controlv1.Version) bool { return controlapi.GetDigest(version) == preferred })
	loadedIndex := slices.IndexFunc(candidates, func(version *controlv1.Version) bool { return isLoaded(controlapi.GetDigest(version)) })
	switch {
	case loadedIndex >= 0 && (index < 0 || prepared[preferred] == nil):
		return candidates[loadedIndex : loadedIndex+1]
	case index >= 0:
		return candidates[index : index+1]
	default:
		return candidates
	}
}

// listFetched returns the named digests that are not rejected.
func (p plan) listFetched() []core.Digest {
	return slices.DeleteFunc(slices.Clone(p.named), func(digest core.Digest) bool { return p.rejected[digest] != nil })
}

// listRetainable returns the versions whose engines may be asleep: the most urgent ones that fit in hostMemoryLimit, if they include the resident one.
// An old engine therefore stays until a later rollout needs its memory.
func (p plan) listRetainable(desired *controlv1.DesiredState, hostMemoryLimit units.Bytes) (retainable []core.Digest) {
	var totalBytes int64
	for _, digest := range p.listFetched() {
		if totalBytes += findVersionSize(desired, digest); totalBytes <= int64(hostMemoryLimit) {
			retainable = append(retainable, digest)
		}
	}
	if !p.singleResident || len(p.resident) == 0 || !slices.Contains(retainable, p.resident[0]) {
		return nil
	}
	return retainable
}

// listByLockPriority returns the fetched digests, first the one that a swap may need soonest.
func (p plan) listByLockPriority(desired *controlv1.DesiredState, isLoaded func(core.Digest) bool) []core.Digest {
	order := []core.Digest{controlapi.GetDigest(desired.GetTarget()), controlapi.GetDigest(desired.GetCurrent()), controlapi.GetDigest(desired.GetPrevious())}
	if desired.GetTarget() == nil && isLoaded(order[1]) {
		slices.Reverse(order)
	}
	return slices.SortedFunc(slices.Values(p.listFetched()), func(a, b core.Digest) int { return slices.Index(order, a) - slices.Index(order, b) })
}

// listByUrgency returns the versions of desired. Some may be nil or equal.
func listByUrgency(desired *controlv1.DesiredState, isPreviousRetained bool) []*controlv1.Version {
	if isPreviousRetained || controlapi.IsCutoverPending(desired) || desired.GetBaking() {
		// Routers still use the previous version, or will if the bake fails.
		return []*controlv1.Version{desired.GetCurrent(), desired.GetPrevious(), desired.GetTarget()}
	}
	return []*controlv1.Version{desired.GetCurrent(), desired.GetTarget(), desired.GetPrevious()}
}

// findVersionSize returns the size in bytes of the version of desired that has digest.
func findVersionSize(desired *controlv1.DesiredState, digest core.Digest) int64 {
	for _, version := range listByUrgency(desired, false) {
		if controlapi.GetDigest(version) == digest {
			return version.GetSizeBytes()
		}
	}
	return 0
}

// getResidentVersionLimit is 1 for a fake engine that sleeps, because each of its processes fills the device.
func (c Config) getResidentVersionLimit() int {
	if c.Engine.Type == EngineFake && c.Engine.Fake.CanSleep() {
		return 1
	}
	return c.ResidentVersionLimit
}

// canHold reports whether versionCount versions of totalBytes fit in memory.
func (c Config) canHold(versionCount int, totalBytes int64) bool {
	return versionCount <= c.getResidentVersionLimit() && (c.MemoryLimit == 0 || totalBytes <= int64(c.MemoryLimit))
}
