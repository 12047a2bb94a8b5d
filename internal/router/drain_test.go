package router_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/router"
)

// startShutdown returns once the router refuses requests, which is after its readiness fails.
func (r *testRouter) startShutdown() {
	go r.stop()
	waitUntil(r.test, "the router refuses requests", func() bool { return strings.Contains(fmt.Sprint(r.node.CheckReadiness()), "shutting down") })
	require.Equal(r.test, http.StatusServiceUnavailable, r.getStatus("/readyz"))
}

// A retry on a new connection lets a load balancer select another router.
func TestRetryAfterShutdownRefusalUsesNewConnection(t *testing.T) {
	allowDrain := func(config *router.Config) { config.ShutdownTimeout = testTimeout }
	runForEachProtocol(t, allowDrain, func(t *testing.T, fleet *testFleet, east *testRouter) {
		stream, response := fleet.openStream(east)
		east.startShutdown()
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

// A load balancer that forwards connections would leave their next requests with the router.
func TestShutdownClosesEachEarlierConnectionOnceItIsIdle(t *testing.T) {
	allowDrain := func(config *router.Config) { config.ShutdownTimeout = testTimeout }
	runForEachProtocol(t, allowDrain, func(t *testing.T, fleet *testFleet, east *testRouter) {
		longStream, longResponse := fleet.openStream(east)
		stream, response := fleet.openStream(east)
		require.Equal(t, http.StatusOK, east.getStatus("/healthz"))
		go east.stop()
		waitUntil(t, "the router refuses requests", func() bool { return strings.Contains(fmt.Sprint(east.node.CheckReadiness()), "shutting down") })
		finishStream(stream, response)
		time.Sleep(100 * time.Millisecond) // The client notices what the router has sent.
		var isReused atomic.Bool
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused.Store(info.Reused) }})
		receiveValue(t, east.startRequest(east.newRequest(http.MethodPost, chatPath, streamedChat).WithContext(ctx))).requireRefusal(http.StatusServiceUnavailable, "shutting_down")
		require.False(t, isReused.Load())
		finishStream(longStream, longResponse)
	})
}

func TestWithdrawnRouterFailsReadinessButStillServes(t *testing.T) {
	for name, withdrawRouter := range map[string]func(*testFleet, *testRouter){
		"shutdown": func(_ *testFleet, east *testRouter) { go east.stop() },
		"drain": func(fleet *testFleet, _ *testRouter) {
			fleet.control.UpdateRegistry(func(registry *controlv1.Registry) { registry.DrainedSites = []string{"east"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 1)
				fleet.serveStreams(sendGreeting)
				east := fleet.addRouter("east", func(config *router.Config) { config.WithdrawalDelay = router.DefaultConfig().WithdrawalDelay })
				withdrawRouter(fleet, east)
				waitUntil(t, "/readyz fails", func() bool { return east.getStatus("/readyz") == http.StatusServiceUnavailable })
				response := east.sendChat(streamedChat)
				response.requireGreeting()
				require.True(t, response.Close)
			})
		})
	}
}

// After Connection: close, the fetch of Node 22 and 24 takes a stream that a crash has cut for a complete one.
func TestWithdrawnRouterEndsTheConnectionOfAFetchClientWithoutConnectionClose(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east")
		fleet.control.UpdateRegistry(func(registry *controlv1.Registry) { registry.DrainedSites = []string{"east"} })
		waitUntil(t, "/readyz fails", func() bool { return east.getStatus("/readyz") == http.StatusServiceUnavailable })
		for _, connectionHeader := range []string{"keep-alive", "close"} {
			connection := east.openConnection()
			connection.sendText(east.formatChat("1.1", "sec-fetch-mode: cors\r\nconnection: "+connectionHeader+"\r\n"))
			response := connection.readResponse()
			require.False(t, response.Close)
			require.Equal(t, "timeout=0", response.Header.Get("Keep-Alive"))
			response.requireGreeting()
			connection.requireClosed()
		}
	})
}
