package router_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/router"
)

func TestInvalidRequestsReachNoWorker(t *testing.T) {
	limitSize := func(config *router.Config) { config.Limits.RequestSize = 100 * units.KB }
	runForEachProtocol(t, limitSize, func(t *testing.T, fleet *testFleet, east *testRouter) {
		for _, authorization := range []string{"", "Bearer", "Bearer gm-wrong", "Basic " + east.secret, east.secret} {
			east.sendChat(streamedChat, "Authorization", authorization).requireRefusal(http.StatusUnauthorized, "invalid_api_key")
		}
		require.Equal(t, http.StatusUnauthorized, east.getStatus("/v1/models"))
		for _, body := range []string{"", "{", "{}", strings.Repeat("[", 50_000)} {
			east.sendChat(body).requireRefusal(http.StatusBadRequest, "invalid_request")
		}
		east.sendChat(streamedChat, "Gulmora-Min-Epoch", "-1").requireRefusal(http.StatusBadRequest, "invalid_request")
		east.sendChat(streamedChat, "Gulmora-Min-Epoch", "2").requireRefusal(http.StatusServiceUnavailable, "epoch_not_reached")
		east.sendChat(strings.Replace(streamedChat, "gulmora", "other", 1)).requireRefusal(http.StatusNotFound, "model_not_found")
		receiveValue(t, east.startRequest(east.newRequest(http.MethodGet, chatPath, ""))).requireRefusal(http.StatusMethodNotAllowed, "method_not_allowed")
		receiveValue(t, east.startRequest(east.newRequest(http.MethodGet, "/v1/files", ""))).requireRefusal(http.StatusNotFound, "unknown_url")

		oversized := streamedChat + strings.Repeat(" ", 100_001-len(streamedChat))
		east.sendChat(oversized).requireRefusal(http.StatusRequestEntityTooLarge, "request_too_large")
		withoutLength := east.newRequest(http.MethodPost, chatPath, oversized)
		withoutLength.ContentLength = -1
		receiveValue(t, east.startRequest(withoutLength)).requireRefusal(http.StatusRequestEntityTooLarge, "request_too_large")
		require.Zero(t, east.readMetric("attempts_total"))

		fleet.serveStreams(sendGreeting)
		east.sendChat(oversized[:100_000], "Gulmora-Min-Epoch", "1").requireGreeting()
		east.sendChat("\uFEFF"+streamedChat+"\r\n", "Authorization", "bearer "+east.secret).requireGreeting()
	})
}

func TestSlowAndOversizedHeadersAndBodies(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east", func(config *router.Config) { config.Limits.ReadTimeout = shortTimeout })
		request := east.formatChat("1.1", "")
		silent, slowBody, largeHeader := east.openConnection(), east.openConnection(), east.openConnection()
		slowBody.sendText(request[:len(request)-1])
		largeHeader.sendText(east.formatChat("1.1", "Padding: "+strings.Repeat("x", 32<<10)+"\r\n"))

		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, largeHeader.readResponse().StatusCode)
		slowBody.readResponse().requireRefusal(http.StatusRequestTimeout, "request_timeout")
		silent.requireClosed()
	})
}

func TestStreamOutlivesConnectionTimeouts(t *testing.T) {
	shortenTimeouts := func(config *router.Config) {
		config.Limits.ReadTimeout, config.Limits.WriteTimeout, config.Limits.IdleTimeout = shortTimeout, shortTimeout, shortTimeout
	}
	runForEachProtocol(t, shortenTimeouts, func(t *testing.T, fleet *testFleet, east *testRouter) {
		stream, response := fleet.openStream(east)
		time.Sleep(shortTimeout + quietPeriod)
		require.False(t, stream.IsCanceled.Load())
		finishStream(stream, response)
	})
}

func TestSlowReaderGetsErrorAndDelaysNoOtherStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		slowStream, slowResponse := fleet.openStream(east)
		otherStream, otherResponse := fleet.openStream(east)
		var sent strings.Builder
		for index := 0; !slowStream.IsCanceled.Load(); index++ {
			require.Less(t, sent.Len(), 64<<20, "the backlog is unbounded")
			token := strings.Repeat(string(rune('a'+index%26)), 32<<10)
			sent.WriteString(token)
			slowStream.SendTokens(token)
			otherStream.SendTokens("tick")
			text, _ := otherResponse.readEvent()
			require.Equal(t, "tick", text)
		}
		received, ending := slowResponse.readStream()
		require.Equal(t, "client_too_slow", ending)
		require.Greater(t, len(received), int(east.config.Limits.BacklogSize))
		require.True(t, strings.HasPrefix(sent.String(), received), "the backlog reordered or lost bytes")
		finishStream(otherStream, otherResponse)
	})
}

func TestClientThatNeverReadsIsDisconnected(t *testing.T) {
	slowtest.SkipIfShort(t)
	shortenTimeout := func(config *router.Config) { config.Limits.WriteTimeout = 500 * time.Millisecond }
	runForEachProtocol(t, shortenTimeout, func(t *testing.T, fleet *testFleet, east *testRouter) {
		stream, response := fleet.openStream(east)
		stream.SendTokens(strings.Repeat("x", 16<<20)) // More than socket buffers and flow control accept.
		stream.Finish()
		east.waitForMetric("open_streams", 0)
		time.Sleep(6 * east.config.Limits.WriteTimeout)
		_, err := io.Copy(io.Discard, response.Body)
		require.Error(t, err, "an aborted body must not look complete")
	})
}

func TestRequestMemoryIsBoundedAndReleased(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		east := fleet.addRouter("east", func(config *router.Config) {
			config.Limits.RequestSize, config.Limits.RequestMemory = units.KiB, 17*units.KiB
		})
		for range 3 {
			east.sendChat("{").requireRefusal(http.StatusBadRequest, "invalid_request")
			stream, response := fleet.openStream(east)
			east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "router_overloaded")
			finishStream(stream, response)
		}
	})
}

func TestConnectionLimit(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		east := fleet.addRouter("east", func(config *router.Config) { config.Limits.ConnectionCount = 1 })
		stream, response := fleet.openStream(east)
		excess := east.openConnection()
		excess.sendText(east.formatChat("1.1", ""))
		excess.readResponse().requireRefusal(http.StatusServiceUnavailable, "too_many_connections")
		excess.requireClosed()
		require.Equal(t, http.StatusOK, east.getStatus("/readyz"), "overload must not withdraw a router")
		finishStream(stream, response)
	})
}

func TestKeyRotationAndRateLimit(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east")
		limitedSecret, limited := apikey.Generate("limited")
		limited.RequestsPerSecond, limited.Burst = 0.001, 2
		unlimitedSecret, unlimited := apikey.Generate("unlimited")
		require.NoError(t, apikey.Save(east.config.APIKeysFile, limited, unlimited))
		waitUntil(t, "the removed key is refused", func() bool { return strings.Contains(east.sendChat("").readBody(), "invalid_api_key") })

		for range limited.Burst {
			east.sendChat(streamedChat, "Authorization", "Bearer "+limitedSecret).requireGreeting()
		}
		refused := east.sendChat(streamedChat, "Authorization", "Bearer "+limitedSecret)
		refused.requireRefusal(http.StatusTooManyRequests, "rate_limit_exceeded")
		require.Regexp(t, `^(9\d\d|1000)$`, refused.Header.Get("Retry-After"))
		east.sendChat(streamedChat, "Authorization", "Bearer "+unlimitedSecret).requireGreeting()
	})
}

func TestRequestIDAndTraceContextCrossSites(t *testing.T) {
	const traceParent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("west", 8)
		fleet.addRouter("west")
		east := fleet.addRouter("east")

		pending := east.startChat(streamedChat, "X-Request-Id", "order-17", "Traceparent", traceParent, "Tracestate", "vendor=1")
		stream := fleet.receiveStream()
		sendGreeting(stream)
		require.Equal(t, "order-17", receiveValue(t, pending).Header.Get("X-Request-Id"))
		require.Equal(t, "order-17", stream.Request.GetRequestId())
		require.Equal(t, traceParent, stream.Request.GetTraceParent())
		require.Equal(t, "vendor=1", stream.Request.GetTraceState())

		pending = east.startChat(streamedChat, "X-Request-Id", "\xff", "Traceparent", "\xff", "Tracestate", "vendor=1")
		stream = fleet.receiveStream()
		sendGreeting(stream)
		require.Regexp(t, `^\w+$`, stream.Request.GetRequestId())
		require.Equal(t, stream.Request.GetRequestId(), receiveValue(t, pending).Header.Get("X-Request-Id"))
		require.Empty(t, stream.Request.GetTraceParent()+stream.Request.GetTraceState())
	})
}
