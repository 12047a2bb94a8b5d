package clientapi

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func registerMetrics(registry prometheus.Registerer, sockets *socketSet) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "gulmora_router_client_connections",
		Help: "Open connections on the client address.",
	}, func() float64 { return float64(sockets.countSockets()) })
}
