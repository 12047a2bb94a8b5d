package balance

import (
	"math"
	"time"
)

const (
	// Above maxSeparatedShare of unmovable streams, too few workers could be kept free of them.
	maxSeparatedShare = 0.8
	// MaxStartBacklog is the prefill backlog above which a new request is better served by another worker.
	MaxStartBacklog = 300 * time.Millisecond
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

// Request is what the choice of a worker depends on.
type Request struct {
	AffinityKey uint64
	// PrefillDuration is the most that the worker of AffinityKey can save.
	PrefillDuration time.Duration
	IsUnmovable     bool
}

// Policy chooses the workers for new streams.
type Policy struct {
	// AffinityLoadFactor is the loadFactor of ChooseByAffinity. 0 turns affinity off.
	AffinityLoadFactor float64
	Pools              Pools
}

// Choice is a worker's index.
type Choice struct {
	Index       int
	HasAffinity bool
}

// ChooseWorker prefers request's pool, as long as that costs no latency. ok is false if every worker is full.
func (p Policy) ChooseWorker(workers []Worker, request Request) (choice Choice, ok bool) {
	start, end := p.Pools.MovableStart, len(workers)
	if request.IsUnmovable {
		start, end = 0, p.Pools.UnmovableEnd
	}
	if end-start == len(workers) {
		return p.chooseAmong(workers, request)
	}
	maxUtilization := getUtilizationLimit(workers, max(p.AffinityLoadFactor, defaultLoadFactor))
	isAcceptable := func(worker Worker) bool {
		return worker.hasFreeSlot() && worker.getNextUtilization() <= maxUtilization && worker.Backlog <= MaxStartBacklog
	}
	choice, ok = p.chooseAmong(workers[start:end], request)
	choice.Index += start
	if ok && (isAcceptable(workers[choice.Index]) || choice.HasAffinity && workers[choice.Index].getNextUtilization() <= maxUtilization) {
		return choice, true
	}
	// An unmovable stream overflows to as few workers as possible.
	for index := 0; request.IsUnmovable && index < len(workers); index++ {
		if isAcceptable(workers[index]) {
			return Choice{Index: index}, true
		}
	}
	choice.Index, ok = ChooseByLoad(workers)
	return Choice{Index: choice.Index}, ok
}

func (p Policy) chooseAmong(workers []Worker, request Request) (Choice, bool) {
	if p.AffinityLoadFactor != 0 {
		index, ok := ChooseByAffinity(workers, request.AffinityKey, p.AffinityLoadFactor)
		if ok && workers[index].Backlog <= request.PrefillDuration+backlogTolerance {
			return Choice{Index: index, HasAffinity: true}, true
		}
	}
	index, ok := ChooseByLoad(workers)
	return Choice{Index: index}, ok
}

// ChooseForPacking returns the index of the first worker whose engine is nearly idle, and otherwise that
// with the least backlog. The workers that the leader drains last thus fill first, and no stream moves twice.
// Those of the unmovable pool come last, since its streams would overflow to others. ok is false if each
// worker is full or above maxBacklog.
func (p Pools) ChooseForPacking(workers []Worker, maxBacklog time.Duration) (index int, ok bool) {
	for offset := range workers {
		candidate := (p.MovableStart + offset) % len(workers)
		switch worker := workers[candidate]; {
		case !worker.hasFreeSlot() || worker.Backlog > maxBacklog:
		case worker.Backlog <= backlogTolerance/2:
			return candidate, true
		case !ok || worker.Backlog < workers[index].Backlog:
			index, ok = candidate, true
		}
	}
	return index, ok
}
