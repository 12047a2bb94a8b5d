package openai

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	tokenEvent  = `data: {"choices":[{"delta":{"content":"é"},"finish_reason":null}]}` + "\n\n"
	finishEvent = `data:{"choices":[{"text":"!","finish_reason":"stop"}]}` + "\r\n\r\n"
	usageEvent  = `data: {"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":3}}` + "\n\n"
	doneEvent   = "data: [DONE]\n\n"
	wholeStream = ": ping\n" + tokenEvent + finishEvent + usageEvent + doneEvent
)

type textSink struct{ strings.Builder }

func (s *textSink) WriteTokens(text []byte, _ int) { s.Write(text) }
func (s *textSink) End(*workerv1.End)              {}
func (s *textSink) Flush()                         {}

func TestEventsSplitAcrossReadsAreReassembled(t *testing.T) {
	var sink textSink
	end, err := forwardEvents(iotest.OneByteReader(strings.NewReader(wholeStream)), &sink, func() {})
	require.NoError(t, err)
	require.Equal(t, "é!", sink.String())
	require.Equal(t, []any{"stop", uint32(5), uint32(3)}, []any{end.FinishReason, end.PromptTokenCount, end.CompletionTokenCount})
}

func TestTruncatedStreamIsNeverANormalStop(t *testing.T) {
	for length := range len(strings.TrimSpace(wholeStream)) {
		_, err := forwardEvents(strings.NewReader(wholeStream[:length]), &textSink{}, func() {})
		require.Error(t, err, "truncated to %d bytes", length)
	}
}

func FuzzForwardEvents(f *testing.F) {
	f.Add(wholeStream)
	f.Fuzz(func(t *testing.T, body string) {
		if end, err := forwardEvents(strings.NewReader(body), &textSink{}, func() {}); err == nil {
			require.NotEmpty(t, end.FinishReason)
			require.Contains(t, body, "[DONE]")
		}
	})
}

func newMockInstance(t *testing.T, handler http.HandlerFunc) *instance {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return &instance{config: DefaultConfig(), baseURL: server.URL, modelName: "expected", transport: &http.Transport{DisableKeepAlives: true}}
}

func newFixedResponse(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func TestFailuresAreClassified(t *testing.T) {
	const failed, invalid = workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST
	for _, test := range []struct {
		status  int
		body    string
		code    workerv1.ErrorCode
		message string
	}{
		{400, `{"error":{"message":"prompt too long"}}`, invalid, "prompt too long"},
		{503, "<html>", failed, "status 503"},
		{200, tokenEvent + doneEvent, failed, "no finish_reason"},
		{200, tokenEvent + `data: {"error":{"message":"out of memory"}}` + "\n\n" + doneEvent, failed, "out of memory"},
		{200, `data: {"choices":[{"finish_reason":"abort"}]}` + "\n\n" + doneEvent, failed, "abort"},
		{200, `data: {"choices":[{"delta":{"tool_calls":[{}]}}]}`, invalid, "tool calls"},
		{200, "data: " + strings.Repeat("x", responseSizeLimit), failed, "too long"},
	} {
		server := newMockInstance(t, newFixedResponse(test.status, test.body))
		_, end, err := engine.Complete(t.Context(), server, &workerv1.Request{Body: []byte("{}")})
		require.NoError(t, err)
		require.Equal(t, test.code, end.ErrorCode, test.message)
		require.Contains(t, end.ErrorMessage, test.message)
		require.ErrorContains(t, engine.Probe(t.Context(), server, "Hi"), test.message)
	}
}

func TestParametersAndTraceContextPassThrough(t *testing.T) {
	received := make(chan []string, 1)
	server := newMockInstance(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received <- []string{request.URL.Path, request.Header.Get("Traceparent"), string(body)}
		_, _ = io.WriteString(writer, wholeStream)
	})
	_, _, err := engine.Complete(t.Context(), server, &workerv1.Request{
		Body: []byte(`{"model":"gulmora","seed":9007199254740993,"stream":false,"max_completion_tokens":3}`), MaxTokens: 3, TraceParent: "00-ab-cd-01",
	})
	require.NoError(t, err)
	require.Equal(t, []string{
		"/v1/chat/completions", "00-ab-cd-01",
		`{"max_tokens":3,"model":"expected","seed":9007199254740993,"stream":true,"stream_options":{"include_usage":true}}`,
	}, <-received)
}

func TestSilentEngineTimesOut(t *testing.T) {
	server := newMockInstance(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	server.config.IdleTimeout = 20 * time.Millisecond
	require.ErrorContains(t, engine.Probe(t.Context(), server, "Hi"), "idle_timeout")
}

func TestResumptionIsRefused(t *testing.T) {
	server := newMockInstance(t, newFixedResponse(200, wholeStream))
	text, end, err := engine.Complete(t.Context(), server, &workerv1.Request{Body: []byte("{}"), ResumeTokenCount: 1})
	require.NoError(t, err)
	require.Empty(t, text)
	require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, end.ErrorCode)
}
