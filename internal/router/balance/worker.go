// Package balance chooses a worker for a request, and finds
// slow workers. It has no I/O and reads no clock.
package balance

import "math/rand/v2"

// lightUtilization is the utilization up to which affinity ignores the site's
// mean, which is too small at low load to be a useful bound.
const lightUtilization = 0.25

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
	var totalLoad, totalSlots float64
	for candidate, worker := range workers {
		totalLoad += float64(worker.Load + 1)
		totalSlots += worker.getWeightedSlots()
		if score := mixBits(worker.NameHash ^ affinityKey); score >= bestScore {
			index, bestScore = candidate, score
		}
	}
	if len(workers) == 0 || !workers[index].hasFreeSlot() {
		return 0, false
	}
	return index, workers[index].getNextUtilization() <= max(lightUtilization, loadFactor*totalLoad/totalSlots)
}

// ChooseByLoad returns the index of the less utilized of two random workers
// that have a free slot. ok is false if every worker is full.
func ChooseByLoad(workers []Worker) (index int, ok bool) {
	var sample [2]int
	freeCount := 0
	for candidate, worker := range workers {
		if !worker.hasFreeSlot() {
			continue
		}
		// Reservoir sampling.
		position := freeCount
		if freeCount++; position >= len(sample) {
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
