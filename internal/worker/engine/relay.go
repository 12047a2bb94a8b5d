package engine

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// Relay passes one response of an engine to a Sink. It sets the labels, reads the
// usage and the end of the response, and changes nothing else. It is not safe for
// concurrent use.
//
// An event that differs from the one before only in its text is recognized by
// comparing bytes, and travels as that text alone.
type Relay struct {
	pattern eventPattern
	sink    Sink
	// record and tokenIDs are buffers for one event.
	record, tokenIDs []byte

	request      *workerv1.Request
	labels       openaiwire.Labels
	tokenIDField *TokenIDField
	// hasOutput means that the sink has an output.
	hasOutput bool
	// isResumable means that the sink has only a prelude and records, if anything.
	isResumable bool
	// replaysEvents means that a checkpoint can hold any chunk, and not only the answer's text.
	replaysEvents bool
	// hasReplayMark means that a whole event's record has had the ReplayMark.
	hasReplayMark bool
	// counter is nil unless the engine can omit tokens from its events. generatedCount is its count at the current event.
	counter        *TokenCounter
	generatedCount int
	// joinedCount tokens go with the next output that has one. choiceCounts has the latest SetChoiceCount of each index.
	joinedCount  int
	choiceCounts map[int64]int
	// openingPromptCount is that of SetPromptUsage. hasSeveralPrompts is nil until it is needed.
	openingPromptCount uint32
	hasSeveralPrompts  *bool
	// consumedCount counts the calls of WriteConsumedTokens.
	consumedCount int
	// tail is the events from a finish_reason onward. They go with the End, so that
	// a client never gets the finish_reason of a response that then fails.
	tail []string
	// tailTokenCount is the number of choices in tail that have output. sentCompletionCount is choiceSum.completion before tail.
	tailTokenCount      int
	sentCompletionCount int
	// choiceUsages has the latest usage of each choice index, and usageOnlySum those of all chunks without a choice.
	choiceUsages            map[int64]usageCounts
	choiceSum, usageOnlySum usageCounts
	// choicesPerPrompt is set together with choiceUsages.
	choicesPerPrompt int64
	end              *workerv1.End
}

// NewRelay returns the Relay for the response to request. If tokenIDField is nil,
// no other worker can continue the response.
func NewRelay(request *workerv1.Request, sink Sink, tokenIDField *TokenIDField) *Relay {
	return &Relay{
		request: request, sink: sink, labels: openaiwire.NewLabels(request), tokenIDField: tokenIDField, isResumable: tokenIDField != nil, end: &workerv1.End{},
	}
}

// SetPromptUsage takes the counts that an engine reports before a stream's first event.
// Routers record tokenCount even if the stream is canceled. cachedTokenCount is nil if it is unknown.
func (r *Relay) SetPromptUsage(tokenCount uint32, cachedTokenCount *uint32) {
	r.end.PromptTokenCount, r.end.CachedTokenCount, r.openingPromptCount = tokenCount, cachedTokenCount, tokenCount
}

// HasSeveralPrompts reports whether the request is a batch. The usage of each choice then has only its own prompt.
func (r *Relay) HasSeveralPrompts() bool {
	if r.hasSeveralPrompts == nil {
		var second gjson.Result
		if r.request.GetEndpoint() == workerv1.Endpoint_ENDPOINT_COMPLETIONS {
			second = gjson.GetBytes(r.request.GetBody(), "prompt.1")
		}
		r.hasSeveralPrompts = new(second.Exists() && second.Type != gjson.Number)
	}
	return *r.hasSeveralPrompts
}

// getPreludeCount returns the tokens of all prompts, or 0 if they are unknown.
func (r *Relay) getPreludeCount() uint32 {
	if r.end.PromptTokenCount != r.openingPromptCount && r.HasSeveralPrompts() {
		return r.openingPromptCount
	}
	return r.end.PromptTokenCount
}

// EnableReplay declares that VLLMTokenIDs and WriteConsumedTokens together have all tokens, and
// that another engine can restore its parsers from them. It has no effect after the first output.
func (r *Relay) EnableReplay() {
	if !r.hasOutput {
		r.tokenIDField, r.isResumable, r.replaysEvents = VLLMTokenIDs, true, true
	}
}

// RequireTokenCounts declares that the engine can omit tokens from its events. The
// response then resumes only if SetChoiceCount precedes each event that has tokens.
func (r *Relay) RequireTokenCounts() { r.counter = &TokenCounter{} }

// SetChoiceCount takes the engine's count of the generated tokens of the choice with index, including those of the next event.
func (r *Relay) SetChoiceCount(index int64, count int) {
	if r.choiceCounts == nil {
		r.choiceCounts = map[int64]int{}
	}
	r.AddJoinedTokens(count - r.choiceCounts[index] - 1)
	r.choiceCounts[index], r.generatedCount = count, count
}

// AddJoinedTokens takes the number of tokens that the next event has besides its first. Token IDs already count them.
func (r *Relay) AddJoinedTokens(count int) {
	if r.tokenIDField == nil {
		r.joinedCount += max(count, 0)
	}
}

// takeJoinedTokens returns the tokenCount of an output, with the joined tokens unless it is 0.
func (r *Relay) takeJoinedTokens(tokenCount int) int {
	if tokenCount > 0 {
		tokenCount, r.joinedCount = tokenCount+r.joinedCount, 0
	}
	return tokenCount
}

// HasOutput reports whether the sink has an output.
func (r *Relay) HasOutput() bool { return r.hasOutput }

// HasPromptUsage reports whether the prompt's token count is known.
func (r *Relay) HasPromptUsage() bool { return r.end.PromptTokenCount > 0 }

// WriteEvent passes on the server-sent event with name, which may be empty, and
// data. It returns nil unless the event ends the response. The caller flushes the
// sink, and passes the result to its End method.
func (r *Relay) WriteEvent(name string, data []byte) *workerv1.End {
	if text, value, isMatch := r.pattern.match(data); isMatch && r.parseTokenIDs(value) {
		r.writeRecord(text)
		return nil
	}
	encoded := string(data)
	event := gjson.Parse(encoded)
	switch {
	case encoded == openaiwire.DoneData:
		return r.endCompletion()
	case !event.IsObject() || !gjson.Valid(encoded):
		return NewFailure("the engine sent an event of %d bytes that is not a JSON object", len(data))
	case r.request.GetEndpoint() == workerv1.Endpoint_ENDPOINT_RESPONSES:
		return r.writeResponseEvent(name, event)
	default:
		return r.writeChunk(name, event)
	}
}

// WriteBody returns the End of an unstreamed response that had status 200.
func (r *Relay) WriteBody(body string) *workerv1.End {
	object := gjson.Parse(body)
	if !object.IsObject() || !gjson.Valid(body) {
		return NewFailure("the engine's response of %d bytes is not a JSON object", len(body))
	}
	end := r.end
	if _, failure := r.readObject(object); failure != nil {
		if object.Get("status").Str != "failed" {
			return failure
		}
		// In /v1/responses this is a response like any other, and SDKs expect it with status 200.
		end, failure.Status = failure, http.StatusOK
	}
	end.Body = r.labels.AppendObject(nil, body)
	return end
}

// objectSummary is what readObject found in a completion, a chunk or a response.
type objectSummary struct {
	choices                   []gjson.Result
	hasUsage, hasFinishReason bool
}

// readObject copies object's usage and finish_reason to r.end. failure is nil
// unless object reports an error.
func (r *Relay) readObject(object gjson.Result) (summary objectSummary, failure *workerv1.End) {
	var usage gjson.Result
	for name, value := range object.ForEach {
		switch {
		case name.Str == "error" && value.Type != gjson.Null, name.Str == "object" && value.Str == "error":
			return summary, NewEngineError(0, []byte(object.Raw))
		case name.Str == "choices":
			summary.choices = value.Array()
		case name.Str == "usage" && value.IsObject():
			summary.hasUsage, usage = true, value
		}
	}
	if summary.hasUsage {
		r.addUsage(usage, summary.choices)
	}
	for _, choice := range summary.choices {
		switch reason := choice.Get("finish_reason").Str; reason {
		case "":
		case "abort", "error": // vLLM and SGLang report an interrupted generation so.
			return summary, NewFailure("the engine ended the response with finish_reason %q", reason)
		default:
			summary.hasFinishReason, r.end.FinishReason = true, strings.ToValidUTF8(reason, "")
		}
	}
	return summary, nil
}

func (r *Relay) writeChunk(name string, chunk gjson.Result) *workerv1.End {
	summary, failure := r.readObject(chunk)
	if failure != nil {
		return failure
	}
	restored := r.tokenIDField.removeFrom(chunk.Raw)
	switch isUsageOnly := summary.hasUsage && len(summary.choices) == 0; {
	case isUsageOnly && !r.request.GetIncludesUsage():
		// Only the adapter asked for this chunk. llama-server adds its timings to the last one.
		if timings, last := chunk.Get("timings"), len(r.tail)-1; timings.Exists() && last >= 0 {
			r.tail[last] = string(openaiwire.AppendEditedObject(nil, r.tail[last], openaiwire.Member{Name: "timings", Value: timings.Raw}))
		}
	case isUsageOnly || summary.hasFinishReason:
		// Without a pattern, no event of another choice can overtake the tail.
		r.tail, r.pattern = append(r.tail, restored), eventPattern{}
		for _, choice := range summary.choices {
			if hasChoiceOutput(choice) {
				r.tailTokenCount++
			}
		}
	case len(r.tail) > 0 || len(summary.choices) != 1 || summary.hasUsage:
		tokenCount, completionCount := r.tailTokenCount+len(summary.choices), int(r.choiceSum.completion)
		if summary.hasUsage && completionCount > r.sentCompletionCount {
			// The running usage includes the tail and any joined tokens.
			tokenCount, r.joinedCount = completionCount-r.sentCompletionCount, 0
		}
		r.tailTokenCount, r.sentCompletionCount = 0, completionCount
		r.writeLiteral(r.labels.AppendEvent(r.takeTail(), name, restored), tokenCount)
	default:
		r.writeDelta(chunk, summary.choices[0], r.labels.AppendEvent(nil, name, restored))
	}
	return nil
}

// hasChoiceOutput reports whether choice has text or a tool call. vLLM's chunk with a finish_reason can have tokens, and llama-server's has none.
func hasChoiceOutput(choice gjson.Result) bool {
	for name, value := range choice.Get("delta").ForEach {
		if name.Str != "role" && value.Str != "" || value.IsArray() && value.Get("0").Exists() {
			return true
		}
	}
	return choice.Get("text").Str != ""
}

// writeDelta passes on a chunk with one unfinished choice. labeled is its event for the client.
func (r *Relay) writeDelta(chunk, choice gjson.Result, labeled []byte) {
	field := r.tokenIDField
	textPath, isOnlyText := findTextPath(choice, field)
	isRoleOnly := isOnlyText && choice.Get("delta.role").Str != "" && (textPath == "" || chunk.Get(textPath).Str == "")
	if !r.hasOutput && r.isResumable && isRoleOnly {
		if r.request.GetIsResumption() {
			labeled = nil // The client has it.
		}
		r.writePrelude(labeled)
		return
	}
	if isRoleOnly {
		r.writeLiteral(labeled, 0)
		return
	}
	pattern := newEventPattern(chunk, textPath, field)
	text, value, isMatch := pattern.match([]byte(chunk.Raw))
	if !isOnlyText || !isMatch || !r.parseTokenIDs(value) || r.isResumable && !r.hasReplayMark && !isAnswerPath(textPath) {
		r.writeWholeChunk(chunk, labeled)
		return
	}
	r.pattern = pattern
	r.beginOutput()
	dataOffset := bytes.IndexByte(labeled, '{')
	textOffset := dataOffset + gjson.GetBytes(labeled[dataOffset:], textPath).Index + len(`"`)
	r.sink.WriteOutput(openaiwire.NewTemplate(labeled[:textOffset], labeled[textOffset+len(text):]))
	r.writeRecord(text)
}

// writeWholeChunk passes on a chunk that is more than the answer's text. Without a replay no checkpoint
// can hold it, because an engine omits the tokens that its parsers consume.
func (r *Relay) writeWholeChunk(chunk gjson.Result, labeled []byte) {
	if !r.isResumable || !r.replaysEvents || !r.parseTokenIDs([]byte(chunk.Get(choicePath+r.tokenIDField.Name).Raw)) {
		r.writeLiteral(labeled, r.takeCountedTokens(1))
		return
	}
	r.hasReplayMark = true
	r.writeMarkedRecord(labeled)
}

// WriteConsumedTokens takes the JSON array of the IDs of tokens for which a parser has no event. Some
// withhold a whole tool call, and routers would take that time for a stall. The client gets only keep-alives.
func (r *Relay) WriteConsumedTokens(tokenIDs []byte) {
	if !r.isResumable || !r.replaysEvents {
		return
	}
	if !r.parseTokenIDs(tokenIDs) {
		r.writeLiteral(nil, 0)
		return
	}
	r.consumedCount++
	r.writeMarkedRecord(openaiwire.GetDueKeepAlive(r.consumedCount))
}

func (r *Relay) writeMarkedRecord(events []byte) {
	r.pattern, r.tokenIDs = eventPattern{}, append(r.tokenIDs, ReplayMark...)
	r.beginOutput()
	r.sink.WriteOutput(openaiwire.NewEmptyTemplate())
	r.writeRecord(events)
}

// parseTokenIDs sets r.tokenIDs from the value that a pattern matched, and reports whether it is valid.
func (r *Relay) parseTokenIDs(value []byte) (isValid bool) {
	r.tokenIDs, isValid = r.tokenIDField.appendTokenIDs(r.tokenIDs[:0], value)
	return isValid
}

// takeCountedTokens returns the tokens of an event that no checkpoint will have: reportedCount, or more if the engine has counted more.
func (r *Relay) takeCountedTokens(reportedCount int) int {
	if r.counter == nil {
		return reportedCount
	}
	tokenCount := max(reportedCount, r.generatedCount-r.counter.recordedCount)
	r.counter.recordedCount += tokenCount
	return tokenCount
}

func (r *Relay) writeRecord(text []byte) {
	wasResumable := r.isResumable
	if r.counter != nil && wasResumable {
		var isConsistent bool
		if r.tokenIDs, isConsistent = r.counter.MarkUnknownTokens(r.tokenIDs, r.generatedCount, len(text) > 0); !isConsistent {
			r.writeLiteral(nil, 0)
		}
	}
	tokenCount := max(bytes.Count(r.tokenIDs, []byte(",")), 1)
	if !wasResumable {
		tokenCount = r.takeCountedTokens(tokenCount)
	}
	r.record = openaiwire.AppendRecord(r.record[:0], text, r.tokenIDs)
	r.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: r.takeJoinedTokens(tokenCount), Data: r.record})
}

func (r *Relay) writePrelude(events []byte) {
	r.hasOutput = true
	r.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputPrelude, TokenCount: int(r.getPreludeCount()), Data: events})
}

// beginOutput precedes each output that can be the first. A response that cannot resume
// has a prelude only for the prompt's token count, and a literal then revokes it.
func (r *Relay) beginOutput() {
	if !r.hasOutput && (r.isResumable || r.getPreludeCount() > 0) {
		r.writePrelude(nil)
		if !r.isResumable {
			r.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral})
		}
	}
	r.hasOutput = true
}

func (r *Relay) writeLiteral(events []byte, tokenCount int) {
	r.isResumable = false
	r.beginOutput()
	r.sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, TokenCount: r.takeJoinedTokens(tokenCount), Data: events})
}

func (r *Relay) takeTail() (events []byte) {
	for _, data := range r.tail {
		events = r.labels.AppendEvent(events, "", data)
	}
	r.tail = nil
	return events
}

// endCompletion requires a finish_reason, so that a truncated stream is never a normal stop.
func (r *Relay) endCompletion() *workerv1.End {
	if r.end.FinishReason == "" {
		return NewFailure("the engine's stream has no finish_reason")
	}
	r.end.Body = append(r.takeTail(), openaiwire.DoneEvent...)
	return r.end
}

// writeResponseEvent handles /v1/responses, whose last event holds the whole response.
func (r *Relay) writeResponseEvent(name string, event gjson.Result) *workerv1.End {
	switch eventType, failure := event.Get("type").Str, FindFailure(event); {
	case eventType == openaiwire.ResponseFailedType:
		// The empty output starts the stream, so that the event never becomes an HTTP error.
		r.writeLiteral(nil, 0)
		failure.Body = r.labels.AppendEventData(nil, event.Raw)
		return failure
	case failure != nil:
		return failure
	case eventType == "response.completed" || eventType == "response.incomplete":
		r.setUsage(parseUsage(event.Get("response.usage")))
		r.end.Body = r.labels.AppendEvent(nil, name, event.Raw)
		return r.end
	case strings.HasSuffix(eventType, ".delta"):
		r.writeLiteral(r.labels.AppendEvent(nil, name, event.Raw), 1)
	default:
		r.writeLiteral(r.labels.AppendEvent(nil, name, event.Raw), 0)
	}
	return nil
}
