package dispatch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	// migrationsPerPass bounds the prefills that a router starts every upstreamCheckInterval for one worker's streams.
	migrationsPerPass = 32
	// All drains together start migrations for this percentage of the router's streams in one pass, or for the
	// minimum. A rollout drains a quarter of a site at once, and that many prefills would delay every other stream.
	drainPercentPerPass, minDrainMigrationsPerPass = 4, 8
	// remoteMigrationDelay is how long a drain uses only this site's slots. Other sites start to drain the same
	// version at the same time, and until their reports show that, they appear to have room for every stream.
	remoteMigrationDelay = 500 * time.Millisecond
)

// drainer starts the migrations off workers that are draining, stopping or slow.
type drainer struct{ *services }

// drainSource is an upstream whose streams should leave.
type drainSource struct {
	upstream *upstream
	// digests is the versions whose streams should leave, or nil for all.
	digests []core.Digest
	// evictedIDs is the only streams that should leave a peer.
	evictedIDs  []uint64
	streamCount int
	mayUsePeer  bool
	age         time.Duration
}

func (s drainSource) includesStream(stream *Stream) bool {
	if s.upstream.isPeer() {
		return slices.Contains(s.evictedIDs, uint64(stream.attempt.id))
	}
	return s.digests == nil || slices.Contains(s.digests, stream.getDigest())
}

func (d *drainer) run(ctx context.Context) {
	for passes := time.Tick(upstreamCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-passes:
			d.migrateStreams(time.Now())
		}
	}
}

// listSources puts the workers with the fewest streams first. If free slots
// are scarce, they then empty whole workers.
func (d *drainer) listSources(now time.Time) (sources []drainSource) {
	d.scheduler.mutex.Lock()
	defer d.scheduler.mutex.Unlock()
	for _, connected := range d.scheduler.workers.members {
		digests := connected.status.drainingDigests
		if !connected.isAccepting() || connected.health.IsEjected(now) {
			digests = nil
		} else if len(digests) == 0 {
			connected.drainStartedAt = time.Time{}
			continue
		}
		connected.drainStartedAt = cmp.Or(connected.drainStartedAt, now)
		mayUsePeer := digests == nil || now.Sub(connected.drainStartedAt) >= remoteMigrationDelay
		sources = append(sources, drainSource{upstream: connected.upstream, digests: digests, streamCount: connected.getLoad(), mayUsePeer: mayUsePeer, age: now.Sub(connected.drainStartedAt)})
	}
	for _, listed := range d.scheduler.peers.members {
		for _, connected := range listed.path.ListLinks() {
			if evictedIDs := connected.ListEvictedStreams(); len(evictedIDs) > 0 {
				sources = append(sources, drainSource{upstream: connected.Connection, evictedIDs: evictedIDs, streamCount: len(evictedIDs), mayUsePeer: true})
			}
		}
	}
	slices.SortFunc(sources, func(a, b drainSource) int {
		return cmp.Or(cmp.Compare(a.streamCount, b.streamCount), cmp.Compare(a.upstream.member.Name, b.upstream.member.Name))
	})
	return sources
}

func (d *drainer) migrateStreams(now time.Time) {
	type streamClass struct {
		digest                    core.Digest
		mayUsePeer, isLowPriority bool
	}
	lacksSlots := map[streamClass]bool{}
	drainBudget := max(d.streams.countElements()*drainPercentPerPass/100, minDrainMigrationsPerPass)
	desired := d.scheduler.getDesiredState()
	for _, source := range d.listSources(now) {
		visitStreams(source.upstream, func(stream *Stream) {
			if stream.attempt.upstream == source.upstream && slices.Contains(source.digests, stream.getDigest()) {
				if isLowPriority(stream.request) && len(desired.GetAssignments()) > 0 {
					stream.preempt() // The planner has not counted it, and waits for the worker.
					return
				}
				evictIfStuck(stream, source.age, isRolledBack(desired, stream.getDigest()))
			}
		})
		startedCount, limit := 0, migrationsPerPass
		if source.digests != nil {
			limit = min(limit, drainBudget)
		}
		visitStreams(source.upstream, func(stream *Stream) {
			class := streamClass{stream.getDigest(), source.mayUsePeer && !stream.isFromPeer, isLowPriority(stream.request)}
			if startedCount >= limit || !source.includesStream(stream) || !canMigrate(stream, now) {
				return
			}
			var target attempt
			if !lacksSlots[class] {
				target = d.scheduler.assignMigrationSlot(newMigrationRequest(stream, now, class.mayUsePeer))
			}
			lacksSlots[class] = target.upstream == nil
			if target.upstream != nil {
				startedCount++
				startMigration(stream, target)
			} else if sink, isSpilled := stream.response.sink.(*spillSink); isSpilled && source.mayUsePeer {
				sink.requestMigration()
			}
		})
		drainBudget -= startedCount
	}
}
