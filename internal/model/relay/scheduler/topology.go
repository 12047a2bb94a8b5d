package scheduler

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// minLargeSiteWorkerCount is the size from which a site has an owner for each
	// stripe, and enough other workers to take over its relay workers' local uploads.
	minLargeSiteWorkerCount = 48
	// MaxRemoteWorkerCount is how many of another site's first workers, by rank, a worker must know. The rest do not change its topology.
	MaxRemoteWorkerCount = minLargeSiteWorkerCount
	// smallSiteOwnerCount is the number of workers that share the stripes of a smaller site.
	smallSiteOwnerCount = 2
)

// maxChainLength is the number of workers that are tried for one neighbor.
const maxChainLength = 3

// distance classifies sources, the cheapest first.
type distance uint8

const (
	distanceLocalWorker distance = iota
	distanceLocalOrigin
	distanceRemote
	distanceCount
)

func getDistance(self, other *core.Member) distance {
	switch {
	case other.Site != self.Site:
		return distanceRemote
	case other.Role == core.RoleOrigin:
		return distanceLocalOrigin
	default:
		return distanceLocalWorker
	}
}

// site holds the members of a site in rank order. The rank is a hash of the
// name, so that the relay group does not fall on one rack or one restart batch.
type site struct {
	workers []*core.Member
	origins []*core.Member
}

func (s *site) isLarge() bool { return len(s.workers) >= minLargeSiteWorkerCount }

// countOwners returns a power of two, n. Relay role i fetches from other sites the stripes
// whose index is i modulo n, and role n+i serves those stripes to them.
func (s *site) countOwners() int {
	if s.isLarge() {
		return StripeCount
	}
	return smallSiteOwnerCount
}

func (s *site) countRoles() int { return 2 * s.countOwners() }

// getRelayGroup returns the top-ranked workers, which watch each other closely:
// the default worker for each role, and then its backup.
func (s *site) getRelayGroup() []*core.Member {
	return s.workers[:min(2*s.countRoles(), len(s.workers))]
}

// isWorkerWithoutRole reports whether name is a worker of s, and not the default one for a role.
func (s *site) isWorkerWithoutRole(name core.NodeName) bool {
	return slices.IndexFunc(s.workers, func(worker *core.Member) bool { return worker.Name == name }) >= s.countRoles()
}

// listPreference returns the relay group in the order in which its workers take
// over role: the default worker, its backup, the other backups, and only then
// workers that have a role already. Of those, the ones with the same role for
// other stripes are first, which keeps owners and contacts apart.
func (s *site) listPreference(role int) []*core.Member {
	group := s.getRelayGroup()
	if len(group) == 0 {
		return nil
	}
	roleCount := s.countRoles()
	ranks := []int{role % len(group), roleCount + role}
	for offset := range roleCount {
		ranks = append(ranks, roleCount+(role^s.countOwners()^offset))
	}
	for offset := range roleCount {
		ranks = append(ranks, role^offset)
	}
	preference := make([]*core.Member, 0, len(group))
	for _, rank := range ranks {
		if rank < len(group) && !slices.Contains(preference, group[rank]) {
			preference = append(preference, group[rank])
		}
	}
	return preference
}

// candidateList has the members that may perform a role, in order of preference.
type candidateList struct {
	members []*core.Member
	// hasBackups is true if the site has a backup for every role.
	hasBackups bool
}

func (s *site) listCandidates(role int) candidateList {
	return candidateList{members: s.listPreference(role), hasBackups: len(s.workers) >= 2*s.countRoles()}
}

func (s *site) listOwners(stripe int) candidateList {
	return s.listCandidates(stripe % s.countOwners())
}

// listContacts returns, in order of preference, the members from which another
// site fetches stripe: the relay group, the worker that takes over when the
// whole relay group is lost, and the origins.
//
// The first is not the stripe's owner, whose requests and TCP acknowledgements
// would queue behind its own uploads. An owner beside an origin sends neither.
func (s *site) listContacts(stripe int) candidateList {
	role := stripe % s.countOwners()
	if len(s.origins) == 0 {
		role += s.countOwners()
	}
	contacts := s.listCandidates(role)
	if groupSize := len(s.getRelayGroup()); len(s.workers) > groupSize {
		contacts.members = append(contacts.members, s.workers[groupSize])
	}
	for index := range s.origins {
		contacts.members = append(contacts.members, s.origins[(stripe+index)%len(s.origins)])
	}
	return contacts
}

// topology is the part of the membership that one node needs.
type topology struct {
	local site
	// rank is the index of this node in local.workers, or -1 if it is not there.
	rank int
	// contacts[stripe] has one list of contacts for each other site.
	contacts [StripeCount][]candidateList
	// origins and workers cover all sites.
	origins, workers []*core.Member
	// share is the part of a version that the origins beside this node send first.
	share share
}

func newTopology(self *core.Member, members []core.Member) *topology {
	sites := groupBySite(members)
	result := &topology{}
	isSelf := func(member *core.Member) bool { return member.Name == self.Name }
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		result.origins, result.workers = append(result.origins, sites[name].origins...), append(result.workers, sites[name].workers...)
		if name == self.Site {
			result.local = *sites[name]
		}
		for _, sender := range sites[name].splitIntoSenders() {
			if name != self.Site {
				result.addContacts(sender)
			} else if len(sender.workers) > 0 || slices.ContainsFunc(sender.origins, isSelf) {
				result.share.index = result.share.count
			}
			if len(sender.origins) > 0 {
				result.share.count++
			}
		}
	}
	if self.Role == core.RoleOrigin {
		// This mixes the sites in each batch of a search.
		sortByRank(result.workers)
	}
	result.rank = slices.IndexFunc(result.local.workers, isSelf)
	return result
}

// splitIntoSenders returns the parts of s that upload independently. Workers
// relay for all origins of their site; without workers, each origin stands alone.
func (s *site) splitIntoSenders() []*site {
	if len(s.workers) > 0 {
		return []*site{s}
	}
	var senders []*site
	for origins := range slices.Chunk(s.origins, 1) {
		senders = append(senders, &site{origins: origins})
	}
	return senders
}

func (t *topology) addContacts(remote *site) {
	for stripe := range StripeCount {
		t.contacts[stripe] = append(t.contacts[stripe], remote.listContacts(stripe))
	}
}

func (t *topology) isOrigin(name core.NodeName) bool {
	return slices.ContainsFunc(t.origins, func(origin *core.Member) bool { return origin.Name == name })
}

func (t *topology) hasOrigin(name core.SiteName) bool {
	return slices.ContainsFunc(t.origins, func(origin *core.Member) bool { return origin.Site == name })
}

func groupBySite(members []core.Member) map[core.SiteName]*site {
	sites := map[core.SiteName]*site{}
	for index := range members {
		member := &members[index]
		if member.Role != core.RoleWorker && member.Role != core.RoleOrigin {
			continue
		}
		if sites[member.Site] == nil {
			sites[member.Site] = &site{}
		}
		if current := sites[member.Site]; member.Role == core.RoleWorker {
			current.workers = append(current.workers, member)
		} else {
			current.origins = append(current.origins, member)
		}
	}
	for _, current := range sites {
		sortByRank(current.workers)
		sortByRank(current.origins)
	}
	return sites
}

// CompareRank orders the workers of a site. While they are healthy, the first ones own the stripes.
func CompareRank(a, b *core.Member) int { return GetRank(a.Name).Compare(GetRank(b.Name)) }

// Rank is the sort key of CompareRank.
type Rank struct {
	hash uint64
	name core.NodeName
}

// GetRank returns the rank of the node called name.
func GetRank(name core.NodeName) Rank { return Rank{xxhash.Sum64String(string(name)), name} }

// Compare is negative if r precedes other, and 0 only for the same name.
func (r Rank) Compare(other Rank) int {
	if r.hash != other.hash {
		return cmp.Compare(r.hash, other.hash)
	}
	return cmp.Compare(r.name, other.name)
}

// sortByRank hashes each name once, because every node sorts every site at each change of the membership.
func sortByRank(members []*core.Member) {
	type rankedMember struct {
		rank   Rank
		member *core.Member
	}
	ranked := make([]rankedMember, len(members))
	for index, member := range members {
		ranked[index] = rankedMember{GetRank(member.Name), member}
	}
	slices.SortFunc(ranked, func(a, b rankedMember) int { return a.rank.Compare(b.rank) })
	for index := range ranked {
		members[index] = ranked[index].member
	}
}

func (t *topology) isInRelayGroup() bool { return t.rank >= 0 && t.rank < len(t.local.getRelayGroup()) }

// listNeighborChains returns the workers of its own site from which this node
// downloads: the first healthy one of each chain.
//
// The workers form a ring in bit-reversed order of rank, which spaces the owners
// evenly. Chain k steps back along it by 2^k-1. Passing over a failed worker takes
// the source that it no longer uses, so every worker keeps as many subscribers as sources.
func (t *topology) listNeighborChains() [][]*core.Member {
	if t.rank < 0 {
		return slices.Collect(slices.Chunk(t.local.getRelayGroup(), 1))
	}
	ring := make([]int, len(t.local.workers))
	for rank := range ring {
		ring[rank] = rank
	}
	slices.SortFunc(ring, func(a, b int) int { return cmp.Compare(bits.Reverse(uint(a)), bits.Reverse(uint(b))) })
	var chains [][]*core.Member
	for step := 1; step < len(ring); step = 2*step + 1 {
		var chain []*core.Member
		for position := slices.Index(ring, t.rank); len(chain) < maxChainLength; {
			if position = (position - step + len(ring)) % len(ring); ring[position] == t.rank {
				break
			}
			chain = append(chain, t.local.workers[ring[position]])
		}
		chains = append(chains, chain)
	}
	return chains
}

// listGroupPeers returns the rest of the relay group, if this node is in it.
func (t *topology) listGroupPeers() []*core.Member {
	if !t.isInRelayGroup() {
		return nil
	}
	group := t.local.getRelayGroup()
	return slices.Concat(group[:t.rank], group[t.rank+1:])
}

// listStandbyPeers returns the sources to which this node stays connected
// between rollouts: those in its own site and, for each stripe of which it is the default
// owner or the backup, the local origins and the default owners in other sites.
func (t *topology) listStandbyPeers() []*core.Member {
	if t.rank < 0 {
		return nil
	}
	peers := t.listGroupPeers()
	for _, chain := range t.listNeighborChains() {
		peers = append(peers, chain[0])
	}
	if !t.isInRelayGroup() {
		peers = append(peers, t.local.workers[t.rank-1])
	}
	for stripe := range StripeCount {
		position := slices.Index(t.local.listOwners(stripe).members, t.local.workers[t.rank])
		if position != 0 && position != 1 {
			continue
		}
		peers = append(peers, t.local.origins...)
		for _, contacts := range t.contacts[stripe] {
			peers = append(peers, contacts.members[0])
		}
	}
	return peers
}
