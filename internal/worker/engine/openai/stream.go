package openai

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/rawsocket"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// A stream resets its idle timer at most idleTimerSteps times in each timeout.
const idleTimerSteps = 100

// streamPoller reads the streams of all versions.
var streamPoller rawsocket.Poller

// forwardRequest sends the client's request to the engine, and the engine's response to the sink.
func (c *call) forwardRequest(ctx context.Context) *workerv1.End {
	body := parseClientBody(c.request.Body)
	resumption := c.selectDialect(body)
	// A response without tokens restarts, because it may yet begin with reasoning.
	switch hasCheckpoint := len(c.request.Checkpoint) > 0; {
	case !c.request.IsResumption:
	case resumption == nil || !hasCheckpoint && c.request.ResumeTokenCount > 0:
		return newResumptionFailure("the engine reports no token IDs for such a request")
	case hasCheckpoint:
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

// streamEvents passes the events of the response to body to handle, and returns its result or the failure.
func (c *call) streamEvents(ctx context.Context, path string, body []byte, handle eventHandler) *workerv1.End {
	opened, failure := c.openStream(ctx, path, body)
	if failure != nil {
		return failure
	}
	parser := &eventParser{handle: handle, isChunked: len(opened.response.TransferEncoding) > 0}
	var resetAt time.Time
	consume := func(data []byte) (isDone bool) {
		isDone = parser.parseBody(data)
		c.sink.Flush()
		if time.Since(resetAt) > c.idleTimeout/idleTimerSteps {
			resetAt = time.Now()
			c.idleTimer.Reset(c.idleTimeout + c.idleTimeout/idleTimerSteps)
		}
		return isDone
	}
	conn := opened.conn
	received, err := opened.buffered.Peek(opened.buffered.Buffered())
	if isDone := consume(received); !isDone {
		conn, err = streamPoller.ReadUntilDone(ctx, conn, consume)
	}
	if err == nil && parser.hasBodyEnded && !opened.response.Close {
		c.streamPool.addConnection(conn)
	} else if err == nil {
		_ = conn.Close()
	}
	if end := parser.finish(); end != nil {
		return end
	}
	return newIOFailure(path, cmp.Or(parser.err, err))
}
