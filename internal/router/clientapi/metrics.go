package clientapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/router/admission"
)

func registerMetrics(registry prometheus.Registerer, sockets *socketSet, gate *admission.Gate, memory *memorybudget.Budget) {
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "gulmora_router_" + name, Help: help}, getValue)
	}
	addGauge("client_connections", "Open connections on the client address.", func() float64 { return float64(sockets.countSockets()) })
	addGauge("admission_delay_seconds", "The longest present wait of a handshake or a request for a processor.", func() float64 { return gate.GetDelay().Seconds() })
	addGauge("request_memory_bytes", "The part of request_memory that is in use.", func() float64 { return float64(memory.GetUsedSize()) })
}
