package controlapi

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ErrOlderState reports a state that precedes a node's position. That is normal for
// a delayed message. From the leader, it proves that committed entries were lost.
var ErrOlderState = errors.New("has a newer state than the control group, whose disks were erased or replaced by older copies")

// GetPosition returns the position of a node that has persisted record, and has accepted
// desired since it started. Either may be nil.
func GetPosition(record *controlv1.EpochRecord, desired *controlv1.DesiredState) *controlv1.HistoryPosition {
	recordedEpoch := max(record.GetHighestEpoch(), 1) - 1
	position := record.GetServing().GetPosition()
	if desired != nil {
		position = getStatePosition(desired)
	}
	if position != nil && position.GetEpoch() >= recordedEpoch {
		return position
	}
	return &controlv1.HistoryPosition{
		LogIndex: max(position.GetLogIndex(), record.GetTtlLimit().GetLogIndex(), record.GetRegistry().GetLogIndex()),
		Epoch:    recordedEpoch,
	}
}

func getStatePosition(desired *controlv1.DesiredState) *controlv1.HistoryPosition {
	lineage := desired.GetLineage()
	return &controlv1.HistoryPosition{
		GroupId:       lineage.GetGroupId(),
		RecoveryIndex: lineage.GetRecoveryIndex(),
		LeaderId:      FindBranch(lineage, desired.GetLogIndex()).GetLeaderId(),
		LogIndex:      desired.GetLogIndex(),
		Epoch:         desired.GetEpoch(),
		WaveIndex:     desired.GetWaveIndex(),
		Digest:        desired.GetCurrent().GetDigest(),
	}
}

// FindBranch returns the branch that contains logIndex, or nil if lineage starts later.
func FindBranch(lineage *controlv1.Lineage, logIndex uint64) *controlv1.Branch {
	for _, branch := range slices.Backward(lineage.GetBranches()) {
		if branch.GetFirstIndex() <= logIndex {
			return branch
		}
	}
	return nil
}

// CheckContinuity returns why a node at position must not accept desired, or nil.
// The message is a predicate whose subject is that node.
func CheckContinuity(position *controlv1.HistoryPosition, desired *controlv1.DesiredState) error {
	lineage, epoch := desired.GetLineage(), position.GetEpoch()
	// A recovery that learned of no version commits nothing, but reserves the reported epochs.
	awaitsFirstEpoch := desired.GetEpoch() == 0 && lineage.GetRecoveryIndex() != 0
	switch branch := FindBranch(lineage, position.GetLogIndex()); {
	case position.GetLogIndex() < lineage.GetRecoveryIndex():
		if err := CheckRecoveredGroup(position, lineage, desired.GetClusterVersion()); err != nil {
			return err
		}
		if lowest := getLowestAdmittedEpoch(desired); lowest <= epoch && !awaitsFirstEpoch {
			return fmt.Errorf("has stored epoch %d, but the control group recovered without its record and serves epoch %d", epoch, lowest)
		}
	case areDifferentIDs(position.GetGroupId(), lineage.GetGroupId()):
		return fmt.Errorf("has stored epoch %d of control group %016x, but the running group is %016x, which was founded again", epoch, position.GetGroupId(), lineage.GetGroupId())
	case desired.GetLogIndex() < position.GetLogIndex():
		return ErrOlderState
	case areDifferentIDs(position.GetLeaderId(), branch.GetLeaderId()):
		return fmt.Errorf("has applied log entry %d, which the control group lost when its disks were replaced by older copies", position.GetLogIndex())
	case desired.GetEpoch() < epoch && !awaitsFirstEpoch:
		return fmt.Errorf("has stored epoch %d, but the control group has only epoch %d", epoch, desired.GetEpoch())
	case desired.GetEpoch() == epoch && position.GetDigest() != nil && !bytes.Equal(position.GetDigest(), desired.GetCurrent().GetDigest()):
		return fmt.Errorf("has stored another version than %s for epoch %d", desired.GetCurrent().GetName(), epoch)
	}
	return nil
}

// CheckRecoveredGroup is the part of CheckContinuity that needs the cluster version, which only a state for a node has.
// From version 5 a recovery keeps the ID of the group that the fleet served, so one with another ID is another fleet's.
func CheckRecoveredGroup(position *controlv1.HistoryPosition, lineage *controlv1.Lineage, clusterVersion uint32) error {
	if clusterVersion < core.ClusterVersion5 || position.GetEpoch() == 0 || !areDifferentIDs(position.GetGroupId(), lineage.GetGroupId()) {
		return nil
	}
	return fmt.Errorf("has stored epoch %d of control group %016x, but the running group is %016x", position.GetEpoch(), position.GetGroupId(), lineage.GetGroupId())
}

// areDifferentIDs treats 0 as unknown.
func areDifferentIDs(a, b uint64) bool { return a != 0 && b != 0 && a != b }

func getLowestAdmittedEpoch(desired *controlv1.DesiredState) uint64 {
	lowest := desired.GetEpoch()
	for _, group := range ListLaggingGroups(desired) {
		lowest = min(lowest, group.GetEpoch())
	}
	return lowest
}

// ComparePositions orders positions by when clients were served from them, also across
// groups. Epoch and wave precede the log index, which a group that lost entries can outrun.
func ComparePositions(a, b *controlv1.HistoryPosition) int {
	switch {
	case a.GetEpoch() > 0 && a.GetRecoveryIndex() > b.GetLogIndex():
		return 1
	case b.GetEpoch() > 0 && b.GetRecoveryIndex() > a.GetLogIndex():
		return -1
	default:
		return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetWaveIndex(), b.GetWaveIndex()), cmp.Compare(a.GetLogIndex(), b.GetLogIndex()))
	}
}
