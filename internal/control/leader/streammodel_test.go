package leader_test

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	modelQueueTimeout = 20 * time.Second
	// maxDurationRatio limits a stream's duration, relative to the mean: 90 s for meanStreamDuration.
	maxDurationRatio = 8.53
	// migrationDelay is the time from an assignment until routers move the worker's streams.
	migrationDelay = 300 * time.Millisecond
	// maxPrefillBacklog is the queued prefill above which a worker gets no request.
	maxPrefillBacklog = 500 * time.Millisecond
	// migrationPrefillRatio adds the generated tokens to the prompt.
	migrationPrefillRatio = 1.15
	modelPromptTokenCount = 100
	backlogTimeConstant   = 15 * time.Second
)

type modelStream struct {
	siteIndex int
	cohort    core.Cohort
	// clientHash is 0 without a client ID.
	clientHash uint64
	// attempt is nil unless the stream is sampled.
	attempt  *bake.Attempt
	entry    loadmeter.Entry
	isPinned bool
	// queuedAt is the arrival, or the latest restart.
	arrivedAt, queuedAt clock.Instant
	// duration is the time from the first token to the last.
	duration, prefillTime time.Duration
	// instance is nil until the admission, and target unless the stream is migrating.
	instance, target        *modelInstance
	switchesAt, endsAt      clock.Instant
	admittedAt, nextTokenAt clock.Instant
}

func (f *loadedFleet) addArrival() {
	meanInterval := float64(f.meanDuration) / (f.utilization * float64(f.totalSlotCount))
	f.nextArrival = f.nextArrival.Add(time.Duration(min(f.random.ExpFloat64()*meanInterval, float64(time.Hour))))
	stream := &modelStream{siteIndex: f.workers[f.random.IntN(len(f.workers))].siteIndex, arrivedAt: f.now.Boot, queuedAt: f.now.Boot}
	for f.sites[stream.siteIndex].isPartitioned {
		stream.siteIndex = f.random.IntN(len(f.sites))
	}
	if draw := f.random.Float64(); draw >= f.anonymousShare+f.busyClientShare {
		stream.clientHash = core.HashClientID(strconv.FormatUint(f.clients.Uint64(), 10))
		stream.cohort = core.SelectCohort(stream.clientHash)
	} else if draw >= f.anonymousShare {
		stream.clientHash, stream.cohort = 1, 1
	}
	stream.entry = f.meters[stream.siteIndex].OpenStream(stream.cohort, f.now.Wall)
	ratio := math.Exp(f.durationSigma*f.random.NormFloat64() - f.durationSigma*f.durationSigma/2)
	stream.duration = time.Duration(float64(f.meanDuration) * min(ratio, maxDurationRatio))
	stream.isPinned = f.random.Float64() < f.pinnedShare || f.isUnstreamed
	if f.prefillShare > 0 {
		stream.prefillTime = time.Duration(f.random.ExpFloat64() * f.prefillShare * float64(len(f.workers)) * meanInterval)
	}
	f.streams = append(f.streams, stream)
}

// advanceStreams admits the waiting requests in order of arrival.
func (f *loadedFleet) advanceStreams() {
	for siteIndex := range f.prefillBacklogs {
		f.prefillBacklogs[siteIndex] *= 1 - float64(modelInterval)/float64(backlogTimeConstant)
	}
	f.leadingDrains = f.listLeadingDrains()
	fullVersions := map[string]bool{}
	f.streams = slices.DeleteFunc(f.streams, func(stream *modelStream) bool {
		isOpen := f.advanceStream(stream, fullVersions)
		if !isOpen {
			stream.entry.Close()
			f.countEnd(stream)
			stream.instance.addStream(stream, -1)
			stream.target.addStream(stream, -1)
		}
		return !isOpen
	})
}

func (f *loadedFleet) advanceStream(stream *modelStream, fullVersions map[string]bool) (isOpen bool) {
	switch {
	case f.sites[stream.siteIndex].isPartitioned:
		return false
	case stream.instance == nil:
		return f.admitStream(stream, fullVersions)
	case stream.instance.version == f.hungVersion:
		return f.advanceHungStream(stream)
	case stream.target != nil && stream.switchesAt <= f.now.Boot:
		stream.instance.addStream(stream, -1)
		stream.instance, stream.target = stream.target, nil
	}
	if stream.attempt != nil && !f.isUnstreamed && f.now.Boot >= stream.nextTokenAt {
		stream.attempt.ObserveTokens(1)
		stream.nextTokenAt = f.now.Boot.Add(f.getSlowdown(stream.instance.version) * modelInterval)
	}
	return stream.endsAt > f.now.Boot
}

func (f *loadedFleet) getSlowdown(version string) time.Duration {
	if version == f.slowVersion {
		return 5
	}
	return 1
}

// advanceHungStream restarts a request whose worker drains, or whose cohort has left the version.
func (f *loadedFleet) advanceHungStream(stream *modelStream) (isOpen bool) {
	if f.clientTimeout > 0 && f.now.Boot.Sub(stream.arrivedAt) > f.clientTimeout {
		stream.attempt.Cancel()
		return false
	}
	admission, err := f.sites[stream.siteIndex].holder.GetLease().Admit(f.now, stream.cohort)
	if hasLeft := err == nil && string(admission.Version) != f.hungVersion; (hasLeft || stream.instance.drainStart != 0) && f.now.Boot.Sub(stream.admittedAt) > traffic.StallThreshold {
		stream.attempt.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED)
		stream.instance.addStream(stream, -1)
		stream.entry.SetVersion(core.Digest{})
		stream.instance, stream.queuedAt = nil, f.now.Boot
	}
	return true
}

func (f *loadedFleet) countEnd(stream *modelStream) {
	if stream.instance == nil {
		f.trafficMeters[stream.siteIndex].CountRequest(traffic.OutcomeFailed, string(dispatch.CodeNoCapacity))
		return
	}
	stream.attempt.ObserveResponse(modelPromptTokenCount, int(stream.duration/modelInterval))
	stream.attempt.End(controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED)
	f.trafficMeters[stream.siteIndex].CountRequest(traffic.OutcomeServed, "")
}

func (f *loadedFleet) admitStream(stream *modelStream, fullVersions map[string]bool) (isOpen bool) {
	admission, err := f.sites[stream.siteIndex].holder.GetLease().Admit(f.now, stream.cohort)
	if errors.Is(err, lease.ErrPaused) || admission.IsHeld {
		return true
	}
	version := string(admission.Version)
	if !fullVersions[version] {
		stream.instance = f.findFreeInstance(version, stream, false)
	}
	if stream.instance == nil {
		fullVersions[version] = true
		isOpen = f.now.Boot.Sub(stream.queuedAt) < modelQueueTimeout
		if !isOpen {
			f.refusalCount++
		}
		return isOpen
	}
	if admission.Epoch < f.cohortEpochs[stream.cohort] {
		f.t.Fatalf("cohort %d has epoch %d after epoch %d", stream.cohort, admission.Epoch, f.cohortEpochs[stream.cohort])
	}
	f.cohortEpochs[stream.cohort] = admission.Epoch
	stream.entry.SetVersion(admission.Digest)
	stream.instance.addStream(stream, 1)
	if f.samplesAttempts {
		stream.attempt = f.recorders[stream.instance.worker.siteIndex].StartAttempt(admission.Epoch, admission.Digest, stream.clientHash, !f.isUnstreamed)
	}
	worker := stream.instance.worker
	firstTokenAt := worker.addPrefill(f.now.Boot, stream.prefillTime)
	f.prefillBacklogs[worker.siteIndex] += float64(firstTokenAt.Sub(f.now.Boot)) / float64(backlogTimeConstant)
	stream.admittedAt, stream.nextTokenAt = f.now.Boot, firstTokenAt.Add(f.firstTokenDelay)
	stream.endsAt, f.longestDelay = stream.nextTokenAt.Add(f.getSlowdown(version)*stream.duration), max(f.longestDelay, firstTokenAt.Sub(stream.queuedAt))
	return true
}

// startMigrations empties the workers with the fewest streams first. It also resumes the streams of lost workers.
func (f *loadedFleet) startMigrations() {
	var leaving []*modelStream
	for _, stream := range f.streams {
		source := stream.instance
		if source == nil || stream.target != nil || stream.isPinned || source.version == f.hungVersion {
			continue
		}
		if source.drainStart != 0 && f.now.Boot.Sub(source.drainStart) >= migrationDelay || f.sites[source.worker.siteIndex].isPartitioned {
			leaving = append(leaving, stream)
		}
	}
	ranks := f.rankDrainingWorkers()
	slices.SortStableFunc(leaving, func(first, second *modelStream) int {
		return cmp.Compare(ranks[first.instance.worker], ranks[second.instance.worker])
	})
	fullVersions := map[string]bool{}
	for _, stream := range leaving {
		version := stream.instance.version
		if !fullVersions[version] {
			stream.target = f.findFreeInstance(version, stream, true)
		}
		if fullVersions[version] = stream.target == nil; stream.target != nil {
			stream.target.addStream(stream, 1)
			stream.switchesAt = stream.target.worker.addPrefill(f.now.Boot, time.Duration(migrationPrefillRatio*float64(stream.prefillTime)))
			f.migrationCount++
		}
	}
}

// rankDrainingWorkers numbers each site's draining workers, from the one with the fewest streams.
func (f *loadedFleet) rankDrainingWorkers() map[*modelWorker]int {
	draining := slices.DeleteFunc(slices.Clone(f.workers), func(worker *modelWorker) bool {
		return !slices.ContainsFunc(worker.instances, func(instance *modelInstance) bool { return instance.drainStart != 0 })
	})
	slices.SortStableFunc(draining, func(first, second *modelWorker) int { return cmp.Compare(first.streamCount, second.streamCount) })
	ranks, siteCounts := map[*modelWorker]int{}, make([]int, len(f.sites))
	for _, worker := range draining {
		siteCounts[worker.siteIndex]++
		ranks[worker] = siteCounts[worker.siteIndex]
	}
	return ranks
}

// findFreeInstance prefers the stream's site, a short prefill queue and a lightly loaded
// worker. A migration or a pinned stream takes the site's first worker that has a slot instead.
func (f *loadedFleet) findFreeInstance(version string, stream *modelStream, isMigration bool) *modelInstance {
	var best *modelInstance
	lowestCost := math.Inf(1)
	var isClaimed []bool
	if !isMigration {
		isClaimed = f.listClaimedSites(version)
	}
	for _, worker := range f.workers {
		backlog := max(worker.prefillEndsAt.Sub(f.now.Boot), 0)
		cost := backlog.Seconds()
		if !isMigration && !stream.isPinned {
			cost += float64(worker.streamCount) / float64(worker.slotCount)
		}
		if worker.siteIndex != stream.siteIndex {
			cost++
		}
		if cost >= lowestCost || worker.streamCount == worker.slotCount || f.sites[worker.siteIndex].isPartitioned || backlog >= maxPrefillBacklog {
			continue
		}
		if instance := worker.findReadyInstance(version); instance != nil && (isMigration || !isClaimed[worker.siteIndex]) {
			best, lowestCost = instance, cost
		}
	}
	return best
}

func (w *modelWorker) findReadyInstance(version string) *modelInstance {
	if instance := w.findInstance(version); instance != nil && instance.isLoaded && instance.drainStart == 0 {
		return instance
	}
	return nil
}

// listLeadingDrains returns, for each site, the draining instance whose streams precede new requests, or nil.
func (f *loadedFleet) listLeadingDrains() []*modelInstance {
	drains := make([]*modelInstance, len(f.sites))
	for _, worker := range f.workers {
		if len(worker.instances) != 1 || worker.instances[0].drainStart == 0 || worker.pinnedCount > 0 || worker.streamCount == 0 {
			continue
		}
		if leading := drains[worker.siteIndex]; leading == nil || worker.streamCount < leading.streamCount {
			drains[worker.siteIndex] = worker.instances[0]
		}
	}
	return drains
}

// listClaimedSites reports, for each site, whether its leading drain needs all free slots for version.
func (f *loadedFleet) listClaimedSites(version string) []bool {
	isClaimed := make([]bool, len(f.sites))
	for siteIndex, leading := range f.leadingDrains {
		if leading == nil || leading.version != version {
			continue
		}
		freeSlotCount := 0
		for _, worker := range f.workers {
			if worker.siteIndex == siteIndex && worker.findReadyInstance(version) != nil {
				freeSlotCount += worker.slotCount - worker.streamCount
			}
		}
		isClaimed[siteIndex] = freeSlotCount <= leading.streamCount
	}
	return isClaimed
}

// addStream does nothing if i is nil. delta is 1 or -1.
func (i *modelInstance) addStream(stream *modelStream, delta int) {
	if i == nil {
		return
	}
	i.streamCount += delta
	i.worker.streamCount += delta
	if stream.isPinned {
		i.worker.pinnedCount += delta
	}
}

// addPrefill returns when the prefill ends.
func (w *modelWorker) addPrefill(now clock.Instant, duration time.Duration) clock.Instant {
	w.prefillEndsAt = max(w.prefillEndsAt, now).Add(duration)
	return w.prefillEndsAt
}

func (f *loadedFleet) countQueuedStreams(siteIndex int) (streamCount uint32) {
	for _, stream := range f.streams {
		if stream.siteIndex == siteIndex && stream.instance == nil {
			streamCount++
		}
	}
	return streamCount
}
