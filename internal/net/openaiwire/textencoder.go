package openaiwire

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// TextEncoder encodes a labelled completion of one choice of plain text, where no
// engine event of the right shape exists: in the continuation of a response.
type TextEncoder struct {
	request *workerv1.Request
	isChat  bool
	// head is an object up to the elements of its choices.
	head string
}

// NewTextEncoder returns the TextEncoder of the response to request.
func NewTextEncoder(request *workerv1.Request) TextEncoder {
	isChat, object := request.GetEndpoint() == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, "text_completion"
	if isChat {
		object = "chat.completion"
		if request.GetIsStreamed() {
			object += ".chunk"
		}
	}
	labels := NewLabels(request)
	head := labels.AppendObject(nil, fmt.Sprintf(`{"id":"","object":%q,"created":%d}`, object, request.GetCreatedAt()))
	return TextEncoder{request: request, isChat: isChat, head: string(head[:len(head)-1]) + `,"choices":[`}
}

// EncodePrelude returns the first Output of a stream.
func (e TextEncoder) EncodePrelude() Output {
	prelude := Output{Kind: OutputPrelude}
	if e.isChat {
		prelude.Data = []byte(eventPrefix + e.head + `{"index":0,"delta":{"role":"assistant","content":""},"logprobs":null,"finish_reason":null}]}` + eventSuffix)
	}
	return prelude
}

// EncodeTemplate returns the template of a stream's text.
func (e TextEncoder) EncodeTemplate() Output {
	prefix, suffix := e.formatChoice("null")
	return NewTemplate([]byte(eventPrefix+prefix), []byte(suffix+"}"+eventSuffix))
}

// formatChoice returns the parts of an object before the text, and from there to the end of choices.
func (e TextEncoder) formatChoice(finishReason string) (prefix, suffix string) {
	suffix = `,"logprobs":null,"finish_reason":` + finishReason + `}]`
	switch {
	case !e.isChat:
		return e.head + `{"index":0,"text":"`, `"` + suffix
	case e.request.GetIsStreamed():
		return e.head + `{"index":0,"delta":{"content":"`, `"}` + suffix
	default:
		return e.head + `{"index":0,"message":{"role":"assistant","content":"`, `"}` + suffix
	}
}

// EncodeEnd returns the value for end.Body. text is the text that no Output has carried.
func (e TextEncoder) EncodeEnd(text string, end *workerv1.End) []byte {
	prefix, suffix := e.formatChoice(QuoteString(end.GetFinishReason()))
	object := prefix + EscapeString(text) + suffix
	usage := `,"usage":` + FormatUsage(end) + "}"
	switch {
	case !e.request.GetIsStreamed():
		return []byte(object + usage)
	case e.request.GetIncludesUsage():
		return []byte(eventPrefix + object + "}" + eventSuffix + eventPrefix + e.head + "]" + usage + eventSuffix + DoneEvent)
	default:
		return []byte(eventPrefix + object + "}" + eventSuffix + DoneEvent)
	}
}

// FormatUsage returns the usage object of a completion.
func FormatUsage(end *workerv1.End) string {
	var details string
	if end != nil && end.CachedTokenCount != nil {
		details = fmt.Sprintf(`,"prompt_tokens_details":{"cached_tokens":%d}`, end.GetCachedTokenCount())
	}
	return fmt.Sprintf(`{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d%s}`,
		end.GetPromptTokenCount(), end.GetCompletionTokenCount(), end.GetPromptTokenCount()+end.GetCompletionTokenCount(), details)
}
