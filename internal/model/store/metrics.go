package store

import "github.com/prometheus/client_golang/prometheus"

// counters are shared by all versions of a store.
type counters struct {
	corruptBlocks   prometheus.Counter
	writeErrors     prometheus.Counter
	reusedBytes     prometheus.Counter
	memoryFallbacks prometheus.Counter
}

func newCounters() counters {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return counters{
		corruptBlocks:   newCounter("gulmora_store_corrupt_blocks_total", "Verified blocks that were later found corrupt."),
		writeErrors:     newCounter("gulmora_store_write_errors_total", "Failed writes and fsyncs of stored versions."),
		reusedBytes:     newCounter("gulmora_store_reused_bytes_total", "Bytes shared with or copied from other local versions instead of transferred."),
		memoryFallbacks: newCounter("gulmora_store_memory_fallbacks_total", "Versions that fit the memory limit, but fell back to the disk."),
	}
}

// RegisterMetrics adds the store's metrics to registry.
func (s *Store) RegisterMetrics(registry prometheus.Registerer) {
	newSumGauge := func(name, help string, getValue func(Status) int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			for _, version := range s.List() {
				sum += float64(getValue(version.GetStatus()))
			}
			return sum
		})
	}
	registry.MustRegister(s.counters.corruptBlocks, s.counters.writeErrors, s.counters.reusedBytes, s.counters.memoryFallbacks,
		newSumGauge("gulmora_store_memory_bytes", "Size of the versions that are staged in memory.", func(status Status) int64 { return status.MemoryBytes }),
		newSumGauge("gulmora_store_unwritten_bytes", "Verified bytes that await their write-back to the disk.", func(status Status) int64 { return status.UnwrittenBytes }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "gulmora_store_used_bytes",
			Help: "Space of the stored versions, complete or not. Shared data counts once.",
		}, func() float64 { return float64(s.GetUsedBytes()) }))
}
