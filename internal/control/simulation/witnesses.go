package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// maxExtension is the documented length of the longest extension, on its router's clock.
const maxExtension = 10 * time.Second

// restriction is a drain or a removal that has succeeded.
type restriction struct {
	logIndex    uint64
	succeededAt time.Duration
}

func (w *world) findRouter(name core.NodeName) *router {
	return w.routers[slices.IndexFunc(w.routers, func(member *router) bool { return member.Name == name })]
}

func (r *router) sendWitnessCalls() {
	w := r.world
	for _, call := range r.holder.ListWitnessCalls(r.Now()) {
		peer := w.findRouter(call.Recipient.Name)
		w.network.sendMessage(r.machine, peer.machine, func() {
			response := peer.holder.HandleWitnessRequest(peer.Now(), r.Member, call.Request)
			w.network.sendMessage(peer.machine, r.machine, func() { r.handleWitnessResponse(peer, proto.CloneOf(response)) })
			peer.publishLease()
		})
	}
}

func (r *router) handleWitnessResponse(peer *router, response *controlv1.CallWitnessResponse) {
	wasExtended, wasReady := r.isExtended(), r.holder.GetStatus(r.Now()).GetIsVoting()
	r.holder.HandleWitnessResponse(r.Now(), peer.Member, response)
	if !wasReady && r.holder.GetStatus(r.Now()).GetIsVoting() {
		r.world.recordEvent("witness: caught up from peers", "node", r.Name)
	}
	if !wasExtended && r.isExtended() {
		r.world.recordEvent("witness: lease extended", "node", r.Name, "log_index", r.holder.GetDesiredState().GetLogIndex())
	}
	r.world.checker.checkExtension(r)
	r.publishLease()
}

func (r *router) isExtended() bool {
	return r.holder != nil && r.holder.GetLease().IsExtended(r.Now())
}

// toTrueDuration returns the longest time for which duration can last on any clock.
func (w *world) toTrueDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / (1 - w.parameters.coordinator.MaxClockRateError))
}

// checkExtension checks the extension that extended has, if any, against the commands that have succeeded and the limit.
func (c *checker) checkExtension(extended *router) {
	if !extended.isExtended() {
		return
	}
	w, desired := c.world, extended.holder.GetDesiredState()
	length := w.toTrueDuration(min(desired.GetTtlLimit().GetTtl().AsDuration(), maxExtension))
	for _, restricted := range c.restrictions {
		if desired.GetLogIndex() < restricted.logIndex && w.now > restricted.succeededAt+length {
			reportViolation(InvariantExtension, "%s extends state %d, although the command of state %d succeeded at %v", extended.Name, desired.GetLogIndex(), restricted.logIndex, restricted.succeededAt)
		}
	}
	if limit := w.toTrueDuration(w.parameters.coordinator.ExtensionLimit + maxExtension); w.now > c.renewalAnsweredAt+limit {
		reportViolation(InvariantExtension, "%s has an extension, although no renewal was answered since %v", extended.Name, c.renewalAnsweredAt)
	}
}

// recordRestriction requires that command has just succeeded on a leader with replicated.
func (c *checker) recordRestriction(generation uint64, command *controlv1.Command, replicated *state.State) {
	if generation <= c.abandonedGeneration || replicated.IsRecovering() || !command.GetDrainSite().GetDrained() && command.GetRemoveNode() == nil {
		return
	}
	if logIndex := c.restrictionIndexes[generationKey[string]{generation, command.GetIdempotencyKey()}]; logIndex != 0 {
		c.restrictions = append(c.restrictions, restriction{logIndex, c.world.now})
	}
}

// recordFencingEntry requires that entry has just applied to replicated for the first time.
func (c *checker) recordFencingEntry(generation, logIndex uint64, entry *controlv1.Entry, before *controlv1.Fencing, replicated *state.State) {
	w, after := c.world, replicated.GetFencing()
	// Only routers matter for a restriction, and they see one that changes nothing in an earlier state.
	if command := entry.GetCommand(); command != nil && c.restrictedRouters != describeRestrictedRouters(replicated) {
		recordOnce(c.restrictionIndexes, generationKey[string]{generation, command.GetIdempotencyKey()}, logIndex)
	}
	c.restrictedRouters = describeRestrictedRouters(replicated)
	switch {
	case len(after.GetPreviousWitnesses()) > len(before.GetPreviousWitnesses()):
		w.recordEvent("witness: set changing", "witnesses", after.GetWitnesses())
	case len(after.GetPreviousWitnesses()) < len(before.GetPreviousWitnesses()) && len(after.GetWitnesses()) == 0:
		w.recordEvent("witness: set ended")
	case len(after.GetSuspendedSites()) > len(before.GetSuspendedSites()):
		w.recordEvent("witness: site suspended", "sites", after.GetSuspendedSites())
	case entry.GetBlockHolder() != nil && replicated.FindHolder(entry.GetBlockHolder().GetRouter(), entry.GetBlockHolder().GetIncarnation()).GetIsBlocked():
		w.recordEvent("holder blocked", "router", entry.GetBlockHolder().GetRouter())
	default:
		return
	}
	w.triggerFault(chooseOne(w.random, w.controls...).machine, chooseOne(w.random, w.routers...).machine)
}

// describeRestrictedRouters returns the names of the registered routers that are not drained.
func describeRestrictedRouters(replicated *state.State) (names string) {
	registry := replicated.GetDesiredState().GetRegistry()
	for _, member := range registry.GetMembers() {
		if member.GetRole() == string(core.RoleRouter) && !controlapi.IsDrained(registry, member) {
			names += member.GetName() + ","
		}
	}
	return names
}

// drawOutageLength returns the length of a fault that outlasts a lease.
func (w *world) drawOutageLength() time.Duration { return w.drawUniform(5*time.Second, 40*time.Second) }

// cutRoutersFromControls blocks both directions between every control node and the routers that match.
func (w *world) cutRoutersFromControls(length time.Duration, matches func(*machine) bool) {
	isCut := func(first, second *machine) bool {
		return first.Role == core.RoleControl && second.Role == core.RoleRouter && matches(second)
	}
	w.network.blockLinks(length, func(sender, recipient *machine) bool { return isCut(sender, recipient) || isCut(recipient, sender) })
}

func (f fault) loseControlGroup() bool {
	isSkipped := f.drawBoolean(0.5)
	if !isSkipped {
		f.cutRoutersFromControls(f.drawOutageLength(), func(*machine) bool { return true })
	}
	return !isSkipped
}

// cutSiteFromControls leaves the target, or its whole site, with extensions. It may also lose some witnesses, and then learns of no barrier from those.
func (f fault) cutSiteFromControls() bool {
	length, isWholeSite := f.drawOutageLength(), f.drawBoolean(0.6)
	isCut := func(node *machine) bool { return node == f.target || isWholeSite && node.Site == f.target.Site }
	f.cutRoutersFromControls(length, isCut)
	f.runAfter(f.drawUniform(0, length), func() {
		lost := chooseOne(f.random, f.sites...).name
		f.network.blockLinks(f.length, func(sender, recipient *machine) bool {
			return isCut(recipient) && !isCut(sender) && (sender.Site == lost || f.drawBoolean(0.5))
		})
	})
	return true
}

// splitSites separates the routers of a random set of sites from all other nodes. Either side may have the majority of witnesses.
func (f fault) splitSites() bool {
	isSeparated := map[core.SiteName]bool{f.target.Site: true}
	for _, member := range f.sites {
		isSeparated[member.name] = isSeparated[member.name] || f.drawBoolean(0.4)
	}
	getSide := func(node *machine) bool { return node.Role == core.RoleRouter && isSeparated[node.Site] }
	f.network.blockLinks(f.drawOutageLength(), func(sender, recipient *machine) bool { return getSide(sender) != getSide(recipient) })
	return true
}

// moveSharedWitness separates some sites from the control group, and moves the target between both sides. Each move may restart it,
// on any disk. It is then the one witness that a seal and an extension share.
func (f fault) moveSharedWitness() bool {
	if f.now < f.sharedWitnessUntil || f.now > faultDuration/2 {
		return false
	}
	f.sharedWitnessUntil = faultDuration
	isSeparated := map[core.SiteName]bool{}
	for _, index := range f.random.Perm(len(f.sites)) {
		if name := f.sites[index].name; name != f.target.Site && len(isSeparated) < len(f.sites)/2 {
			isSeparated[name] = true
		}
	}
	var move func(isTargetSeparated bool)
	move = func(isTargetSeparated bool) {
		isSeparated[f.target.Site] = isTargetSeparated && f.now < faultDuration
		for _, sender := range f.machines {
			for _, recipient := range f.routers {
				isSenderSeparated := sender.Role == core.RoleRouter && isSeparated[sender.Site]
				isCut := isSenderSeparated != isSeparated[recipient.Site] && f.now < faultDuration
				f.network.links[sender.index][recipient.index].isCut, f.network.links[recipient.index][sender.index].isCut = isCut, isCut
			}
		}
		if f.now >= faultDuration {
			return
		}
		for _, moved := range f.getRouter().site.routers {
			if isRestarted := f.drawBoolean(0.5); isRestarted {
				chooseOne(f.random, fault.crashTarget, fault.replaceRouterDisk)(fault{f.world, moved.machine, 0})
			}
		}
		f.runAfter(f.drawLogUniform(time.Second, 16*time.Second), func() { move(!isTargetSeparated) })
	}
	move(true)
	return true
}

// stopSite keeps the routers of stopped down until isOver, as an operator must who drains it during a recovery. A
// fleet of under three sites never has witnesses, so its routers may keep running.
func (w *world) stopSite(stopped *site, isOver func() bool) {
	if len(w.sites) < 3 {
		return
	}
	for _, member := range stopped.routers {
		member.crashProcess()
		w.waitUntil(convergenceTimeout, isOver, member.endCrash)
	}
}
