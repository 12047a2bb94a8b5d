package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/router/retry"
)

// retryReason is why an attempt ended without completing its stream.
type retryReason string

const (
	retryRefused        retryReason = "refused"
	retryEngineFailed   retryReason = "engine_failed"
	retryEngineCrashed  retryReason = "engine_crashed"
	retryConnectionLost retryReason = "connection_lost"
	retryPreempted      retryReason = "preempted"
	retryPeerSilent     retryReason = "peer_silent"
	retryPeerBacklog    retryReason = "peer_backlog"
	retryTokenTimeout   retryReason = "token_timeout"
	retryEvicted        retryReason = "evicted"
	retryRolledBack     retryReason = "rolled_back"
)

func (r retryReason) getCause() retry.Cause {
	switch r {
	case retryConnectionLost, retryPeerSilent, retryPeerBacklog, retryEngineCrashed:
		return retry.CauseLoss
	case retryEvicted:
		return retry.CauseEviction
	default:
		return retry.CauseRequest
	}
}

type metrics struct {
	tokens, flushes, attempts, spills, resumptions, migrations, affinityMatches, ejections prometheus.Counter
	migrationOverruns, repeatedPrefillTokens                                               prometheus.Counter

	retries      *prometheus.CounterVec
	holdDuration prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		tokens:                newCounter("gulmora_router_tokens_total", "Tokens received from workers and other sites."),
		flushes:               newCounter("gulmora_router_flushes_total", "Writes of tokens after a stream's first. Fewer than tokens when writes coalesce."),
		attempts:              newCounter("gulmora_router_attempts_total", "Requests sent to a worker or to another site."),
		spills:                newCounter("gulmora_router_spills_total", "Attempts sent to another site."),
		resumptions:           newCounter("gulmora_router_resumptions_total", "Attempts that continue an interrupted or migrating response."),
		migrations:            newCounter("gulmora_router_migrations_total", "Streams moved off a draining or slow worker."),
		migrationOverruns:     newCounter("gulmora_router_migration_overruns_total", "Targets of migrations that had no token before the stream's reserve ran out."),
		repeatedPrefillTokens: newCounter("gulmora_router_repeated_prefill_tokens_total", "Prompt and response tokens that this site's engines read again for migrations and resumptions."),
		affinityMatches:       newCounter("gulmora_router_affinity_matches_total", "Attempts sent to a worker that has cached a part of their prompt."),
		ejections:             newCounter("gulmora_router_ejections_total", "Ejections of slow workers."),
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

func (m *metrics) countAttempt(isSpill, isResumption bool) {
	m.attempts.Inc()
	if isSpill {
		m.spills.Inc()
	}
	if isResumption {
		m.resumptions.Inc()
	}
}
