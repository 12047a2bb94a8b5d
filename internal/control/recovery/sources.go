package recovery

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
)

// ListRevocationSources returns the registered nodes whose revocations the state may lack, and the routers that answer but have sent no record.
func (c *Collector) ListRevocationSources() []core.Member {
	members := controlapi.ListMembers(c.getRegistry(), core.RoleControl, core.RoleRouter, core.RoleWorker, core.RoleOrigin)
	members = slices.DeleteFunc(members, func(member core.Member) bool { return c.nodes[string(member.Name)].hasRevocations })
	for _, name := range slices.Sorted(maps.Keys(c.runningRouters)) {
		if router := c.runningRouters[name]; !slices.Contains(members, router) {
			members = append(members, router)
		}
	}
	return members
}

// RecordAnswer follows node's answer to a request for its revocations.
func (c *Collector) RecordAnswer(node string) {
	if member := controlapi.DecodeMember(controlapi.FindMember(c.getRegistry(), node)); member.Role == core.RoleRouter && !c.nodes[node].hasRecord {
		c.runningRouters[node] = member
	}
}

// RecordRevocations sets whether the state has every revocation of node.
func (c *Collector) RecordRevocations(node string, areLogged bool) {
	c.editReport(node, func(report *nodeReport) { report.hasRevocations = areLogged })
}

// RecordFailure ends the wait for the revocations of node, unless the recovery needs its epoch record.
func (c *Collector) RecordFailure(node string, cause error) {
	delete(c.runningRouters, node)
	if !c.nodes[node].isUnreachable {
		c.logger.Warn("revocations not collected", "source", node, "error", cause)
	}
	c.editReport(node, func(report *nodeReport) { report.isUnreachable = true })
}

// ListPendingSources returns the nodes that have neither supplied their revocations nor failed to.
func (c *Collector) ListPendingSources() (names []string) {
	for _, member := range c.ListRevocationSources() {
		if report := c.nodes[string(member.Name)]; !report.isUnreachable && !report.hasRevocations {
			names = append(names, string(member.Name))
		}
	}
	return names
}

// FindMissingReports returns the first kind of nodes that the recovery waits for, and a message with one %s for their names. It returns no name once it has every report.
func (c *Collector) FindMissingReports() (names []string, format string) {
	formatRecordWait := func(nodes, command string) string {
		return "waiting for the highest epoch and the revocations of " + nodes + " %s: start them, or run `gulmora node " + command + " NAME` or `gulmora site drain SITE` for those that are lost and stay stopped"
	}
	for _, wait := range []struct {
		listNames func() []string
		format    string
	}{
		{c.listUnreportedRouters, formatRecordWait("routers", "drain")},
		{c.listRunningRouters, "routers %s run but have not reported, so other control nodes may still grant them leases: stop those control nodes, or the routers"},
		{c.ListUnreportedWorkers, formatRecordWait("workers", "drain")},
		{c.listUnreportedControls, formatRecordWait("control nodes", "remove")},
		{c.ListPendingSources, "waiting for the revocations of nodes %s"},
		{c.listUnreportedOrigins, "waiting for the revocations of origins %s: start them, or run `gulmora node remove NAME` for those that are lost"},
	} {
		if names := wait.listNames(); len(names) > 0 {
			return names, wait.format
		}
	}
	return nil, ""
}

func (c *Collector) listUnreportedRouters() []string {
	return slices.DeleteFunc(c.getState().ListUnreportedRouters(), c.groups.isDeferred)
}

// listRunningRouters returns the routers that answer this leader and have not seen the recovery. No drain or removal ends the wait for them.
func (c *Collector) listRunningRouters() []string { return slices.Sorted(maps.Keys(c.runningRouters)) }

// NeedsWorkerRecords reports whether some router may have served an epoch that it
// has not reported: it is lost, or it restarted, perhaps on an erased or restored disk.
func (c *Collector) NeedsWorkerRecords() bool {
	return c.getState().GetRecovery().GetHasRemovedRouter() || slices.ContainsFunc(c.getState().ListSites(), func(site state.Site) bool {
		hasUnknownRouters := len(site.Routers) == 0 && len(site.Workers) > 0
		return hasUnknownRouters || slices.ContainsFunc(site.Routers, func(router string) bool { return !c.nodes[router].hasKeptRunning })
	})
}

// ListUnreportedWorkers omits the ephemeral workers that have left in the lost log.
func (c *Collector) ListUnreportedWorkers() []string {
	if !c.NeedsWorkerRecords() {
		return nil
	}
	return slices.DeleteFunc(c.listUnreportedMembers(core.RoleWorker), func(worker string) bool {
		_, isUnlisted := slices.BinarySearch(c.getState().GetRecovery().GetUnlistedNodes(), worker)
		return isUnlisted && controlapi.FindMember(c.getRegistry(), worker).GetEphemeral()
	})
}

// listUnreportedControls returns the control nodes that missed the override, if every record of an epoch
// that some router served may be lost. A record on disk proves nothing, because it can be an older copy.
func (c *Collector) listUnreportedControls() []string {
	if !c.getState().GetRecovery().GetHasRemovedRouter() && !slices.ContainsFunc(c.getState().ListSites(), func(site state.Site) bool {
		return len(site.Routers) > 0 && !c.hasRunningNode(site)
	}) {
		return nil
	}
	return c.listUnreportedMembers(core.RoleControl)
}

// hasRunningNode reports whether a router or a worker of site has run since before the loss.
func (c *Collector) hasRunningNode(site state.Site) bool {
	hasKeptRunning := func(node string) bool { return c.nodes[node].hasKeptRunning }
	return slices.ContainsFunc(site.Routers, hasKeptRunning) || slices.ContainsFunc(site.Workers, hasKeptRunning)
}

// listUnreportedOrigins returns the origins whose revocations are missing, if every router and worker may have lost its own.
func (c *Collector) listUnreportedOrigins() []string {
	if slices.ContainsFunc(c.getState().ListSites(), c.hasRunningNode) {
		return nil
	}
	return c.listUnreportedMembers(core.RoleOrigin)
}

func (c *Collector) listUnreportedMembers(role core.Role) (names []string) {
	for _, member := range controlapi.ListMembers(c.getRegistry(), role) {
		name := string(member.Name)
		hasReported := c.nodes[name].hasRevocations && (c.nodes[name].hasRecord || role == core.RoleOrigin)
		if member.Name != c.leaderName && !hasReported && !c.getState().IsSettled(name) {
			names = append(names, name)
		}
	}
	return names
}
