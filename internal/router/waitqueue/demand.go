package waitqueue

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Rank is an index of slotClasses. Workers compare the ranks of different routers, so a release must not change them.
type Rank uint8

const (
	// RankLeadingDrain is that of a retry, and of the migrations that precede new requests.
	RankLeadingDrain Rank = firstLowClassIndex - 3
	// RankNew is that of a new request of normal priority.
	RankNew Rank = firstLowClassIndex - 1
	// RankUnclaimed is that of the attempts which get only the slots that no Demand needs.
	RankUnclaimed Rank = firstLowClassIndex
)

// GetRank returns RankUnclaimed for low priority, and for a wait for anything but a slot.
func (k Key) GetRank() Rank {
	if index := slices.Index(slotClasses[:firstLowClassIndex], Key{Reason: k.Reason, Priority: k.Priority}); index >= 0 {
		return Rank(index)
	}
	return RankUnclaimed
}

// IsResumption reports whether the client has begun to receive the response.
func (r Rank) IsResumption() bool { return slotClasses[r].Reason == Resumption }

// Demand is requests above low priority that wait for a slot. Rank and StartedAt are those of the first.
type Demand struct {
	RequestCount int
	Rank         Rank
	StartedAt    time.Time
}

// Merge returns the requests of both d, which may be the zero value, and other.
func (d Demand) Merge(other Demand) Demand {
	requestCount := d.RequestCount + other.RequestCount
	if d.RequestCount == 0 || other.Rank < d.Rank || other.Rank == d.Rank && other.StartedAt.Before(d.StartedAt) {
		d = other
	}
	d.RequestCount = requestCount
	return d
}

// ListDemands returns the Demand of each version that has one.
func (q *Queue[Item]) ListDemands() map[core.Digest]Demand {
	demands := map[core.Digest]Demand{}
	for key, entries := range q.lists {
		if rank := key.GetRank(); rank != RankUnclaimed {
			demands[key.Digest] = demands[key.Digest].Merge(Demand{RequestCount: entries.Len(), Rank: rank, StartedAt: q.findFirstEntry(key).position.StartedAt})
		}
	}
	return demands
}
