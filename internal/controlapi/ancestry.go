package controlapi

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// IsAncestor reports whether desired has the state at position in its history. A recovery
// continues every earlier history of its group. IDs that are unknown match any other.
func IsAncestor(position *controlv1.HistoryPosition, desired *controlv1.DesiredState) bool {
	lineage, logIndex := desired.GetLineage(), position.GetLogIndex()
	if areDifferentIDs(position.GetGroupId(), lineage.GetGroupId()) || logIndex > desired.GetLogIndex() {
		return false
	}
	return logIndex < lineage.GetRecoveryIndex() || !areDifferentIDs(position.GetLeaderId(), FindBranch(lineage, logIndex).GetLeaderId())
}

// HasLostEntries reports whether the log of recorded, a registry with a lineage, returned to a copy from before an entry in the log of other.
// It is false if the lineages have no branch in common.
func HasLostEntries(recorded, other *controlv1.Registry) bool {
	branches, otherBranches := recorded.GetLineage().GetBranches(), other.GetLineage().GetBranches()
	for index, branch := range slices.Backward(branches) {
		otherIndex := slices.IndexFunc(otherBranches, func(candidate *controlv1.Branch) bool {
			return candidate.GetLeaderId() == branch.GetLeaderId() && candidate.GetFirstIndex() == branch.GetFirstIndex()
		})
		switch {
		case otherIndex < 0:
			continue
		case index == len(branches)-1:
			return false
		case otherIndex == len(otherBranches)-1:
			return other.GetLogIndex() >= branches[index+1].GetFirstIndex()
		}
		next, otherNext := branches[index+1], otherBranches[otherIndex+1]
		if next.GetFirstIndex() != otherNext.GetFirstIndex() {
			return next.GetFirstIndex() < otherNext.GetFirstIndex()
		}
		// Both logs changed their leader directly after the copy, so only the clocks tell which ran first.
		return otherNext.GetStartTimeMicros() != 0 && otherNext.GetStartTimeMicros() < next.GetStartTimeMicros()
	}
	return false
}

// IsRemovedAfter reports whether desired has a tombstone of digest that provably follows position.
// The order of a tombstone and a position that both precede a recovery is unknown, because they may be from different logs.
func IsRemovedAfter(desired *controlv1.DesiredState, digest core.Digest, position *controlv1.HistoryPosition) bool {
	earliestIndex := max(position.GetLogIndex()+1, desired.GetLineage().GetRecoveryIndex())
	return IsAncestor(position, desired) && FindRemovalIndex(desired.GetRegistry(), digest) >= earliestIndex
}

// FindRemovalIndex returns the log index of the digest's latest tombstone, or 0.
func FindRemovalIndex(registry *controlv1.Registry, digest core.Digest) (logIndex uint64) {
	for _, removed := range registry.GetRemovedVersions() {
		if GetDigest(removed.GetVersion()) == digest {
			logIndex = max(logIndex, removed.GetLogIndex())
		}
	}
	return logIndex
}
