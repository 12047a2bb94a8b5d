package openai

import (
	"cmp"
	"context"
	"regexp"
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
	case c.request.OnlyIfResumable && resumption == nil:
		return newResumptionFailure("the request has only_if_resumable, and the engine reports no token IDs for it")
	case !c.request.IsResumption:
	case resumption == nil || !hasCheckpoint && c.request.ResumeTokenCount > 0:
		return newResumptionFailure("the engine reports no token IDs for such a request")
	case hasCheckpoint:
		return c.continueResponse(ctx, body, resumption)
	}
	changes, extractUsage := c.requestPromptUsage(body, c.listChanges(body))
	var tokenIDField *engine.TokenIDField
	if resumption != nil {
		tokenIDField, changes = resumption.tokenIDFields[c.request.Endpoint], append(changes, resumption.tokenIDMembers...)
	}
	newFilter := func() *openingFilter {
		return &openingFilter{relay: engine.NewRelay(c.request, c.sink, tokenIDField), extractUsage: extractUsage}
	}
	// vLLM and SGLang reject a limit that exceeds what the prompt
	// leaves of the context, which is then the lower limit.
	if limit, needsLimit := c.getImplicitLimit(body); needsLimit {
		filter := newFilter()
		filter.isRetryable = c.mayBeLimitRejection
		end := c.relayResponse(ctx, openaiwire.AppendEditedObject(nil, body.encoded, append(changes, limit)...), filter)
		if filter.hasReleased || !filter.isRetryable(end) || ctx.Err() != nil {
			return end
		}
	}
	return c.relayResponse(ctx, openaiwire.AppendEditedObject(nil, body.encoded, changes...), newFilter())
}

// contextErrorPattern matches the messages with which engines reject a token limit that exceeds the context.
var contextErrorPattern = regexp.MustCompile(`(?i)context (length|window|size)|max_model_len|_tokens'? is too large`)

// mayBeLimitRejection reports whether the fleet's token limit may have caused end.
func (c *call) mayBeLimitRejection(end *workerv1.End) bool {
	if end.Status != 0 {
		return contextErrorPattern.MatchString(openaiwire.FindErrorMessage(end.Body))
	}
	// Some versions of SGLang break off a stream of /v1/responses instead. A token of text has at least one byte.
	return end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED && c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES &&
		c.model.ContextLength > 0 && len(c.request.Body)+int(c.request.TokenLimit) > int(c.model.ContextLength)
}

func (c *call) relayResponse(ctx context.Context, body []byte, filter *openingFilter) *workerv1.End {
	path := openaiwire.GetPath(c.request.Endpoint)
	if c.request.IsStreamed {
		return c.streamEvents(ctx, path, body, filter.handleEvent)
	}
	response, failure := c.fetchBody(ctx, path, body)
	if failure != nil {
		return failure
	}
	return filter.relay.WriteBody(response)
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
