package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

// localReserve is the share of a site's slots that it does not offer to others.
// Without it, nearly full sites spill to each other for single free slots, and
// most of those attempts cost a round trip and are refused.
const localReserve = 0.03

// spareSlots is what this site offers to other sites, by version.
type spareSlots map[core.Digest]int64

// siteCapacity is this site's offer for new requests, and for resumptions, which
// need no lease and may use a version that is draining.
type siteCapacity struct{ ready, resumable spareSlots }

func (d *Dispatcher) sampleCapacity() siteCapacity {
	var capacity siteCapacity
	if d.isDraining.Load() {
		return capacity
	}
	capacity.resumable = d.sampleSpareSlots(0, func(connected *worker) []core.Digest {
		return slices.Concat(connected.readyDigests, connected.drainingDigests)
	})
	if _, err := d.lease.ListAdmissions(); err == nil {
		capacity.ready = d.sampleSpareSlots(localReserve, func(connected *worker) []core.Digest { return connected.readyDigests })
	}
	return capacity
}

// sampleSpareSlots counts each worker's free slots for the versions of listDigests, less reservedShare of all slots.
func (d *Dispatcher) sampleSpareSlots(reservedShare float64, listDigests func(*worker) []core.Digest) spareSlots {
	now, spare, slotCounts := time.Now(), spareSlots{}, map[core.Digest]int{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, connected := range d.workers {
		freeSlotCount := max(connected.getSlotCount()-connected.getLoad(), 0)
		if !connected.isHealthy(now) {
			freeSlotCount = 0
		}
		for _, digest := range listDigests(connected) {
			if connected.isAccepting() {
				spare[digest] += int64(freeSlotCount)
				slotCounts[digest] += connected.getSlotCount()
			}
		}
	}
	for digest, slotCount := range slotCounts {
		if spare[digest] = max(spare[digest]-int64(reservedShare*float64(slotCount)), 0); d.isSlotAwaitedLocked(digest) {
			spare[digest] = 0
		}
	}
	return spare
}

func (c siteCapacity) encodeMessage(answersProbe bool) *routerv1.Capacity {
	return &routerv1.Capacity{AnswersProbe: answersProbe, Versions: c.ready.encodeVersions(), ResumableVersions: c.resumable.encodeVersions(), ClusterVersion: core.LatestClusterVersion}
}

// isSimilar reports whether both have the same versions, with counts within a factor of 2.
func (s spareSlots) isSimilar(other spareSlots) bool {
	return maps.EqualFunc(s, other, func(a, b int64) bool { return max(a, b) <= 2*min(a, b) })
}

func (s spareSlots) encodeVersions() []*routerv1.VersionCapacity {
	versions := make([]*routerv1.VersionCapacity, 0, len(s))
	for digest, slotCount := range s {
		versions = append(versions, &routerv1.VersionCapacity{Digest: digest[:], SpareSlots: slotCount})
	}
	return versions
}

// announceCapacity tells every peer of a large change since announced, without
// waiting for its next probe. It returns the latest announcement.
func (d *Dispatcher) announceCapacity(announced siteCapacity) siteCapacity {
	capacity := d.sampleCapacity()
	if capacity.ready.isSimilar(announced.ready) && capacity.resumable.isSimilar(announced.resumable) {
		return announced
	}
	message := capacity.encodeMessage(false)
	for _, session := range d.listSessions() {
		session.link.SendState(message)
	}
	return capacity
}
