package leader

import (
	"errors"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

var (
	errLastCapacity = errors.New("this would take the fleet's last serving capacity out of service, and every request would be refused: repeat the command with --accept-outage to confirm")
	errLastOrigin   = errors.New("this would remove the fleet's last origin that is ready, so no push would succeed, and the versions that no worker has would be unavailable: " +
		"first add or start another origin, and wait until `gulmora model list` shows its copies, or repeat the command with --accept-outage to confirm")
	errReportsPending = errors.New("the new leader is waiting for the other nodes' reports")
)

// withdrawal is the nodes and sites that some commands drain or remove.
type withdrawal struct{ nodes, sites map[string]bool }

func newWithdrawal(commands ...*controlv1.Command) withdrawal {
	withdrawn := withdrawal{map[string]bool{}, map[string]bool{}}
	add := func(set map[string]bool, isWithdrawn bool, names ...string) {
		for _, name := range names {
			if isWithdrawn && name != "" {
				set[name] = true
			}
		}
	}
	for _, command := range commands {
		add(withdrawn.nodes, true, command.GetRemoveNode().GetName())
		add(withdrawn.nodes, true, command.GetRemoveNodes().GetNames()...)
		add(withdrawn.nodes, command.GetDrainNode().GetDrained(), command.GetDrainNode().GetName())
		add(withdrawn.nodes, command.GetDrainNodes().GetDrained(), command.GetDrainNodes().GetNames()...)
		add(withdrawn.sites, command.GetDrainSite().GetDrained(), command.GetDrainSite().GetName())
	}
	return withdrawn
}

// CheckOutage refuses a command after which a serving fleet would serve nothing, or the control group would
// tolerate no failure, unless it has AcceptOutage. Commands that are not applied yet count too.
// A fleet in recovery serves nothing, so its commands need no confirmation.
func (c *Coordinator) CheckOutage(command *controlv1.Command) error {
	l := c.leader
	if l == nil || command.GetAcceptOutage() || c.state.IsRecovering() {
		return nil
	}
	unapplied := l.listUnappliedCommands()
	if err := l.checkControlRedundancy(command, unapplied); err != nil {
		return err
	}
	withdrawn := newWithdrawal(command)
	switch {
	case len(withdrawn.nodes)+len(withdrawn.sites) == 0, l.isServingWithout(newWithdrawal(append(unapplied, command)...)):
		return nil
	case len(c.state.ListHolders()) > 0 && l.awaitsFirstReports(l.readClock()):
		return errReportsPending
	case l.isServingWithout(withdrawal{}):
		return RejectionError{errLastCapacity}
	default:
		return nil
	}
}

func (l *leader) listUnappliedCommands() (commands []*controlv1.Command) {
	for _, proposal := range slices.Concat(l.pending, l.queuedCommands) {
		commands = append(commands, proposal.entry.GetCommand())
	}
	return commands
}

// ListRemainingOrigins returns the origins of registry that command leaves, or nil if it removes none or needs no check.
func ListRemainingOrigins(registry *controlv1.Registry, command *controlv1.Command) []core.Member {
	origins := controlapi.ListMembers(registry, core.RoleOrigin)
	if remaining := omitRemovedMembers(origins, command); len(remaining) < len(origins) && !command.GetAcceptOutage() {
		return remaining
	}
	return nil
}

// CheckOriginRemoval is CheckOutage for a command that removes an origin, and leaves none of readyOrigins.
// A registered origin that is not ready may lack a version, and cannot fetch it from a removed one.
func (c *Coordinator) CheckOriginRemoval(command *controlv1.Command, readyOrigins []core.Member) error {
	if c.leader == nil || command.GetAcceptOutage() || c.state.IsRecovering() {
		return nil
	}
	origins := omitRemovedMembers(controlapi.ListMembers(c.getRegistry(), core.RoleOrigin), c.leader.listUnappliedCommands()...)
	remaining := omitRemovedMembers(origins, command)
	if len(remaining) < len(origins) && !slices.ContainsFunc(remaining, func(origin core.Member) bool { return slices.Contains(readyOrigins, origin) }) {
		return RejectionError{errLastOrigin}
	}
	return nil
}

// isServingWithout reports whether some site keeps a running router and a worker with a loaded version.
func (l *leader) isServingWithout(withdrawn withdrawal) bool {
	now := l.readClock()
	isInService := func(member *controlv1.Member) bool { return !member.GetDrained() && !withdrawn.nodes[member.GetName()] }
	isServingRouter := func(router string) bool {
		return isInService(controlapi.FindMember(l.getRegistry(), router)) && l.findRunningView(router, now) != nil
	}
	isServingWorker := func(worker siteWorker) bool {
		return isInService(worker.member) && slices.ContainsFunc(worker.report.GetVersions(), controlapi.IsReady)
	}
	return slices.ContainsFunc(l.state.ListSites(), func(site state.Site) bool {
		return !site.IsDrained && !withdrawn.sites[site.Name] &&
			slices.ContainsFunc(site.Routers, isServingRouter) && slices.ContainsFunc(l.listSiteWorkers(site, now), isServingWorker)
	})
}
