package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/history"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	finishEvent = `data: {"epoch":7,"choices":[{"delta":{},"finish_reason":"length"}]}` + "\n\n"
	doneEvent   = "data: [DONE]\n\n"
	errorObject = `{"error":{"message":"m","type":"t","code":"no_lease"}}`
)

func formatTokenEvent(epoch int, text string) string {
	return fmt.Sprintf(`data: {"id":"chatcmpl-1","epoch":%d,"choices":[{"delta":{"content":"%s"},"finish_reason":null}]}`+"\n\n", epoch, text)
}

var twoTokenEvents = formatTokenEvent(7, "aaaaaa ") + ": ping\n" + formatTokenEvent(7, "bbbbbb ")

// newStreamHandler flushes after each byte, so that events are split across reads.
func newStreamHandler(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, received *http.Request) {
		_, _ = io.Copy(io.Discard, received.Body)
		writer.Header().Set("Gulmora-Epoch", "7")
		writer.Header().Set("Gulmora-Version", "v2")
		writer.Header().Set("Gulmora-Site", "site0")
		for index := range len(body) {
			fmt.Fprint(writer, body[index:index+1])
			writer.(http.Flusher).Flush()
		}
	}
}

func newStallingHandler(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, received *http.Request) {
		newStreamHandler(body)(writer, received)
		<-received.Context().Done()
	}
}

func newAbortingHandler(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, received *http.Request) {
		newStreamHandler(body)(writer, received)
		panic(http.ErrAbortHandler)
	}
}

func newErrorHandler(status int, retryAfter, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", retryAfter)
		http.Error(writer, body, status)
	}
}

var (
	completingHandler = newStreamHandler(twoTokenEvents + finishEvent + doneEvent)
	refusingHandler   = newErrorHandler(http.StatusServiceUnavailable, "1", errorObject)
)

// newTestGenerator serves each handler as a site, named site0, site1 and so on.
func newTestGenerator(t *testing.T, config Config, handlers ...http.HandlerFunc) *Generator {
	target := Target{APIKey: "key"}
	for index, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		target.Routers = append(target.Routers, Router{Site: core.SiteName(fmt.Sprint("site", index)), URL: server.URL})
	}
	generator, err := New(config, target)
	require.NoError(t, err)
	t.Cleanup(generator.sites.closeConnections)
	return generator
}

func sendTestRequest(t *testing.T, generator *Generator, next request) (records []*history.Record) {
	next.site = generator.sites[0]
	generator.sendRequest(t.Context(), &next, func(record *history.Record) { records = append(records, record) })
	return records
}

func TestResponsesAreClassified(t *testing.T) {
	errorEvent := "data: " + errorObject + "\n\n"
	for name, testCase := range map[string]struct {
		expected history.Outcome
		handler  http.HandlerFunc
	}{
		"complete stream":             {history.Completed, completingHandler},
		"error event":                 {history.ErrorEvent, newStreamHandler(twoTokenEvents + errorEvent)},
		"error event, then a reset":   {history.ErrorEvent, newAbortingHandler(twoTokenEvents + errorEvent)},
		"reset inside an event":       {history.ConnectionLost, newAbortingHandler(twoTokenEvents + `data: {"ep`)},
		"clean end without DONE":      {history.Truncated, newStreamHandler(twoTokenEvents + finishEvent)},
		"DONE without finish_reason":  {history.Malformed, newStreamHandler(twoTokenEvents + doneEvent)},
		"DONE after an error":         {history.Malformed, newStreamHandler(twoTokenEvents + finishEvent + errorEvent + doneEvent)},
		"text after finish_reason":    {history.Malformed, newStreamHandler(twoTokenEvents + finishEvent + twoTokenEvents + doneEvent)},
		"invalid JSON":                {history.Malformed, newStreamHandler(twoTokenEvents + formatTokenEvent(7, `"`))},
		"refusal":                     {history.Refused, refusingHandler},
		"refusal without Retry-After": {history.Malformed, newErrorHandler(http.StatusTooManyRequests, "", errorObject)},
		"refusal without an error":    {history.Malformed, newErrorHandler(http.StatusServiceUnavailable, "1", "busy")},
		"wrong key":                   {history.ErrorStatus, newErrorHandler(http.StatusUnauthorized, "", errorObject)},
	} {
		t.Run(name, func(t *testing.T) {
			record := sendTestRequest(t, newTestGenerator(t, DefaultConfig(), testCase.handler), request{})[0]
			require.Equal(t, testCase.expected, record.Outcome, record.Detail)
			if record.StatusCode == http.StatusOK {
				require.Equal(t, xxhash.Sum64String("aaaaaa bbbbbb "), record.TextHash)
				require.Equal(t, core.Epoch(7), record.Epoch)
				require.IsNonDecreasing(t, []history.Time{1, record.SentAt, record.FirstByteAt, record.FirstTokenAt, record.EndedAt})
			}
		})
	}
}

func TestEveryChunkEpochIsRecorded(t *testing.T) {
	handler := newStreamHandler(twoTokenEvents + formatTokenEvent(8, "cccccc ") + `data: {"choices":[]}` + "\n\n" + finishEvent + doneEvent)
	record := sendTestRequest(t, newTestGenerator(t, DefaultConfig(), handler), request{})[0]
	require.Equal(t, []core.Epoch{7, 8, 0}, record.BodyEpochs)
}

func TestClientsCancelAndTimeOut(t *testing.T) {
	config := DefaultConfig()
	record := sendTestRequest(t, newTestGenerator(t, config, newStallingHandler(twoTokenEvents)), request{cancelTokenCount: 1})[0]
	require.Equal(t, history.Cancelled, record.Outcome)
	require.Equal(t, 1, record.CountTokens())

	// firstTokenTimeout also bounds a dial, so the request gets an idle connection.
	generator := newTestGenerator(t, config, newStallingHandler(""))
	idle, err := generator.sites[0].routers[0].getPool(clientPopulation{site: generator.sites[0].name}).openExchange(t.Context(), time.Minute)
	require.NoError(t, err)
	idle.close(true)
	record = sendTestRequest(t, generator, request{firstTokenTimeout: 500 * time.Millisecond})[0]
	require.Equal(t, history.TimedOut, record.Outcome)

	config.Clients.StallTimeout = 50 * time.Millisecond
	record = sendTestRequest(t, newTestGenerator(t, config, newStallingHandler(twoTokenEvents)), request{})[0]
	require.Equal(t, history.Stalled, record.Outcome)
}

func TestReadIntervalIsNotRecordedAsATokenGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	config := DefaultConfig()
	config.Clients.ReadInterval, config.Clients.StallTimeout = 500*time.Millisecond, 6*time.Second
	generator := newTestGenerator(t, config, newStallingHandler(twoTokenEvents))
	record := sendTestRequest(t, generator, request{Request: history.Request{ID: 1}})[0]
	require.Equal(t, xxhash.Sum64String("aaaaaa bbbbbb "), record.TextHash)
	require.Positive(t, record.MaxTokenGap)
	require.LessOrEqual(t, record.MaxTokenGap, record.EndedAt.Sub(record.FirstTokenAt)-config.Clients.ReadInterval)
}

func TestRetriesGoToOtherSitesUntilTheFirstToken(t *testing.T) {
	config := DefaultConfig()
	config.Clients.RetryCount, config.Clients.Failover = 5, map[core.SiteName]core.SiteName{"site0": "site2"}
	generator := newTestGenerator(t, config, refusingHandler, newAbortingHandler(twoTokenEvents), newAbortingHandler(""))
	var attempts []string
	for _, record := range sendTestRequest(t, generator, request{}) {
		attempts = append(attempts, fmt.Sprint(record.IngressSite, " ", record.Outcome, " ", record.IsRetried))
	}
	require.Equal(t, []string{"site0 refused true", "site2 connection_lost true", "site1 connection_lost false"}, attempts)
}

func TestRequestBodiesAreValidJSON(t *testing.T) {
	bodies := make(chan map[string]any, 1)
	generator := newTestGenerator(t, DefaultConfig(), func(writer http.ResponseWriter, received *http.Request) {
		body := map[string]any{"path": received.URL.Path, "authorization": received.Header.Get("Authorization")}
		body["error"] = json.NewDecoder(received.Body).Decode(&body)
		bodies <- body
		newStreamHandler(`{"epoch":7,"choices":[{"text":"aaaaaa ","finish_reason":"length"}]}`)(writer, received)
	})
	prompt := history.Prompt{TokenCount: 100, IsCompletion: true}
	record := sendTestRequest(t, generator, request{Request: history.Request{Prompt: prompt, MaxTokens: 1, IsUnstreamed: true}})[0]
	require.Equal(t, history.Completed, record.Outcome)
	require.Equal(t, map[string]any{
		"path": "/v1/completions", "authorization": "Bearer key", "error": nil,
		"model": "gulmora", "max_tokens": 1.0, "stream": false, "prompt": string(prompt.GenerateText()),
	}, <-bodies)

	sendTestRequest(t, generator, request{Request: history.Request{Prompt: history.Prompt{TokenCount: 100}}})
	require.Len(t, (<-bodies)["messages"], 3)
}

func TestTLSConnectionIsReusedUntilTheServerClosesIt(t *testing.T) {
	addresses := make(chan string, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, received *http.Request) {
		addresses <- received.RemoteAddr
		completingHandler(writer, received)
	}))
	defer server.Close()
	generator, err := New(DefaultConfig(), Target{Routers: []Router{{Site: "site0", URL: server.URL}}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig})
	require.NoError(t, err)
	defer generator.sites.closeConnections()
	sendTestRequest(t, generator, request{})
	sendTestRequest(t, generator, request{})
	firstAddress := <-addresses
	require.Equal(t, firstAddress, <-addresses)

	server.CloseClientConnections()
	require.Eventually(t, func() bool {
		return !generator.sites[0].routers[0].getPool(clientPopulation{site: generator.sites[0].name}).(*http1Pool).idle[0].isOpen()
	}, time.Minute, time.Millisecond)
	require.Equal(t, history.Completed, sendTestRequest(t, generator, request{})[0].Outcome)
	require.NotEqual(t, firstAddress, <-addresses)
}

// runUntil runs generator until isDone returns true, and returns its history.
func runUntil(t *testing.T, generator *Generator, isDone func() bool) string {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	var runErr error
	running.Go(func() { runErr = generator.Run(ctx, path) })
	require.Eventually(t, isDone, time.Minute, time.Millisecond)
	cancel()
	running.Wait()
	require.NoError(t, runErr)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestArrivalsContinueWhileNoResponseArrives(t *testing.T) {
	config := DefaultConfig()
	config.Rate, config.ProbeCount, config.DrainTimeout, config.MaxOpenRequests = 1000, 0, 0, 20
	generator := newTestGenerator(t, config, newStallingHandler(""))
	content := runUntil(t, generator, func() bool { return generator.lastRequestID.Load() >= 200 })
	droppedCount, cancelledCount := strings.Count(content, `"dropped"`), strings.Count(content, `"drain_timeout"`)
	require.Positive(t, droppedCount)
	require.GreaterOrEqual(t, cancelledCount, 20)
	require.EqualValues(t, generator.lastRequestID.Load(), droppedCount+cancelledCount)
}

func TestProbesReportLocalEpochs(t *testing.T) {
	config := DefaultConfig()
	config.Rate = 0
	var spilledCount atomic.Int64
	generator := newTestGenerator(t, config, completingHandler, func(writer http.ResponseWriter, received *http.Request) {
		spilledCount.Add(1)
		completingHandler(writer, received)
	})
	runUntil(t, generator, func() bool { return spilledCount.Load() > 4 && generator.sites[0].highestLocalEpoch.Load() > 0 })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, generator.WaitForEpoch(ended, 7, []core.SiteName{"site0"}))
	require.ErrorIs(t, generator.WaitForEpoch(ended, 8, []core.SiteName{"site0"}), context.Canceled)
	require.ErrorIs(t, generator.WaitForEpoch(ended, 7, []core.SiteName{"site1"}), context.Canceled, "site1 returned only tokens from site0")
}

func TestHealthChecksWithdrawASite(t *testing.T) {
	config := DefaultConfig()
	config.Rate, config.ProbeCount, config.Clients.HealthCheckInterval = 0, 0, time.Millisecond
	generator := newTestGenerator(t, config, refusingHandler, completingHandler)
	runUntil(t, generator, generator.sites[0].isWithdrawn)
	require.Equal(t, core.SiteName("site1"), sendTestRequest(t, generator, request{})[0].IngressSite)
}

// FuzzChunkParser checks the template match against a full JSON decode.
func FuzzChunkParser(f *testing.F) {
	f.Add([]byte(strings.TrimPrefix(formatTokenEvent(7, "aaaaaa "), "data:")), []byte("bbbbbb "))
	f.Add([]byte(`{"id":"a","choices":[{"text":"a"}],"epoch":1}`), []byte(`b"}],"epoch":2,"x":[{"y":"`))
	f.Fuzz(func(t *testing.T, first, text []byte) {
		var parser chunkParser
		_, _ = parser.parseChunk(first)
		second := fmt.Appendf(nil, "%s%s%s", parser.prefix, text, parser.suffix)
		expected, _, expectedErr := decodeChunk(second)
		actual, err := parser.parseChunk(second)
		require.Equal(t, fmt.Sprint(expected, expectedErr), fmt.Sprint(actual, err))
	})
}

func BenchmarkChunkParser(b *testing.B) {
	payload := []byte(strings.TrimPrefix(formatTokenEvent(7, "aaaaaa "), "data:"))
	b.Run("template", func(b *testing.B) {
		var parser chunkParser
		for b.Loop() {
			_, _ = parser.parseChunk(payload)
		}
	})
	b.Run("json", func(b *testing.B) {
		for b.Loop() {
			_, _, _ = decodeChunk(payload)
		}
	})
}
