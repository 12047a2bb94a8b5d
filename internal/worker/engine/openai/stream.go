package openai

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// eventSizeLimit bounds one line of a stream, in bytes. The last event of
// /v1/responses holds the whole response.
const eventSizeLimit = 16 << 20

// drainTimeout bounds the wait for the end of the body after the last event.
// Reading to that end keeps the connection reusable.
const drainTimeout = 50 * time.Millisecond

var errTruncatedStream = errors.New("the stream ended before its last event")

// forwardRequest sends the client's request to the engine, and the engine's response to the sink.
func (c *call) forwardRequest(ctx context.Context) *workerv1.End {
	body := parseClientBody(c.request.Body)
	resumption := c.selectDialect(body)
	if c.request.IsResumption {
		return c.continueResponse(ctx, body, resumption)
	}
	var tokenIDField *engine.TokenIDField
	changes := c.listChanges(body)
	if resumption != nil {
		tokenIDField, changes = resumption.tokenIDFields[c.request.Endpoint], append(changes, resumption.tokenIDMembers...)
	}
	send := func(changes []openaiwire.Member) *workerv1.End {
		return c.relayResponse(ctx, openaiwire.AppendEditedObject(nil, body.encoded, changes...), engine.NewRelay(c.request, c.sink, tokenIDField))
	}
	limit, needsLimit := c.getImplicitLimit(body)
	if !needsLimit {
		return send(changes)
	}
	// vLLM and SGLang reject a limit that exceeds what the prompt
	// leaves of the context, which is then the lower limit.
	if end := send(append(changes, limit)); !isContextLengthError(end) {
		return end
	}
	return send(changes)
}

func isContextLengthError(end *workerv1.End) bool {
	return end.Status == http.StatusBadRequest && strings.Contains(openaiwire.FindErrorMessage(end.Body), "context length")
}

func (c *call) relayResponse(ctx context.Context, body []byte, relay *engine.Relay) *workerv1.End {
	path := openaiwire.GetPath(c.request.Endpoint)
	if c.request.IsStreamed {
		return c.streamEvents(ctx, path, body, relay.WriteEvent)
	}
	response, failure := c.fetchBody(ctx, path, body)
	if failure != nil {
		return failure
	}
	return relay.WriteBody(response)
}

// eventHandler returns nil unless the event with name and data ends the response.
type eventHandler func(name string, data []byte) *workerv1.End

// streamEvents passes the events of the response to body to handle, and returns its result or the failure.
func (c *call) streamEvents(ctx context.Context, path string, body []byte, handle eventHandler) *workerv1.End {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	response, failure := c.post(ctx, path, body)
	if failure != nil {
		return failure
	}
	defer response.Close()
	end, err := readEvents(&progressReader{source: response, call: c}, handle)
	if err != nil {
		return newIOFailure(path, err)
	}
	defer time.AfterFunc(drainTimeout, cancel).Stop()
	_, _ = io.Copy(io.Discard, response)
	return end
}

// progressReader flushes the events of each read together, before it waits for more.
type progressReader struct {
	source  io.Reader
	call    *call
	hasRead bool
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	if r.hasRead {
		r.call.sink.Flush()
		r.call.idleTimer.Reset(r.call.idleTimeout)
	}
	r.hasRead = true
	return r.source.Read(buffer)
}

// readEvents parses server-sent events, each with one line of data, until handle returns an End.
func readEvents(source io.Reader, handle eventHandler) (*workerv1.End, error) {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(nil, eventSizeLimit)
	var name string
	var end *workerv1.End
	for end == nil && scanner.Scan() {
		field, value, _ := bytes.Cut(scanner.Bytes(), []byte(":"))
		switch value = bytes.TrimSpace(value); string(field) {
		case "event":
			name = string(value)
		case "data":
			end, name = handle(name, value), ""
		case "error": // Older versions of llama-server.
			end = engine.NewEngineError(0, bytes.Clone(value))
		}
	}
	if end == nil {
		return nil, cmp.Or(scanner.Err(), errTruncatedStream)
	}
	return end, nil
}
