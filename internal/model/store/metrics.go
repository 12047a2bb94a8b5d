package store

import "github.com/prometheus/client_golang/prometheus"

// counters are shared by all versions of a store.
type counters struct {
	corruptBlocks prometheus.Counter
	writeErrors   prometheus.Counter
	reusedBytes   prometheus.Counter
}

func newCounters() counters {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return counters{
		corruptBlocks: newCounter("gulmora_store_corrupt_blocks_total", "Verified blocks that were later found corrupt."),
		writeErrors:   newCounter("gulmora_store_write_errors_total", "Failed writes and fsyncs of stored versions."),
		reusedBytes:   newCounter("gulmora_store_reused_bytes_total", "Bytes shared with or copied from other local versions instead of transferred."),
	}
}

// RegisterMetrics adds the store's metrics to registry.
func (s *Store) RegisterMetrics(registry prometheus.Registerer) {
	registry.MustRegister(s.counters.corruptBlocks, s.counters.writeErrors, s.counters.reusedBytes,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "gulmora_store_used_bytes",
			Help: "Space of the stored versions, complete or not. Shared data counts once.",
		}, func() float64 { return float64(s.GetUsedBytes()) }))
}
