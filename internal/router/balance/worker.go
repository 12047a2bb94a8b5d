// Package balance chooses a worker for a request, and finds
// slow workers. It has no I/O and reads no clock.
package balance

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// lightUtilization is the utilization up to which affinity ignores the site's
	// mean, which is too small at low load to be a useful bound.
	lightUtilization = 0.25
	// defaultLoadFactor bounds a pool's utilization if affinity has no higher bound.
	defaultLoadFactor = 1.25
	// backlogTolerance is the difference in prefill backlog that does not affect a choice.
	backlogTolerance = 100 * time.Millisecond
)

// Worker is a candidate for a request.
type Worker struct {
	// NameHash is equal at every router, so that all choose the same worker for
	// a conversation.
	NameHash uint64
	// Load is the worker's open streams, from all routers.
	Load      int
	SlotCount int
	// Weight, in (0, 1], scales the worker's share of requests.
	Weight float64
	// Backlog is the estimated prefill of this router's streams that have no token yet.
	Backlog time.Duration
}

func (w Worker) hasFreeSlot() bool { return w.Load < w.SlotCount }

func (w Worker) getWeightedSlots() float64 { return float64(w.SlotCount) * w.Weight }

// getNextUtilization returns the utilization with one more stream.
func (w Worker) getNextUtilization() float64 { return float64(w.Load+1) / w.getWeightedSlots() }

// ChooseByAffinity returns the index of the worker that rendezvous hashing
// assigns to affinityKey. ok is false if that worker is full, or its utilization
// would exceed loadFactor times the mean. No state is kept for a key, so memory
// does not grow with the number of conversations.
func ChooseByAffinity(workers []Worker, affinityKey uint64, loadFactor float64) (index int, ok bool) {
	var bestScore uint64
	for candidate, worker := range workers {
		if score := mixBits(worker.NameHash ^ affinityKey); score >= bestScore {
			index, bestScore = candidate, score
		}
	}
	if len(workers) == 0 || !workers[index].hasFreeSlot() {
		return 0, false
	}
	return index, workers[index].getNextUtilization() <= getUtilizationLimit(workers, loadFactor)
}

func getUtilizationLimit(workers []Worker, loadFactor float64) float64 {
	var totalLoad, totalSlots float64
	for _, worker := range workers {
		totalLoad += float64(worker.Load + 1)
		totalSlots += worker.getWeightedSlots()
	}
	return max(lightUtilization, loadFactor*totalLoad/totalSlots)
}

// ChooseByLoad returns the index of the less utilized of two random workers
// that have a free slot and about the least backlog. ok is false if every worker is full.
func ChooseByLoad(workers []Worker) (index int, ok bool) {
	leastBacklog := time.Duration(math.MaxInt64)
	for _, worker := range workers {
		if worker.hasFreeSlot() {
			leastBacklog = min(leastBacklog, worker.Backlog)
		}
	}
	var sample [2]int
	freeCount := 0
	for candidate, worker := range workers {
		if !worker.hasFreeSlot() || worker.Backlog-leastBacklog > backlogTolerance {
			continue
		}
		// Reservoir sampling.
		position := freeCount
		freeCount++
		if position >= len(sample) {
			position = rand.IntN(freeCount)
		}
		if position < len(sample) {
			sample[position] = candidate
		}
	}
	if freeCount > 1 && workers[sample[1]].getNextUtilization() < workers[sample[0]].getNextUtilization() {
		return sample[1], true
	}
	return sample[0], freeCount > 0
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
