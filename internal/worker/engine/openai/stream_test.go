package openai

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	tokenEvent  = `data: {"choices":[{"delta":{"content":"é"},"finish_reason":null}]}` + "\n\n"
	finishEvent = `data:{"choices":[{"text":"!","finish_reason":"stop"}]}` + "\r\n\r\n"
	usageEvent  = `data: {"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":3}}` + "\n\n"
	wholeStream = ": ping\n" + tokenEvent + finishEvent + usageEvent + openaiwire.DoneEvent

	chatEndpoint = workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS
	textEndpoint = workerv1.Endpoint_ENDPOINT_COMPLETIONS
)

// outputSink keeps a stream's outputs.
type outputSink struct {
	outputs []openaiwire.Output
	end     chan *workerv1.End
}

func (s *outputSink) WriteOutput(output openaiwire.Output) {
	output.Data = bytes.Clone(output.Data)
	s.outputs = append(s.outputs, output)
}
func (s *outputSink) End(end *workerv1.End) { s.end <- end }
func (s *outputSink) Flush()                {}

func expandText(outputs []openaiwire.Output, end *workerv1.End) string {
	return engine.ExtractStreamText([]byte(expandEvents(outputs, end)))
}

func expandEvents(outputs []openaiwire.Output, end *workerv1.End) string {
	var expander openaiwire.Expander
	var events []byte
	for _, output := range outputs {
		events = expander.AppendEvents(events, output, false)
	}
	return string(events) + string(end.GetBody())
}

func (c *client) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	go c.runRequest(ctx, request, sink)
}

type streamStarter interface {
	StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink)
}

func runStream(t *testing.T, server streamStarter, request *workerv1.Request) ([]openaiwire.Output, *workerv1.End) {
	sink := &outputSink{end: make(chan *workerv1.End)}
	server.StartStream(t.Context(), request, sink)
	end := <-sink.end
	return sink.outputs, end
}

func newStreamedChat(body string) *workerv1.Request {
	return &workerv1.Request{Endpoint: chatEndpoint, Body: []byte(body), IsStreamed: true}
}

// relayEvents parses body in pieces of pieceSize bytes, and returns the text of a successful stream.
func relayEvents(body string, isChunked bool, pieceSize int) (text string, isSuccess bool) {
	var sink outputSink
	parser := eventParser{handle: engine.NewRelay(newStreamedChat("{}"), &sink, nil).WriteEvent, isChunked: isChunked}
	for piece := range slices.Chunk([]byte(body), pieceSize) {
		parser.parseBody(piece)
		clear(piece) // The poller reuses it.
	}
	end := parser.finish()
	return expandText(sink.outputs, end), end != nil && end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED
}

func encodeChunks(body string, chunkSize int) string {
	var encoded strings.Builder
	writer := httputil.NewChunkedWriter(&encoded)
	for chunk := range slices.Chunk([]byte(body), chunkSize) {
		_, _ = writer.Write(chunk)
	}
	_ = writer.Close()
	return encoded.String()
}

func TestEventsSplitAcrossChunksAndReadsAreReassembled(t *testing.T) {
	for _, chunkSize := range []int{1, 17, len(tokenEvent), len(wholeStream)} {
		for pieceSize := 1; pieceSize < 2*len(wholeStream); pieceSize++ {
			text, isSuccess := relayEvents(encodeChunks(wholeStream, chunkSize), true, pieceSize)
			require.True(t, isSuccess)
			require.Equal(t, "é!", text)
		}
	}
}

func TestTruncatedStreamIsNeverANormalStop(t *testing.T) {
	for length := range len(strings.TrimSpace(wholeStream)) {
		_, isSuccess := relayEvents(wholeStream[:length], false, len(wholeStream))
		require.False(t, isSuccess, "truncated to %d bytes", length)
	}
}

func FuzzParseEvents(f *testing.F) {
	f.Add(wholeStream, uint8(7))
	f.Fuzz(func(t *testing.T, body string, size uint8) {
		relayEvents(body, true, int(size)+1)
		text, isSuccess := relayEvents(body, false, len(body)+1)
		require.True(t, !isSuccess || strings.Contains(body, openaiwire.DoneData))
		chunkedText, isChunkedSuccess := relayEvents(encodeChunks(body, int(size)+1), true, 5)
		require.Equal(t, []any{text, isSuccess}, []any{chunkedText, isChunkedSuccess})
	})
}

// mockClient is the client of a server whose health check passes unless isDead is set.
type mockClient struct {
	*client
	server *httptest.Server
	isDead atomic.Bool
}

func newMockClient(t testing.TB, handler http.HandlerFunc) *mockClient {
	mock, mux := &mockClient{}, http.NewServeMux()
	mux.Handle("POST /", handler)
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, _ *http.Request) {
		if mock.isDead.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	mock.server = httptest.NewServer(mux)
	t.Cleanup(mock.server.Close)
	mock.client = &client{
		baseURL: mock.server.URL, model: modelEntry{Name: "expected"}, healthPath: "/health", idleTimeout: time.Minute,
		transport: &http.Transport{DisableKeepAlives: true},
		dial: func(context.Context) (net.Conn, error) {
			return net.DialTCP("tcp", nil, mock.server.Listener.Addr().(*net.TCPAddr))
		},
	}
	return mock
}

func newFixedResponse(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

type receivedRequest struct {
	header http.Header
	body   string
}

func newRecordingClient(t *testing.T) (*mockClient, chan receivedRequest) {
	received := make(chan receivedRequest, 2)
	return newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received <- receivedRequest{request.Header, string(body)}
		_, _ = io.WriteString(writer, wholeStream)
	}), received
}

func TestEngineErrorsKeepTheirStatusAndStayOutOfTheMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	const failed, invalid = workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST
	for _, test := range []struct {
		status         int
		body           string
		code           workerv1.ErrorCode
		expectedStatus uint32
	}{
		{422, `{"error":{"message":"SECRET"}}`, invalid, 422},
		{400, `{"object":"error","message":"SECRET"}`, invalid, 400},
		{500, `{"error":{"message":"SECRET"}}`, failed, 500},
		{503, "<html>SECRET", failed, 503},
		{200, `data: {"error":{"message":"SECRET","code":400}}` + "\n\n", invalid, 400},
		{200, tokenEvent + `data: {"error":{"message":"SECRET"}}` + "\n\n", failed, 500},
		{200, tokenEvent + `error: {"code":500,"message":"SECRET"}` + "\n\n", failed, 500},
		{200, tokenEvent + openaiwire.DoneEvent, failed, 0},
		{200, `data: {"choices":[{"finish_reason":"abort"}]}` + "\n\n" + openaiwire.DoneEvent, failed, 0},
		{200, "data: SECRET\n\n", failed, 0},
		{200, "data: " + strings.Repeat("x", eventSizeLimit), failed, 0},
	} {
		_, end := runStream(t, newMockClient(t, newFixedResponse(test.status, test.body)), newStreamedChat("{}"))
		require.Equal(t, []any{test.code, test.expectedStatus, false}, []any{end.ErrorCode, end.Status, end.HasCrashed}, "%.80s", test.body)
		require.NotContains(t, end.ErrorMessage, "SECRET")
		require.Equal(t, test.expectedStatus != 0, strings.Contains(openaiwire.FindErrorMessage(end.Body), "SECRET"))
	}
}

func TestDeathOfTheEngineIsNotTheRequestsError(t *testing.T) {
	mock := newMockClient(t, newFixedResponse(200, `data: {"error":{"message":"EngineCore encountered an issue","code":400}}`+"\n\n"))
	mock.isDead.Store(true)
	_, end := runStream(t, mock, newStreamedChat("{}"))
	require.Equal(t, []any{workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, true}, []any{end.ErrorCode, end.HasCrashed})

	mock.server.Close()
	_, end = runStream(t, mock, newStreamedChat("{}"))
	require.Equal(t, []any{workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, false}, []any{end.ErrorCode, end.HasCrashed}, "a request that no engine received")
}

func TestParametersAndTraceContextPassThrough(t *testing.T) {
	mock, received := newRecordingClient(t)
	request := newStreamedChat(`{"model":"gulmora","seed":9007199254740993,"stream":true,"tools":[{"z":1,"a":2}],"max_completion_tokens":3}`)
	request.MaxTokens, request.TraceParent = 3, "00-ab-cd-01"
	runStream(t, mock, request)
	actual := <-received
	require.Equal(t, "00-ab-cd-01", actual.header.Get("Traceparent"))
	require.Equal(t, `{"model":"expected","seed":9007199254740993,"stream":true,"tools":[{"z":1,"a":2}],"max_tokens":3,"stream_options":{"include_usage":true}}`, actual.body)
}

func TestClientCannotChooseTheEnginesRequestKey(t *testing.T) {
	mock, received := newRecordingClient(t)
	for range 2 {
		request := newStreamedChat(`{"request_id":"chosen","\u0072id":"chosen"}`)
		request.RequestId, request.ResponseId = "chosen", "same"
		runStream(t, mock, request)
	}
	first, second := <-received, <-received
	require.NotEqual(t, first.header.Get("X-Request-Id"), second.header.Get("X-Request-Id"))
	require.NotContains(t, fmt.Sprint(first), "chosen")
}

func TestTokenLimitAppliesWhateverTheBodySays(t *testing.T) {
	mock, received := newRecordingClient(t)
	for _, test := range []struct {
		endpoint       workerv1.Endpoint
		contextLength  uint32
		body, expected string
	}{
		{chatEndpoint, 0, `{}`, `{"max_tokens":100}`},
		{chatEndpoint, 4096, `{"max_tokens":null}`, `{"max_tokens":100}`},
		{chatEndpoint, 64, `{}`, `{}`},
		{textEndpoint, 0, `{"n_predict":500}`, `{"max_tokens":100,"n_predict":100}`},
		{textEndpoint, 0, `{"n_predict":-1}`, `{"max_tokens":100,"n_predict":100}`},
		{textEndpoint, 0, `{"n_predict":5}`, `{"max_tokens":100,"n_predict":5}`},
		{textEndpoint, 0, `{"max_tokens":5,"n_predict":null}`, `{"max_tokens":5}`},
		{textEndpoint, 0, `{"n_predict":"500"}`, `{"max_tokens":100}`},
		{textEndpoint, 0, `{"max_tokens":0.0,"echo":true}`, `{"max_tokens":0}`},
		{textEndpoint, 4096, `{}`, `{}`},
		{textEndpoint, 4096, `{"max_tokens":0,"echo":true}`, `{"max_tokens":0}`},
		{workerv1.Endpoint_ENDPOINT_RESPONSES, 0, `{}`, `{"max_output_tokens":100}`},
		{workerv1.Endpoint_ENDPOINT_RESPONSES, 0, `{"max_tokens":500,"max_completion_tokens":-1}`, `{"max_output_tokens":100}`},
	} {
		mock.model.ContextLength = test.contextLength
		runStream(t, mock, &workerv1.Request{Endpoint: test.endpoint, Body: []byte(test.body), IsStreamed: true, TokenLimit: 100})
		require.JSONEq(t, test.expected, gjson.Get((<-received).body, "{max_tokens,n_predict,max_output_tokens,max_completion_tokens}").Raw, test.body)
	}
}

func TestTokenLimitPastTheContextIsNotTheClientsError(t *testing.T) {
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); gjson.GetBytes(body, "max_tokens").Exists() {
			newFixedResponse(400, `{"error":{"message":"This model's maximum context length is 128 tokens"}}`)(writer, request)
		} else {
			_, _ = io.WriteString(writer, wholeStream)
		}
	})
	request := newStreamedChat("{}")
	mock.model.ContextLength, request.TokenLimit = 128, 100
	require.Equal(t, "é!", expandText(runStream(t, mock, request)))
}

func TestSilentEngineTimesOut(t *testing.T) {
	mock := newMockClient(t, func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })
	mock.idleTimeout = 200 * time.Millisecond
	_, end := runStream(t, mock, newStreamedChat("{}"))
	require.Contains(t, end.ErrorMessage, "idle_timeout")
}

func TestStreamsReuseAConnectionUntilTheServerClosesIt(t *testing.T) {
	addresses := make(chan string, 3)
	mock := newMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		addresses <- request.RemoteAddr
		writer.Header().Set("Transfer-Encoding", "chunked")
		_, _ = io.WriteString(writer, wholeStream)
	})
	for index := range cap(addresses) {
		if index == 2 {
			mock.server.CloseClientConnections()
		}
		require.Equal(t, "é!", expandText(runStream(t, mock, newStreamedChat("{}"))))
	}
	require.Equal(t, <-addresses, <-addresses)
}
