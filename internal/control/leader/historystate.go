package leader

import (
	"errors"
	"fmt"
	"maps"

	"github.com/gulmora/gulmora/internal/control/recovery"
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
	var votes []recovery.GroupVote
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
			votes = append(votes, recovery.GroupVote{Position: found.position, IsRouter: l.routers[name] != nil})
		case found.isLogIntact:
			assessment.needsOverride = true
		default:
			assessment.isLost = true
		}
	}
	if len(votes) == 0 {
		return assessment
	}
	if _, isOther := recovery.SelectFleetGroup(l.state.GetDesiredState(), l.countContinuingNodes(divergentNodes, now), votes); isOther {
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
			hasRecord[worker.GetName()] = recovery.IsOwnVote(l.state.GetDesiredState(), controlapi.GetPosition(worker.GetEpochRecord(), nil))
		}
	}
	maps.DeleteFunc(hasRecord, func(name string, hasRecord bool) bool { return !hasRecord || divergentNodes[name].cause != nil })
	return len(hasRecord)
}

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
			!recovery.HasVersions(c.state.GetDesiredState()) && len(c.leader.assessHistory(now).foreignNodes) > 0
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
	// Below cluster version 6, no command can be replayed on the routers' registry.
	if err := l.checkAdoption(); err != nil {
		return err
	}
	if version := command.GetRegisterVersion().GetVersion(); version != nil {
		return fmt.Errorf("the name %s may have other content in the lost log, so it waits for the recovery: %s", version.GetName(), l.describeRecovery(now))
	}
	// The caller may be revoked, and only a router may know the key that has the command's name.
	namesKey := command.GetRevokeKey() != nil || command.GetCreateKey() != nil || command.GetImportKeys() != nil
	if len(l.records.ListPendingSources()) > 0 && now.Sub(l.electedAt) < recordCollectionPeriod || namesKey && len(c.state.ListUnreportedRouters()) > 0 {
		return fmt.Errorf("the recovery has not collected every key and revocation: %s", l.describeRecovery(now))
	}
	return nil
}
