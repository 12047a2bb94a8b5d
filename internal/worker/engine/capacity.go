package engine

// Capacity is the memory that an instance has for prompts, in tokens.
type Capacity struct {
	// KVTokenCount bounds the prompts and the output of the open streams. It is 0 if only slots limit them, or the engine does not tell.
	KVTokenCount int
	// CacheTokenCount bounds the prefix cache, which includes the open streams. It is 0 without a cache.
	CacheTokenCount int
}

// DefaultCapacity is that of an engine that does not tell. Most have a prefix cache, and too large an estimate costs only a miss.
func DefaultCapacity() Capacity { return Capacity{CacheTokenCount: 500_000} }

// CapacityReporter is an Instance that knows its Capacity.
type CapacityReporter interface {
	GetCapacity() Capacity
}

// GetCapacity returns that of instance, or the default.
func GetCapacity(instance Instance) Capacity {
	if reporter, knowsCapacity := instance.(CapacityReporter); knowsCapacity {
		return reporter.GetCapacity()
	}
	return DefaultCapacity()
}
