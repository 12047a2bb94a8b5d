package worker

import (
	"cmp"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// loadHistory is what the worker has learned from its engines: whether they can swap and sleep, and how long their loads take.
type loadHistory struct {
	mutex                                      sync.Mutex
	startDuration, sleepDuration, wakeDuration time.Duration
	// longestSleep is usually a process's first, which allocates the host memory. Its weights had longestSleepBytes.
	longestSleep      time.Duration
	longestSleepBytes int64
	// engines is keyed by the profile's digest.
	engines map[core.Digest]engineRecord
}

type engineRecord struct {
	// noSwapReason is what only a running engine could tell.
	noSwapReason string
	// crashReason is the error of a call for swaps that has broken an engine, or "". No engine gets such a call again.
	crashReason  string
	swapDuration time.Duration
	// noSleepReason is why an engine that should sleep has no fingerprint. No engine is asked for one again.
	noSleepReason string
}

func (h *loadHistory) getRecord(inspection engine.Inspection) engineRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.engines[inspection.Profile.Digest()]
}

func (h *loadHistory) updateRecord(inspection engine.Inspection, change func(*engineRecord)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.engines == nil {
		h.engines = map[core.Digest]engineRecord{}
	}
	record := h.engines[inspection.Profile.Digest()]
	change(&record)
	h.engines[inspection.Profile.Digest()] = record
}

func (h *loadHistory) recordStart(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startDuration = duration
}

func (h *loadHistory) getStartDuration() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.startDuration
}

func (h *loadHistory) recordSleep(duration time.Duration, sizeBytes int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sleepDuration = duration; duration > h.longestSleep {
		h.longestSleep, h.longestSleepBytes = duration, sizeBytes
	}
}

// estimateLongestSleep scales the longest sleep up to weights of sizeBytes. It returns 0 before the first sleep.
func (h *loadHistory) estimateLongestSleep(sizeBytes int64) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Duration(float64(h.longestSleep) * max(float64(sizeBytes)/float64(max(h.longestSleepBytes, 1)), 1))
}

func (h *loadHistory) recordWake(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wakeDuration = max(duration, time.Millisecond)
}

// getSleepDurations returns zeros before the first sleep. Until the first wake it estimates that by the sleep, which copies the same bytes.
func (h *loadHistory) getSleepDurations() (sleepDuration, wakeDuration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.sleepDuration, cmp.Or(h.wakeDuration, h.sleepDuration)
}

// getNoSleepReason returns why no engine of inspection can sleep on this worker, or "".
func (h *loadHistory) getNoSleepReason(inspection engine.Inspection) string {
	return cmp.Or(inspection.NoSleepReason, h.getRecord(inspection).noSleepReason)
}

// getNoSwapReason returns why no engine of inspection can swap on this worker, or "".
func (h *loadHistory) getNoSwapReason(inspection engine.Inspection) string {
	record := h.getRecord(inspection)
	return cmp.Or(inspection.NoSwapReason, record.crashReason, record.noSwapReason)
}

// getSwapProfiles returns the Profile and the FullProfile of a lifecycle.Version.
func (h *loadHistory) getSwapProfiles(inspection engine.Inspection) (profile, fullProfile core.Digest) {
	if h.getNoSwapReason(inspection) != "" {
		return core.Digest{}, core.Digest{}
	}
	return inspection.Profile.Digest(), inspection.Profile.FullDigest()
}
