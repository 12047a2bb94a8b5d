package dispatch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/controlapi"
)

// retryReason is why an attempt ended without completing its stream.
type retryReason string

const (
	retryRefused        retryReason = "refused"
	retryEngineFailed   retryReason = "engine_failed"
	retryEngineCrashed  retryReason = "engine_crashed"
	retryConnectionLost retryReason = "connection_lost"
	retryPeerSilent     retryReason = "peer_silent"
	retryPeerBacklog    retryReason = "peer_backlog"
	retryTokenTimeout   retryReason = "token_timeout"
	retryRolledBack     retryReason = "rolled_back"
)

type metrics struct {
	tokens, flushes, attempts, spills, resumptions, migrations, affinityMatches, ejections prometheus.Counter

	retries      *prometheus.CounterVec
	holdDuration prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, dispatcher *Dispatcher) *metrics {
	factory := promauto.With(registry)
	dispatcher.registerGauges(factory)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		tokens:          newCounter("gulmora_router_tokens_total", "Tokens received from workers and other sites."),
		flushes:         newCounter("gulmora_router_flushes_total", "Writes of tokens after a stream's first. Fewer than tokens when writes coalesce."),
		attempts:        newCounter("gulmora_router_attempts_total", "Requests sent to a worker or to another site."),
		spills:          newCounter("gulmora_router_spills_total", "Attempts sent to another site."),
		resumptions:     newCounter("gulmora_router_resumptions_total", "Attempts that continue an interrupted or migrating response."),
		migrations:      newCounter("gulmora_router_migrations_total", "Streams moved off a draining or slow worker."),
		affinityMatches: newCounter("gulmora_router_affinity_matches_total", "Attempts sent to the conversation's own worker."),
		ejections:       newCounter("gulmora_router_ejections_total", "Ejections of slow workers."),
		retries: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "gulmora_router_retries_total",
			Help: "Attempts that were retried, by reason.",
		}, []string{"reason"}),
		holdDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "gulmora_router_hold_seconds",
			Help: "Time for which a first token waited for its epoch's fence.",
		}),
	}
}

func (d *Dispatcher) registerGauges(factory promauto.Factory) {
	addGauge := func(name, help string, sampleLocked func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			return float64(sampleLocked())
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_router_quarantined_requests",
		Help: "Distinct requests that are refused because they crashed two engines.",
	}, func() float64 { return float64(d.suspects.CountQuarantined(time.Now())) })
	addGauge("gulmora_router_epoch", "The highest committed epoch that the router knows.", func() int { return int(d.desired.GetEpoch()) })
	addGauge("gulmora_router_open_streams", "Open requests, including queued ones and those of other sites.", func() int { return len(d.streams) })
	addGauge("gulmora_router_connected_workers", "Workers of the site with an open link.", func() int { return len(d.workers) })
	addGauge("gulmora_router_connected_peers", "Routers of other sites with an open link.", func() int { return len(d.peers) })
	addGauge("gulmora_router_spill_targets", "Routers of other sites with spare slots for the current version, and no congestion.", func() (peerCount int) {
		for _, connected := range d.peers {
			if slotCount, _ := connected.getSpareSlots(controlapi.GetDigest(d.desired.GetCurrent()), false); slotCount > 0 && !connected.isCongested() {
				peerCount++
			}
		}
		return peerCount
	})
	addGauge("gulmora_router_queued_requests", "Requests that wait for a slot or for a cutover.", func() (requestCount int) {
		for _, queue := range d.queues {
			requestCount += queue.Len()
		}
		return requestCount
	})
	addGauge("gulmora_router_ready_slots", "Slots of the site's healthy workers that have the current version ready.", func() (slotCount int) {
		now, digest := time.Now(), controlapi.GetDigest(d.desired.GetCurrent())
		for _, connected := range d.workers {
			if connected.isReady(digest) && connected.isHealthy(now) {
				slotCount += connected.getSlotCount()
			}
		}
		return slotCount
	})
}

func (m *metrics) countAttempt(isSpill, isResumption bool) {
	m.attempts.Inc()
	if isSpill {
		m.spills.Inc()
	}
	if isResumption {
		m.resumptions.Inc()
	}
}
