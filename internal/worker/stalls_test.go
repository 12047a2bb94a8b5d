package worker

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

// hungInstance had its last output at its creation, and an unanswered probe 2 s later.
type hungInstance struct {
	silentInstance
	createdAt time.Time
}

func (i hungInstance) GetSilence() health.Silence {
	return health.Silence{LastOutputAt: i.createdAt, ProbeStartedAt: i.createdAt.Add(2 * time.Second)}
}

// connectStreamTable returns a table that has instance for digest, and a router that is linked to it.
func connectStreamTable(t *testing.T, digest core.Digest, instance engine.Instance) (*streamTable, *testRouter) {
	streams := newStreamTable(DefaultConfig(), func(int, int) {}, wakeup.NewSignal(), newMetrics(prometheus.NewRegistry(), 8), slog.New(slog.DiscardHandler))
	streams.addInstance(digest, instance)
	return streams, connectRouterTo(t, streams)
}

func connectRouterTo(t *testing.T, streams *streamTable) *testRouter {
	routerEnd, workerEnd := net.Pipe()
	router, session := &testRouter{client: streamlink.NewClient(routerEnd, time.Minute)}, streamlink.NewSession(workerEnd)
	streams.addSession(session)
	go func() { _ = router.client.Run(t.Context(), router) }()
	go func() {
		_ = session.Run(t.Context(), &linkHandler{server: &linkServer{streams: streams}, session: session})
	}()
	return router
}

func listRequestIDs(updates *workerv1.SuspectUpdates) (requestIDs []string) {
	for _, update := range updates.GetUpdates() {
		requestIDs = append(requestIDs, update.GetRequestId())
	}
	return requestIDs
}

func TestStallIsAttributedToRequestsBeforeTheProbeEvenIfCanceled(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, hungInstance{createdAt: time.Now()})
		canceled := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "canceled"})
		open := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "open"})
		time.Sleep(3 * time.Second)
		router.client.Cancel(canceled.streamID)
		late := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "late"})
		time.Sleep(2 * time.Second)
		stall := streams.attributeStall(digest, true)
		require.ElementsMatch(t, []string{"canceled", "open"}, listRequestIDs(stall))

		time.Sleep(2 * crashPeriod)
		streams.abortInstance(digest)
		time.Sleep(time.Second)
		require.Equal(t, stall.GetUpdates()[0].GetCrashId(), open.end.Load().GetSuspectedCrashId())
		require.Zero(t, late.end.Load().GetSuspectedCrashId())
	})
}

func TestIsolationLastsWhileTheEngineIsSilent(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, hungInstance{createdAt: time.Now()})
		router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "ordinary", Body: []byte("ordinary")})
		router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "guilty", NeedsIsolation: true})
		time.Sleep(isolationPeriod * 3 / 2)
		innocent := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], RequestId: "innocent", NeedsIsolation: true})
		time.Sleep(5 * time.Second)
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, innocent.getErrorCode())
		require.Equal(t, []string{"guilty"}, listRequestIDs(streams.attributeStall(digest, true)))
		recovery := streams.attributeStall(digest, false)
		require.Equal(t, []string{"guilty"}, listRequestIDs(recovery))
		require.Equal(t, workerv1.SuspectUpdate_KIND_RECOVERED, recovery.GetUpdates()[0].GetKind())
	})
}

func TestStallOfFullEngineHasNoSuspectUntilASlotIsFreeAndIsAHangOnceNoRequestExplainsIt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, hungInstance{createdAt: time.Now()})
		var kinds []workerv1.SuspectUpdate_Kind
		streams.slotCount, streams.publishSuspects = 2, func(updates *workerv1.SuspectUpdates) {
			for _, update := range updates.GetUpdates() {
				kinds = append(kinds, update.GetKind())
			}
		}
		takeKinds := func(delay time.Duration) (taken []workerv1.SuspectUpdate_Kind) {
			time.Sleep(delay)
			streams.mutex.Lock()
			defer streams.mutex.Unlock()
			taken, kinds = slices.Compact(kinds), nil
			return taken
		}
		first, second := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:]}), router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:]})
		time.Sleep(5 * time.Second)
		require.Empty(t, streams.attributeStall(digest, true).GetUpdates())
		require.Empty(t, takeKinds(time.Minute+time.Second))

		stalled, hung := workerv1.SuspectUpdate_KIND_STALLED, workerv1.SuspectUpdate_KIND_HUNG
		router.client.Cancel(first.streamID)
		require.Equal(t, []workerv1.SuspectUpdate_Kind{stalled}, takeKinds(100*time.Millisecond))
		require.Equal(t, []workerv1.SuspectUpdate_Kind{stalled}, takeKinds(time.Minute))
		router.client.Cancel(second.streamID)
		require.Equal(t, []workerv1.SuspectUpdate_Kind{stalled, hung}, takeKinds(hangConfirmationDelay+2*core.SuspectRenewalInterval))
		require.Len(t, streams.attributeStall(digest, false).GetUpdates(), 2)
		require.Empty(t, takeKinds(time.Minute))
	})
}

func TestHangOfAFullEngineIsDatedByItsLastOutput(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		streams, router := connectStreamTable(t, digest, hungInstance{createdAt: time.Now()})
		streams.slotCount = 1
		hung := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:]})
		time.Sleep(5 * time.Second)
		require.Empty(t, streams.attributeStall(digest, true).GetUpdates())
		time.Sleep(time.Minute)
		streams.abortInstance(digest)
		time.Sleep(time.Second)
		require.NotZero(t, hung.end.Load().GetSuspectedCrashId())
		require.Zero(t, hung.end.Load().GetCrashAgeMilliseconds())
	})
}
