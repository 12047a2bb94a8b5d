package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

var digest1, digest2 = core.Digest{1}, core.Digest{2}

// fixture runs a Dispatcher without sockets, on the fake clock of package synctest.
type fixture struct {
	*Dispatcher
	t *testing.T
	// attempts receives the requests of every worker.
	attempts chan *testAttempt
	// admissions maps a core.Cohort to its lease.Admission or error. The default is epoch 1.
	admissions   sync.Map
	visible      chan struct{}
	requestCount int
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	bubble.Run(t, func(t *testing.T) { test(t, newFixture(t, "east")) })
}

// newFixture requires a synctest bubble.
func newFixture(t *testing.T, site core.SiteName) *fixture {
	return newConfiguredFixture(t, site, DefaultConfig())
}

func newConfiguredFixture(t *testing.T, site core.SiteName, config Config) *fixture {
	f := &fixture{t: t, attempts: make(chan *testAttempt, 64), visible: make(chan struct{})}
	f.Dispatcher = newDispatcher(config, site, f, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	go f.runTimers(t.Context())
	return f
}

func (f *fixture) Admit(cohort core.Cohort) (lease.Admission, error) {
	switch value, _ := f.admissions.Load(cohort); value := value.(type) {
	case lease.Admission:
		return value, nil
	case error:
		return lease.Admission{}, value
	default:
		return lease.Admission{Epoch: 1, Digest: digest1}, nil
	}
}

func (*fixture) ListAdmissions() ([]lease.Admission, error) { return nil, nil }

func (*fixture) NotifyReportChanged() {}

func (f *fixture) WaitUntilVisible(ctx context.Context, _ core.Cohort, _ core.Epoch) error {
	select {
	case <-f.visible:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// advanceTime also does the flushers' work.
func (f *fixture) advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
	f.flushQueuedStreams()
}

func (f *fixture) flushQueuedStreams() {
	for {
		select {
		case list := <-f.flusher.queue:
			f.flusher.flushStreams(list)
		default:
			return
		}
	}
}

// testWorker is the link to a worker whose events the test scripts.
type testWorker struct {
	pace       atomic.Pointer[workerv1.Pace]
	fixture    *fixture
	receiver   streamlink.Receiver
	status     *workerv1.Status
	disconnect context.CancelFunc
	canceled   sync.Map // Of streamlink.StreamID.
	// hasBacklog applies to every request without output.
	hasBacklog atomic.Bool
	compresses atomic.Bool
}

func (w *testWorker) Start(streamID streamlink.StreamID, request *workerv1.Request) error {
	w.fixture.attempts <- &testAttempt{worker: w, id: streamID, request: proto.CloneOf(request)}
	return nil
}
func (w *testWorker) Cancel(streamID streamlink.StreamID)                             { w.canceled.Store(streamID, true) }
func (*testWorker) SendEncodedState([]byte)                                           {}
func (*testWorker) SendState(proto.Message)                                           {}
func (*testWorker) SendSuspects(*workerv1.SuspectUpdates, func(core.RegionName) bool) {}
func (*testWorker) SendClaim(*workerv1.SlotClaim)                                     {}
func (*testWorker) ExtendWindow(streamlink.StreamID, int)                             {}
func (*testWorker) HasBurstCredit() bool                                              { return true }
func (*testWorker) CountCredit(uint8) int                                             { return math.MaxInt32 }
func (*testWorker) PeerLoad() int                                                     { return 0 }
func (*testWorker) SubscribeToPace()                                                  {}
func (w *testWorker) TakePace() *workerv1.Pace                                        { return w.pace.Swap(nil) }
func (*testWorker) PeerPreemptibleLoad() int                                          { return 0 }
func (*testWorker) GetSilence() time.Duration                                         { return 0 }
func (*testWorker) SinceLastReceive() time.Duration                                   { return 0 }
func (*testWorker) IsSilent(time.Time, time.Duration) bool                            { return false }

func (*testWorker) EnableReceipts()                                {}
func (*testWorker) EnableEndParts()                                {}
func (*testWorker) HasReceipt(streamlink.StreamID) bool            { return false }
func (*testWorker) IsReceiptOverdue(time.Time, time.Duration) bool { return false }
func (*testWorker) AwaitsReceipt(streamlink.StreamID) bool         { return false }

func (w *testWorker) EnableCompression()                    { w.compresses.Store(true) }
func (w *testWorker) HasBacklog() bool                      { return w.hasBacklog.Load() }
func (w *testWorker) IsBacklogged(streamlink.StreamID) bool { return w.HasBacklog() }

func (w *testWorker) Run(ctx context.Context, receiver streamlink.Receiver) error {
	w.receiver = receiver
	<-ctx.Done()
	return ctx.Err()
}

func (f *fixture) addWorker(slotCount uint32, digest core.Digest) *testWorker {
	added := &testWorker{}
	f.connectWorker(added, added, slotCount, digest)
	return added
}

// connectWorker initializes added, which is client or a part of it.
func (f *fixture) connectWorker(added *testWorker, client link, slotCount uint32, digest core.Digest) {
	f.requestCount++
	name := fmt.Sprint("worker", f.requestCount)
	versions := []*controlv1.WorkerVersion{{Digest: digest[:], State: controlv1.VersionState_VERSION_STATE_READY}}
	ctx, cancel := context.WithCancel(f.t.Context())
	added.fixture, added.disconnect = f, cancel
	added.status = &workerv1.Status{ClusterVersion: core.LatestClusterVersion, SlotCount: slotCount, Report: &controlv1.WorkerReport{Name: name, Versions: versions}}
	go func() {
		_ = f.connector.runWorkerLink(ctx, core.Member{Name: core.NodeName(name), Role: core.RoleWorker}, client)
	}()
	synctest.Wait()
	added.sendStatus()
}

func (w *testWorker) sendStatus() {
	encoded, err := proto.Marshal(w.status)
	require.NoError(w.fixture.t, err)
	require.NoError(w.fixture.t, w.receiver.HandleState(encoded))
}

func (w *testWorker) drainVersion() {
	w.status.DrainingDigests, w.status.Report.Versions = [][]byte{w.status.Report.Versions[0].Digest}, nil
	w.sendStatus()
}

type testAttempt struct {
	worker  *testWorker
	id      streamlink.StreamID
	request *workerv1.Request
}

// receiveAttempt returns the attempt that starts within timeout.
func (f *fixture) receiveAttempt(timeout time.Duration) *testAttempt {
	f.t.Helper()
	select {
	case started := <-f.attempts:
		synctest.Wait()
		return started
	case <-time.After(timeout + time.Nanosecond):
		require.FailNow(f.t, "no attempt started", "timeout %v", timeout)
		return nil
	}
}

func (f *fixture) requireNoAttempt(duration time.Duration) {
	f.t.Helper()
	f.advanceTime(duration)
	require.Empty(f.t, f.attempts)
}

func (a *testAttempt) sendOutput(kind openaiwire.OutputKind, data []byte) {
	a.worker.receiver.HandleOutput(a.id, openaiwire.Output{Kind: kind, TokenCount: 1, Data: data})
	a.worker.receiver.HandleBatchEnd()
	clear(data) // The link reuses it.
}

func (a *testAttempt) sendTokens(texts ...string) {
	for _, text := range texts {
		a.sendOutput(openaiwire.OutputText, openaiwire.AppendRecord(nil, []byte(text), nil))
	}
}

func (a *testAttempt) sendEnd(end *workerv1.End) { a.worker.receiver.HandleEnd(a.id, end) }

func (a *testAttempt) finish() { a.sendEnd(&workerv1.End{Body: []byte("end")}) }

func (a *testAttempt) crashEngine(crashID uint64) {
	a.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashID})
}

func (a *testAttempt) isCanceled() bool {
	_, isCanceled := a.worker.canceled.Load(a.id)
	return isCanceled
}

func (a *testAttempt) getCheckpointText() string {
	return string(new(openaiwire.Expander).AppendEvents(nil, openaiwire.Output{Kind: openaiwire.OutputText, Data: a.request.Checkpoint}, true))
}

// testClient is a Sink. Its stream's mutex guards it.
type testClient struct {
	fixture          *fixture
	stream           *Stream
	expander         openaiwire.Expander
	unsent, received []byte
	usage            Usage
	keepAliveCount   int
	// These describe the flushes that had output.
	firstTokenAt, lastTokenAt time.Time
	longestGap                time.Duration
}

func (c *testClient) Begin(label Label) { c.unsent = fmt.Appendf(c.unsent, "epoch%d ", label.Epoch) }
func (c *testClient) AppendKeepAlive()  { c.keepAliveCount++ }
func (c *testClient) Prefetch()         {}

func (c *testClient) AppendOutput(output openaiwire.Output, mayMerge bool) {
	c.unsent = c.expander.AppendEvents(c.unsent, output, mayMerge)
}

func (c *testClient) Flush() bool {
	if now := time.Now(); len(c.unsent) > 0 {
		c.firstTokenAt, c.longestGap, c.lastTokenAt = cmp.Or(c.firstTokenAt, now), max(c.longestGap, now.Sub(cmp.Or(c.lastTokenAt, now))), now
	}
	c.received, c.unsent = append(c.received, c.unsent...), nil
	return true
}

func (c *testClient) End(result Result) {
	ending := "ok"
	if result.Failure != nil {
		ending = string(result.Failure.Code)
	}
	c.unsent, c.usage = append(c.unsent, ending...), result.Usage
	c.Flush()
}

// requireReceived compares the epoch, each event's text and the ending, separated by spaces.
func (c *testClient) requireReceived(expected string) {
	c.fixture.t.Helper()
	c.fixture.advanceTime(0)
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	require.Equal(c.fixture.t, expected, strings.TrimSpace(string(c.received)))
}

// startRequest gives request a unique body if it has none.
func (f *fixture) startRequest(request *workerv1.Request) *testClient {
	if f.requestCount++; request.Body == nil {
		request.Body = fmt.Append(nil, f.requestCount)
	}
	request.ResponseId, request.IsStreamed = "test", true
	client := &testClient{fixture: f}
	client.AppendOutput(openaiwire.NewTemplate(nil, []byte(" ")), false)
	client.stream = f.Start(request, client)
	return client
}

// openStream returns a resumable stream whose client has the token "a".
func (f *fixture) openStream() (*testClient, *testAttempt) {
	client := f.startRequest(&workerv1.Request{})
	started := f.receiveAttempt(0)
	started.sendOutput(openaiwire.OutputPrelude, nil)
	started.sendTokens("a")
	client.requireReceived("epoch1 a")
	return client, started
}
