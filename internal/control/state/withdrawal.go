package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// checkNotRolledBack refuses to start a version that a rollback has withdrawn, under
// any of its names. The command may be a retry of the one that first started it.
func (s *State) checkNotRolledBack(name string, digest []byte) error {
	staging := s.GetStagingRollout()
	if s.GetClusterVersion() < core.ClusterVersion4 || staging != nil && bytes.Equal(s.getRolloutDigest(staging), digest) {
		return nil
	}
	withdrawn, rollback := s.findWithdrawal(digest)
	if rollback == nil {
		return s.checkNotRecordedAsWithdrawn(name, digest)
	}
	subject := "version " + name
	if withdrawn.GetVersion() != name {
		subject += fmt.Sprintf(" has the same content as %s, which", withdrawn.GetVersion())
	}
	return fmt.Errorf("%s was rolled back to %s by %s: `gulmora rollout start %s --force` starts it again",
		subject, rollback.GetVersion(), rollback.GetStarted().GetActor(), name)
}

// findWithdrawal returns the last rollout of the content with digest that took effect or was withdrawn
// while it staged, and the rollback that ended it. rollback is nil if there was none.
func (s *State) findWithdrawal(digest []byte) (withdrawn, rollback *controlv1.Rollout) {
	rollouts := s.ListRollouts()
	var nextCommitted *controlv1.Rollout
	for index, rollout := range slices.Backward(rollouts) {
		hasSameContent := bytes.Equal(s.getRolloutDigest(rollout), digest)
		switch {
		case !hasSameContent && rollout.GetEpoch() != 0:
			nextCommitted = rollout
		case !hasSameContent:
		case rollout.GetEpoch() != 0 && isReturn(nextCommitted, rollouts[:index]):
			return rollout, nextCommitted
		case rollout.GetEpoch() != 0:
			return nil, nil
		case index+1 < len(rollouts) && IsRollback(rollouts[index+1]) && rollout.GetReason() == describeSupersession(rollouts[index+1].GetVersion()):
			return rollout, rollouts[index+1]
		}
	}
	return nil, nil
}

// isReturn reports whether rollout is a rollback, or a recovery that found the fleet back on the version of an earlier epoch.
func isReturn(rollout *controlv1.Rollout, earlierRollouts []*controlv1.Rollout) bool {
	hasServed := func(earlier *controlv1.Rollout) bool {
		return earlier.GetEpoch() != 0 && earlier.GetVersion() == rollout.GetVersion()
	}
	return IsRollback(rollout) || rollout.GetKind() == controlv1.RolloutKind_ROLLOUT_KIND_RECOVERY && slices.ContainsFunc(earlierRollouts, hasServed)
}

func describeSupersession(rollbackVersion string) string {
	return "superseded by a rollback to " + rollbackVersion
}

// findDigest also knows the versions that were removed.
func (s *State) findDigest(name string) []byte {
	registry := s.desired.GetRegistry()
	tombstone := find(registry.GetRemovedVersions(), matchTombstone(&controlv1.Version{Name: name}))
	return cmp.Or(findVersion(registry, name), tombstone.GetVersion()).GetDigest()
}

// rollbackSearchDepth is the number of epochs that listRolledBackDigests examines. It
// bounds the size of a renewal's response. No request outlasts that many cutovers.
const rollbackSearchDepth = 4

// listRolledBackDigests returns the value of DesiredState.RolledBackDigests.
func (s *State) listRolledBackDigests() (digests [][]byte) {
	var laterDigests []string
	successor := s.GetStagingRollout()
	rollouts := s.ListRollouts()
	for index, rollout := range slices.Backward(rollouts) {
		if len(laterDigests) > rollbackSearchDepth {
			break
		}
		if rollout.GetEpoch() == 0 {
			continue
		}
		digest := s.findDigest(rollout.GetVersion())
		if isReturn(successor, rollouts[:index]) && !slices.Contains(laterDigests, string(digest)) {
			digests = append(digests, digest)
		}
		laterDigests, successor = append(laterDigests, string(digest)), rollout
	}
	return digests
}
