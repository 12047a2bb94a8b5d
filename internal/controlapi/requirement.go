package controlapi

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Requirement is the cluster version that a feature needs. Every fleet meets the zero value.
type Requirement struct {
	ClusterVersion uint32
	Feature        string
	// IncludesRouters means that every router with a lease must support ClusterVersion too.
	IncludesRouters bool
}

// GetRequirement returns what command needs beyond cluster version 3. The client, a forwarding
// follower and the leader all check it, because any of the three may run an earlier release.
func GetRequirement(command *controlv1.Command) Requirement {
	options, register := command.GetStartRollout().GetOptions(), command.GetRegisterNode()
	switch {
	case command.GetStartRollout().GetUpload() != nil:
		return Requirement{ClusterVersion: core.ClusterVersion6, Feature: "a rollout during its upload"}
	case options.GetWithdrawSites() || command.GetUndoRollout().GetOptions().GetWithdrawSites() || command.GetPromoteRollout().GetWithdrawSites():
		return Requirement{ClusterVersion: core.ClusterVersion6, Feature: "--withdraw-sites"}
	case slices.ContainsFunc(ListCommandKeys(command), HasRegion):
		return Requirement{ClusterVersion: core.ClusterVersion6, Feature: "a key with a region", IncludesRouters: true}
	case command.GetAddNodes().GetAreRecorded():
		return Requirement{ClusterVersion: core.ClusterVersion5, Feature: "the restore of recorded workers"}
	case HasRegion(register.GetMember()) || slices.ContainsFunc(command.GetAddNodes().GetMembers(), HasRegion):
		return Requirement{ClusterVersion: core.ClusterVersion6, Feature: "a router with a region"}
	case len(command.GetRemoveNodes().GetUnregisteredNames()) > 0:
		return Requirement{ClusterVersion: core.ClusterVersion5, Feature: "the removal of an unregistered node"}
	case command.GetRemoveVersion().GetDigest() != nil:
		return Requirement{ClusterVersion: core.ClusterVersion5, Feature: "a removal by digest"}
	case command.GetPauseRollout() != nil || command.GetResumeRollout() != nil:
		return Requirement{ClusterVersion: core.ClusterVersion4, Feature: "a pause"}
	case register.GetLeave() || register.GetReplaced() != nil || register.GetMember().GetEphemeral():
		return Requirement{ClusterVersion: core.ClusterVersion4, Feature: "an ephemeral or replacement worker"}
	case slices.ContainsFunc(ListCommandKeys(command), HasKeyLimits):
		return Requirement{ClusterVersion: core.ClusterVersion4, Feature: "a key with a priority or a stream limit", IncludesRouters: true}
	case !options.GetUrgent() && (options.GetCanaryShare() != 0 || options.GetBake().AsDuration() != 0):
		return Requirement{ClusterVersion: core.ClusterVersion4, Feature: "a canary or a bake, which `--canary 0 --bake 0` omits,", IncludesRouters: true}
	default:
		return Requirement{}
	}
}

// Check returns an error for the operator if clusterVersion is too low.
func (r Requirement) Check(clusterVersion uint32) error {
	if clusterVersion < r.ClusterVersion {
		return fmt.Errorf("%s requires cluster version %d, and the fleet has version %d: upgrade every control node that `gulmora node list` shows with an older binary",
			r.Feature, r.ClusterVersion, clusterVersion)
	}
	return nil
}

// ListCommandKeys returns the API keys that command creates or imports.
func ListCommandKeys(command *controlv1.Command) []*controlv1.ApiKey {
	if key := command.GetCreateKey(); key != nil {
		return []*controlv1.ApiKey{key}
	}
	return command.GetImportKeys().GetKeys()
}

// HasKeyLimits reports whether key has a priority or a stream limit, which routers of cluster version 3 ignore.
func HasKeyLimits(key *controlv1.ApiKey) bool {
	return key.GetPriority() != 0 || key.GetMaxStreams() != 0
}
