package leader

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/control/history"
	"github.com/gulmora/gulmora/internal/control/recovery"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const divergenceRemedy = "follow the advice in `gulmora status` for control_state_lost or foreign_record"

func (l *leader) getHistory(now clock.Instant) history.Fleet {
	return history.Fleet{State: l.state, IsLeaderNew: l.awaitsFirstReports(now), RunningRouters: func(yield func(string, history.Router) bool) {
		for name, view := range l.routers {
			if view.isRunning(now) && !yield(name, view.getHistoryRouter(now)) {
				return
			}
		}
	}}
}

func (v *routerView) getHistoryRouter(now clock.Instant) history.Router {
	return history.Router{Check: &v.history, Workers: v.workers, WorkerCheck: v.recordCheck, IsNew: now.Sub(v.firstReceivedAt) < reportLifetime}
}

// checkRouterHistory is history.Fleet.CheckRenewal for the sender of request.
func (l *leader) checkRouterHistory(request *controlv1.RenewRequest) error {
	view, now := cmp.Or(l.routers[request.GetRenewal().GetRouter()], &routerView{}), l.readClock()
	return l.getHistory(now).CheckRenewal(request, view.getHistoryRouter(now))
}

// discardDivergentCapacity keeps the site of a router with another history below the
// gate. A group that has lost entries therefore commits no wave of its own.
func (l *leader) discardDivergentCapacity(request *controlv1.RenewRequest) {
	if view := l.routers[request.GetRenewal().GetRouter()]; history.CheckPosition(l.state, request) != nil || view != nil && view.history.GetDivergence() != nil {
		request.Renewal.Capacity = nil
	}
}

// AcceptsOverride implements consensus.Application.
func (c *Coordinator) AcceptsOverride(isRestore bool) bool {
	if c.leader == nil {
		return false
	}
	fleet := c.leader.getHistory(c.readClock())
	switch fleet.GetState() {
	case controlv1.HistoryState_HISTORY_STATE_LOST:
		return true
	case controlv1.HistoryState_HISTORY_STATE_NEEDS_OVERRIDE:
		return !isRestore
	default:
		return c.checkRecoveryRequester() != nil || isRestore && c.leader.checkRecoverySource() != nil ||
			!recovery.HasVersions(c.state.GetDesiredState()) && fleet.HasForeignNodes()
	}
}

// IsHistoryConfirmed implements consensus.Application.
func (c *Coordinator) IsHistoryConfirmed() bool {
	if c.leader == nil {
		return false
	}
	fleet := c.leader.getHistory(c.readClock())
	return fleet.HasContinuingRouter() && CheckHistoryState(fleet.GetState()) == nil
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
		return CheckHistoryState(l.getHistory(now).GetState())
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
