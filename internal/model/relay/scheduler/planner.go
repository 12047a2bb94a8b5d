package scheduler

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// permanentHolderCount is the number of leading candidates that may keep a relay role
	// after those before them have recovered. No worker then keeps more than two.
	permanentHolderCount = 3
	// searchBatchSize is the number of workers that a stalled origin asks in each stallTimeout.
	searchBatchSize = 16
)

// planInput is everything about this node on which a plan depends.
type planInput struct {
	topology   *topology
	health     Health
	hasYielded bool
	// hasStalled stays true after a stall, which suggests that failures have split the ring.
	hasStalled bool
	// isHelping is true once one stripe is finished and the rest arrives slowly. No node can
	// tell a slow owner from a slow contact, so owners then fetch any stripe from their own contacts.
	isHelping bool
	// searchRound is 0 unless this node is an origin whose download is stalled.
	searchRound int
}

// plan says from which sources a download fetches which stripes.
type plan struct {
	planInput
	// ownedStripes are those that this node fetches for its site.
	ownedStripes StripeMask
	// assignedStripes has an entry for each subscription that the download needs.
	assignedStripes map[*subscription]StripeMask
}

// planner computes a plan from the membership and the health of sources.
type planner struct {
	plan
	self core.NodeName
	now  time.Duration
	// ensureSubscription returns the subscription to a member, and creates it if necessary.
	ensureSubscription func(*core.Member) *subscription
}

func (p *planner) computePlan() plan {
	p.assignedStripes = map[*subscription]StripeMask{}
	for _, chain := range p.topology.listNeighborChains() {
		p.addHealthiestSource(chain, AllStripes)
	}
	for _, worker := range p.topology.listGroupPeers() {
		p.addSource(worker, 0)
	}
	if p.topology.rank < 0 {
		p.planOrigin()
		return p.plan
	}
	p.ownedStripes = p.findOwnedStripes()
	if p.ownedStripes != 0 {
		p.addSources(p.topology.local.origins, p.ownedStripes)
	}
	for stripe, contactLists := range p.topology.contacts {
		for _, contacts := range contactLists {
			if p.ownedStripes.containsStripe(stripe) {
				p.addHealthiestSource(p.orderCandidates(contacts), 1<<stripe)
			}
		}
	}
	return p.plan
}

// planOrigin lets an origin fetch from other sites only the versions that no local
// worker does. Any one worker may have the last copy, so a stalled origin asks all in turn.
func (p *planner) planOrigin() {
	if p.findBestWorkerHealth() == HealthGood && p.searchRound == 0 {
		p.addSources(p.topology.local.origins, AllStripes)
		return
	}
	p.ownedStripes = AllStripes
	p.addSources(p.topology.origins, AllStripes)
	if workers := p.topology.workers; p.searchRound > 0 {
		for offset := range min(searchBatchSize, len(workers)) {
			p.addSource(workers[(p.searchRound*searchBatchSize+offset)%len(workers)], AllStripes)
		}
	}
}

// addSource plans to fetch stripes from member, or only to watch it if there are none.
func (p *planner) addSource(member *core.Member, stripes StripeMask) *subscription {
	sub := p.ensureSubscription(member)
	if sub.peer.distance == distanceLocalWorker && p.hasStalled {
		stripes = AllStripes
	}
	p.assignedStripes[sub] |= stripes
	return sub
}

func (p *planner) addSources(members []*core.Member, stripes StripeMask) {
	for _, member := range members {
		if member.Name != p.self {
			p.addSource(member, stripes)
		}
	}
}

// watchHealth plans to watch member, and returns its health.
func (p *planner) watchHealth(member *core.Member) Health {
	return p.addSource(member, 0).getHealth(p.now)
}

// findOwnedStripes returns the stripes that this worker fetches for its site.
// Workers may disagree for a moment, which costs duplicate bytes or a delay.
func (p *planner) findOwnedStripes() StripeMask {
	if !p.topology.isInRelayGroup() {
		// This chain connects every worker to the owners, whichever workers fail.
		predecessors := slices.Clone(p.topology.local.workers[:p.topology.rank])
		slices.Reverse(predecessors)
		if !p.isPreferredAmong(predecessors) {
			return 0
		}
	}
	if p.findBestWorkerHealth() > p.health {
		return 0
	}
	var owned StripeMask
	for stripe := range StripeCount {
		if p.isPreferredAmong(p.orderCandidates(p.topology.local.listOwners(stripe))) {
			owned |= 1 << stripe
		}
	}
	return owned
}

// findBestWorkerHealth returns the best health among the planned local workers.
func (p *planner) findBestWorkerHealth() Health {
	best := HealthAbsent
	for sub := range p.assignedStripes {
		if sub.peer.distance == distanceLocalWorker {
			best = max(best, sub.getHealth(p.now))
		}
	}
	return best
}

// isPreferredAmong reports whether this node is healthier than all of candidates that come before it.
func (p *planner) isPreferredAmong(candidates []*core.Member) bool {
	for _, worker := range candidates {
		if worker.Name == p.self {
			break
		}
		if health := p.watchHealth(worker); health >= p.health {
			return false
		}
	}
	return true
}

// orderCandidates returns the members of candidates in their current order of
// preference. A backup keeps a role that the workers before it have yielded,
// because a second handover would empty the request pipelines again.
func (p *planner) orderCandidates(candidates candidateList) []*core.Member {
	members := candidates.members
	if !candidates.hasBackups {
		return members
	}
	index := slices.IndexFunc(members[:permanentHolderCount], func(member *core.Member) bool {
		if member.Name == p.self {
			return !p.hasYielded
		}
		return !p.addSource(member, 0).status.HasYielded
	})
	if index <= 0 {
		return members
	}
	return slices.Concat(members[index:index+1], members[:index], members[index+1:])
}

// addHealthiestSource plans to fetch stripes from the first of the healthiest
// members. It watches the ones that it passes over, to notice their recovery.
func (p *planner) addHealthiestSource(members []*core.Member, stripes StripeMask) {
	var best *core.Member
	bestHealth := HealthAbsent
	for _, member := range members {
		if health := p.watchHealth(member); health > bestHealth {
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
