package state

import (
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// followsVersion3Rules reports whether the entry must have the result that it has in v0.3.0, which logs
// a command first and refuses it when it applies. Below cluster version 4, v0.4.0 lacks the checks of
// this file, and has confirmed its own entries without them. Only it gives those entries a leader ID.
func (t transition) followsVersion3Rules() bool {
	return t.leaderID == 0 && t.GetClusterVersion() < core.ClusterVersion4
}

// clearVersion4Fields removes the fields that would change the result of command, and that v0.3.0 ignores.
func clearVersion4Fields(command *controlv1.Command) {
	if register := command.GetRegisterNode(); register.GetMember() != nil {
		register.Leave, register.Member.Ephemeral = false, false
	}
	if promote := command.GetPromoteRollout(); promote != nil {
		promote.OverdueBakeRolloutId = 0
	}
}

// checkVersion3Command returns why v0.3.0 refuses command although v0.4.0 may accept it, or nil.
func (s *State) checkVersion3Command(command *controlv1.Command) error {
	switch command.GetOperation().(type) {
	case *controlv1.Command_PauseRollout, *controlv1.Command_ResumeRollout:
		return controlapi.GetRequirement(command).Check(s.GetClusterVersion())
	case *controlv1.Command_RemoveNodes, *controlv1.Command_DrainNodes:
		return s.RequireClusterVersion(core.ClusterVersion3, "a removal or a drain of several nodes")
	case *controlv1.Command_RegisterNode:
		return s.RequireClusterVersion(core.ClusterVersion3, "a node's change of its own registration")
	case *controlv1.Command_IssueCredential, *controlv1.Command_RevokeCredential:
		return s.RequireClusterVersion(core.ClusterVersion3, "a change of credentials")
	case *controlv1.Command_CreateKey, *controlv1.Command_ImportKeys, *controlv1.Command_RevokeKey:
		if err := s.RequireClusterVersion(core.ClusterVersion3, "a change of API keys"); err != nil {
			return err
		}
		if routers := slices.DeleteFunc(s.ListOutdatedHolders(core.ClusterVersion3), s.isRestartedAtVersion3); len(routers) > 0 {
			return fmt.Errorf("routers %v run a binary that reads only its key file: upgrade them first", routers)
		}
	}
	return nil
}

// isRestartedAtVersion3 considers only router's latest incarnation. An earlier one keeps its lease if it crashed.
func (s *State) isRestartedAtVersion3(router string) bool {
	for _, holder := range slices.Backward(s.ListHolders()) {
		if renewal := holder.GetRenewal(); renewal.GetRouter() == router {
			return renewal.GetClusterVersion() >= core.ClusterVersion3
		}
	}
	return false
}

// isRefusedByVersion3 reports whether v0.3.0 denied a grant to a router of cluster version 2,
// which has no cohorts and accepts revoked API keys. Later leaders do not log such a renewal.
func (t transition) isRefusedByVersion3(renewal *controlv1.Renewal) bool {
	return t.followsVersion3Rules() && renewal.GetClusterVersion() < core.ClusterVersion3 &&
		(controlapi.AreCohortsSplit(t.desired) || len(t.GetAccess().GetApiKeys().GetRevokedSha256()) > 0)
}

// checkVersion3Split returns why v0.3.0 refuses commit for its deferred cohorts, or nil.
func (t transition) checkVersion3Split(commit *controlv1.Commit) error {
	if !t.followsVersion3Rules() || core.DecodeCohortSet(commit.GetDeferredCohorts()).IsEmpty() {
		return nil
	}
	return t.RequireRouterVersion(core.ClusterVersion3, "a rollout in waves")
}

// isExemptInVersion1 reports whether a recovery of v0.1.0 did not wait for router.
func (t transition) isExemptInVersion1(router string) bool {
	return t.isVersion1 && controlapi.IsDrained(t.desired.GetRegistry(), controlapi.FindMember(t.desired.GetRegistry(), router))
}

// preload advances the desired state's log index, which nodes of earlier releases have seen.
func (t transition) preload(preload *controlv1.Preload) error {
	if rollout := t.GetStagingRollout(); rollout == nil || rollout.GetId() != preload.GetRolloutId() {
		return fmt.Errorf("rollout %d is not staging", preload.GetRolloutId())
	}
	t.stampDesiredState()
	return nil
}

// clearRefusedPauses repairs a snapshot in which v0.4.0 applied a pause that its leader refused.
func clearRefusedPauses(snapshot *controlv1.Snapshot) {
	if snapshot.GetStateMachineVersion() < core.ClusterVersion4 {
		for _, rollout := range snapshot.GetRollouts() {
			rollout.Paused = nil
		}
	}
}
