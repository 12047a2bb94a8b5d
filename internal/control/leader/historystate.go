package leader

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// historyAssessment combines the checks of all running routers.
type historyAssessment struct {
	isLost, needsOverride bool
	// foreignNodes have the record of a control group that is not the fleet's.
	foreignNodes map[string]bool
}

// assessHistory takes one node of this control group as proof of a loss. Nodes of
// another group are proof only if that is the fleet's group: the running one was then founded again.
func (l *leader) assessHistory(now clock.Instant) historyAssessment {
	divergentNodes := map[string]divergence{}
	var votes []groupVote
	for router := range l.routers {
		if view := l.findRunningView(router, now); view != nil {
			maps.Copy(divergentNodes, view.history.divergentNodes)
		}
	}
	assessment := historyAssessment{foreignNodes: map[string]bool{}}
	for name, found := range divergentNodes {
		switch {
		case found.hasOtherGroup:
			assessment.foreignNodes[name] = true
			votes = append(votes, groupVote{found.position, l.routers[name] != nil})
		case found.isLogIntact:
			assessment.needsOverride = true
		default:
			assessment.isLost = true
		}
	}
	if len(votes) == 0 {
		return assessment
	}
	if _, isOther := l.selectFleetGroup(l.countContinuingNodes(divergentNodes, now), votes); isOther {
		return historyAssessment{isLost: true}
	}
	return assessment
}

// countContinuingNodes counts the running routers and workers that have a record, and are not in divergentNodes.
func (l *leader) countContinuingNodes(divergentNodes map[string]divergence, now clock.Instant) int {
	hasRecord := map[string]bool{}
	for router := range l.routers {
		view := l.findRunningView(router, now)
		if view == nil {
			continue
		}
		hasRecord[router] = view.history.hasRecord
		for _, worker := range view.workers {
			hasRecord[worker.GetName()] = l.isOwnVote(controlapi.GetPosition(worker.GetEpochRecord(), nil))
		}
	}
	maps.DeleteFunc(hasRecord, func(name string, hasRecord bool) bool { return !hasRecord || divergentNodes[name].cause != nil })
	return len(hasRecord)
}

// groupVote is a node's record of another control group.
type groupVote struct {
	position *controlv1.HistoryPosition
	isRouter bool
}

// selectFleetGroup returns the other control group with the most votes, and whether it outnumbers this one, which has ownCount records.
// A record without an epoch proves little, because a node with an empty disk takes the ID of any group.
func (l *leader) selectFleetGroup(ownCount int, votes []groupVote) (groupID uint64, isOther bool) {
	hasEpoch := func(vote groupVote) bool { return vote.position.GetEpoch() > 0 }
	needsEpoch, hasOwnEpoch := !l.hasNoVersions() || slices.ContainsFunc(votes, hasEpoch), l.state.GetDesiredState().GetEpoch() > 0
	counts := map[uint64]int{}
	for _, vote := range votes {
		if hasEpoch(vote) || !needsEpoch {
			counts[vote.position.GetGroupId()]++
		}
		// A new fleet may reuse a few workers' disks, but a router that has served is likely to be the fleet's own.
		if hasEpoch(vote) && vote.isRouter && !hasOwnEpoch {
			ownCount = 0
		}
	}
	if len(counts) == 0 {
		return 0, false
	}
	groupID = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(a, b uint64) int { return cmp.Compare(counts[a], counts[b]) })
	return groupID, counts[groupID] > ownCount || counts[groupID] == ownCount && !hasOwnEpoch
}

// isOwnVote reports whether position, which continues this log, counts for this group in selectFleetGroup.
func (l *leader) isOwnVote(position *controlv1.HistoryPosition) bool {
	return position.GetEpoch() > 0 || position.GetLogIndex() > 0 && l.state.GetDesiredState().GetEpoch() == 0
}

// hasNoVersions reports whether a recovery from the records of another group could replace nothing that clients get.
func (l *leader) hasNoVersions() bool { return len(l.getRegistry().GetVersions()) == 0 }

func (l *leader) getHistoryState(now clock.Instant) controlv1.HistoryState {
	assessment := l.assessHistory(now)
	confirmedCount, routerCount := l.countRouters(now, func(check historyCheck) bool { return check.refusal == nil })
	switch {
	case assessment.isLost:
		return controlv1.HistoryState_HISTORY_STATE_LOST
	case 2*confirmedCount <= routerCount && routerCount > 0 && l.awaitsFirstReports(now) && !l.state.IsRecovering():
		return controlv1.HistoryState_HISTORY_STATE_UNCONFIRMED
	case assessment.needsOverride:
		return controlv1.HistoryState_HISTORY_STATE_NEEDS_OVERRIDE
	default:
		return controlv1.HistoryState_HISTORY_STATE_CONFIRMED
	}
}

// AcceptsOverride implements consensus.Application.
func (c *Coordinator) AcceptsOverride(isRestore bool) bool {
	if c.leader == nil {
		return false
	}
	now := c.readClock()
	switch c.leader.getHistoryState(now) {
	case controlv1.HistoryState_HISTORY_STATE_LOST:
		return true
	case controlv1.HistoryState_HISTORY_STATE_NEEDS_OVERRIDE:
		return !isRestore
	default:
		return c.checkRecoveryRequester() != nil || isRestore && c.leader.checkRecoverySource() != nil ||
			c.leader.hasNoVersions() && len(c.leader.assessHistory(now).foreignNodes) > 0
	}
}

// IsHistoryConfirmed implements consensus.Application. A router that has seen an unfinished recovery counts, because its record continues the log.
func (c *Coordinator) IsHistoryConfirmed() bool {
	if c.leader == nil {
		return false
	}
	now := c.readClock()
	continuingCount, routerCount := c.leader.countRouters(now, func(check historyCheck) bool {
		return check.refusal == nil || errors.Is(check.refusal, errOpenRecovery)
	})
	return (continuingCount > 0 || routerCount == 0) && CheckHistoryState(c.leader.getHistoryState(now)) == nil
}

// CheckHistoryState returns why a group in state must accept no command and give no backup, or nil.
// A lost log can lack the caller's revocation, and the key or credential that a command names.
func CheckHistoryState(state controlv1.HistoryState) error {
	switch state {
	case controlv1.HistoryState_HISTORY_STATE_LOST:
		return RejectionError{errors.New("the control group has lost part of the fleet's history: follow the advice for control_state_lost in `gulmora status`")}
	case controlv1.HistoryState_HISTORY_STATE_UNCONFIRMED:
		return errReportsPending
	default:
		return nil
	}
}

// CheckHistory returns why the command of an admin, a releaser or a join token must be refused or repeated later, or nil.
func (c *Coordinator) CheckHistory(command *controlv1.Command) error {
	l := c.leader
	if l == nil {
		return nil
	}
	now := c.readClock()
	if !c.state.IsRecovering() {
		return CheckHistoryState(l.getHistoryState(now))
	}
	if err := c.checkRecoveryRequester(); err != nil {
		return RejectionError{err}
	}
	if version := command.GetRegisterVersion().GetVersion(); version != nil {
		return fmt.Errorf("the name %s may have other content in the lost log, so it waits for the recovery: %s", version.GetName(), l.describeRecovery(now))
	}
	// The caller may be revoked, and only a router may know the key that has the command's name.
	namesKey := command.GetRevokeKey() != nil || command.GetCreateKey() != nil || command.GetImportKeys() != nil
	if len(l.listPendingSources()) > 0 && now.Sub(l.electedAt) < recordCollectionPeriod || namesKey && len(c.state.ListUnreportedRouters()) > 0 {
		return fmt.Errorf("the recovery has not collected every key and revocation: %s", l.describeRecovery(now))
	}
	return nil
}
