// Package heapbudget keeps the heap of a node within a budget.
//
// By default Go lets the heap grow to twice its live size. A large heap here is
// block buffers, manifests and request bodies, which have no pointers, so collecting it more often
// costs little. A fixed GOMEMLIMIT would collect continuously once the live heap
// exceeded it, as it may with larger configured buffers.
package heapbudget

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/gulmora/gulmora/internal/core/units"
)

const (
	// TransferBudget is for workers and origins. It leaves room for fragmentation under the documented 256 MB.
	TransferBudget units.Bytes = 210_000_000
	// minGrowthDivisor allows garbage of an eighth of the live heap, even above the budget.
	minGrowthDivisor = 8
)

// Enforce adjusts the runtime's soft memory limit after each collection, for the
// life of the process, unless the environment sets GOMEMLIMIT.
func Enforce(budget units.Bytes) {
	if os.Getenv("GOMEMLIMIT") == "" {
		adjustLimit(uint64(budget))
	}
}

// ReadMemoryCap returns the least of the machine's memory, the cgroup's limit and the process's resource limits.
func ReadMemoryCap() units.Bytes {
	memoryCap := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := readLimit(); err == nil {
			memoryCap = min(memoryCap, limit)
		}
	}
	for _, resource := range []int{syscall.RLIMIT_AS, syscall.RLIMIT_DATA} {
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(resource, &limit); err == nil {
			memoryCap = min(memoryCap, limit.Cur)
		}
	}
	return units.Bytes(memoryCap)
}

func adjustLimit(minLimitBytes uint64) {
	debug.SetMemoryLimit(int64(max(minLimitBytes, readRequiredBytes())))
	// The next collection frees this object. Its pointer type keeps it from sharing
	// an allocation with a live one.
	runtime.AddCleanup(new(*byte), adjustLimit, minLimitBytes)
}

// readRequiredBytes returns the memory that no collection can release, plus the
// minimum growth.
func readRequiredBytes() uint64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, heapClass := range samples[2:] {
		overheadBytes -= heapClass.Value.Uint64()
	}
	return overheadBytes + liveBytes + liveBytes/minGrowthDivisor
}
