package openai

import (
	"bytes"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// openingFilter withholds the events that an engine sends before it has processed
// the prompt. If the request then fails, the client has nothing and it can be sent
// again. Otherwise the prompt's usage, which the filter extracts, precedes them.
type openingFilter struct {
	relay *engine.Relay
	// extractUsage is nil unless the request asked for the prompt's usage.
	extractUsage usageExtractor
	// isRetryable is nil, or identifies a first failure that must not reach the client.
	isRetryable func(failure *workerv1.End) bool
	withheld    []withheldEvent
	// hasReleased means that the relay gets each event at once.
	hasReleased bool
}

type withheldEvent struct {
	name string
	data []byte
}

func (f *openingFilter) handleEvent(name string, data []byte) *workerv1.End {
	if f.extractUsage != nil {
		if data = f.extractUsage(f.relay, name, data); data == nil {
			return nil
		}
	}
	if f.hasReleased {
		return f.relay.WriteEvent(name, data)
	}
	event := gjson.ParseBytes(data)
	if f.isOpeningEvent(event) {
		f.withheld = append(f.withheld, withheldEvent{name, bytes.Clone(data)})
		return nil
	}
	if failure := engine.FindFailure(event); failure != nil && f.isRetryable != nil && f.isRetryable(failure) {
		return failure
	}
	f.hasReleased = true
	for _, opening := range f.withheld {
		if end := f.relay.WriteEvent(opening.name, opening.data); end != nil {
			return end
		}
	}
	f.withheld = nil
	return f.relay.WriteEvent(name, data)
}

func (f *openingFilter) isOpeningEvent(event gjson.Result) bool {
	switch event.Get("type").Str {
	case "response.queued", "response.created", "response.in_progress":
		return true
	default: // SGLang's first chunk has no usage.
		return f.extractUsage != nil && !f.relay.HasPromptUsage() && len(f.withheld) == 0 && event.Get("choices.0.delta.role").Str != ""
	}
}
