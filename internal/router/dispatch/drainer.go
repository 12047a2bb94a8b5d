package dispatch

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/waitqueue"
)

const (
	// drainPassInterval applies while any stream waits for a target that has a slot.
	drainPassInterval = 20 * time.Millisecond
	// maxStartsPerPass bounds the burst of migrations to engines whose prefill costs little.
	maxStartsPerPass = 32
	// A site's routers together start migrations at up to startRateFactor times the rate of the targets' prefill.
	// Passes that coincide do not see each other's prompts, so a larger burst exceeds the backlog that the reserves hide.
	startRateFactor = 2
	// A reserve covers a margin, the stream's own prefill with a factor, the target's backlog, and racingPromptCount mean prompts
	// that other routers send it at the same time. Too small a reserve costs a prefill, and delays the drain by more than a second.
	coverageMargin    = 150 * time.Millisecond
	ownPrefillFactor  = 1.25
	racingPromptCount = 8
	// unknownPromptCount mean prompts stand for each migrationBacklog that the router does not know or choose.
	unknownPromptCount = 4
	// A worker takes migrations up to a prefill backlog. The first source may queue most of its
	// streams at once. While a source has a stream to start, later ones use only the engines that it leaves idle.
	firstSourceBacklog, migrationBacklog, idleBacklog = 600 * time.Millisecond, 200 * time.Millisecond, 20 * time.Millisecond
	// Once a request has waited for maxPrecededWait, the first source keeps its claim to slots, but gets only the prefill that new requests leave.
	maxPrecededWait = time.Second
	// A prefill above warmUpThreshold runs first without a reserve, if the engines cache it.
	warmUpThreshold = 2 * time.Second
	// minDrainDuration is about what a worker's drain takes anyway. No stream that ends earlier migrates.
	minDrainDuration = 400 * time.Millisecond
)

// getPeerMigrationBacklog returns the backlog up to which a site takes another's migrations. During a rollout those are of a leading
// drain that is slower than this site's own, so they precede it.
func getPeerMigrationBacklog(areDrainsAssigned bool) time.Duration {
	if areDrainsAssigned {
		return firstSourceBacklog + migrationBacklog
	}
	return migrationBacklog
}

// drainer moves streams off the workers that are draining, stopping or slow. It empties one
// worker after another, as fast as the targets' prefill allows.
type drainer struct{ *services }

// drainPass is the state of one pass over the sources.
type drainPass struct {
	*services
	now      time.Time
	desired  *controlv1.DesiredState
	estimate prefill.Estimate
	versions map[core.Digest]*versionDrain
	// demands has the streams of the leading drains that are left without a target.
	demands map[core.Digest]waitqueue.Demand
	// precedesQueue is that of the current source.
	precedesQueue bool
	// hasWaitingStreams means that the next pass can probably start a target.
	hasWaitingStreams bool
	startedCount      int
	// ownShare is this router's share of the current source's streams.
	ownShare float64
}

// versionDrain is a pass's state of one version.
type versionDrain struct {
	migrationTargets
	// claimedCount is the free slots that earlier streams of the pass need.
	claimedCount int
	// precedingLoad is the streams of the current source and the earlier ones, from all routers.
	precedingLoad int
	// unstartedCount estimates the current source's streams, from all routers, that need a target.
	unstartedCount int
	// maxBacklog applies to the current source, and nextMaxBacklog to the later ones.
	maxBacklog, nextMaxBacklog time.Duration
	// minBacklogs is indexed by whether a peer may serve. The scheduler has declined a stream with each lower limit.
	minBacklogs map[bool]time.Duration
}

// drainCandidate is a stream that can migrate.
type drainCandidate struct {
	streamID streamlink.StreamID
	// timeLeft is until its max_tokens.
	timeLeft time.Duration
}

func (d *drainer) run(ctx context.Context) {
	for timer := time.NewTimer(upstreamCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-d.scheduler.drainsChanged:
		case <-timer.C:
		}
		pass := &drainPass{services: d.services, now: time.Now(), desired: d.scheduler.getDesiredState(), estimate: d.prefill.GetEstimate(), versions: map[core.Digest]*versionDrain{}}
		pass.demands = map[core.Digest]waitqueue.Demand{}
		sources := d.scheduler.listDrainSources(pass.now)
		for _, source := range sources {
			pass.drainSource(source)
		}
		d.scheduler.setDrainDemands(pass.demands)
		if len(sources) > 0 {
			d.scheduler.claimsChanged.Notify()
		}
		timer.Reset(upstreamCheckInterval)
		if pass.hasWaitingStreams {
			// The jitter lets a site's routers see each other's migrations, although one status has woken them all.
			_ = backoff.Sleep(ctx, drainPassInterval/2+rand.N(drainPassInterval))
			timer.Reset(0)
		}
	}
}

func (p *drainPass) getVersion(digest core.Digest) *versionDrain {
	if p.versions[digest] == nil {
		targets, maxBacklog := p.scheduler.surveyMigrationTargets(digest, p.now), firstSourceBacklog
		if targets.longestWait > maxPrecededWait {
			maxBacklog = migrationBacklog
		}
		p.versions[digest] = &versionDrain{migrationTargets: targets, maxBacklog: maxBacklog, nextMaxBacklog: maxBacklog, minBacklogs: map[bool]time.Duration{}}
	}
	return p.versions[digest]
}

// drainSource begins with the longest streams, so that the shortest may end while they wait.
func (p *drainPass) drainSource(source drainSource) {
	p.precedesQueue, p.ownShare = source.precedesQueue, min(float64(source.upstream.CountStreams())/float64(max(source.streamCount, 1)), 1)
	for _, version := range p.versions {
		version.maxBacklog = version.nextMaxBacklog
	}
	var candidates []drainCandidate
	visitStreams(source.upstream, func(stream *Stream) {
		if !source.includesStream(stream) {
			return
		}
		if stream.attempt.upstream != source.upstream {
			if !source.takesFirstDrain {
				stream.migration.avoidTarget(source.upstream, p.now)
			}
			return
		}
		switch {
		case source.digests == nil:
		case isLowPriority(stream.request) && (source.isBlockingLoad || len(p.desired.GetAssignments()) > 0):
			stream.preempt() // The planner has not counted it, and waits for the worker.
		case p.shouldRestart(stream):
			evict(stream)
		default:
			evictIfStuck(stream, source.age, isRolledBack(p.desired, stream.getDigest()))
		}
		if stream.attempt.upstream == source.upstream && canMigrate(stream, p.now) {
			candidates = append(candidates, drainCandidate{stream.attempt.id, estimateTimeLeft(stream)})
		}
	})
	for _, digest := range source.digests {
		version := p.getVersion(digest)
		version.precedingLoad += source.streamCount
		version.unstartedCount = len(candidates) * source.streamCount / max(source.upstream.CountStreams(), 1)
		if source.streamCount > 0 {
			version.nextMaxBacklog = min(version.nextMaxBacklog, migrationBacklog)
		}
	}
	slices.SortStableFunc(candidates, func(a, b drainCandidate) int { return cmp.Compare(b.timeLeft, a.timeLeft) })
	for _, candidate := range candidates {
		visitStream(source.upstream, candidate.streamID, func(stream *Stream) {
			if !canMigrate(stream, p.now) || candidate.timeLeft <= p.estimateDrainDuration(stream) {
				return
			}
			p.advanceMigration(stream)
			if digest := stream.getDigest(); source.precedesQueue && canMigrate(stream, p.now) {
				p.demands[digest] = p.demands[digest].Merge(waitqueue.Demand{RequestCount: 1, Rank: waitqueue.RankLeadingDrain, StartedAt: p.now.Add(-source.age)})
			}
		})
	}
}

// shouldRestart reports whether a rollout waits for a stream without a first token, for which a slot
// is free. It would otherwise finish its prefill only to repeat it on another worker.
func (p *drainPass) shouldRestart(stream *Stream) bool {
	return stream.state == stateStarting && stream.response.phase == phaseEmpty && stream.request.GetIsStreamed() &&
		len(p.desired.GetAssignments()) > 0 && p.getVersion(stream.getDigest()).localSlotCount > 0 && !p.yieldsToQueue(stream)
}

func (p *drainPass) yieldsToQueue(stream *Stream) bool {
	return p.getVersion(stream.getDigest()).isSlotAwaited && !p.precedesQueue
}

func canMigrate(stream *Stream, now time.Time) bool {
	return stream.state == stateStreaming && stream.response.phase == phaseResumable && !stream.isUnmovable() &&
		stream.migration.needsTarget(now) && !stream.trial.IsRunning()
}

func estimateTimeLeft(stream *Stream) time.Duration {
	limit, interval := stream.request.GetMaxTokens(), stream.getMeanTokenInterval()
	if limit <= stream.response.tokenCount || interval == 0 {
		return math.MaxInt64
	}
	return time.Duration(limit-stream.response.tokenCount) * interval
}

// estimateDrainDuration errs low, because the drain then lasts until the streams that it has skipped end.
func (p *drainPass) estimateDrainDuration(stream *Stream) time.Duration {
	version := p.getVersion(stream.getDigest())
	queueDuration := p.estimate.MeanDuration * time.Duration(version.precedingLoad) / time.Duration(2*max(version.workerCount, 1))
	return minDrainDuration + max(queueDuration, p.estimate.GetDuration(stream.countPrefillBytes()))
}

// advanceMigration fills the stream's reserve, and starts a target as soon as a slot is left for it, on a worker whose backlog the reserve hides.
func (p *drainPass) advanceMigration(stream *Stream) {
	version, warmed := p.getVersion(stream.getDigest()), stream.migration.getWarmedTarget()
	mayUsePeer := !stream.isFromPeer && warmed == nil && (version.lacksLocalSlots(p.precedesQueue, p.estimate) || version.localSlotCount == 0 || stream.attempt.upstream.isPeer())
	hasSlot := warmed != nil || !p.yieldsToQueue(stream) && version.claimSlot(mayUsePeer, stream.getRegion())
	if sink, isSpilled := stream.response.sink.(*spillSink); isSpilled && !hasSlot {
		sink.requestMigration()
	}
	// A rollout drains a worker shortly before there is room for its streams, so that each freed slot is used at once.
	if !hasSlot && len(p.desired.GetAssignments()) == 0 {
		return
	}
	if stream.migration == nil {
		stream.migration = &migration{stream: stream}
	}
	p.hasWaitingStreams = true
	moved, ownDuration := stream.migration, p.estimate.GetDuration(stream.countPrefillBytes())
	isWarmUp := ownDuration > warmUpThreshold && p.estimate.HasPrefixCache() && !moved.hasWarmedUp && version.localSlotCount > 0
	// The backlog of a peer's worker is not known, and a warmed target is taken whatever its backlog.
	estimateWait := func(maxBacklog time.Duration) time.Duration {
		return min(maxBacklog, unknownPromptCount*p.estimate.MeanDelay*(maxBacklog/migrationBacklog))
	}
	peerWait := version.longestRoundTrip + estimateWait(getPeerMigrationBacklog(len(p.desired.GetAssignments()) > 0))
	prefillDuration := coverageMargin + p.estimate.FixedDuration + racingPromptCount*p.estimate.MeanDuration
	maxBacklog := version.maxBacklog
	switch {
	case isWarmUp:
		moved.fillReserve(0, 0, p.now)
		mayUsePeer = false
	case warmed != nil:
		maxBacklog = moved.fillReserve(prefillDuration+estimateWait(migrationBacklog), 0, p.now)
	default:
		coveredWait := moved.fillReserve(prefillDuration+time.Duration(ownPrefillFactor*float64(ownDuration)), max(firstSourceBacklog, peerWait), p.now)
		maxBacklog, mayUsePeer = min(maxBacklog, coveredWait), mayUsePeer && coveredWait >= peerWait
	}
	if hasSlot && !p.startMigration(stream, maxBacklog, mayUsePeer, isWarmUp) {
		version.nextMaxBacklog = idleBacklog
	}
}

// startMigration declines a negative maxBacklog.
func (p *drainPass) startMigration(stream *Stream, maxBacklog time.Duration, mayUsePeer, isWarmUp bool) (isStarted bool) {
	version, moved := p.getVersion(stream.getDigest()), stream.migration
	warmed := moved.getWarmedTarget()
	if maxBacklog < 0 || p.startedCount >= p.getStartLimit(version) || warmed == nil && maxBacklog < version.minBacklogs[mayUsePeer] {
		return false
	}
	target := p.assignTarget(stream, warmed, mayUsePeer, maxBacklog)
	if target.upstream == nil {
		// What one stream avoids says nothing about the others.
		if len(moved.listAvoided(p.now)) == 1 && !isLowPriority(stream.request) && (!mayUsePeer || stream.getRegion() == "") {
			version.minBacklogs[mayUsePeer] = maxBacklog + 1
		}
		return false
	}
	p.startedCount++
	moved.startTarget(target, isWarmUp, p.now)
	return true
}

// getStartLimit returns the migrations that this router may start in one pass.
func (p *drainPass) getStartLimit(version *versionDrain) int {
	if p.estimate.MeanDelay == 0 || version.workerCount == 0 {
		return maxStartsPerPass
	}
	siteCount := startRateFactor * float64(version.workerCount) * float64(drainPassInterval) / float64(p.estimate.MeanDelay)
	return int(min(math.Ceil(siteCount*p.ownShare), maxStartsPerPass))
}

// lacksLocalSlots reports whether the streams of the current source may leave the site. A peer's backlog is unknown, and a refusal costs
// a round trip, so the leading drain stays unless it lacks slots, or that takes longer. Later ones wait,
// because they would take prefill from other sites' leading drains.
func (v *versionDrain) lacksLocalSlots(isLeadingDrain bool, estimate prefill.Estimate) bool {
	if v.hasLeadingDrain {
		queueDuration := estimate.MeanDelay * time.Duration(v.unstartedCount) / time.Duration(max(v.workerCount, 1))
		return isLeadingDrain && (v.localSlotCount < v.unstartedCount || queueDuration > v.longestRoundTrip+migrationBacklog)
	}
	return v.spareSlotCount < 0
}

func (v *versionDrain) claimSlot(mayUsePeer bool, region core.RegionName) (isClaimed bool) {
	slotCount := v.localSlotCount
	if mayUsePeer && region != "" {
		slotCount += v.regionalSlotCount
	} else if mayUsePeer {
		slotCount += v.remoteSlotCount
	}
	if v.claimedCount >= slotCount {
		return false
	}
	v.claimedCount++
	return true
}

func (p *drainPass) assignTarget(stream *Stream, warmed *upstream, mayUsePeer bool, maxBacklog time.Duration) attempt {
	request := stream.newSlotRequest(p.now)
	request.setMigration(mayUsePeer, stream.migration.listAvoided(p.now), maxBacklog)
	if request.precedesQueue = p.precedesQueue; p.precedesQueue {
		request.rank = waitqueue.RankLeadingDrain
	}
	if warmed == nil {
		return p.scheduler.assignMigrationSlot(request)
	}
	stream.migration.target.cancel()
	request.prefillByteCount = 0 // The prompt is cached.
	return p.scheduler.reserveSlot(request, warmed)
}
