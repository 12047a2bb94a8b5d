package benchmark

import (
	"cmp"
	"os"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// experiment is a proxy process between clients and a token source, which share
// this process and so one clock.
type experiment struct {
	b                *testing.B
	shape            workload
	proxy            proxy
	clients          *clients
	recorder         *recorder
	idleResidentSize int
}

func startExperiment(b *testing.B, shape workload, startProxy func(*testing.B, *source) proxy) *experiment {
	// Collections in this process would count as the proxy's latency.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(4 << 30)
	debug.FreeOSMemory()
	started := &experiment{b: b, shape: shape, recorder: &recorder{}}
	started.recorder.Store(&window{})
	started.proxy = startProxy(b, startSource(b, shape, started.recorder))
	started.idleResidentSize = started.readProcessStat().ResidentMemory()
	started.clients = startClients(b, shape, started.proxy, started.recorder)
	return started
}

func (e *experiment) readProcessStat() procfs.ProcStat {
	if e.proxy.processID == 0 && e.proxy.threadID == 0 {
		return procfs.ProcStat{}
	}
	process, err := procfs.NewProc(cmp.Or(e.proxy.processID, os.Getpid()))
	if err == nil && e.proxy.threadID != 0 {
		process, err = process.Thread(e.proxy.threadID)
	}
	require.NoError(e.b, err)
	stat, err := process.Stat()
	require.NoError(e.b, err)
	return stat
}

type measurement struct {
	tokenRate, utilization, bytesPerStream float64
	// Token latency runs from the source to the client, and request latency from
	// the client to the source.
	tokenP50, tokenP99, requestP99 time.Duration
	errorCount                     int64
}

func (e *experiment) measureSteadyState(tokenRate float64) measurement {
	e.clients.setTokenRate(tokenRate)
	warmUp := e.measureWindow(e.shape.getStreamDuration())
	result := e.measureWindow(measurementDuration)
	require.Zero(e.b, warmUp.errorCount+result.errorCount, "last error: %v", e.clients.lastError.Load())
	return result
}

func (e *experiment) measureWindow(duration time.Duration) measurement {
	observed := &window{}
	e.recorder.Store(observed)
	startedAt, before := time.Now(), e.readProcessStat()
	time.Sleep(duration)
	e.recorder.Store(&window{})
	seconds, after := time.Since(startedAt).Seconds(), e.readProcessStat()
	return measurement{
		tokenRate:      float64(observed.tokenCount.Load()) / seconds,
		utilization:    (after.CPUTime() - before.CPUTime()) / seconds,
		bytesPerStream: float64(after.ResidentMemory()-e.idleResidentSize) / float64(e.clients.openCount.Load()),
		tokenP50:       observed.tokenLatency.getQuantile(0.5),
		tokenP99:       observed.tokenLatency.getQuantile(0.99),
		requestP99:     observed.requestLatency.getQuantile(0.99),
		errorCount:     observed.errorCount.Load(),
	}
}

func (m measurement) reportMetrics(b *testing.B) {
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(m.tokenRate, "tokens/s")
	b.ReportMetric(100*m.utilization, "cpu-%")
	b.ReportMetric(1e6*m.utilization/m.tokenRate, "cpu-us/token")
	b.ReportMetric(m.bytesPerStream/1e3, "KB/stream")
	b.ReportMetric(1e3*m.tokenP50.Seconds(), "p50-ms")
	b.ReportMetric(1e3*m.tokenP99.Seconds(), "p99-ms")
	b.ReportMetric(1e3*m.requestP99.Seconds(), "request-p99-ms")
}

// recorder points to the window that is being measured.
type recorder = atomic.Pointer[window]

type window struct {
	tokenCount, errorCount       atomic.Int64
	tokenLatency, requestLatency histogram
}

const bucketWidth = 20 * time.Microsecond

// histogram is safe for concurrent use. Its last bucket holds all higher values.
type histogram [time.Second / bucketWidth]atomic.Int64

func (h *histogram) recordSince(start timestamp) {
	latency := time.Duration(readTimestamp()-start) * time.Microsecond
	h[min(int(latency/bucketWidth), len(h)-1)].Add(1)
}

func (h *histogram) getQuantile(quantile float64) time.Duration {
	var totalCount, lowerCount int64
	for index := range h {
		totalCount += h[index].Load()
	}
	index := 0
	for ; float64(lowerCount) < quantile*float64(totalCount); index++ {
		lowerCount += h[index].Load()
	}
	return time.Duration(index) * bucketWidth
}

// timestamp is in microseconds, and wraps around.
type timestamp uint32

var processStart = time.Now()

func readTimestamp() timestamp { return timestamp(time.Since(processStart).Microseconds()) }
