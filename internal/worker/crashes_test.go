package worker

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// silentInstance never answers.
type silentInstance struct{ engine.Instance }

func (silentInstance) StartStream(context.Context, *workerv1.Request, engine.Sink) {}

func TestCrashIsAttributedToTheRequestInIsolation(t *testing.T) {
	for crashDelay, isOrdinarySuspected := range map[time.Duration]bool{isolationPeriod / 2: false, isolationPeriod: true} {
		synctest.Test(t, func(t *testing.T) {
			digest := core.Digest{1}
			streams := newStreamTable(8, func(int) {}, wakeup.NewSignal(), newMetrics(prometheus.NewRegistry(), 8), slog.New(slog.DiscardHandler))
			streams.addInstance(digest, silentInstance{})
			routerEnd, workerEnd := net.Pipe()
			router, session := &testRouter{client: streamlink.NewClient(routerEnd, time.Minute)}, streamlink.NewSession(workerEnd)
			go func() { _ = router.client.Run(t.Context(), router) }()
			go func() { _ = session.Run(t.Context(), linkHandler{&linkServer{streams: streams}, session}) }()
			var started [3]*testStream
			for index := range started {
				started[index] = router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], NeedsIsolation: index > 0})
			}
			time.Sleep(crashDelay)
			streams.abortInstance(digest)
			time.Sleep(time.Second)
			require.Equal(t, isOrdinarySuspected, started[0].end.Load().SuspectedCrashId != 0)
			require.NotZero(t, started[1].end.Load().SuspectedCrashId)
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, started[2].getErrorCode())
		})
	}
}
