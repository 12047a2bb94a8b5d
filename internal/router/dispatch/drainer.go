package dispatch

import (
	"cmp"
	"context"
	"math"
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
	// A reserve covers a margin, the stream's own prefill with a factor, and queuedPromptCount mean prompts of all routers.
	// Too large a reserve costs only a fifth of its coverage in drain time. Too small a one costs a prefill.
	coverageMargin    = 150 * time.Millisecond
	ownPrefillFactor  = 1.25
	queuedPromptCount = 5
	// A worker takes a router's migrations up to a prefill backlog. The first source may queue most of its
	// streams at once. While a source has a stream to start, later ones use only the engines that it leaves idle.
	firstSourceBacklog, migrationBacklog, idleBacklog = 600 * time.Millisecond, 200 * time.Millisecond, 20 * time.Millisecond
	// Once a request has waited for maxPrecededWait, the first source keeps its claim to slots, but gets only the prefill that new requests leave.
	maxPrecededWait = time.Second
	// A prefill above warmUpThreshold runs first without a reserve, if the engines cache it.
	warmUpThreshold = 2 * time.Second
	// minDrainDuration is about what a worker's drain takes anyway. No stream that ends earlier migrates.
	minDrainDuration = 400 * time.Millisecond
)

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
}

// versionDrain is a pass's state of one version.
type versionDrain struct {
	migrationTargets
	// claimedCount is the free slots that earlier streams of the pass need.
	claimedCount int
	// precedingLoad is the streams of the current source and the earlier ones, from all routers.
	precedingLoad int
	// maxBacklog applies to the current source, and nextMaxBacklog to the later ones.
	maxBacklog, nextMaxBacklog time.Duration
	// isBusy is indexed by whether a peer may serve. It means that the scheduler has declined a stream.
	isBusy map[bool]bool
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
			_ = backoff.Sleep(ctx, drainPassInterval)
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
		p.versions[digest] = &versionDrain{migrationTargets: targets, maxBacklog: maxBacklog, nextMaxBacklog: maxBacklog, isBusy: map[bool]bool{}}
	}
	return p.versions[digest]
}

// drainSource begins with the longest streams, so that the shortest may end while they wait.
func (p *drainPass) drainSource(source drainSource) {
	p.precedesQueue = source.precedesQueue
	for _, version := range p.versions {
		version.maxBacklog = version.nextMaxBacklog
	}
	var candidates []drainCandidate
	visitStreams(source.upstream, func(stream *Stream) {
		if !source.includesStream(stream) {
			return
		}
		if stream.attempt.upstream != source.upstream {
			stream.migration.avoidTarget(source.upstream, p.now)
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

// advanceMigration fills the stream's reserve if a slot is left for it, and then starts its target.
func (p *drainPass) advanceMigration(stream *Stream) {
	version, warmed := p.getVersion(stream.getDigest()), stream.migration.getWarmedTarget()
	mayUsePeer := !stream.isFromPeer && warmed == nil && (version.spareSlotCount < 0 || version.localSlotCount == 0 || stream.attempt.upstream.isPeer())
	if warmed == nil {
		isClaimed := false
		if !p.yieldsToQueue(stream) {
			isClaimed = version.claimSlot(mayUsePeer)
		}
		if !isClaimed {
			if sink, isSpilled := stream.response.sink.(*spillSink); isSpilled {
				sink.requestMigration()
			}
			return
		}
	}
	if stream.migration == nil {
		stream.migration = &migration{stream: stream}
	}
	p.hasWaitingStreams = true
	moved, ownDuration := stream.migration, p.estimate.GetDuration(stream.countPrefillBytes())
	isWarmUp := ownDuration > warmUpThreshold && p.estimate.HasPrefixCache() && !moved.hasWarmedUp && version.localSlotCount > 0
	coverage := coverageMargin + p.estimate.TokenInterval + queuedPromptCount*p.estimate.MeanDuration
	switch {
	case isWarmUp:
		coverage, mayUsePeer = 0, false
	case warmed == nil:
		coverage += time.Duration(ownPrefillFactor * float64(ownDuration))
	}
	if mayUsePeer {
		coverage += version.longestRoundTrip
	}
	isReady := moved.fillReserve(coverage, p.now)
	if !isReady || p.startedCount == maxStartsPerPass || warmed == nil && version.isBusy[mayUsePeer] {
		version.nextMaxBacklog = idleBacklog
		return
	}
	target := p.assignTarget(stream, warmed, mayUsePeer)
	if target.upstream == nil {
		// What one stream avoids says nothing about the others.
		version.isBusy[mayUsePeer] = len(moved.listAvoided(p.now)) == 1 && !isLowPriority(stream.request)
		version.nextMaxBacklog = idleBacklog
		return
	}
	p.startedCount++
	moved.startTarget(target, isWarmUp, p.now)
}

func (v *versionDrain) claimSlot(mayUsePeer bool) (isClaimed bool) {
	slotCount := v.localSlotCount
	if mayUsePeer {
		slotCount += v.remoteSlotCount
	}
	if v.claimedCount >= slotCount {
		return false
	}
	v.claimedCount++
	return true
}

func (p *drainPass) assignTarget(stream *Stream, warmed *upstream, mayUsePeer bool) attempt {
	request := stream.newSlotRequest(p.now)
	request.setMigration(mayUsePeer, stream.migration.listAvoided(p.now), p.getVersion(stream.getDigest()).maxBacklog)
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
