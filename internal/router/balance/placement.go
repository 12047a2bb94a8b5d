package balance

import (
	"math"
	"slices"
	"time"
)

const (
	// Above maxSeparatedShare of unmovable streams, too few workers could be kept free of them.
	maxSeparatedShare = 0.8
	// MaxStartBacklog is the prefill backlog above which a new request is better served by another worker.
	MaxStartBacklog = 300 * time.Millisecond
	// maxIdleBacklog is the prefill backlog up to which packing treats an engine as idle.
	maxIdleBacklog = 50 * time.Millisecond
	// A pool overflows above poolLoadFactor times the site's utilization, but not below lightUtilization, where the mean is no useful bound.
	poolLoadFactor, lightUtilization = 1.25, 0.25
	// A request leaves its pool for a worker that has minPoolExitGain more bytes of its prompt.
	minPoolExitGain = 16 << 10
)

// Pools divides a site's workers, in order of name, by whether their streams can migrate. The
// control leader drains the last names first, and a stream that cannot migrate delays its worker's drain.
// A worker may be in both pools.
type Pools struct {
	// UnmovableEnd and MovableStart are indexes.
	UnmovableEnd, MovableStart int
}

// SplitPools gives unmovableShare of workerCount workers to the streams that cannot migrate.
func SplitPools(workerCount int, unmovableShare float64) Pools {
	if unmovableShare > maxSeparatedShare {
		return Pools{UnmovableEnd: workerCount}
	}
	boundary := unmovableShare * float64(workerCount)
	return Pools{UnmovableEnd: min(max(int(math.Ceil(boundary)), 1), workerCount), MovableStart: int(boundary)}
}

// ChooseWorker is ChooseByCost, but prefers the request's pool as long as that costs no latency.
func (p Pools) ChooseWorker(workers []Worker, request Request) (index int, ok bool) {
	start, end := p.MovableStart, len(workers)
	if request.IsUnmovable {
		start, end = 0, p.UnmovableEnd
	}
	cheapest, ok := ChooseByCost(workers, request)
	if !ok || end-start == len(workers) {
		return cheapest, ok
	}
	maxUtilization := getUtilizationLimit(workers)
	isAcceptable := func(worker Worker) bool {
		return worker.hasFreeSlot() && worker.getNextUtilization() <= maxUtilization && !worker.LacksKVMemory() &&
			(worker.Backlog <= MaxStartBacklog || worker.GetUnjustifiedBacklog() == 0) && worker.CachedSize+minPoolExitGain > workers[cheapest].CachedSize
	}
	if index, ok := ChooseByCost(workers[start:end], request); ok && isAcceptable(workers[start+index]) {
		return start + index, true
	}
	// An unmovable stream overflows to as few workers as possible.
	if index := slices.IndexFunc(workers, isAcceptable); request.IsUnmovable && index >= 0 {
		return index, true
	}
	return cheapest, true
}

func getUtilizationLimit(workers []Worker) float64 {
	var totalLoad, totalSlots float64
	for _, worker := range workers {
		totalLoad += float64(worker.Load + 1)
		totalSlots += worker.getWeightedSlots()
	}
	return max(lightUtilization, poolLoadFactor*totalLoad/totalSlots)
}

// ChooseForPacking returns the index of the first worker whose engine is nearly idle, and otherwise that
// with the least backlog. The workers that the leader drains last thus fill first, and no stream moves twice.
// Those of the unmovable pool come last, since its streams would overflow to others. ok is false if each
// worker is full, lacks KV memory, or is above maxBacklog. promptHash rotates the first half of the order, because
// all routers start to drain a worker before they learn of each other's prompts.
func (p Pools) ChooseForPacking(workers []Worker, maxBacklog time.Duration, promptHash uint64) (index int, ok bool) {
	rotatedCount := (len(workers) - p.MovableStart + 1) / 2
	for offset := range workers {
		if offset < rotatedCount {
			offset = (offset + int(promptHash%uint64(rotatedCount))) % rotatedCount
		}
		candidate := (p.MovableStart + offset) % len(workers)
		switch worker := workers[candidate]; {
		case !worker.hasFreeSlot() || worker.LacksKVMemory() || worker.Backlog > maxBacklog:
		case worker.Backlog <= maxIdleBacklog:
			return candidate, true
		case !ok || worker.Backlog < workers[index].Backlog:
			index, ok = candidate, true
		}
	}
	return index, ok
}
