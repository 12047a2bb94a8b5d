package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/prefixindex"
	"github.com/gulmora/gulmora/internal/router/spill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

// Prefill limits no plan while fewer than one in measuredBusyDivisor engines, or than minMeasuredBusyCount, have a prompt.
const measuredBusyDivisor, minMeasuredBusyCount = 8, 2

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
	prefill *prefill.Meter
	// members is in order of name.
	members []*worker
	// areDrainsAssigned means that the leader divides the workers between versions, and waits for their drains.
	areDrainsAssigned bool
	unmovable         unmovableShare
	restarts          restartTracker
	// receivedBytes is SiteReport.ReceivedBytes. It never decreases.
	receivedBytes map[string]int64
	prefixes      prefixindex.Index
	// The buffers of chooseWorker.
	matches        prefixindex.Matches
	candidates     []*worker
	candidateLoads []balance.Worker
}

func (p *workerPool) addWorker(added *worker) {
	index, _ := slices.BinarySearchFunc(p.members, added, func(a, b *worker) int { return cmp.Compare(a.member.Name, b.member.Name) })
	p.members, added.cachedBlocks = slices.Insert(p.members, index, added), p.prefixes.AddWorker()
}

func (p *workerPool) removeWorker(removed *worker) {
	p.members = slices.DeleteFunc(p.members, func(listed *worker) bool { return listed == removed })
	removed.cachedBlocks.Close()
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
	p.restarts.applyStatus(sender.member.Name, status, now)
}

// hasVersion reports whether any worker, full or not, can serve digest.
func (p *workerPool) hasVersion(digest core.Digest) bool {
	return slices.ContainsFunc(p.members, func(listed *worker) bool { return listed.isReady(digest) || listed.isDrainingVersion(digest) })
}

func (p *workerPool) chooseHealthyWorker(request *slotRequest) placement {
	if request.purpose == spill.PurposeStart && p.areFreeSlotsClaimed(request.digest, request.now) {
		return placement{isBusy: true}
	}
	mayUseDraining := request.precedesQueue && p.isFirstDrainRunning(request.digest)
	isEligible := func(candidate *worker) bool {
		return (candidate.isReady(request.digest) || mayUseDraining && candidate.isDrainingVersion(request.digest)) && candidate.isHealthy(request.now)
	}
	isOnProbation := func(candidate *worker) bool { return candidate.health.IsOnProbation(request.now) }
	if slices.ContainsFunc(p.members, isOnProbation) {
		if chosen := p.chooseWorker(request, func(candidate *worker) bool { return isEligible(candidate) && !isOnProbation(candidate) }); chosen.upstream != nil {
			return chosen
		}
	}
	return p.chooseWorker(request, isEligible)
}

// chooseLastResort considers every worker that can serve request.
func (p *workerPool) chooseLastResort(request *slotRequest) placement {
	isReady := func(candidate *worker) bool { return candidate.isReady(request.digest) }
	// New streams would keep a draining version loaded for as long as the site is full.
	isOnlyChoice := request.purpose == spill.PurposeStart && !p.areDrainsAssigned && !slices.ContainsFunc(p.members, isReady)
	mayUseDraining := !request.avoidsDraining && (request.purpose == spill.PurposeResumption || isOnlyChoice)
	return p.chooseWorker(request, func(candidate *worker) bool {
		return isReady(candidate) || mayUseDraining && candidate.isDrainingVersion(request.digest)
	})
}

// chooseWorker prefers a free slot and free KV memory to those that it must preempt. During a rollout it ignores low priority,
// which would otherwise keep prefills from idle engines and spread the streams that must be packed.
func (p *workerPool) chooseWorker(request *slotRequest, isEligible func(*worker) bool) placement {
	if request.purpose == spill.PurposeLowPriority {
		return p.chooseIdleWorker(request, isEligible)
	}
	if !p.areDrainsAssigned {
		if chosen := p.chooseInView(request, viewFree, isEligible); chosen.upstream != nil && !chosen.lacksKVMemory {
			return chosen
		}
	}
	return p.chooseInView(request, viewPreemptible, isEligible)
}

func (p *workerPool) chooseInView(request *slotRequest, view slotView, isEligible func(*worker) bool) placement {
	estimate := p.prefill.GetEstimate()
	p.matches = p.prefixes.MatchPrompt(request.digest, request.blockHashes, p.matches)
	p.candidates, p.candidateLoads = p.candidates[:0], p.candidateLoads[:0]
	isBusy := false
	for _, candidate := range p.members {
		if !isEligible(candidate) || !request.acceptsUpstream(candidate.upstream) {
			continue
		}
		load := candidate.describeCandidate(request, p.matches, view, estimate)
		if request.waitsForPrefill && load.Load < load.SlotCount && candidate.shouldPauseStarts(&load, estimate, request.now) {
			load.Load, isBusy = load.SlotCount, true
		}
		p.candidates, p.candidateLoads = append(p.candidates, candidate), append(p.candidateLoads, load)
	}
	pools := balance.SplitPools(len(p.candidates), p.unmovable.getShare())
	choice := balance.Request{PromptHash: request.promptHash, ReferenceDelay: estimate.GetDelay(balance.ReferencePrefillSize), IsUnmovable: request.isUnmovable}
	if request.isMigration {
		return p.chooseMigrationCandidate(pools, choice, request.maxBacklog)
	}
	index, ok := pools.ChooseWorker(p.candidateLoads, choice)
	if !ok {
		return placement{isBusy: isBusy}
	}
	// Only a prompt that starts behind another shows how much they delay each other.
	if request.waitsForPrefill && estimate.MeanDuration > 0 && !estimate.HasMeasuredDelay && p.candidateLoads[index].CachedSize == 0 && !request.isUnmovable {
		index = p.chooseMeasuredCandidate(index)
	}
	p.unmovable.recordRequest(request)
	chosen, load := p.newPlacement(index), &p.candidateLoads[index]
	chosen.lacksKVMemory = load.LacksKVMemory()
	chosen.isSaturated = estimate.GetDelay(load.GetUnjustifiedBacklog()) > saturatedBacklog || chosen.lacksKVMemory
	chosen.onlyIfResumable = request.mayBeUnmovable && index >= pools.UnmovableEnd
	return chosen
}

func (p *workerPool) newPlacement(candidateIndex int) placement {
	chosen := p.candidates[candidateIndex]
	load := chosen.getPromptLoad()
	return placement{upstream: chosen.upstream, cachedSize: p.candidateLoads[candidateIndex].CachedSize, backlogCount: load.BacklogCount, backlogSize: load.BacklogSize, backlogGrewAt: load.backlogGrewAt}
}

// chooseMeasuredCandidate returns the index of a candidate that has one prompt in prefill, or defaultIndex if few have any.
// A large site always uses an idle engine, and the planner takes every prefill for exclusive until its delay is measured.
func (p *workerPool) chooseMeasuredCandidate(defaultIndex int) int {
	index, busyCount := defaultIndex, 0
	for candidateIndex, candidate := range p.candidates {
		promptCount, load := candidate.getPromptLoad().BacklogCount, p.candidateLoads[candidateIndex]
		busyCount += min(promptCount, 1)
		if promptCount == 1 && load.Load < load.SlotCount && load.Weight >= p.candidateLoads[defaultIndex].Weight {
			index = candidateIndex
		}
	}
	if busyCount < max(len(p.candidates)/measuredBusyDivisor, minMeasuredBusyCount) {
		return defaultIndex
	}
	return index
}

// chooseMigrationCandidate packs only during a rollout, in which further drains follow.
func (p *workerPool) chooseMigrationCandidate(pools balance.Pools, request balance.Request, maxBacklog time.Duration) placement {
	index, ok := pools.ChooseForPacking(p.candidateLoads, maxBacklog, request.PromptHash)
	if ok && !p.areDrainsAssigned {
		index, _ = balance.ChooseByCost(p.candidateLoads, request)
	}
	if !ok {
		return placement{}
	}
	return p.newPlacement(index)
}

// countSpareSlots counts each worker's slots in view for the versions of listDigests, less reservedShare of all slots.
func (p *workerPool) countSpareSlots(now time.Time, view slotView, reservedShare float64, countsTokens bool, listDigests func(workerStatus) []core.Digest) spill.SpareSlots {
	spare, slotCounts, estimate := spill.SpareSlots{}, map[core.Digest]int{}, p.prefill.GetEstimate()
	for _, listed := range p.members {
		if !listed.isAccepting() {
			continue
		}
		freeSlotCount := listed.countUsableSlots(view, waitqueue.RankNew)
		if countsTokens {
			freeSlotCount = min(freeSlotCount, max(listed.getSlotCount()-listed.countOccupiedSlots(view, estimate), 0))
		}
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

// sampleOffer keeps no reserve during a rollout, whose plan needs every slot.
func (p *workerPool) sampleOffer(now time.Time) spill.Offer {
	listReady := func(status workerStatus) []core.Digest { return status.readyDigests }
	reservedShare := localReserve
	if p.areDrainsAssigned {
		reservedShare = 0
	}
	offer := spill.Offer{
		Migration:  spill.SpareSlots{},
		Start:      p.countSpareSlots(now, viewPreemptible, reservedShare, true, listReady),
		LastResort: p.countSpareSlots(now, viewPreemptible, reservedShare, false, listReady),
		Idle:       p.countSpareSlots(now, viewIdle, 0, true, listReady),
		Resumption: p.countSpareSlots(now, viewPreemptible, 0, false, func(status workerStatus) []core.Digest {
			return slices.Concat(status.readyDigests, status.drainingDigests)
		}),
	}
	for digest, slotCount := range p.countSpareSlots(now, viewFree, 1.0/headroomDivisor, false, listReady) {
		offer.Idle[digest] = min(offer.Idle[digest], slotCount)
	}
	for digest := range offer.Start {
		claimedCount := int64(p.findLeadingDrain(digest).streamCount)
		offer.Start[digest], offer.LastResort[digest] = max(offer.Start[digest]-claimedCount, 0), max(offer.LastResort[digest]-claimedCount, 0)
		// Other sites' migrations get only what this site's drains do not need.
		slotCount, _ := p.countPeerMigrationSlots(digest, now)
		offer.Migration[digest] = int64(max(min(slotCount, p.countPrefillRoom(digest, getPeerMigrationBacklog(p.areDrainsAssigned), now)), 0))
	}
	return offer
}

// countPrefillRoom returns the mean prompts that the workers of digest can start before each has maxBacklog.
func (p *workerPool) countPrefillRoom(digest core.Digest, maxBacklog time.Duration, now time.Time) (promptCount int) {
	estimate := p.prefill.GetEstimate()
	for _, listed := range p.members {
		if listed.isReady(digest) && listed.isHealthy(now) {
			promptCount += min(listed.countUsableSlots(viewPreemptible, waitqueue.RankNew), listed.countPrefillRoom(maxBacklog, estimate, now))
		}
	}
	return promptCount
}

// countReadySlots returns all slots of the healthy workers that have digest ready.
func (p *workerPool) countReadySlots(digest core.Digest, now time.Time) (slotCount int) {
	for _, listed := range p.members {
		if listed.isReady(digest) && listed.isHealthy(now) {
			slotCount += listed.getSlotCount()
		}
	}
	return slotCount
}

func (p *workerPool) completeReport(report *controlv1.SiteReport, now time.Time) {
	report.ReceivedBytes, report.TokenIntervalMicroseconds = maps.Clone(p.receivedBytes), map[string]uint32{}
	estimate := p.prefill.GetEstimate()
	report.UnmovableStreamCounts, report.PrefillBacklog = map[string]uint32{}, p.prefill.GetMeanBacklog(now)*estimate.DelayShare
	report.CachedPromptShare = estimate.CachedShare
	for _, listed := range p.members {
		if listed.status.Status == nil || listed.client.SinceLastReceive() > reportMaxSilence {
			continue
		}
		report.Workers = append(report.Workers, listed.status.GetReport())
		report.ActiveStreams += int64(listed.getOccupiedSlotCount(viewPreemptible))
		report.KvSlots += int64(listed.countKVSlots(viewPreemptible))
		report.OccupiedSlots += int64(listed.countOccupiedSlots(viewPreemptible, estimate))
		if listed.status.GetEngineStalled() {
			report.StalledWorkers = append(report.StalledWorkers, string(listed.member.Name))
		}
		if interval := listed.health.GetTokenInterval(now); interval > 0 {
			report.TokenIntervalMicroseconds[string(listed.member.Name)] = uint32(interval.Microseconds())
		}
		if listed.unmovableCount > 0 {
			report.UnmovableStreamCounts[string(listed.member.Name)] = uint32(listed.unmovableCount)
		}
		if listed.health.IsEjected(now) {
			report.EjectedWorkers = append(report.EjectedWorkers, string(listed.member.Name))
		}
	}
}
