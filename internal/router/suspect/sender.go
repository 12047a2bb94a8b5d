package suspect

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// SenderWindow is how long a quarantine counts against the senders of its body. It exceeds an engine's start.
	SenderWindow = 10 * time.Minute
	// A sender is refused from minSenderQuarantineCount bodies on, if its share of the lost engines
	// exceeds maxDamageFactor times its share of the requests. So one that has half of the traffic never is.
	minSenderQuarantineCount = 2
	maxDamageFactor          = 2
	enginesPerQuarantine     = 2

	// Shares need minRequestCount requests. All counts are halved after each countHalfLife.
	minRequestCount    = 16
	countHalfLife      = 10 * time.Second
	requestBucketCount = 1 << 12
)

// senders is the hash of a request's API key, and that of its client ID on this key, or 0 without an ID.
type senders [2]uint64

func newSenders(request *workerv1.Request) senders {
	if request.GetClientHash() == 0 {
		return senders{request.GetKeyHash()}
	}
	return senders{request.GetKeyHash(), request.GetKeyHash() ^ request.GetClientHash()}
}

// listFingerprints identifies the senders to one version.
func (s senders) listFingerprints(digest core.Digest) (fingerprints []uint64) {
	for _, sender := range s {
		if sender != 0 {
			fingerprints = append(fingerprints, core.RequestHash(sender).GetFingerprint(digest))
		}
	}
	return fingerprints
}

// requestCounts estimates each sender's share of one router's recent requests. Refused ones count too, so that
// a sender that has become the main one is served. A collision can only raise a share.
type requestCounts struct {
	halvedAt time.Time
	total    uint32
	buckets  [requestBucketCount]uint32
}

func (c *requestCounts) addRequest(added senders, now time.Time) {
	if halvingCount := now.Sub(c.halvedAt) / countHalfLife; halvingCount > 0 {
		c.total, c.halvedAt = c.total>>halvingCount, now
		for index := range c.buckets {
			c.buckets[index] >>= halvingCount
		}
	}
	for _, sender := range added {
		if sender != 0 {
			c.buckets[sender%requestBucketCount]++
		}
	}
	c.total++
}

func (c *requestCounts) getShare(sender uint64) float64 {
	if c.total < minRequestCount {
		return 1
	}
	return float64(c.buckets[sender%requestBucketCount]) / float64(c.total)
}

// SetWorkerCount sets the size of the fleet, against which lost engines are measured.
func (t *Table) SetWorkerCount(workerCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.workerCount = workerCount
}

func (t *Table) countRequest(added senders, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requests.addRequest(added, now)
}

// isSenderRefused reports whether one of candidates has recently cost the version with digest too many engines.
func (t *Table) isSenderRefused(candidates senders, digest core.Digest, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recentQuarantines = slices.DeleteFunc(t.recentQuarantines, func(listed *record) bool {
		return !listed.isQuarantined() || listed.getExpiry().Sub(now) < RecordLifetime-SenderWindow
	})
	if len(t.recentQuarantines) < minSenderQuarantineCount {
		return false
	}
	engineCount := max(t.workerCount, enginesPerQuarantine*len(t.recentQuarantines))
	for index, fingerprint := range candidates.listFingerprints(digest) {
		quarantineCount := t.countQuarantinesLocked(fingerprint)
		damage := float64(enginesPerQuarantine*quarantineCount) / float64(engineCount)
		if quarantineCount >= minSenderQuarantineCount && damage > maxDamageFactor*t.requests.getShare(candidates[index]) {
			return true
		}
	}
	return false
}

// countQuarantinesLocked counts only one body of each client ID against its key, so that one user cannot get the key refused.
func (t *Table) countQuarantinesLocked(sender uint64) (quarantineCount int) {
	var clients []uint64
	for _, listed := range t.recentQuarantines {
		switch index := slices.Index(listed.senders, sender); {
		case index < 0:
		case index == len(listed.senders)-1:
			quarantineCount++
		case !slices.Contains(clients, listed.senders[index+1]):
			clients = append(clients, listed.senders[index+1])
		}
	}
	return quarantineCount + len(clients)
}
