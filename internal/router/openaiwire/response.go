package openaiwire

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// KeepAlive is a comment line. It has no blank line after it, which some SDKs
// would decode as an empty event.
const KeepAlive = ": ping\n"

const (
	eventPrefix = "data: "
	eventSuffix = "\n\n"
)

// Response holds the fields that are constant through a response.
type Response struct {
	Endpoint workerv1.Endpoint
	// ID is a unique string of letters and digits.
	ID           string
	Model        string
	CreatedAt    time.Time
	Epoch        core.Epoch
	Digest       core.Digest
	IsStreamed   bool
	IncludeUsage bool
}

// Encoder encodes the body of one response: server-sent events if it is
// streamed, otherwise one JSON object.
type Encoder struct {
	// head is an object up to the first choice's text.
	head         []byte
	isChat       bool
	isStreamed   bool
	includeUsage bool
	hasText      bool
}

// NewEncoder returns the Encoder for response.
func NewEncoder(response Response) Encoder {
	encoder := Encoder{
		isChat:       response.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS,
		isStreamed:   response.IsStreamed,
		includeUsage: response.IncludeUsage,
	}
	idPrefix, object := "cmpl", "text_completion"
	if encoder.isChat {
		idPrefix, object = "chatcmpl", "chat.completion"
	}
	prefix := ""
	if encoder.isStreamed {
		prefix = eventPrefix
		if encoder.isChat {
			object += ".chunk"
		}
	}
	encoder.head = fmt.Appendf(nil, `%s{"id":"%s-%s","object":"%s","created":%d,"model":"%s","system_fingerprint":"fp_%s","epoch":%d,"choices":[`,
		prefix, idPrefix, response.ID, object, response.CreatedAt.Unix(), appendEscaped(nil, []byte(response.Model)), response.Digest.Short(), response.Epoch)
	return encoder
}

// Prefetch loads the memory that AppendText reads, and returns an arbitrary
// value. It may be called concurrently with the other methods.
func (e *Encoder) Prefetch() byte {
	// Without a loop, no branch depends on a load. head is about three cache lines.
	last := len(e.head) - 1
	return e.head[0] + e.head[last/3] + e.head[last-last/3] + e.head[last]
}

// AppendText appends the next tokens. It allocates only for text that needs escaping.
func (e *Encoder) AppendText(buffer, text []byte) []byte {
	isFirst := !e.hasText
	e.hasText = true
	if e.isStreamed || isFirst {
		buffer = append(append(buffer, e.head...), e.getChoicePrefix(isFirst)...)
	}
	buffer = appendEscaped(buffer, text)
	if e.isStreamed {
		buffer = append(append(buffer, e.getTextSuffix()...), `,"finish_reason":null}]}`+eventSuffix...)
	}
	return buffer
}

func (e *Encoder) getChoicePrefix(isFirst bool) string {
	switch {
	case !e.isChat:
		return `{"index":0,"text":"`
	case !e.isStreamed:
		return `{"index":0,"message":{"role":"assistant","content":"`
	case isFirst:
		return `{"index":0,"delta":{"role":"assistant","content":"`
	default:
		return `{"index":0,"delta":{"content":"`
	}
}

func (e *Encoder) getTextSuffix() string {
	if e.isChat {
		return `"}`
	}
	return `"`
}

// AppendEnd appends the rest of a successful response.
func (e *Encoder) AppendEnd(buffer []byte, end *workerv1.End) []byte {
	if !e.hasText {
		buffer = e.AppendText(buffer, nil)
	}
	switch {
	case !e.isStreamed:
		buffer = append(buffer, e.getTextSuffix()...)
	case e.isChat:
		buffer = append(append(buffer, e.head...), `{"index":0,"delta":{}`...)
	default:
		buffer = append(append(buffer, e.head...), `{"index":0,"text":""`...)
	}
	buffer = appendEscaped(append(buffer, `,"logprobs":null,"finish_reason":"`...), []byte(end.GetFinishReason()))
	buffer = append(buffer, `"}]`...)
	if !e.isStreamed {
		return append(appendUsage(buffer, end), "}\n"...)
	}
	buffer = append(buffer, "}"+eventSuffix...)
	if e.includeUsage {
		buffer = append(append(buffer, e.head...), ']')
		buffer = append(appendUsage(buffer, end), "}"+eventSuffix...)
	}
	return append(buffer, eventPrefix+"[DONE]"+eventSuffix...)
}

func appendUsage(buffer []byte, end *workerv1.End) []byte {
	return fmt.Appendf(buffer, `,"usage":{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d,"prompt_tokens_details":{"cached_tokens":%d}}`,
		end.GetPromptTokenCount(), end.GetCompletionTokenCount(), end.GetPromptTokenCount()+end.GetCompletionTokenCount(), end.GetCachedTokenCount())
}

// appendEscaped appends text as the inside of a JSON string.
func appendEscaped(buffer, text []byte) []byte {
	needsEscape := func(char byte) bool { return char < ' ' || char > '~' || char == '"' || char == '\\' }
	if !slices.ContainsFunc(text, needsEscape) {
		return append(buffer, text...)
	}
	quoted := mustMarshal(string(text))
	return append(buffer, quoted[1:len(quoted)-1]...)
}

// Error is the error object of a refusal or of a failed stream.
type Error struct {
	Message   string `json:"message"`
	Type      string `json:"type"`
	Parameter string `json:"param,omitempty"`
	Code      string `json:"code"`
}

// AppendBody appends the body of a refusal.
func (e Error) AppendBody(buffer []byte) []byte {
	return fmt.Appendf(buffer, "{\"error\":%s}\n", mustMarshal(e))
}

// AppendEvent appends the last event of a failed stream.
func (e Error) AppendEvent(buffer []byte) []byte {
	return append(e.AppendBody(append(buffer, eventPrefix...)), '\n')
}

// EncodeModel returns the object that describes the model called name.
func EncodeModel(name string, createdAt time.Time) []byte {
	return fmt.Appendf(nil, `{"id":%s,"object":"model","created":%d,"owned_by":"gulmora"}`, mustMarshal(name), createdAt.Unix())
}

// EncodeModelList returns a list of one result of EncodeModel.
func EncodeModelList(model []byte) []byte {
	return fmt.Appendf(nil, "{\"object\":\"list\",\"data\":[%s]}\n", model)
}

// mustMarshal encodes a value that holds only strings, which cannot fail.
func mustMarshal(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
