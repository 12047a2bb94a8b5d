package usage

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	maxKeyLabelCount, keyIdleTimeout         = 100, time.Hour
	maxVersionLabelCount, versionIdleTimeout = 8, 5 * time.Minute
	// overflowValue is not a valid name of a key or a version.
	overflowValue   = "(other)"
	updateBatchSize = 64
)

// metrics applies updates in batches, and before each scrape. A single update
// would find the label sets and the series evicted from the CPU's caches.
type metrics struct {
	registry *prometheus.Registry

	mutex           sync.Mutex
	pendingRequests []Request
	pendingWaits    []firstTokenWait

	keys, versions                  *boundedLabel
	requests, tokens                *prometheus.CounterVec
	errors, lostRecords             prometheus.Counter
	rejections, rejectedConnections prometheus.Counter
	firstToken, interToken          *prometheus.HistogramVec
}

type firstTokenWait struct {
	version            core.VersionName
	startedAt, endedAt time.Time
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("gulmora_router_", registry))
	m := &metrics{
		registry: registry,
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "requests_total", Help: "Client requests that have ended, by error code or ok.",
		}, []string{"key", "version", "code"}),
		tokens: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "usage_tokens_total", Help: "Prompt, cached and output tokens of ended requests. The prompt includes the cached ones.",
		}, []string{"key", "version", "kind"}),
		errors:      factory.NewCounter(prometheus.CounterOpts{Name: "errors_total", Help: "Client requests that were refused or failed through no fault of the client."}),
		rejections:  factory.NewCounter(prometheus.CounterOpts{Name: "rejections_total", Help: "Client requests with a 4xx status from the router or an engine."}),
		lostRecords: factory.NewCounter(prometheus.CounterOpts{Name: "usage_records_lost_total", Help: "Usage records that could not be written."}),
		rejectedConnections: factory.NewCounter(prometheus.CounterOpts{
			Name: "rejected_connections_total", Help: "Client connections that overload closed before their first request.",
		}),
		firstToken: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "first_token_seconds", Help: "Time from a streamed request's headers to its first token, or to an earlier cancellation.",
			Buckets: []float64{.005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 30, 60},
		}, []string{"version"}),
		interToken: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "inter_token_seconds", Help: "Mean time between the tokens of a streamed response.",
			Buckets: []float64{.005, .01, .015, .02, .03, .04, .05, .075, .1, .15, .25, .5, 1, 5},
		}, []string{"version"}),
	}
	m.keys = newBoundedLabel("key", maxKeyLabelCount, keyIdleTimeout, m.requests.MetricVec, m.tokens.MetricVec)
	m.versions = newBoundedLabel("version", maxVersionLabelCount, versionIdleTimeout,
		m.requests.MetricVec, m.tokens.MetricVec, m.firstToken.MetricVec, m.interToken.MetricVec)
	// An idle router's rate is then 0 instead of absent.
	m.requests.WithLabelValues("", "", CodeSuccess)
	return m
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) { m.registry.Describe(descriptions) }

// Collect implements prometheus.Collector.
func (m *metrics) Collect(series chan<- prometheus.Metric) {
	m.mutex.Lock()
	m.applyPendingLocked()
	m.mutex.Unlock()
	m.registry.Collect(series)
}

func queueUpdate[Update any](m *metrics, pending *[]Update, update Update) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if *pending = append(*pending, update); len(*pending) == updateBatchSize {
		m.applyPendingLocked()
	}
}

func (m *metrics) applyPendingLocked() {
	for _, wait := range m.pendingWaits {
		m.firstToken.WithLabelValues(m.versions.selectValue(string(wait.version), wait.endedAt)).Observe(wait.endedAt.Sub(wait.startedAt).Seconds())
	}
	for _, request := range m.pendingRequests {
		m.countRequestLocked(request)
	}
	m.pendingWaits, m.pendingRequests = m.pendingWaits[:0], m.pendingRequests[:0]
}

func (m *metrics) countRequestLocked(request Request) {
	key, version := m.keys.selectValue(request.KeyName, request.EndedAt), m.versions.selectValue(string(request.Version), request.EndedAt)
	if latency, exists := request.computeInterTokenLatency(); exists {
		m.interToken.WithLabelValues(version).Observe(latency.Seconds())
	}
	m.requests.WithLabelValues(key, version, request.Code).Inc()
	switch request.Outcome {
	case traffic.OutcomeFailed:
		m.errors.Inc()
	case traffic.OutcomeRejected:
		m.rejections.Inc()
	}
	if request.Epoch != 0 || request.PromptTokenCount > 0 {
		m.tokens.WithLabelValues(key, version, "prompt").Add(float64(request.PromptTokenCount))
		m.tokens.WithLabelValues(key, version, "cached").Add(float64(request.getCachedTokenCount()))
		m.tokens.WithLabelValues(key, version, "output").Add(float64(request.OutputTokenCount))
	}
}

// boundedLabel limits a label's distinct values. At the limit, a new value
// replaces one that has been idle for idleTimeout, and deletes its series.
type boundedLabel struct {
	limit       int
	idleTimeout time.Duration
	usedAt      *simplelru.LRU[string, time.Time]
}

func newBoundedLabel(name string, limit int, idleTimeout time.Duration, vectors ...*prometheus.MetricVec) *boundedLabel {
	// NewLRU fails only if limit is not positive.
	usedAt, _ := simplelru.NewLRU(limit, func(value string, _ time.Time) {
		for _, vector := range vectors {
			vector.DeletePartialMatch(prometheus.Labels{name: value})
		}
	})
	return &boundedLabel{limit: limit, idleTimeout: idleTimeout, usedAt: usedAt}
}

// selectValue returns value, or overflowValue if the limit does not permit it.
func (l *boundedLabel) selectValue(value string, now time.Time) string {
	if value == "" {
		return ""
	}
	if _, oldestUse, _ := l.usedAt.GetOldest(); l.usedAt.Len() == l.limit && !l.usedAt.Contains(value) && now.Sub(oldestUse) < l.idleTimeout {
		return overflowValue
	}
	l.usedAt.Add(value, now)
	return value
}
