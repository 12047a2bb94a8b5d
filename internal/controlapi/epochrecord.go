package controlapi

import (
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// AdvanceEpochRecord returns record with whatever is newer in desired. It returns
// record itself if nothing is, and never modifies it. HighestEpoch is one above
// the committed epoch, so that no cutover waits for the disk.
func AdvanceEpochRecord(record *controlv1.EpochRecord, desired *controlv1.DesiredState) *controlv1.EpochRecord {
	if epoch := desired.GetEpoch(); epoch > 0 && epoch >= record.GetHighestEpoch() {
		record = CopyEpochRecord(record)
		record.HighestEpoch = epoch + 1
	}
	// Recovery must not give every client a version that is baking, or whose rollback is staging.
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
	return record
}

// AdvanceRecordedRegistry is AdvanceEpochRecord for the part that only routers keep.
func AdvanceRecordedRegistry(record *controlv1.EpochRecord, registry *controlv1.Registry) *controlv1.EpochRecord {
	if registry.GetLogIndex() > record.GetRegistry().GetLogIndex() {
		record = CopyEpochRecord(record)
		record.Registry = &controlv1.Registry{LogIndex: registry.GetLogIndex(), Members: EncodeMembers(ListRecordHolders(registry))}
		for _, member := range record.Registry.Members {
			member.KeySha256 = FindMember(registry, member.GetName()).GetKeySha256()
		}
	}
	return record
}

// ListRecordHolders returns the members that keep an epoch record, sorted by name.
func ListRecordHolders(registry *controlv1.Registry) []core.Member {
	return ListMembers(registry, core.RoleRouter, core.RoleWorker)
}

// CopyEpochRecord returns a deep copy, which is empty if record is nil.
func CopyEpochRecord(record *controlv1.EpochRecord) *controlv1.EpochRecord {
	copied := &controlv1.EpochRecord{}
	proto.Merge(copied, record)
	return copied
}
