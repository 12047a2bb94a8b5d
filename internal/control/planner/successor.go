package planner

const (
	// maxDisplacedCount is the streams that may leave their site to free a worker that no version needs yet.
	maxDisplacedCount = 1
	// Such a worker drains once its version occupies at most maxSparseShare of its slots.
	maxSparseShare = 0.25
)

// successor is the version that has all the cohorts, and gets the workers that a pool without cohorts releases.
// Its methods accept nil, which means that there is no such version.
type successor struct {
	pool *pool
	role Role
	// neededShare is neededSlots as a share of all slots.
	neededSlots, neededShare float64
	// The planned slots of the fleet and of each site.
	slots     float64
	siteSlots []float64
}

func (p *pool) newSuccessor() *successor {
	role := Incoming
	if p.Cohorts[Incoming].IsEmpty() {
		role = Outgoing
	}
	if !p.Cohorts[p.role].IsEmpty() || p.role == Incoming || role == Incoming && !p.remaining.IsEmpty() {
		return nil
	}
	// The successor's streams grow as those of the pool end. A worker that starts to drain now adds slots after one reload.
	survivorCount := p.countStreams(p.role) * (1 - p.getTurnover(p.reloadTime+packingLead))
	neededSlots := max(p.margin.getSlotsForOpenStreams(max(p.totalStreams-survivorCount, 0), p.countStreams(role)), p.ColdPrefillSlots/maxPrefillUtilization)
	// Only the slots above the demand shorten a queue.
	neededSlots += p.QueuedCount
	return &successor{
		pool: p, role: role, neededSlots: neededSlots, neededShare: neededSlots / p.sumSlots(matchAll),
		slots: p.sumSlots(matchPlanned(role)), siteSlots: p.sumSlotsBySite(matchPlanned(role)),
	}
}

// canWaitFor reports whether worker should keep its streams until most have ended. Moving them
// repeats their prefill, and a move to another site takes the wide-area links from the next release's transfer.
// During that transfer even an empty worker waits, so that it loads only Incoming, and needs no drain for it.
func (s *successor) canWaitFor(worker *Worker) bool {
	if s == nil {
		return false
	}
	isStaging := s.role == Outgoing && worker.IsSingleResident && s.pool.IsBlocked && !s.pool.ShouldWithdraw && !s.pool.IsHeld
	if s.role == Outgoing && !isStaging && worker.States[Incoming] >= StateVerified {
		return false
	}
	site := worker.SiteIndex
	if s.role == Incoming && s.hasHeadroom(site) && s.pool.countStreams(s.pool.role) > maxSparseShare*s.pool.sumSlots(matchPlanned(s.pool.role)) {
		return true
	}
	shouldWait := isStaging || worker.Slots-s.pool.getFreeSlots(site) > maxDisplacedCount
	return shouldWait && s.slots >= s.neededSlots && s.siteSlots[site] >= s.neededShare*s.pool.siteSlots[site]
}

// hasHeadroom reports whether the fleet and one site have the slots that the successor needs, with the configured slack and without a queue.
func (s *successor) hasHeadroom(siteIndex int) bool {
	slackRatio := 1 + s.pool.SlackShare
	return s.pool.getCurrentDelay().Seconds() <= negligibleDelay && s.slots >= slackRatio*s.neededSlots && s.siteSlots[siteIndex] >= slackRatio*s.neededShare*s.pool.siteSlots[siteIndex]
}

// addWorker counts a worker that the pool has released.
func (s *successor) addWorker(worker *Worker) {
	if s != nil && worker.IsSingleResident && worker.Assignment == s.role {
		s.slots += worker.Slots
		s.siteSlots[worker.SiteIndex] += worker.Slots
	}
}
