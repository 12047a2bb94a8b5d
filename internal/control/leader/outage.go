package leader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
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

// CheckOutage refuses a command after which a serving fleet, or one of two serving versions, would serve nothing, or the control group would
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
	if withdrawn := newWithdrawal(command); len(withdrawn.nodes)+len(withdrawn.sites) == 0 {
		return nil
	}
	withdrawn, desired := newWithdrawal(append(unapplied, command)...), c.state.GetDesiredState()
	if err := l.checkLastWorker(withdrawn, nil); err != nil || desired.GetCurrent() == nil {
		return err
	}
	err := l.checkLastWorker(withdrawn, desired.GetCurrent())
	for _, group := range controlapi.ListLaggingGroups(desired) {
		err = cmp.Or(err, l.checkLastWorker(withdrawn, group.GetVersion()))
	}
	return err
}

// checkLastWorker returns an error if withdrawn has the last workers that serve version, or any version if that is nil.
func (l *leader) checkLastWorker(withdrawn withdrawal, version *controlv1.Version) error {
	switch {
	case l.isServingWithout(withdrawn, version, ""):
		return l.checkRegionalOutage(withdrawn, version)
	case len(l.state.ListHolders()) > 0 && l.awaitsFirstReports(l.readClock()):
		return errReportsPending
	case !l.isServingWithout(withdrawal{}, version, ""):
		return nil
	case version == nil:
		return RejectionError{errLastCapacity}
	default:
		return RejectionError{fmt.Errorf("this would take the last worker that serves %s out of service, and that version's clients would be refused until another has loaded it: "+
			"wait until `gulmora node list` shows another worker with it, or repeat the command with --accept-outage to confirm", version.GetName())}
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

// isServingWithout reports whether some site that region permits keeps a running router and a worker that has version loaded, or any version if that is nil.
func (l *leader) isServingWithout(withdrawn withdrawal, version *controlv1.Version, region core.RegionName) bool {
	now := l.readClock()
	isInService := func(member *controlv1.Member) bool { return !member.GetDrained() && !withdrawn.nodes[member.GetName()] }
	isServingRouter := func(router string) bool {
		return isInService(controlapi.FindMember(l.getRegistry(), router)) && l.findRunningView(router, now) != nil
	}
	isServingWorker := func(worker siteWorker) bool {
		return isInService(worker.member) && slices.ContainsFunc(worker.report.GetVersions(), func(loaded *controlv1.WorkerVersion) bool {
			return controlapi.IsReady(loaded) && (version == nil || bytes.Equal(loaded.GetDigest(), version.GetDigest()))
		})
	}
	return slices.ContainsFunc(l.state.ListSites(), func(site state.Site) bool {
		return !site.IsDrained && !withdrawn.sites[site.Name] && region.Permits(site.Regions.GetRegion()) &&
			slices.ContainsFunc(site.Routers, isServingRouter) && slices.ContainsFunc(l.listSiteWorkers(site, now), isServingWorker)
	})
}
