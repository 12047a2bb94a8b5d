package state

import (
	"slices"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// rollbackSearchDepth is the number of epochs that listRolledBackDigests examines. It
// bounds the size of a renewal's response. No request outlasts that many cutovers.
const rollbackSearchDepth = 4

// listRolledBackDigests returns the value of DesiredState.RolledBackDigests.
func (s *State) listRolledBackDigests() (digests [][]byte) {
	var laterVersions []string
	var successor *controlv1.Rollout
	for _, rollout := range slices.Backward(s.ListRollouts()) {
		if len(laterVersions) > rollbackSearchDepth {
			break
		}
		if rollout.GetEpoch() == 0 {
			continue
		}
		if IsRollback(successor) && !slices.Contains(laterVersions, rollout.GetVersion()) {
			if version := findVersion(s.desired.GetRegistry(), rollout.GetVersion()); version != nil {
				digests = append(digests, version.GetDigest())
			}
		}
		laterVersions, successor = append(laterVersions, rollout.GetVersion()), rollout
	}
	return digests
}
