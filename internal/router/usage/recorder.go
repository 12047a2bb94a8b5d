package usage

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/traffic"
)

// CodeSuccess is the Code of a complete response.
const CodeSuccess = "ok"

// Request describes a request that has ended.
type Request struct {
	ID string
	// TraceID is empty without a valid traceparent header.
	TraceID string
	// KeyName is empty without a valid key.
	KeyName  string
	Priority core.Priority
	Region   core.RegionName
	Attempts AttemptLog
	// Client is zero without a client ID.
	Client apikey.Pseudonym
	// Epoch, Version, Site and Worker are zero unless an engine has answered.
	Epoch   core.Epoch
	Version core.VersionName
	Site    core.SiteName
	Worker  core.NodeName
	Outcome traffic.Outcome
	Code    string
	// IsForLimit means that Code names a limit on load.
	IsForLimit bool
	// BodySize is the decoded size of a valid body, or 0. It measures a prompt that no engine has counted.
	BodySize uint32
	// PromptTokenCount is 0 if the engine has not reported it.
	PromptTokenCount, OutputTokenCount uint32
	// CachedTokenCount is nil if the engine has not reported it.
	CachedTokenCount *uint32
	// FirstTokenAt is zero unless output was streamed.
	ReceivedAt, FirstTokenAt, EndedAt time.Time
	// QueueDuration is the time that the request spent in this router's wait queue.
	QueueDuration time.Duration
	// Uncounted is the only field with content. The Recorder passes it to no log.
	Uncounted UncountedPrompt
}

func (r *Request) getCachedTokenCount() uint32 { return *cmp.Or(r.CachedTokenCount, new(uint32)) }

func (r *Request) computeInterTokenLatency() (_ time.Duration, exists bool) {
	if r.FirstTokenAt.IsZero() || r.OutputTokenCount < 2 {
		return 0, false
	}
	return r.EndedAt.Sub(r.FirstTokenAt) / time.Duration(r.OutputTokenCount-1), true
}

// Options are the inputs of NewRecorder.
type Options struct {
	Log           LogConfig
	DataDirectory string
	Router        pki.Identity
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
	// Dialer connects to workers for the count of an UncountedPrompt.
	Dialer *transport.Dialer
}

// Recorder is safe for concurrent use. No method but Close waits for the disk.
type Recorder struct {
	meter   *traffic.Meter
	metrics *metrics
	log     *recordLog // Nil if it is disabled.
	// retention runs only for a log without a FileCount.
	retention     retention
	stopRetention context.CancelFunc

	dialer       *transport.Dialer
	countLimiter *rate.Limiter
	counts       sync.WaitGroup
}

// NewRecorder registers the metrics. The caller must call Close.
func NewRecorder(options Options) *Recorder {
	recorder := &Recorder{
		meter: traffic.NewMeter(time.Now()), metrics: newMetrics(), dialer: options.Dialer, countLimiter: rate.NewLimiter(countBytesPerSecond, countBytesPerSecond),
	}
	options.Metrics.MustRegister(recorder.metrics)
	ctx, stopRetention := context.WithCancel(context.Background())
	recorder.stopRetention = stopRetention
	if options.Log.IsEnabled {
		file := options.Log.openFile(options.DataDirectory)
		if options.Log.FileCount == 0 {
			recorder.retention = retention{path: file.path, getFreeBytes: disk.System{}.GetFreeBytes, takeWrittenSize: file.takeWrittenSize, logger: options.Logger}
			// Close does not wait for it, because a disk may hang.
			go recorder.retention.run(ctx)
		}
		recorder.log = startLog(file, options.Router, options.Logger, func(recordCount int) {
			recorder.meter.CountLostRecords(recordCount)
			recorder.metrics.lostRecords.Add(float64(recordCount))
		})
	}
	return recorder
}

// RecordFirstToken records how long a streamed request waited for output.
func (r *Recorder) RecordFirstToken(version core.VersionName, receivedAt, now time.Time) {
	r.meter.ObserveFirstToken(now.Sub(receivedAt))
	queueUpdate(r.metrics, &r.metrics.pendingWaits, firstTokenWait{version, receivedAt, now})
}

// RecordRequest counts request. It logs none without a key, so that anonymous
// requests cannot rotate the others out of the log. Unless written is nil, the end of the
// response must wait for it: it is closed once a crash cannot lose the record, or after writeTimeout.
func (r *Recorder) RecordRequest(request Request) (written <-chan struct{}) {
	r.meter.CountRequest(request.Outcome, request.Code)
	if request.IsForLimit {
		r.meter.CountRefusal(request.KeyName, request.Code)
	}
	if latency, exists := request.computeInterTokenLatency(); exists {
		r.meter.ObserveInterToken(latency)
	}
	if prompt := request.Uncounted; prompt.Request != nil {
		request.Uncounted = UncountedPrompt{}
		r.storeWithPromptCount(request, prompt)
		return nil
	}
	return r.storeRequest(request)
}

func (r *Recorder) storeRequest(request Request) (written <-chan struct{}) {
	queueUpdate(r.metrics, &r.metrics.pendingRequests, request)
	if r.log == nil || request.KeyName == "" {
		return nil
	}
	return r.log.addRequest(&request)
}

// RecordRejectedConnection counts a connection that was closed before its first request.
func (r *Recorder) RecordRejectedConnection(code string) {
	r.meter.CountRefusal("", code)
	r.metrics.rejectedConnections.Inc()
}

// CompleteReport adds the clients' traffic to a report that has the workers' part.
func (r *Recorder) CompleteReport(report *controlv1.SiteReport) {
	report.RequestCount, report.ErrorCount = r.meter.GetTotals()
	if r.log != nil {
		r.meter.SetUsageLogState(r.log.countDelayedRecords(), r.retention.isDiskFilling.Load())
	}
	report.Traffic = r.meter.SampleReport(time.Now(), report.GetReceivedBytes())
}

// Close writes the remaining records.
func (r *Recorder) Close() {
	r.stopRetention()
	r.counts.Wait()
	if r.log != nil {
		r.log.close()
	}
}
