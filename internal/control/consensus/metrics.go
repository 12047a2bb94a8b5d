package consensus

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "gulmora_control_raft_"

// timedStorage records the duration of each Save.
type timedStorage struct {
	Storage
	// saveStartedAt is nil between writes.
	saveStartedAt *atomic.Pointer[time.Time]
	// activeAt receives the end of each write.
	activeAt    *atomic.Pointer[time.Time]
	saveSeconds prometheus.Histogram
}

func (s timedStorage) Save(update Update) error {
	s.saveStartedAt.Store(new(time.Now()))
	defer s.saveStartedAt.Store(nil)
	defer func() { s.activeAt.Store(new(time.Now())) }()
	defer prometheus.NewTimer(s.saveSeconds).ObserveDuration()
	return s.Storage.Save(update)
}

func newSaveHistogram() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "save_seconds",
		Help:    "Duration of a durable write to the Raft database.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}

func registerMetrics(registry prometheus.Registerer, group *Group, saveSeconds prometheus.Histogram) {
	registry.MustRegister(saveSeconds)
	registerGauge := func(name, help string, getValue func(Status) uint64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			return float64(getValue(group.GetStatus()))
		}))
	}
	registerFlag := func(name, help string, isSet func(Status) bool) {
		registerGauge(name, help, func(status Status) uint64 {
			if isSet(status) {
				return 1
			}
			return 0
		})
	}
	registerGauge("term", "Current Raft term.", func(status Status) uint64 { return status.Term })
	registerGauge("applied_index", "Index of the last applied entry.", func(status Status) uint64 { return status.AppliedIndex })
	registerFlag("has_leader", "1 if this node knows a leader.", func(status Status) bool { return status.Leader != "" })
	registerFlag("is_leader", "1 if this node is the leader.", func(status Status) bool { return status.IsLeader })
	registerFlag("is_voting", "1 if this node is a voter that has completed its start-up poll.", func(status Status) bool { return status.Phase == PhaseVoting })
}
