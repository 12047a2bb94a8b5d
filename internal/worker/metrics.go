package worker

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

type metrics struct {
	openStreams                  prometheus.Gauge
	endedStreams                 *prometheus.CounterVec
	slotWaits                    prometheus.Counter
	tokens                       prometheus.Counter
	promptTokens                 prometheus.Counter
	cachedTokens                 prometheus.Counter
	versions                     *prometheus.GaugeVec
	residentVersions             prometheus.Gauge
	sleepingEngines, sleepFailed prometheus.Gauge
	loads                        *prometheus.CounterVec
	failedSwaps                  prometheus.Counter
	engineFailures               prometheus.Counter
	engineStalled                prometheus.Gauge
	highestEpoch                 prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer, slotCount int) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("gulmora_worker_", registry))
	factory.NewGauge(prometheus.GaugeOpts{Name: "slots", Help: "Configured stream slots."}).Set(float64(slotCount))
	return &metrics{
		openStreams:      factory.NewGauge(prometheus.GaugeOpts{Name: "open_streams", Help: "Occupied stream slots."}),
		endedStreams:     factory.NewCounterVec(prometheus.CounterOpts{Name: "streams_total", Help: "Ended or refused streams, by completed, canceled or an error code such as no_capacity."}, []string{"outcome"}),
		slotWaits:        factory.NewCounter(prometheus.CounterOpts{Name: "slot_waits_total", Help: "Requests that waited at the worker, because another router took the last slot."}),
		tokens:           factory.NewCounter(prometheus.CounterOpts{Name: "tokens_total", Help: "Generated tokens."}),
		promptTokens:     factory.NewCounter(prometheus.CounterOpts{Name: "prompt_tokens_total", Help: "Prompt tokens of completed streams."}),
		cachedTokens:     factory.NewCounter(prometheus.CounterOpts{Name: "cached_prompt_tokens_total", Help: "Prompt tokens found in the prefix cache."}),
		versions:         factory.NewGaugeVec(prometheus.GaugeOpts{Name: "versions", Help: "Current, previous and target versions that are fetching, verified, loading, ready or failed."}, []string{"state"}),
		residentVersions: factory.NewGauge(prometheus.GaugeOpts{Name: "resident_versions", Help: "Versions that are loading, loaded or draining."}),
		sleepingEngines:  factory.NewGauge(prometheus.GaugeOpts{Name: "sleeping_engines", Help: "Engines that are asleep."}),
		sleepFailed:      factory.NewGauge(prometheus.GaugeOpts{Name: "sleep_failed", Help: "1 once a sleep or a wake has failed, after which no engine sleeps, otherwise 0."}),
		loads:            factory.NewCounterVec(prometheus.CounterOpts{Name: "loads_total", Help: "Completed loads, by start, swap, wake or reference."}, []string{"method"}),
		failedSwaps:      factory.NewCounter(prometheus.CounterOpts{Name: "failed_swaps_total", Help: "Swaps that ended in a restart."}),
		engineFailures:   factory.NewCounter(prometheus.CounterOpts{Name: "engine_failures_total", Help: "Failed loads, failed probes and engine crashes."}),
		engineStalled:    factory.NewGauge(prometheus.GaugeOpts{Name: "engine_stalled", Help: "1 while an engine produces no output or fails its probes, otherwise 0."}),
		highestEpoch:     factory.NewGauge(prometheus.GaugeOpts{Name: "highest_epoch", Help: "The highest persisted epoch."}),
	}
}

// countStream counts a stream by its last event, which is nil for a cancellation.
func (m *metrics) countStream(end *workerv1.End) {
	outcome := "completed"
	if end == nil {
		outcome = "canceled"
	} else if end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		outcome = controlapi.FormatEnum(end.ErrorCode)
	}
	m.endedStreams.WithLabelValues(outcome).Inc()
	m.promptTokens.Add(float64(end.GetPromptTokenCount()))
	m.cachedTokens.Add(float64(end.GetCachedTokenCount()))
}

func (m *metrics) setVersions(report *controlv1.WorkerReport) {
	m.highestEpoch.Set(float64(report.HighestEpoch))
	counts := map[controlv1.VersionState]int{}
	for _, version := range report.Versions {
		counts[version.State]++
	}
	for state := controlv1.VersionState_VERSION_STATE_FAILED; state <= controlv1.VersionState_VERSION_STATE_READY; state++ {
		m.versions.WithLabelValues(controlapi.FormatEnum(state)).Set(float64(counts[state]))
	}
}

func (m *metrics) setEngines(machine *lifecycle.Machine) {
	engines := machine.ListEngines()
	awakeCount := len(slices.DeleteFunc(slices.Clone(engines), func(engine lifecycle.Engine) bool { return engine.State == lifecycle.StateAsleep }))
	m.residentVersions.Set(float64(awakeCount))
	m.sleepingEngines.Set(float64(len(engines) - awakeCount))
	if machine.GetSleepFailure() != nil {
		m.sleepFailed.Set(1)
	}
}

func (m *metrics) setEngineStalled(isStalled bool) {
	if isStalled {
		m.engineStalled.Set(1)
	} else {
		m.engineStalled.Set(0)
	}
}
