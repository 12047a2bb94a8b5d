package simulation

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const convergenceCheckInterval = 500 * time.Millisecond

// convergeFleet checks InvariantLiveness. The only override is the one that a
// quorumLoss is due, so the group must recover from every other fault by itself.
func (w *world) convergeFleet() {
	w.parameters.messageFaultRate, w.parameters.siteStreamCount = 0, 0
	for condition := w.findUnmetCondition(); condition != ""; condition = w.findUnmetCondition() {
		if w.now > faultDuration+convergenceTimeout {
			reportViolation(InvariantLiveness, "%s; %s", condition, w.describeLeaderStatus())
		}
		if leader := w.findLeader(); leader != nil && w.operator.pendingCount == 0 {
			w.operator.requestFinalState(leader.application.GetState())
			w.repeatDiscardedOverride(leader)
		}
		w.runFor(convergenceCheckInterval)
	}
}

func (w *world) describeLeaderStatus() string {
	leader := w.findLeader()
	if leader == nil {
		return "there is no leader"
	}
	status, err := leader.application.GetStatus(&controlv1.GetStatusRequest{})
	requireSuccess(err)
	return fmt.Sprintf("the rollout's reason is %q, and the recovery's is %q", status.GetRollout().GetReason(), status.GetRecovery())
}

// repeatDiscardedOverride follows the advice for routers that saw a recovery which an intact group has refused. A copy
// from a recovery is intact once it has finished that again. A group that has lost its history gets no second override.
func (w *world) repeatDiscardedOverride(leader *controlNode) {
	isIntact := leader.application.AcceptsOverride(false) && !leader.application.AcceptsOverride(true)
	if isIntact && !leader.isPaused() && leader.replica.GetStatus().Generation < w.highestGeneration && leader.replica.Override(consensus.OverrideRequest{}) == nil {
		leader.application.isOverridden, w.highestGeneration = true, leader.replica.GetStatus().Generation
	}
}

// findUnmetCondition returns "" once every control node is ready and every router
// serves finalVersion.
func (w *world) findUnmetCondition() string {
	for _, control := range w.controls {
		if control.replica == nil {
			return fmt.Sprintf("%s is down", control.Name)
		}
		if status := control.replica.GetStatus(); status.Reason != "" {
			return fmt.Sprintf("%s is not ready: %+v", control.Name, status)
		}
	}
	for _, checked := range w.routers {
		for cohort := range core.Cohort(clientCohortCount) {
			admission, _ := w.checker.checkAdmission(checked, cohort)
			if string(admission.Version) != finalVersion.GetName() || admission.IsHeld {
				return fmt.Sprintf("%s does not serve the final version to cohort %d: its admission is %+v", checked.Name, cohort, admission)
			}
		}
	}
	return ""
}

// requestFinalState undoes the drains and removals that a restored backup
// contains, and rolls out finalVersion. Simulated routers have no samples, so it promotes every bake.
func (o *operator) requestFinalState(replicated *state.State) {
	desired := replicated.GetDesiredState()
	for _, name := range desired.GetRegistry().GetDrainedSites() {
		o.executeCommand(newDrainCommand(name, false), nil)
	}
	for _, node := range o.world.machines {
		if node.Role.IsNode() && controlapi.FindMember(desired.GetRegistry(), node.Name) == nil {
			o.executeCommand(newAddCommand(node.Member), nil)
		}
	}
	switch {
	case replicated.GetIncomingRollout().GetPaused() != nil:
		o.executeCommand(newResumeCommand(), nil)
	case replicated.IsBakePending() && desired.GetTarget() == nil:
		o.executeCommand(&controlv1.Command{Operation: &controlv1.Command_PromoteRollout{PromoteRollout: &controlv1.PromoteRollout{}}}, nil)
	case controlapi.GetNewestVersion(desired).GetName() == finalVersion.GetName() && !replicated.IsBakePending():
	case desired.GetTarget() != nil:
		o.executeCommand(newAbortCommand(), nil)
	default:
		// A delayed undo may have withdrawn the version.
		start := newStartCommand(finalVersion.GetName(), &controlv1.RolloutOptions{Force: true})
		o.executeCommand(newRegisterCommand(finalVersion), func() { o.executeCommand(start, nil) })
	}
}
