package openai

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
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
	if body.hasExcessMembers {
		return newRequestError("invalid_request", fmt.Sprintf("the body has more than %d top-level members", maxMemberCount))
	}
	engineDialect, canReplay := c.selectDialect(body), c.canReplay(body)
	saved := decodeCheckpoint(c.request.Checkpoint)
	switch hasCheckpoint := len(c.request.Checkpoint) > 0; {
	case c.request.OnlyIfResumable && !canReplay && engineDialect == nil:
		return newResumptionFailure("the request has only_if_resumable, and the engine reports no token IDs for it")
	case (c.request.OnlyIfResumable || c.request.IsMigration) && c.needsRegeneration(body):
		return newResumptionFailure("the stream cannot migrate, because the engine would have to decode all of its tokens again")
	case !c.request.IsResumption:
	case !hasCheckpoint && c.request.ResumeTokenCount == 0 && (canReplay || engineDialect != nil):
		// A response without tokens restarts, because it may yet begin with reasoning.
	case hasCheckpoint && canReplay && !saved.hasTruncation && !slices.Contains(saved.tokenIDs, engine.UnknownTokenID):
	case hasCheckpoint && engineDialect != nil && !saved.needsReplay:
		return c.continueResponse(ctx, body, engineDialect, saved)
	default:
		return newResumptionFailure("the engine reports no token IDs for such a request")
	}
	switch {
	case canReplay:
		return c.replayResponse(ctx, body, saved)
	case engineDialect != nil:
		return c.sendClientRequest(ctx, body, c.prepareContinuation(ctx, body, engineDialect))
	default:
		return c.sendClientRequest(ctx, body, exchange{})
	}
}

// prepareContinuation returns what makes a new response one that another engine can continue.
func (c *call) prepareContinuation(ctx context.Context, body clientBody, engineDialect *dialect) exchange {
	added := exchange{changes: append(engineDialect.listMembers(), c.listCacheChanges(body)...), tokenIDField: engineDialect.tokenIDFields[c.request.Endpoint]}
	switch {
	case c.model.Owner == vllmOwner:
		c.recordPrompt(&added, "")
	case c.defaults.hasTimeInTemplate && c.request.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS:
		// No event has the prompt. If the time changes before the engine renders it, every later checksum differs too.
		prompt, _ := engineDialect.fetchPromptIDs(c, ctx, body) // After a failure, no prompt has the checksum.
		c.recordPrompt(&added, computePromptChecksum(prompt))
	}
	return added
}

// exchange is what resumption adds to a request and its response.
type exchange struct {
	changes []openaiwire.Member
	// tokenIDField is that of a dialect, or nil.
	tokenIDField *engine.TokenIDField
	// wrappers apply to the handler of the events, the innermost first.
	wrappers []func(eventHandler) eventHandler
}

// sendClientRequest sends body to the client's own endpoint.
func (c *call) sendClientRequest(ctx context.Context, body clientBody, added exchange) *workerv1.End {
	changes := c.listChanges(body)
	for _, change := range added.changes {
		changes = setMember(changes, change)
	}
	changes, extractUsage := c.requestPromptUsage(body, changes, added.tokenIDField != nil)
	send := func(changes []openaiwire.Member, isRetryable func(*workerv1.End) bool) (_ *workerv1.End, hasOutput bool) {
		path, encoded := openaiwire.GetPath(c.request.Endpoint), openaiwire.AppendEditedObject(nil, body.encoded, changes...)
		relay := engine.NewRelay(c.request, c.sink, added.tokenIDField)
		if !c.request.IsStreamed {
			return c.relayBody(ctx, path, encoded, relay), false
		}
		if added.tokenIDField != nil {
			relay.RequireTokenCounts()
		}
		filter := &openingFilter{relay: relay, extractUsage: extractUsage, isRetryable: isRetryable}
		handle := filter.handleEvent
		for _, wrapHandler := range added.wrappers {
			handle = wrapHandler(handle)
		}
		end := c.streamEvents(ctx, path, encoded, handle)
		return end, relay.HasOutput()
	}
	// vLLM and SGLang reject a limit that exceeds what the prompt
	// leaves of the context, which is then the lower limit.
	if limit, needsLimit := c.getImplicitLimit(body); needsLimit {
		if end, hasOutput := send(append(changes, limit), c.mayBeLimitRejection); hasOutput || !c.mayBeLimitRejection(end) || ctx.Err() != nil {
			return end
		}
	}
	end, _ := send(changes, nil)
	return end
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

func (c *call) relayBody(ctx context.Context, path string, body []byte, relay *engine.Relay) *workerv1.End {
	fetchBody := c.fetchBody
	switch {
	case c.model.Owner != llamaOwner:
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS || c.request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS:
		fetchBody = c.fetchLlamaChoices
	default:
		fetchBody = c.fetchLlamaBody
	}
	response, failure := fetchBody(ctx, path, body)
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
	if c.checkOpenedStream != nil {
		if failure := c.checkOpenedStream(); failure != nil {
			_ = opened.conn.Close()
			return failure
		}
	}
	parser := &eventParser{handle: handle, isChunked: len(opened.response.TransferEncoding) > 0, remainingSize: opened.response.ContentLength}
	if opened.response.ContentLength == 0 {
		parser.err = errEarlyEnd
	}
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
