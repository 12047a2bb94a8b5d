package controlapi

import (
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
