package relay

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// Traffic counts the relay protocol's bytes, before encryption, since the service started.
type Traffic struct {
	SentBytes     int64
	ReceivedBytes int64
}

// GetTraffic returns the traffic with the peers of each site, this node's own site included.
func (s *Service) GetTraffic() map[core.SiteName]Traffic {
	s.metrics.mutex.Lock()
	defer s.metrics.mutex.Unlock()
	traffic := make(map[core.SiteName]Traffic, len(s.metrics.sites))
	for site, counters := range s.metrics.sites {
		traffic[site] = Traffic{SentBytes: counters.sentBytes.Load(), ReceivedBytes: counters.receivedBytes.Load()}
	}
	return traffic
}

type metrics struct {
	factory        promauto.Factory
	connections    prometheus.Gauge
	newBytes       prometheus.Counter
	duplicateBytes prometheus.Counter
	corruptBlocks  prometheus.Counter

	mutex sync.Mutex
	sites map[core.SiteName]*siteCounters
}

type siteCounters struct {
	sentBytes     atomic.Int64
	receivedBytes atomic.Int64
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		factory: factory,
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "gulmora_relay_connections", Help: "Open relay connections, dialed and accepted.",
		}),
		newBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "gulmora_relay_new_bytes_total", Help: "Bytes of received blocks that the node lacked.",
		}),
		duplicateBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "gulmora_relay_duplicate_bytes_total", Help: "Bytes of received blocks that the node already had.",
		}),
		corruptBlocks: factory.NewCounter(prometheus.CounterOpts{
			Name: "gulmora_relay_corrupt_blocks_total", Help: "Received blocks that failed verification.",
		}),
		sites: map[core.SiteName]*siteCounters{},
	}
}

func (m *metrics) getSiteCounters(site core.SiteName) *siteCounters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sites[site] == nil {
		counters := &siteCounters{}
		m.sites[site] = counters
		m.exportCounter("gulmora_relay_sent_bytes_total", "Relay bytes sent to the nodes of a site.", site, &counters.sentBytes)
		m.exportCounter("gulmora_relay_received_bytes_total", "Relay bytes received from the nodes of a site.", site, &counters.receivedBytes)
	}
	return m.sites[site]
}

func (m *metrics) exportCounter(name, help string, site core.SiteName, counter *atomic.Int64) {
	options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"peer_site": string(site)}}
	m.factory.NewCounterFunc(options, func() float64 { return float64(counter.Load()) })
}

// countingStream adds the bytes that pass through stream to counters.
type countingStream struct {
	stream   *transport.Conn
	counters *siteCounters
}

func (c countingStream) Read(buffer []byte) (int, error) {
	count, err := c.stream.Read(buffer)
	c.counters.receivedBytes.Add(int64(count))
	return count, err
}

// writeFrames writes encoded messages and then payload. Either may be empty.
func (c countingStream) writeFrames(encoded, payload []byte) error {
	count, err := c.stream.WriteWithPrefix(encoded, payload)
	c.counters.sentBytes.Add(int64(count))
	return err
}
