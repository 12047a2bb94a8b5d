package router_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

// largeResponseSize exceeds what socket buffers and flow control accept.
const largeResponseSize = 16 << 20

func sendLargeResponse(stream *routertest.Stream) {
	stream.End(&workerv1.End{Body: make([]byte, largeResponseSize)})
}

// readSteadily takes duration for a large response, and returns the bytes that it has read.
func (r *testResponse) readSteadily(duration time.Duration) (byteCount int64) {
	const stepCount = 64
	for err := error(nil); err == nil; time.Sleep(duration / stepCount) {
		var stepSize int64
		stepSize, err = io.CopyN(io.Discard, r.reader, largeResponseSize/stepCount)
		byteCount += stepSize
	}
	return byteCount
}

// stopAndListOutcomes returns the outcome of each usage record.
func (r *testRouter) stopAndListOutcomes() (outcomes []string) {
	r.stop()
	content, err := os.ReadFile(filepath.Join(r.node.Config.DataDir, "usage", "usage.jsonl"))
	require.NoError(r.test, err)
	for line := range strings.Lines(string(content)) {
		outcomes = append(outcomes, gjson.Get(line, "outcome").Str)
	}
	return outcomes
}

func TestSteadyReaderGetsALargeResponseThroughAShutdown(t *testing.T) {
	slowtest.SkipIfShort(t)
	configure := func(config *router.Config) {
		config.Limits.WriteTimeout, config.ShutdownTimeout = shortTimeout, testTimeout
	}
	runForEachProtocol(t, configure, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendLargeResponse)
		response := east.sendChat(unstreamedChat)
		go east.stop()
		require.EqualValues(t, largeResponseSize, response.readSteadily(4*shortTimeout))
		require.Equal(t, []string{"ok"}, east.stopAndListOutcomes())
	})
}

func TestUsageRecordOfACutResponseHasTheCause(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendLargeResponse)
		unread := east.sendChat(unstreamedChat)
		defer unread.Body.Close()
		time.Sleep(east.config.Limits.WriteTimeout + time.Second)
		require.NoError(t, east.sendChat(unstreamedChat).Body.Close())
		time.Sleep(time.Second)
		open := east.sendChat(unstreamedChat)
		defer open.Body.Close()
		require.Equal(t, []string{"client_too_slow", "canceled", "shutting_down"}, east.stopAndListOutcomes())
	})
}

func TestUnreadResponsesCountAgainstTheirKeysMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	configure := func(config *router.Config) { config.Limits.RequestMemory = 4 * largeResponseSize }
	runForEachProtocol(t, configure, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendLargeResponse)
		unread := []*testResponse{east.sendChat(unstreamedChat), east.sendChat(unstreamedChat)}
		require.Equal(t, http.StatusServiceUnavailable, east.sendChat(unstreamedChat).StatusCode)
		require.Greater(t, east.readMetric("request_memory_bytes"), 2*largeResponseSize)
		for _, response := range append(unread, nil) {
			if response == nil {
				east.waitForMetric("request_memory_bytes", 0)
				response = east.sendChat(unstreamedChat)
			}
			require.Len(t, response.readBody(), largeResponseSize)
		}
	})
}

func TestOnlyResponseOfAKeyMayExceedTheMemoryLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	configure := func(config *router.Config) {
		config.Limits.RequestSize, config.Limits.RequestMemory = units.KiB, units.MiB
	}
	runForEachProtocol(t, configure, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendLargeResponse)
		require.Len(t, east.sendChat(unstreamedChat).readBody(), largeResponseSize)
	})
}

func TestUnreadResponseBeyondTheMemoryLimitRefusesNoOtherKey(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		keys := fleet.addKeys(map[string]apikey.Key{"slow": {}, "other": {}})
		east := fleet.addRouter("east", func(config *router.Config) {
			config.Limits.RequestSize, config.Limits.RequestMemory = units.KiB, units.MiB
		})
		pending := east.startChat(unstreamedChat, "Authorization", keys["slow"])
		sendLargeResponse(fleet.receiveStream())
		unread := receiveValue(t, pending)
		fleet.serveStreams(sendGreeting)
		east.sendChat(streamedChat, "Authorization", keys["other"]).requireGreeting()
		east.sendChat(streamedChat, "Authorization", keys["slow"]).requireRefusal(http.StatusServiceUnavailable, "router_overloaded")
		require.Len(t, unread.readBody(), largeResponseSize)
	})
}

func TestLargeEventsDoNotFailAClientThatReads(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		stream, response := fleet.openStream(east)
		texts := []string{strings.Repeat("a", 8<<20), strings.Repeat("b", 8<<20), "c", "d"}
		for _, text := range texts {
			stream.SendTokens(text)
			time.Sleep(10 * time.Millisecond)
		}
		stream.Finish()
		text, ending := response.readStream()
		require.Equal(t, "[DONE]", ending)
		require.Len(t, text, len(strings.Join(texts, "")))
		east.waitForMetric("request_memory_bytes", 0)
	})
}

func TestUnknownURLAndCanceledUploadHaveTheirUsageRecords(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		receiveValue(t, east.startRequest(east.newRequest(http.MethodPost, "/v1/unknown", ""))).requireRefusal(http.StatusNotFound, "unknown_url")
		connection := east.openConnection()
		connection.sendText(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{", chatPath, east.secret))
		require.NoError(t, connection.Close())
		east.waitForMetric("requests_total", 2)
		require.Equal(t, []string{"unknown_url", "canceled"}, east.stopAndListOutcomes())
	})
}

func TestUnreadResponseCountsAgainstItsKeysStreamLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 8)
		fleet.serveStreams(sendLargeResponse)
		keys := fleet.addKeys(map[string]apikey.Key{"limited": {MaxStreamCount: 1}})
		east := fleet.addRouter("east")
		for range 3 {
			unread := east.sendChat(unstreamedChat, "Authorization", keys["limited"])
			time.Sleep(time.Second)
			east.sendChat(unstreamedChat, "Authorization", keys["limited"]).requireRefusal(http.StatusTooManyRequests, "too_many_streams")
			require.Len(t, unread.readBody(), largeResponseSize)
		}
	})
}
