package scheduler

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// localPresumptionPeriod and remotePresumptionPeriod are how long a responsive
	// source that does not yet need a version still counts as healthy.
	localPresumptionPeriod  = 1500 * time.Millisecond
	remotePresumptionPeriod = 4 * time.Second
	// permanentHolderCount is the number of leading candidates that may keep a duty
	// after those before them have recovered. No worker then keeps more than two.
	permanentHolderCount = 3
)

// updateSubscriptions reacts to changes in the health and usability of sources.
func (s *Scheduler) updateSubscriptions(v *version) {
	if v.isStaged && v.isStalled(s.now) && v.fallbackStripes == 0 {
		v.fallbackStripes, v.isPlanStale = AllStripes, true
	}
	isPlanStale := v.isPlanStale || v.plannedHealth != v.getHealth(s.now)
	hasUsabilityChanged := false
	for _, sub := range v.subscriptions {
		isPlanStale = isPlanStale || sub.plannedHealth != sub.getHealth(s.now)
		hasUsabilityChanged = hasUsabilityChanged || sub.wasUsable != sub.isUsable()
	}
	if isPlanStale {
		s.planSubscriptions(v)
	}
	if isPlanStale || hasUsabilityChanged {
		v.rebuildCandidates()
		v.isPlanStale, v.plannedHealth = false, v.getHealth(s.now)
		for _, sub := range v.subscriptions {
			sub.plannedHealth, sub.wasUsable = sub.getHealth(s.now), sub.isUsable()
		}
	}
}

// planner collects the subscriptions that a version needs, with their stripes.
type planner struct {
	scheduler *Scheduler
	version   *version
	stripes   map[*subscription]StripeMask
}

func (s *Scheduler) planSubscriptions(v *version) {
	plan := planner{scheduler: s, version: v, stripes: map[*subscription]StripeMask{}}
	for _, chain := range s.topology.listNeighborChains() {
		plan.addHealthiestSource(chain, AllStripes)
	}
	for _, worker := range s.topology.listGroupPeers() {
		plan.addSource(worker, 0)
	}
	v.ownedStripes = plan.findOwnedStripes()
	for stripe := range StripeCount {
		if v.ownedStripes != 0 && v.isRebalancing {
			plan.addUpstreamSources(s.topology.contacts[stripe], AllStripes)
		} else if v.ownedStripes.containsStripe(stripe) {
			plan.addUpstreamSources(s.topology.contacts[stripe], 1<<stripe)
		}
	}
	s.removeSubscriptions(v, func(sub *subscription) bool {
		_, isPlanned := plan.stripes[sub]
		return !isPlanned
	})
	for _, sub := range v.subscriptions {
		if v.isStaged && plan.stripes[sub] != sub.stripes {
			sub.stripes = plan.stripes[sub]
			s.sendToSource(sub.peer, Subscribe{Version: v.key, Stripes: sub.stripes})
		}
	}
}

// addSource plans to fetch stripes from member, and returns the health of member.
func (p *planner) addSource(member *core.Member, stripes StripeMask) Health {
	return p.addSubscription(member, stripes).getHealth(p.scheduler.now)
}

func (p *planner) addSubscription(member *core.Member, stripes StripeMask) *subscription {
	s := p.scheduler
	source := s.ensurePeer(member)
	_, sub := s.findSubscription(p.version.key, source)
	if sub == nil {
		sub = &subscription{peer: source, presumedHealthyUntil: s.now + localPresumptionPeriod}
		if source.distance == distanceRemote {
			sub.presumedHealthyUntil = s.now + remotePresumptionPeriod
		}
		sub.allocateBlockSets(p.version.blockCount)
		p.version.subscriptions = append(p.version.subscriptions, sub)
		s.sendToSource(source, Subscribe{Version: p.version.key})
	}
	if source.distance == distanceLocalWorker {
		stripes |= p.version.fallbackStripes
	}
	p.stripes[sub] |= stripes
	return sub
}

// findOwnedStripes returns the stripes that this node fetches for its site.
// Workers may disagree for a moment, which costs duplicate bytes or a delay.
func (p *planner) findOwnedStripes() StripeMask {
	topology, now := p.scheduler.topology, p.scheduler.now
	if topology.rank < 0 {
		// An origin fetches from other sites only the versions that no local worker does.
		if p.findBestWorkerHealth() == HealthGood {
			p.addLocalOrigins(AllStripes)
			return 0
		}
		return AllStripes
	}
	health := p.version.getHealth(now)
	if !topology.isInRelayGroup() && p.addPredecessors(health) || p.findBestWorkerHealth() > health {
		return 0
	}
	var owned StripeMask
	for stripe := range StripeCount {
		if p.isFirstInPreference(stripe, health) {
			owned |= 1 << stripe
		}
	}
	return owned
}

// findBestWorkerHealth returns the best health among the planned local workers.
func (p *planner) findBestWorkerHealth() Health {
	best := HealthAbsent
	for sub := range p.stripes {
		if sub.peer.distance == distanceLocalWorker {
			best = max(best, sub.getHealth(p.scheduler.now))
		}
	}
	return best
}

// addPredecessors subscribes to higher-ranked workers, nearest first, until one
// is at least as healthy as health, and reports whether there is one. This chain
// connects every worker to the owners whichever workers fail.
func (p *planner) addPredecessors(health Health) bool {
	topology := p.scheduler.topology
	for _, worker := range slices.Backward(topology.local.workers[:topology.rank]) {
		if p.addSource(worker, 0) >= health {
			return true
		}
	}
	return false
}

func (p *planner) isFirstInPreference(stripe int, health Health) bool {
	for _, worker := range p.orderCandidates(p.scheduler.topology.local.listOwners(stripe)) {
		if worker.Name == p.scheduler.self.Name {
			break
		}
		if p.addSource(worker, 0) >= health {
			return false
		}
	}
	return true
}

// orderCandidates returns the members of candidates in their current order of
// preference. A backup keeps a duty that the workers before it have yielded,
// because a second handover would empty the request pipelines again.
func (p *planner) orderCandidates(candidates candidateList) []*core.Member {
	members := candidates.members
	if !candidates.hasBackups {
		return members
	}
	index := slices.IndexFunc(members[:permanentHolderCount], func(member *core.Member) bool { return !p.hasYielded(member) })
	if index <= 0 {
		return members
	}
	return slices.Concat(members[index:index+1], members[:index], members[index+1:])
}

// hasYielded returns Status.HasYielded of member, and plans to watch it.
func (p *planner) hasYielded(member *core.Member) bool {
	if member.Name == p.scheduler.self.Name {
		return p.version.hasYielded
	}
	return p.addSubscription(member, 0).status.HasYielded
}

func (p *planner) addLocalOrigins(stripes StripeMask) {
	for _, origin := range p.scheduler.topology.local.origins {
		if origin.Name != p.scheduler.self.Name {
			p.addSource(origin, stripes)
		}
	}
}

// addUpstreamSources plans to fetch stripes from the local origins and from one
// member of each list in contactLists.
func (p *planner) addUpstreamSources(contactLists []candidateList, stripes StripeMask) {
	p.addLocalOrigins(stripes)
	for _, contacts := range contactLists {
		p.addHealthiestSource(p.orderCandidates(contacts), stripes)
	}
}

// addHealthiestSource plans to fetch stripes from the first of the healthiest
// members. It watches the ones that it passes over, to notice their recovery.
func (p *planner) addHealthiestSource(members []*core.Member, stripes StripeMask) {
	var best *core.Member
	bestHealth := HealthAbsent
	for _, member := range members {
		if health := p.addSource(member, 0); health > bestHealth {
			best, bestHealth = member, health
		}
		if bestHealth == HealthGood {
			break
		}
	}
	if best != nil {
		p.addSource(best, stripes)
	}
}
