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
	// exceeds maxDamageFactor times its share of the answers. So one that has half of the traffic never is.
	minSenderQuarantineCount = 2
	maxDamageFactor          = 2
	enginesPerQuarantine     = 2

	// Shares need minAnswerCount answers. All counts are halved at maxAnswerCount.
	minAnswerCount, maxAnswerCount = 32, 1 << 20
	answerBucketCount              = 1 << 12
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

// answerCounts estimates each sender's share of one router's answers. A collision can only raise a share.
type answerCounts struct {
	total   uint32
	buckets [answerBucketCount]uint32
}

func (c *answerCounts) addAnswer(receivers senders) {
	for _, sender := range receivers {
		if sender != 0 {
			c.buckets[sender%answerBucketCount]++
		}
	}
	c.total++
	if c.total == maxAnswerCount {
		c.total /= 2
		for index := range c.buckets {
			c.buckets[index] /= 2
		}
	}
}

func (c *answerCounts) getShare(sender uint64) float64 {
	if c.total < minAnswerCount {
		return 1
	}
	return float64(c.buckets[sender%answerBucketCount]) / float64(c.total)
}

// SetWorkerCount sets the size of the fleet, against which lost engines are measured.
func (t *Table) SetWorkerCount(workerCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.workerCount = workerCount
}

func (t *Table) countAnswer(receivers senders) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.answers.addAnswer(receivers)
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
		quarantineCount := 0
		for _, listed := range t.recentQuarantines {
			if slices.Contains(listed.senders, fingerprint) {
				quarantineCount++
			}
		}
		damage := float64(enginesPerQuarantine*quarantineCount) / float64(engineCount)
		if quarantineCount >= minSenderQuarantineCount && damage > maxDamageFactor*t.answers.getShare(candidates[index]) {
			return true
		}
	}
	return false
}
