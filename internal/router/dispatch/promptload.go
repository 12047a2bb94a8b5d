package dispatch

import (
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/balance"
	"github.com/gulmora/gulmora/internal/router/prefill"
	"github.com/gulmora/gulmora/internal/router/prefixindex"
)

const (
	// A worker with saturatedBacklog counts as full.
	saturatedBacklog = time.Second
	// maxPrefillPause is the longest time for which a prefill backlog keeps new requests from a worker.
	// The backlog of an engine that hangs never falls, and a bake must see that.
	maxPrefillPause = 2 * time.Second
)

// promptLoad is a worker's latest report, which is zero for cluster version 5.
type promptLoad struct {
	streamlink.PromptLoad
	// backlogGrewAt is the arrival of the latest report in which BacklogCount rose.
	backlogGrewAt time.Time
}

// getOccupiedKVSize returns the part of the usable KV memory that view does not have.
func (l *promptLoad) getOccupiedKVSize(view slotView) int {
	if view == viewPreemptible {
		return max(l.KVUsedSize-l.PreemptibleKVSize, 0)
	}
	return l.KVUsedSize
}

// getKVExcess returns the part of promptSize for which view lacks KV memory. An idle engine is the best for a prompt that fits none.
func (l *promptLoad) getKVExcess(view slotView, promptSize int) int {
	if l.KVSize == 0 {
		return 0
	}
	occupiedSize, usableSize := l.getOccupiedKVSize(view), l.GetUsableKVSize()
	if view == viewIdle {
		usableSize -= usableSize / headroomDivisor
	}
	return min(max(occupiedSize+promptSize-usableSize, 0), occupiedSize)
}

// lockedPromptLoad is safe for concurrent use.
type lockedPromptLoad struct {
	mutex  sync.Mutex
	latest promptLoad
}

func (l *lockedPromptLoad) setLoad(reported streamlink.PromptLoad) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if reported.BacklogCount > l.latest.BacklogCount {
		l.latest.backlogGrewAt = time.Now()
	}
	l.latest.PromptLoad = reported
}

func (l *lockedPromptLoad) getLoad() promptLoad {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latest
}

// HandlePromptLoad implements streamlink.PromptLoadReceiver.
func (r *workerReceiver) HandlePromptLoad(load streamlink.PromptLoad, changes []streamlink.BlockChange) {
	r.worker.promptLoad.setLoad(load)
	r.worker.cachedBlocks.ApplyChanges(changes)
}

// getPromptLoad adds this router's backlog to the report.
func (w *worker) getPromptLoad() promptLoad {
	load := w.promptLoad.getLoad()
	load.BacklogSize, load.BacklogCount = load.BacklogSize+int(w.prefillByteCount.Load()), load.BacklogCount+int(w.prefillCount.Load())
	return load
}

func (w *worker) getBacklog(estimate prefill.Estimate) time.Duration {
	return estimate.GetDelay(w.getPromptLoad().BacklogSize)
}

// countPrefillRoom returns the mean prompts that the worker can start before its backlog exceeds maxBacklog.
func (w *worker) countPrefillRoom(maxBacklog time.Duration, estimate prefill.Estimate, now time.Time) int {
	switch room := maxBacklog - w.getBacklog(estimate); {
	case room >= 0:
		return 1 + int(room/max(estimate.MeanDelay, time.Microsecond))
	case now.Sub(w.assignedAt) > maxPrefillPause:
		return 1
	default:
		return 0
	}
}

// shouldPauseStarts reports whether a request that can wait at the router should not join the backlog of the worker, which load describes.
// Until the delay between prompts is measured, it may follow one.
func (w *worker) shouldPauseStarts(load *balance.Worker, estimate prefill.Estimate, now time.Time) bool {
	return estimate.GetDelay(load.GetUnjustifiedBacklog()) > balance.MaxStartBacklog && now.Sub(w.assignedAt) <= maxPrefillPause &&
		(estimate.HasMeasuredDelay || w.getPromptLoad().BacklogCount > 1)
}

// convertToSlots rounds down, and returns at most all slots.
func (w *worker) convertToSlots(share float64) int {
	return int(min(share, 1) * float64(w.getSlotCount()))
}

// countKVSlots returns the slots in view that the worker's streams occupy, or their share of its KV memory if that is more.
func (w *worker) countKVSlots(view slotView) int {
	load := w.promptLoad.getLoad()
	if load.KVSize == 0 {
		return w.getOccupiedSlotCount(view)
	}
	return max(w.getOccupiedSlotCount(view), w.convertToSlots(float64(load.getOccupiedKVSize(view))/float64(max(load.GetUsableKVSize(), 1))))
}

// countOccupiedSlots is countKVSlots, or the worker's share of saturatedBacklog if that is more.
func (w *worker) countOccupiedSlots(view slotView, estimate prefill.Estimate) int {
	return max(w.countKVSlots(view), w.convertToSlots(w.getViewShare(view)*w.getBacklog(estimate).Seconds()/saturatedBacklog.Seconds()))
}

// getViewShare assumes that the streams of low priority are as long as the others.
func (w *worker) getViewShare(view slotView) float64 {
	return min(float64(w.getOccupiedSlotCount(view))/float64(max(w.getLoad(), 1)), 1)
}

func (w *worker) describeCandidate(request *slotRequest, matches prefixindex.Matches, view slotView, estimate prefill.Estimate) balance.Worker {
	load := w.getPromptLoad()
	candidate := balance.Worker{
		NameHash: w.nameHash, Load: w.getOccupiedSlotCount(view), SlotCount: w.getSlotCount(), Weight: w.health.GetWeight(request.now),
		BacklogSize: load.BacklogSize, Backlog: estimate.GetDelay(load.BacklogSize), ContextSize: load.ContextSize,
		CachedSize: matches.CountBlocks(w.cachedBlocks) * openaiwire.PromptBlockSize, KVExcess: load.getKVExcess(view, request.promptSize),
	}
	if !w.hasCredit(request) {
		candidate.Load = max(candidate.Load, candidate.SlotCount)
	}
	return candidate
}
