// Package balance chooses a worker for a request, and finds
// slow workers. It has no I/O and reads no clock.
package balance

import (
	"math"
	"time"
)

// A worker's cost for a request is in bytes of prefill at ReferencePrefillSize a second. journal/prefix-index.md has what each weight gains.
const (
	// ReferencePrefillSize is what eight current GPUs prefill in a second for a model of 70B parameters.
	ReferencePrefillSize = 100_000
	// prefillWeight applies to the request's own prefill, which also delays the worker's other requests, and to the part that exceeds the free KV memory.
	prefillWeight = 4
	// Each contextDivisor bytes of the open streams cost 1, because every decode step reads them.
	contextDivisor = 20
	// The streams of a full worker cost fullWorkerCost, but each at most maxStreamCost.
	fullWorkerCost, maxStreamCost = 128 << 10, 2 << 10
	// Loads within loadTolerance of the least count as equal. Routers would otherwise all choose one worker until its next report.
	loadTolerance = 8 << 10
)

// Worker is a candidate for a request. Sizes are in bytes of prompts, and include the requests of all routers.
type Worker struct {
	// NameHash is equal at every router, so that all break a tie in the same way.
	NameHash uint64
	// Load is the open streams.
	Load      int
	SlotCount int
	// Weight, in (0, 1], scales the worker's share of requests.
	Weight float64
	// BacklogSize is the uncached prompts that have no token yet, and Backlog the time for which they delay another.
	BacklogSize int
	Backlog     time.Duration
	ContextSize int
	// CachedSize is the part of the request's prompt that the worker has, and KVExcess the part for which it lacks KV memory.
	CachedSize, KVExcess int
}

func (w *Worker) hasFreeSlot() bool { return w.Load < w.SlotCount }

func (w *Worker) getWeightedSlots() float64 { return float64(w.SlotCount) * w.Weight }

// getNextUtilization returns the utilization with one more stream.
func (w *Worker) getNextUtilization() float64 { return float64(w.Load+1) / w.getWeightedSlots() }

// GetUnjustifiedBacklog returns the part of BacklogSize for which an idle worker without a cache would be cheaper.
func (w *Worker) GetUnjustifiedBacklog() int { return max(w.BacklogSize-prefillWeight*w.CachedSize, 0) }

// LacksKVMemory reports whether an idle worker without a cache would be cheaper because of KVExcess.
func (w *Worker) LacksKVMemory() bool { return w.KVExcess > w.CachedSize }

// Request is what the choice of a worker depends on, beside the candidates.
type Request struct {
	PromptHash uint64
	// ReferenceDelay is the time for which a prefill of ReferencePrefillSize delays others. Above 1 s, it raises the cost of each byte.
	ReferenceDelay time.Duration
	IsUnmovable    bool
}

// ChooseByCost returns the index of the cheapest worker that has a free slot. ok is false if there is none. Rendezvous
// hashing of the prompt breaks ties, so the copies of a request that crashes engines reach few of them.
func ChooseByCost(workers []Worker, request Request) (index int, ok bool) {
	maxSlotCount := 0
	for candidate := range workers {
		maxSlotCount = max(maxSlotCount, workers[candidate].SlotCount)
	}
	fullCost, byteCost := float64(min(fullWorkerCost, maxStreamCost*maxSlotCount)), max(request.ReferenceDelay.Seconds(), 1)
	getLoadCost := func(worker *Worker) float64 {
		return byteCost*float64(worker.BacklogSize+worker.ContextSize/contextDivisor) + fullCost*worker.getNextUtilization()
	}
	leastLoadCost := math.Inf(1)
	for candidate := range workers {
		if worker := &workers[candidate]; worker.hasFreeSlot() {
			leastLoadCost = min(leastLoadCost, getLoadCost(worker))
		}
	}
	leastCost, bestScore := math.Inf(1), uint64(0)
	for candidate := range workers {
		worker := &workers[candidate]
		if !worker.hasFreeSlot() {
			continue
		}
		cost := max(getLoadCost(worker), leastLoadCost+loadTolerance) + prefillWeight*byteCost*float64(worker.KVExcess-worker.CachedSize)
		if cost > leastCost {
			continue
		}
		if score := mixBits(worker.NameHash ^ request.PromptHash); cost < leastCost || score > bestScore {
			index, ok, leastCost, bestScore = candidate, true, cost, score
		}
	}
	return index, ok
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
