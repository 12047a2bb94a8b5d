// Package sitelease lets a site's workers end a dead router's grants before they expire. It has no I/O and reads no clock.
//
// A router uses its grants only while a majority of their voters has voted recently. A voter agrees to block
// them only once its vote has expired, and votes for them no more. journal/witness-leases.md has the rules.
package sitelease

import (
	"maps"
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// Duration is how long a vote lasts, from its request.
	Duration = 2 * time.Second
	// recordRetention exceeds the longest TTL that a control node accepts.
	recordRetention = 15 * time.Minute
)

// Voter is one worker process's promises. It stores nothing, and is not safe for concurrent use.
type Voter struct {
	startedAt clock.Instant
	records   map[holderKey]holderRecord
}

type holderKey struct {
	router      string
	incarnation uint64
}

type holderRecord struct {
	promise clock.Instant
	// The voter votes for no grant up to blockedIndex.
	blockedIndex uint64
	updatedAt    clock.Instant
}

// NewVoter requires that no earlier process of the worker runs after now.
func NewVoter(now clock.Reading) *Voter {
	return &Voter{now.Boot, map[holderKey]holderRecord{}}
}

// HandleRequest returns whether the voter agrees. It uses only the boot clock, because a step of the wall clock must not end a promise.
func (v *Voter) HandleRequest(now clock.Reading, request *controlv1.CallVoterRequest) (isAgreed bool) {
	maps.DeleteFunc(v.records, func(_ holderKey, record holderRecord) bool { return now.Boot.Sub(record.updatedAt) > recordRetention })
	key, uptime := holderKey{request.GetRouter(), request.GetIncarnation()}, now.Boot.Sub(v.startedAt)
	record := v.records[key]
	if request.GetIsBlock() {
		// An earlier process may have voted just before this one started.
		if now.Boot < record.promise || uptime < clock.ToUpperBound(Duration, 0) {
			return false
		}
		record.blockedIndex = max(record.blockedIndex, request.GetGrantIndex())
	} else {
		// An earlier process may have blocked a grant that has not expired.
		if request.GetGrantIndex() <= record.blockedIndex || uptime < clock.ToUpperBound(request.GetTtl().AsDuration(), request.GetClockRateRatio()) {
			return false
		}
		record.promise = max(record.promise, now.Boot.Add(clock.ToUpperBound(Duration, request.GetClockRateRatio())))
	}
	record.updatedAt = now.Boot
	v.records[key] = record
	return true
}
