package openai

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/largecopy"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

const (
	// bodySizeLimit bounds an unstreamed response, in bytes.
	bodySizeLimit = streamlink.MaxBodySize - 1<<20
	// errorSizeLimit bounds the body of an error, in bytes.
	errorSizeLimit = 1 << 20
	// crashCheckTimeout bounds the health check after a failed request. A dead
	// server answers at once, so one that takes longer is busy.
	crashCheckTimeout = time.Second
	// crashCheckDelay lets a server that fails a request while it exits finish exiting.
	crashCheckDelay = 100 * time.Millisecond
)

// client sends requests to one server. It is safe for concurrent use.
type client struct {
	// Streams use streamPool and dial, and other requests use transport.
	streamPool connectionPool
	dial       func(context.Context) (net.Conn, error)
	transport  *http.Transport
	baseURL    string
	// model is the server's entry in /v1/models.
	model      modelEntry
	defaults   serverDefaults
	vocabulary vocabularyCache
	plugin     pluginSupport
	// cacheSalt is nil until the first swap or sleep, and changes with each.
	cacheSalt   atomic.Pointer[string]
	healthPath  string
	idleTimeout time.Duration
}

// Values of modelEntry.Owner.
const (
	vllmOwner   = "vllm"
	llamaOwner  = "llamacpp"
	sglangOwner = "sglang"
)

// modelEntry describes a model, and through Owner the program that serves it.
type modelEntry struct {
	Name  string `json:"id"`
	Owner string `json:"owned_by"`
	// ContextLength is in tokens. vLLM and SGLang report it, and for others it is 0.
	ContextLength uint32 `json:"max_model_len"`
	// Only llama-server reports Metadata.
	Metadata struct {
		VocabularySize uint32 `json:"n_vocab"`
	} `json:"meta"`
}

// call is one attempt at a client's request. It may take several HTTP requests.
type call struct {
	*client
	request *workerv1.Request
	sink    engine.Sink
	// idleTimer is nil for an unstreamed request, whose engine is silent until the end.
	idleTimer *time.Timer
	// pluginMode is the value of vllmplugin.ModeHeader, or empty.
	pluginMode string
	// checkOpenedStream, unless nil, can fail a stream between the engine's header and its first event.
	checkOpenedStream func() *workerv1.End
	// hasConnected means that the server may have received the request.
	hasConnected atomic.Bool
}

// runRequest returns when the response has ended in sink.
func (c *client) runRequest(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	sink.End((&call{client: c, request: request, sink: sink}).run(ctx))
	sink.Flush()
}

func (c *call) run(ctx context.Context) *workerv1.End {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if c.request.IsStreamed {
		c.idleTimer = time.AfterFunc(c.idleTimeout, func() { cancel(fmt.Errorf("no output within idle_timeout %v", c.idleTimeout)) })
		defer c.idleTimer.Stop()
	}
	end := c.forwardRequest(ctx)
	switch {
	case end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED || end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE || ctx.Err() != nil:
	case !c.hasConnected.Load():
		end.ErrorCode = workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE
	case c.hasCrashed(ctx, end):
		// vLLM reports its own death to open streams as an error with code 400.
		end = engine.NewFailure("%s, and then failed a health check", end.ErrorMessage)
		end.HasCrashed = true
	}
	return end
}

// hasCrashed reports whether failure is the server's, and not only the request's.
func (c *client) hasCrashed(ctx context.Context, failure *workerv1.End) bool {
	if isDown := c.isDown(ctx); isDown || failure.ErrorCode != workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED {
		return isDown
	}
	_ = backoff.Sleep(ctx, crashCheckDelay) // isDown is false once ctx has ended.
	return c.isDown(ctx)
}

func (c *client) isDown(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, crashCheckTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+c.healthPath, nil)
	if err != nil {
		return false
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return ctx.Err() == nil
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, errorSizeLimit) // Reading to EOF keeps the connection reusable.
	return response.StatusCode != http.StatusOK
}

func (c *call) newRequest(ctx context.Context, path string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// vLLM uses X-Request-Id as the key of a request's output, so an ID that is used
	// twice, even after a cancellation, mixes the tokens of two requests.
	request.Header = http.Header{"Content-Type": {"application/json"}, "X-Request-Id": {c.request.ResponseId + "_" + rand.Text()}}
	for name, value := range map[string]string{"Traceparent": c.request.TraceParent, "Tracestate": c.request.TraceState, vllmplugin.ModeHeader: c.pluginMode} {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	return request, nil
}

func readEngineError(response *http.Response) *workerv1.End {
	body, _ := io.ReadAll(io.LimitReader(response.Body, errorSizeLimit)) // The status stands even without it.
	return engine.NewEngineError(response.StatusCode, body)
}

// fetchBody returns the whole body of a response with status 200, or the failure.
func (c *call) fetchBody(ctx context.Context, path string, body []byte) (string, *workerv1.End) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { c.hasConnected.Store(true) }})
	request, err := c.newRequest(ctx, path, body)
	if err != nil {
		return "", newIOFailure(path, err)
	}
	// This entry is not sent. It lets http.Transport retry when the server has
	// closed a reused connection.
	request.Header["Idempotency-Key"] = nil
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return "", newIOFailure(path, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", readEngineError(response)
	}
	content, err := largecopy.ReadString(io.LimitReader(response.Body, bodySizeLimit+1))
	if err != nil {
		return "", newIOFailure(path, err)
	}
	if len(content) > bodySizeLimit {
		return "", newResponseSizeError()
	}
	return content, nil
}

func newResponseSizeError() *workerv1.End {
	return newRequestError("response_too_large", fmt.Sprintf("the response exceeds the limit of %d bytes: stream it, or split the request", bodySizeLimit))
}

// newRequestError returns the worker's own rejection of a request, in the form of an engine's.
func newRequestError(code, message string) *workerv1.End {
	return engine.NewEngineError(http.StatusBadRequest, openaiwire.Error{Message: message, Type: "invalid_request_error", Code: code}.EncodeBody())
}

// newIOFailure omits any quoted part of err, in which net/http repeats malformed bytes of the response.
func newIOFailure(path string, err error) *workerv1.End {
	cause, _, _ := strings.Cut(err.Error(), `"`)
	return engine.NewFailure("the engine did not complete POST %s: %s", path, cause)
}
