package controlapi

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// AdvanceEpochRecord returns the record of node with whatever is newer in desired. It returns
// record itself if nothing is, and never modifies it. HighestEpoch is one above
// the committed epoch, so that no cutover waits for the disk.
func AdvanceEpochRecord(record *controlv1.EpochRecord, desired *controlv1.DesiredState, node core.NodeName) *controlv1.EpochRecord {
	if epoch := desired.GetEpoch(); epoch > 0 && epoch >= record.GetHighestEpoch() {
		record = CopyEpochRecord(record)
		record.HighestEpoch = epoch + 1
	}
	// A recovery that lacks the serving state must not give every client a version that is baking, or whose rollback is staging.
	epoch, version := desired.GetEpoch(), desired.GetCurrent()
	if desired.GetBaking() || AreCohortsSplit(desired) && isReversalNext(desired) {
		epoch, version = desired.GetPreviousEpoch(), desired.GetPrevious()
	}
	if epoch > record.GetEpoch() {
		record = CopyEpochRecord(record)
		record.Epoch, record.Version = epoch, version
	}
	if limit := desired.GetTtlLimit(); limit.GetLogIndex() > record.GetTtlLimit().GetLogIndex() {
		record = CopyEpochRecord(record)
		record.TtlLimit = limit
	}
	if recorded := record.GetServing(); desired.GetLogIndex() > recorded.GetPosition().GetLogIndex() {
		if serving := newServingState(desired, node); !isSameServingState(serving, recorded) {
			record = CopyEpochRecord(record)
			record.Serving = serving
		}
	}
	return record
}

func newServingState(desired *controlv1.DesiredState, node core.NodeName) *controlv1.ServingState {
	serving := &controlv1.ServingState{
		Position:          getStatePosition(desired),
		Current:           desired.GetCurrent(),
		PreviousEpoch:     desired.GetPreviousEpoch(),
		Previous:          desired.GetPrevious(),
		LaggingCohorts:    GetLaggingCohorts(desired).Subtract(GetMovingCohorts(desired)).Encode(),
		UnfinishedRollout: desired.GetUnfinishedRollout(),
		StagingRollback:   desired.GetStagingRollback(),
		AssignedVersion:   FindAssignment(desired, node).GetName(),
		RevocationsHash:   hashRevocations(desired.GetRegistry().GetAccess()),
	}
	serving.WithdrawnDigestPrefixes = desired.GetWithdrawnDigestPrefixes()
	serving.IsPreviousRolledBack = slices.ContainsFunc(desired.GetRolledBackDigests(), func(digest []byte) bool {
		return bytes.Equal(digest, desired.GetPrevious().GetDigest())
	})
	if serving.StagingRollback != nil {
		serving.RollbackTarget = desired.GetTarget()
	}
	return serving
}

// hashRevocations is 0 if access has none. Each revocation appends a digest or raises a generation.
func hashRevocations(access *controlv1.Access) (hash uint64) {
	if digests := access.GetApiKeys().GetRevokedSha256(); len(digests) > 0 {
		hash = xxhash.Sum64(digests[len(digests)-1]) + uint64(len(digests))
	}
	for _, credential := range access.GetCredentials() {
		hash += credential.GetGeneration()
	}
	return hash
}

// isSameServingState ignores the log index, so that other changes of the desired state cause no write.
func isSameServingState(serving, recorded *controlv1.ServingState) bool {
	logIndex := serving.GetPosition().GetLogIndex()
	defer func() { serving.Position.LogIndex = logIndex }()
	serving.Position.LogIndex = recorded.GetPosition().GetLogIndex()
	return proto.Equal(serving, recorded)
}

// AdvanceRecordedRegistry is AdvanceEpochRecord for the part that only routers keep, and must follow it with the same
// desired. It also advances the position, so that a restarted router refuses a group that has lost the registry's change.
func AdvanceRecordedRegistry(record *controlv1.EpochRecord, desired *controlv1.DesiredState) *controlv1.EpochRecord {
	registry, earlier := desired.GetRegistry(), record.GetRegistry()
	if registry == nil || registry.GetLogIndex() < earlier.GetLogIndex() || registry.GetLogIndex() == earlier.GetLogIndex() && earlier.GetIsWhole() {
		return record
	}
	record = CopyEpochRecord(record)
	if record.Serving != nil {
		record.Serving.Position = getStatePosition(desired)
	}
	// The router's keyring stores the access. A leader of cluster version 5 would register every recorded control node, also a lost one.
	recorded := CloneShallow(registry)
	recorded.Access, recorded.Lineage, recorded.IsWhole = nil, desired.GetLineage(), true
	recorded.Members = slices.DeleteFunc(slices.Clone(registry.GetMembers()), func(member *controlv1.Member) bool { return member.GetRole() == string(core.RoleControl) })
	recorded.NameBindings = map[uint64]uint64{}
	maps.Copy(recorded.NameBindings, earlier.GetNameBindings()) // The registry lacks the names that a recovery has bound.
	maps.Copy(recorded.NameBindings, ListNameBindings(registry))
	record.Registry = recorded
	return record
}

// GetRegistryHeader returns the fields that identify recorded, a registry from an epoch record, or nil if it is nil.
func GetRegistryHeader(recorded *controlv1.Registry) *controlv1.Registry {
	if recorded == nil {
		return nil
	}
	return &controlv1.Registry{LogIndex: recorded.GetLogIndex(), Lineage: recorded.GetLineage(), IsWhole: recorded.GetIsWhole()}
}

// ListRecordHolders returns the members that keep an epoch record, sorted by name.
func ListRecordHolders(registry *controlv1.Registry) []core.Member {
	return ListMembers(registry, core.RoleRouter, core.RoleWorker)
}

// CopyEpochRecord returns a copy, which is empty if record is nil. It shares only the registry, which is replaced and never modified.
func CopyEpochRecord(record *controlv1.EpochRecord) *controlv1.EpochRecord {
	copied := CloneShallow(record)
	copied.Registry = nil
	copied = proto.CloneOf(copied)
	copied.Registry = record.GetRegistry()
	return copied
}
