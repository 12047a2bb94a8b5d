package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// maxWithdrawnCount bounds the desired state and each epoch record.
	maxWithdrawnCount = 32
	// withdrawalSearchDepth is the number of the latest rollouts that recordWithdrawals examines.
	withdrawalSearchDepth = 4 * maxWithdrawnCount
)

// rolloutMarker changes with every entry that can change a result of findWithdrawal, and with the cluster version.
type rolloutMarker struct {
	epoch, latestID uint64
	isRollback      bool
	clusterVersion  uint32
}

func (s *State) getRolloutMarker() rolloutMarker {
	return rolloutMarker{s.desired.GetEpoch(), s.GetLatestRollout().GetId(), IsRollback(s.GetLatestRollout()), s.GetClusterVersion()}
}

// getDigestPrefix is 0 for an unknown version.
func getDigestPrefix(digest []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], digest)
	return binary.BigEndian.Uint64(prefix[:])
}

// recordWithdrawals updates DesiredState.WithdrawnDigestPrefixes. The entry must have changed the desired state.
func (t transition) recordWithdrawals() {
	if t.GetClusterVersion() < core.ClusterVersion5 {
		return
	}
	rollouts := t.ListRollouts()
	var prefixes []uint64
	for _, rollout := range rollouts[max(len(rollouts)-withdrawalSearchDepth, 0):] {
		digest := t.getRolloutDigest(rollout)
		if withdrawn, _ := t.findWithdrawal(digest); withdrawn == rollout {
			prefixes = append(prefixes, getDigestPrefix(digest))
		}
	}
	t.appendWithdrawals(prefixes)
	t.desired.WithdrawnDigestPrefixes = omitPrefixes(t.desired.GetWithdrawnDigestPrefixes(), 0, getDigestPrefix(t.desired.GetCurrent().GetDigest()))
}

func (t transition) restoreWithdrawals(serving *controlv1.ServingState) {
	if t.GetClusterVersion() >= core.ClusterVersion5 {
		t.appendWithdrawals(serving.GetWithdrawnDigestPrefixes())
	}
}

// appendWithdrawals adds each of prefixes that is not listed. It replaces the list, which responses share.
func (t transition) appendWithdrawals(prefixes []uint64) {
	listed := t.desired.GetWithdrawnDigestPrefixes()
	prefixes = prefixes[max(len(prefixes)-maxWithdrawnCount, 0):]
	merged := slices.Concat(listed, omitPrefixes(prefixes, listed...))
	t.desired.WithdrawnDigestPrefixes = merged[max(len(merged)-maxWithdrawnCount, 0):]
}

func omitPrefixes(prefixes []uint64, omitted ...uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(prefixes), func(prefix uint64) bool { return slices.Contains(omitted, prefix) })
}

// checkNotRecordedAsWithdrawn covers the rollbacks that the history has lost in an override or a restore.
func (s *State) checkNotRecordedAsWithdrawn(name string, digest []byte) error {
	if slices.Contains(s.desired.GetWithdrawnDigestPrefixes(), getDigestPrefix(digest)) {
		return fmt.Errorf("the content of version %s was rolled back, which the history no longer shows: `gulmora rollout start %[1]s --force` starts it again", name)
	}
	return nil
}
