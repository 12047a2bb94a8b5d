package router_test

import (
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/router"
)

// A retry on a new connection lets a load balancer select another router.
func TestRetryAfterShutdownRefusalUsesNewConnection(t *testing.T) {
	allowDrain := func(config *router.Config) { config.ShutdownTimeout = testTimeout }
	runForEachProtocol(t, allowDrain, func(t *testing.T, fleet *testFleet, east *testRouter) {
		stream, response := fleet.openStream(east)
		go east.stop()
		waitUntil(t, "/readyz fails", func() bool { return east.getStatus("/readyz") == http.StatusServiceUnavailable })
		var isReused atomic.Bool
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused.Store(info.Reused) }})
		for range 2 {
			request := east.newRequest(http.MethodPost, chatPath, streamedChat).WithContext(ctx)
			receiveValue(t, east.startRequest(request)).requireRefusal(http.StatusServiceUnavailable, "shutting_down")
		}
		require.False(t, isReused.Load())
		finishStream(stream, response)
	})
}
