package openai

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// continueResponse generates the rest of another engine's response, as the
// completion of the token IDs of its prompt and of its checkpoint.
func (c *call) continueResponse(ctx context.Context, body clientBody, engineDialect *dialect, saved checkpoint) *workerv1.End {
	prompt, failure := engineDialect.fetchPromptIDs(c, ctx, body)
	promptIDs := listTokenIDs(prompt)
	if failure != nil || len(promptIDs) == 0 {
		return convertPreparationFailure(failure)
	}
	if failure := saved.checkPrompt(computePromptChecksum(prompt)); failure != nil {
		return failure
	}
	clientText := saved.text
	if failure := c.restoreTokens(ctx, body, promptIDs, &saved); failure != nil {
		return convertPreparationFailure(failure)
	}
	start, failure := c.findPosition(ctx, body, engineDialect, saved)
	if failure != nil {
		return failure
	}
	if c.needsRegeneration(body) {
		known, failure := c.getVocabulary(ctx)
		if failure != nil {
			return convertPreparationFailure(failure)
		}
		// An engine that does not repeat its own tokens, as in a batch with other requests, has no single uninterrupted response.
		end, hasRepeated := c.generateRest(ctx, body, engineDialect, promptIDs, clientText, start, &regeneration{known, start.tokenIDs})
		if hasRepeated || end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE {
			return end
		}
	}
	end, _ := c.generateRest(ctx, body, engineDialect, promptIDs, clientText, start, nil)
	return end
}

// generateRest completes the response from start, whose tokens the engine prefills if decoded is nil.
// Unless hasRepeated, the engine has not reached the end of the client's text, and the sink has no output.
func (c *call) generateRest(
	ctx context.Context, body clientBody, engineDialect *dialect, promptIDs []string, clientText string, start position, decoded *regeneration,
) (_ *workerv1.End, hasRepeated bool) {
	changes := slices.Concat(c.listIdentityChanges(), engineDialect.listMembers(), listSamplingMembers(body))
	if decoded != nil {
		start.tokenIDs, changes = nil, append(changes, c.listCacheChanges(body)...)
	}
	if c.defaults.keepsPromptAtShift {
		changes = append(changes, newCountMember("n_keep", uint32(len(promptIDs))))
	}
	rest := &continuation{
		sink:         c.sink,
		encoder:      openaiwire.NewTextEncoder(c.request),
		tokenIDField: engineDialect.tokenIDFields[workerv1.Endpoint_ENDPOINT_COMPLETIONS],
		countPath:    engineDialect.countPath,
		stops:        newStopMatcher(body.members["stop"], start.unsentText, engineDialect),
		repeatedText: start.repeatedText,
		tokenIDs:     fmt.Appendf(nil, "%s%d,", truncationMark, len(start.tokenIDs)),
		end:          &workerv1.End{PromptTokenCount: uint32(len(promptIDs)), CompletionTokenCount: uint32(len(start.tokenIDs))},
		sentCount:    c.request.ResumeTokenCount,
		startCount:   uint32(len(start.tokenIDs)),
		regeneration: decoded,
	}
	if c.model.Owner == llamaOwner && c.request.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS {
		rest.watcher = &markerWatcher{chatTemplate: c.defaults.chatTemplate, textMarkers: c.defaults.textMarkers}
		if len(start.tokenIDs) > 0 {
			rest.watcher.spans = []generatedSpan{{tokenIDs: start.tokenIDs}}
		}
	}
	remainingCount := c.getMaxTokens(body, len(promptIDs)) - len(start.tokenIDs)
	if remainingCount <= 0 {
		return rest.finish("length", rest.stops.getFinalText("length")), !rest.isRepeating()
	}
	changes = append(changes, newCountMember("max_tokens", uint32(remainingCount)),
		openaiwire.Member{Name: "prompt", Value: formatTokenIDs(append(promptIDs, start.tokenIDs...))})
	request := openaiwire.AppendEditedObject(nil, `{"stream":true,"stream_options":{"include_usage":true}}`, changes...)
	end := c.convertRejection(ctx, c.streamEvents(ctx, openaiwire.GetPath(workerv1.Endpoint_ENDPOINT_COMPLETIONS), request, rest.handleEvent))
	if rest.watcher != nil && rest.watcher.needsParser {
		return c.reparseResponse(ctx, body, engineDialect, promptIDs, rest.watcher.spans, clientText+rest.sentText.String(), rest.sentCount), true
	}
	if end != rest.end || rest.stoppingEvent == nil {
		return end, !rest.isRepeating()
	}
	text, excessCount := rest.stoppingEvent.cutAtStop(func(tokenIDs []string) string {
		text, _ := c.fetchText(ctx, engineDialect, tokenIDs) // After a failure the whole event counts.
		return text
	})
	rest.end.CompletionTokenCount -= uint32(excessCount)
	return rest.finish("stop", text), true
}

// listSamplingMembers includes the penalties: a resumable request can have only 0, but that overrides llama-server's default.
func listSamplingMembers(body clientBody) (members []openaiwire.Member) {
	for _, name := range slices.Concat(samplingMembers, []string{"presence_penalty", "frequency_penalty"}) {
		members = append(members, openaiwire.Member{Name: name, Value: body.members[name].Raw})
	}
	return members
}

// getMaxTokens returns the limit that applied to the uninterrupted response.
func (c *call) getMaxTokens(body clientBody, promptTokenCount int) int {
	limit := int(selectLowestLimit(cmp.Or(c.request.MaxTokens, selectLowestLimit(c.request.TokenLimit, c.getEngineLimit(body))), c.defaults.maxTokensCap, math.MaxInt32))
	if c.model.ContextLength > 0 {
		limit = min(limit, int(c.model.ContextLength)-promptTokenCount)
	}
	return limit
}

func newResumptionFailure(message string) *workerv1.End {
	return streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE, message)
}

// convertRejection keeps the client from getting the rejection of a continuation. vLLM reports its own death in the same way.
func (c *call) convertRejection(ctx context.Context, end *workerv1.End) *workerv1.End {
	if end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST && !c.isDown(ctx) {
		return newResumptionFailure("the engine rejected the continuation")
	}
	return end
}

// convertPreparationFailure keeps the client from getting the rejection of a request that it did not make.
func convertPreparationFailure(failure *workerv1.End) *workerv1.End {
	if failure.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED {
		return failure
	}
	return newResumptionFailure("the engine does not convert between text and token IDs")
}

// continuation converts the events of that completion to the rest of the client's stream.
type continuation struct {
	sink         engine.Sink
	encoder      openaiwire.TextEncoder
	tokenIDField *engine.TokenIDField
	countPath    string
	counter      engine.TokenCounter
	// lacksCounts means that the checkpoint may lack tokens, so that no worker may continue from it.
	lacksCounts bool
	// stops replaces the engine's own search, which would miss a stop sequence
	// that began before the interruption.
	stops *stopMatcher
	// stoppingEvent is nil until stops has found a sequence.
	stoppingEvent *stoppingEvent
	// repeatedText is the client's text that the engine has yet to generate.
	repeatedText string
	// regeneration is nil unless the engine decodes the tokens that precede repeatedText.
	regeneration *regeneration
	// watcher is nil unless the client's endpoint has a parser. sentText is then all text that the sink has received.
	watcher  *markerWatcher
	sentText strings.Builder
	// tokenIDs go with the next record.
	tokenIDs []byte
	// end counts all tokens of the response. startCount precede the completion, and the sink knows of sentCount.
	end                   *workerv1.End
	startCount, sentCount uint32
	hasTemplate           bool
}

func (c *continuation) handleEvent(_ string, data []byte) *workerv1.End {
	if string(data) == openaiwire.DoneData {
		return c.finish(c.end.FinishReason, c.stops.getFinalText(c.end.FinishReason))
	}
	chunk := gjson.ParseBytes(data)
	if !gjson.Valid(chunk.Raw) {
		return engine.NewFailure("the engine sent an event of %d bytes that is not JSON", len(data))
	}
	if chunk.Get("error").Type != gjson.Null {
		return engine.NewEngineError(0, []byte(chunk.Raw))
	}
	if cached := chunk.Get("usage.prompt_tokens_details.cached_tokens"); cached.Type == gjson.Number {
		c.end.CachedTokenCount = new(min(uint32(cached.Uint()), c.end.PromptTokenCount))
	}
	c.end.FinishReason = cmp.Or(chunk.Get("choices.0.finish_reason").Str, c.end.FinishReason)
	text, eventTokenIDs := chunk.Get("choices.0.text").Str, c.tokenIDField.AppendFromChunk(nil, chunk)
	if c.watcher != nil && c.watcher.hasMarker && c.end.FinishReason != "stop" {
		c.watcher.needsParser = true
		return c.end
	}
	var marked []byte
	if count := chunk.Get(c.countPath); count.Exists() || text != "" || len(eventTokenIDs) > 0 {
		var isConsistent bool
		marked, isConsistent = c.counter.MarkUnknownTokens(slices.Clip(eventTokenIDs), int(count.Int()), text != "")
		c.tokenIDs = append(c.tokenIDs, marked...)
		c.lacksCounts = c.lacksCounts || !isConsistent
	}
	c.end.CompletionTokenCount = c.startCount + uint32(c.counter.GetCount())
	if count := chunk.Get("usage.completion_tokens"); count.Exists() {
		c.end.CompletionTokenCount = c.startCount + uint32(count.Uint())
	}
	if c.watcher != nil && c.end.FinishReason == "" {
		if c.watcher.addSpan(generatedSpan{splitTokenIDs(marked), text}, c.isRepeating()); c.watcher.hasMarker {
			return nil
		}
	}
	if !c.regeneration.isPending() || c.end.FinishReason != "" {
		return c.handleText(text, eventTokenIDs)
	}
	if !c.regeneration.matchEvent(text, splitTokenIDs(eventTokenIDs)) {
		return newResumptionFailure("the engine did not repeat the tokens that the client has")
	}
	return nil
}

// isRepeating reports whether the engine has yet to reach the end of what the client has.
func (c *continuation) isRepeating() bool { return c.repeatedText != "" || c.regeneration.isPending() }

func (c *continuation) handleText(eventText string, eventTokenIDs []byte) *workerv1.End {
	repeatedSize := min(len(eventText), len(c.repeatedText))
	if eventText[:repeatedSize] != c.repeatedText[:repeatedSize] {
		return newResumptionFailure("the engine did not repeat the text that the client has")
	}
	c.repeatedText = c.repeatedText[repeatedSize:]
	previousStops := *c.stops
	text, isStopped := c.stops.addText(eventText[repeatedSize:])
	if isStopped {
		c.stoppingEvent = &stoppingEvent{tokenIDs: splitTokenIDs(eventTokenIDs), text: eventText, repeatedSize: repeatedSize, previousStops: previousStops}
		return c.finish("stop", text)
	}
	if c.watcher != nil {
		if text = c.watcher.releaseText(text); c.watcher.needsParser {
			return c.end
		}
	}
	if text == "" {
		return nil
	}
	if !c.hasTemplate {
		c.hasTemplate = true
		c.sink.WriteOutput(c.encoder.EncodeTemplate())
	}
	if c.lacksCounts {
		c.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral})
	}
	if c.watcher != nil {
		c.sentText.WriteString(text)
	}
	tokenCount := max(c.end.CompletionTokenCount, c.sentCount) - c.sentCount
	record := openaiwire.AppendRecord(nil, []byte(openaiwire.EscapeString(text)), c.tokenIDs)
	c.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: int(tokenCount), Data: record})
	c.tokenIDs, c.sentCount = c.tokenIDs[:0], c.sentCount+tokenCount
	return nil
}

// finish ends the response with text.
func (c *continuation) finish(reason, text string) *workerv1.End {
	switch {
	case reason != "stop" && reason != "length":
		return engine.NewFailure("the engine ended a continuation with finish_reason %.32q", reason)
	case c.isRepeating():
		return newResumptionFailure("the engine stopped before the end of the text that the client has")
	}
	if c.watcher != nil {
		if text = c.watcher.releaseFinalText(text); c.watcher.needsParser {
			return c.end
		}
	}
	c.end.FinishReason = reason
	c.end.Body = c.encoder.EncodeEnd(text, c.end)
	return c.end
}
