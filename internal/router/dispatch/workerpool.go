package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/spill"
)

const (
	// reportMaxSilence is the silence after which a worker is left out of the site's report.
	reportMaxSilence = 2 * time.Second
	// localReserve is the share of a site's slots that it does not offer to others' new requests.
	// Without it, nearly full sites spill to each other for single free slots, and
	// most of those attempts cost a round trip and are refused.
	localReserve = 0.03
)

// workerPool is the connected workers of this site. scheduler.mutex guards it.
type workerPool struct {
	config  Config
	metrics *metrics
	members []*worker
	// receivedBytes is SiteReport.ReceivedBytes. It never decreases.
	receivedBytes map[string]int64
	// The buffers of chooseWorker.
	candidates     []*worker
	candidateLoads []balance.Worker
}

func (p *workerPool) addWorker(added *worker) { p.members = append(p.members, added) }

func (p *workerPool) removeWorker(removed *worker) {
	p.members = slices.DeleteFunc(p.members, func(listed *worker) bool { return listed == removed })
}

func (p *workerPool) applyStatus(sender *worker, status workerStatus, now time.Time) {
	if len(sender.status.readyDigests) == 0 {
		sender.health = balance.NewHealth(now)
	}
	// A link's first status has bytes that the worker received at an unknown time.
	if sender.status.Status != nil {
		for site, byteCount := range status.GetReceivedBytes() {
			p.receivedBytes[site] += max(byteCount-sender.status.GetReceivedBytes()[site], 0)
		}
	}
	sender.status = status
}

// hasVersion reports whether any worker, full or not, can serve digest.
func (p *workerPool) hasVersion(digest core.Digest) bool {
	return slices.ContainsFunc(p.members, func(listed *worker) bool { return listed.isReady(digest) || listed.isDrainingVersion(digest) })
}

// chooseHealthyWorker returns nil if each is full.
func (p *workerPool) chooseHealthyWorker(request *slotRequest) *upstream {
	return p.chooseWorker(request, func(candidate *worker) bool {
		return candidate.isReady(request.digest) && candidate.isHealthy(request.now)
	})
}

// chooseLastResort returns any worker that can serve request, or nil. areDrainsAssigned means
// that the leader has planned for the loss of the draining workers, and waits for them.
func (p *workerPool) chooseLastResort(request *slotRequest, areDrainsAssigned bool) *upstream {
	isReady := func(candidate *worker) bool { return candidate.isReady(request.digest) }
	// New streams would keep a draining version loaded for as long as the site is full.
	isOnlyChoice := request.purpose == spill.PurposeStart && !areDrainsAssigned && !slices.ContainsFunc(p.members, isReady)
	mayUseDraining := !request.avoidsDraining && (request.purpose == spill.PurposeResumption || isOnlyChoice)
	return p.chooseWorker(request, func(candidate *worker) bool {
		return isReady(candidate) || mayUseDraining && candidate.isDrainingVersion(request.digest)
	})
}

// chooseWorker prefers a free slot to one that it must preempt.
func (p *workerPool) chooseWorker(request *slotRequest, isEligible func(*worker) bool) *upstream {
	if request.purpose == spill.PurposeLowPriority {
		return p.chooseInView(request, viewIdle, func(candidate *worker) bool { return isEligible(candidate) && candidate.supportsPreemption() })
	}
	if chosen := p.chooseInView(request, viewFree, isEligible); chosen != nil {
		return chosen
	}
	return p.chooseInView(request, viewPreemptible, isEligible)
}

func (p *workerPool) chooseInView(request *slotRequest, view slotView, isEligible func(*worker) bool) *upstream {
	p.candidates, p.candidateLoads = p.candidates[:0], p.candidateLoads[:0]
	for _, candidate := range p.members {
		if isEligible(candidate) && request.acceptsUpstream(candidate.upstream) {
			p.candidates = append(p.candidates, candidate)
			p.candidateLoads = append(p.candidateLoads, balance.Worker{
				NameHash:  candidate.nameHash,
				Load:      candidate.getOccupiedSlotCount(view),
				SlotCount: candidate.getSlotCount(),
				Weight:    candidate.health.GetWeight(request.now),
			})
		}
	}
	if p.config.AffinityLoadFactor != 0 {
		if index, ok := balance.ChooseByAffinity(p.candidateLoads, request.affinityKey, p.config.AffinityLoadFactor); ok {
			p.metrics.affinityMatches.Inc()
			return p.candidates[index].upstream
		}
	}
	if index, ok := balance.ChooseByLoad(p.candidateLoads); ok {
		return p.candidates[index].upstream
	}
	return nil
}

// countSpareSlots counts each worker's slots in view for the versions of listDigests, less reservedShare of all slots.
func (p *workerPool) countSpareSlots(now time.Time, view slotView, reservedShare float64, listDigests func(workerStatus) []core.Digest) spill.SpareSlots {
	spare, slotCounts := spill.SpareSlots{}, map[core.Digest]int{}
	for _, listed := range p.members {
		if !listed.isAccepting() {
			continue
		}
		freeSlotCount := max(listed.getSlotCount()-listed.getOccupiedSlotCount(view), 0)
		if !listed.isHealthy(now) {
			freeSlotCount = 0
		}
		for _, digest := range listDigests(listed.status) {
			spare[digest] += int64(freeSlotCount)
			slotCounts[digest] += listed.getSlotCount()
		}
	}
	for digest, slotCount := range slotCounts {
		spare[digest] = max(spare[digest]-int64(reservedShare*float64(slotCount)), 0)
	}
	return spare
}

func (p *workerPool) sampleOffer(now time.Time) spill.Offer {
	listReady := func(status workerStatus) []core.Digest { return status.readyDigests }
	return spill.Offer{
		Start: p.countSpareSlots(now, viewPreemptible, localReserve, listReady),
		Idle:  p.countSpareSlots(now, viewIdle, 0, listReady),
		Resumption: p.countSpareSlots(now, viewPreemptible, 0, func(status workerStatus) []core.Digest {
			return slices.Concat(status.readyDigests, status.drainingDigests)
		}),
	}
}

// ejectSlowWorkers compares only workers of the same version, because versions differ in speed.
func (p *workerPool) ejectSlowWorkers(now time.Time) (ejected []core.NodeName) {
	versionWorkers := map[core.Digest][]*worker{}
	for _, listed := range p.members {
		// A worker that has two versions reports the current one first.
		digest := cmp.Or(cmp.Or(listed.status.readyDigests...), cmp.Or(listed.status.drainingDigests...))
		versionWorkers[digest] = append(versionWorkers[digest], listed)
	}
	for _, workers := range versionWorkers {
		healths := make([]*balance.Health, len(workers))
		for index, listed := range workers {
			listed.moveObservationsTo(&listed.health.Observations)
			healths[index] = &listed.health
		}
		for _, index := range balance.EjectOutliers(now, healths, p.config.EjectionFactor) {
			ejected = append(ejected, workers[index].member.Name)
		}
	}
	return ejected
}

func (p *workerPool) completeReport(report *controlv1.SiteReport, now time.Time) {
	report.ReceivedBytes, report.TokenIntervalMicroseconds = maps.Clone(p.receivedBytes), map[string]uint32{}
	for _, listed := range p.members {
		if listed.status.Status == nil || listed.client.SinceLastReceive() > reportMaxSilence {
			continue
		}
		report.Workers = append(report.Workers, listed.status.GetReport())
		report.ActiveStreams += int64(listed.getLoad())
		if listed.status.GetEngineStalled() {
			report.StalledWorkers = append(report.StalledWorkers, string(listed.member.Name))
		}
		if interval := listed.health.GetTokenInterval(now); interval > 0 {
			report.TokenIntervalMicroseconds[string(listed.member.Name)] = uint32(interval.Microseconds())
		}
		if listed.health.IsEjected(now) {
			report.EjectedWorkers = append(report.EjectedWorkers, string(listed.member.Name))
		}
	}
}
