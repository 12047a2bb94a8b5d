package openaiwire

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// promptAffinitySize is the number of a prompt's first bytes that identify its conversation.
	promptAffinitySize = 512
	// maxChoiceCount is OpenAI's limit on n. All choices of a request share one slot.
	maxChoiceCount = 128
)

// Request is what a router needs from a request body. The engine reads the rest.
type Request struct {
	// Model is empty if the body names none.
	Model        string
	IsStreamed   bool
	IncludeUsage bool
	// MaxTokens is 0 if the body sets no positive limit.
	MaxTokens int
	// openingHash is equal for all turns of a conversation.
	openingHash uint64
	// cacheKey is the body's prompt_cache_key.
	cacheKey string
	// EndUser is the body's safety_identifier, or else its user, or empty.
	EndUser string
}

// GetAffinityKey is equal for all turns of a conversation. Many conversations open alike, so it
// also covers the cache key, or else the end user. clientHash is that of the headers, or 0.
func (r Request) GetAffinityKey(clientHash uint64) uint64 {
	if name := cmp.Or(r.cacheKey, r.EndUser); name != "" {
		return r.openingHash + xxhash.Sum64String(name)
	}
	return r.openingHash + clientHash
}

// RequestError reports an invalid body.
type RequestError struct {
	// Parameter is the invalid field, or empty.
	Parameter string
	Message   string
}

func (e *RequestError) Error() string { return e.Message }

func newParameterError(parameter, format string, arguments ...any) *RequestError {
	return &RequestError{Parameter: parameter, Message: parameter + " " + fmt.Sprintf(format, arguments...)}
}

type requestBody struct {
	engineControls
	Model         string `json:"model"`
	Stream        bool   `json:"stream"`
	StreamOptions struct {
		IncludeUsage bool `json:"include_usage"`
	} `json:"stream_options"`
	MaxTokens           *integer     `json:"max_tokens"`
	MaxCompletionTokens *integer     `json:"max_completion_tokens"`
	MaxOutputTokens     *integer     `json:"max_output_tokens"`
	ChoiceCount         *integer     `json:"n"`
	Echo                isSet        `json:"echo"`
	Messages            conversation `json:"messages"`
	Prompt              prompt       `json:"prompt"`
	Input               input        `json:"input"`
	PreviousResponseID  isSet        `json:"previous_response_id"`
	Conversation        isSet        `json:"conversation"`
	Background          isSet        `json:"background"`
	Store               isSet        `json:"store"`
	SafetyIdentifier    identifier   `json:"safety_identifier"`
	PromptCacheKey      identifier   `json:"prompt_cache_key"`
	User                identifier   `json:"user"`
}

// integer accepts every JSON number with an integer value, such as 2.0 and 1e3, as engines do.
type integer int32

// UnmarshalJSON implements json.Unmarshaler.
func (i *integer) UnmarshalJSON(encoded []byte) error {
	value, err := strconv.ParseFloat(string(encoded), 64)
	*i = integer(value)
	if err == nil && float64(*i) != value {
		return strconv.ErrRange
	}
	return err
}

// isSet is true for any JSON value but null, false and an empty string, array or object.
type isSet bool

// UnmarshalJSON implements json.Unmarshaler.
func (s *isSet) UnmarshalJSON(encoded []byte) error {
	switch encoded[0] {
	case '[', '{':
		*s = len(bytes.TrimSpace(encoded[1:])) > 1
	default:
		*s = encoded[0] != 'n' && encoded[0] != 'f' && string(encoded) != `""`
	}
	return nil
}

// identifier is a trimmed string. It is empty for a value of another type, which the engine judges.
type identifier string

// UnmarshalJSON implements json.Unmarshaler.
func (i *identifier) UnmarshalJSON(encoded []byte) error {
	*i = identifier(strings.TrimSpace(gjson.ParseBytes(encoded).Str))
	return nil
}

type message struct {
	Role    string  `json:"role"`
	Content content `json:"content"`
}

// content is a summary of a message's content, which is most of a body's bytes.
type content struct {
	isInvalid, hasTensor bool
	hash                 uint64
}

// UnmarshalJSON implements json.Unmarshaler without copying or unescaping encoded.
func (c *content) UnmarshalJSON(encoded []byte) error {
	isStringArrayOrNull := bytes.ContainsAny(encoded[:1], `"[n`)
	*c = content{isInvalid: !isStringArrayOrNull, hasTensor: hasTensorPart(encoded), hash: xxhash.Sum64(encoded)}
	return nil
}

// prompt is a summary of text, token IDs, or an array of either.
type prompt struct {
	isValid, isObject bool
	hash              uint64
}

// UnmarshalJSON implements json.Unmarshaler without decoding an array's elements.
func (p *prompt) UnmarshalJSON(encoded []byte) error {
	first := bytes.TrimLeft(encoded, "[ \t\r\n")
	*p = prompt{
		isValid:  bytes.ContainsAny(encoded[:1], `"[`) && first[0] != ']',
		isObject: encoded[0] == '{',
		hash:     xxhash.Sum64(first[:min(len(first), promptAffinitySize)]),
	}
	return nil
}

// input is a summary of the input of /v1/responses or /v1/embeddings.
type input struct {
	isPresent, hasItemReference, hasTensor bool
	// hash covers the user's first message, or all of an input without messages.
	hash uint64
}

// UnmarshalJSON implements json.Unmarshaler.
func (i *input) UnmarshalJSON(encoded []byte) error {
	i.isPresent = encoded[0] != 'n'
	if bytes.TrimLeft(encoded, "[ \t\r\n")[0] == '{' {
		i.hasItemReference = gjson.GetBytes(encoded, `#(type=="item_reference").type`).Exists()
		i.hasTensor = hasTensorInItems(encoded)
		encoded = []byte(gjson.GetBytes(encoded, `#(role=="user").content`).Raw)
	}
	i.hash = xxhash.Sum64(encoded)
	return nil
}

// ParseRequest checks the body of a request to endpoint. tokenLimit is the
// highest accepted max_tokens.
func ParseRequest(endpoint workerv1.Endpoint, encoded []byte, tokenLimit int) (Request, *RequestError) {
	var body requestBody
	err := body.decodeJSON(encoded)
	if err != nil {
		return Request{}, err
	}
	if err := body.checkEngineControls(); err != nil {
		return Request{}, err
	}
	request := Request{Model: body.Model, IsStreamed: body.Stream, IncludeUsage: body.StreamOptions.IncludeUsage}
	request.EndUser, request.cacheKey = string(cmp.Or(body.SafetyIdentifier, body.User)), string(body.PromptCacheKey)
	if count := body.ChoiceCount; count != nil && (*count < 1 || *count > maxChoiceCount) {
		return Request{}, newParameterError("n", "is %d, expected 1 to %d", *count, maxChoiceCount)
	}
	if request.MaxTokens, err = body.getMaxTokens(endpoint, tokenLimit); err != nil {
		return Request{}, err
	}
	switch endpoint {
	case workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS:
		request.openingHash, err = body.Messages.openingHash, body.Messages.getError()
	case workerv1.Endpoint_ENDPOINT_COMPLETIONS:
		request.openingHash = body.Prompt.hash
		if !body.Prompt.isValid {
			err = newParameterError("prompt", "must be a string, an array of token IDs, or an array of either")
		}
	default:
		request.openingHash = body.Input.hash
		request.IsStreamed = body.Stream && endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES
		err = body.checkStatelessInput()
	}
	return request, err
}

func (b *requestBody) decodeJSON(encoded []byte) *RequestError {
	if !utf8.Valid(encoded) {
		return &RequestError{Message: "the body is not valid UTF-8"}
	}
	err := json.Unmarshal(encoded, b, jsontext.AllowInvalidUTF8(true)) // The engine decides about half of a surrogate pair.
	if typeError, ok := errors.AsType[*json.SemanticError](err); ok {
		if typeError.JSONPointer == "" {
			return &RequestError{Message: "the body must be a JSON object"}
		}
		return newParameterError(strings.ReplaceAll(string(typeError.JSONPointer[1:]), "/", "."), "has an invalid type or is out of range")
	}
	if err != nil {
		return &RequestError{Message: fmt.Sprintf("the body is not valid JSON: %.256s", err)}
	}
	return nil
}

func (b *requestBody) getMaxTokens(endpoint workerv1.Endpoint, tokenLimit int) (int, *RequestError) {
	name, value, lowest := "max_tokens", b.MaxTokens, integer(1)
	switch {
	case endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES:
		name, value = "max_output_tokens", b.MaxOutputTokens
	case b.MaxCompletionTokens != nil:
		name, value = "max_completion_tokens", b.MaxCompletionTokens
	case bool(b.Echo):
		lowest = 0 // Evaluation tools score a prompt without generating.
	}
	if value == nil {
		return 0, nil
	}
	if *value < lowest || int(*value) > tokenLimit {
		return 0, newParameterError(name, "is %d, expected %d to %d", *value, lowest, tokenLimit)
	}
	return int(*value), nil
}

// checkStatelessInput refuses what depends on state in one engine, which the next
// request would not reach.
func (b *requestBody) checkStatelessInput() *RequestError {
	const advice = "is not supported, because this server stores no responses: "
	switch {
	case bool(b.PreviousResponseID):
		return newParameterError("previous_response_id", advice+"send the whole conversation as input")
	case bool(b.Conversation):
		return newParameterError("conversation", advice+"send the whole conversation as input")
	case bool(b.Store):
		return newParameterError("store", advice+"omit it or set it to false")
	case bool(b.Background):
		return newParameterError("background", advice+"omit it or set it to false")
	case b.Prompt.isObject:
		return newParameterError("prompt", advice+"send the template's text as instructions")
	case b.Input.hasItemReference:
		return newParameterError("input", "of type item_reference "+advice+"set store to false, and send the items themselves")
	case !b.Input.isPresent:
		return newParameterError("input", "is required")
	}
	return nil
}

// conversation is a summary of messages, whose number only the body's size limits.
type conversation struct {
	messageCount int
	// openingHash covers the messages up to the first of the user.
	openingHash    uint64
	hasUserMessage bool
	hasTensor      bool
	// firstError is that of an invalid message.
	firstError *RequestError
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *conversation) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '[' {
		return json.UnmarshalDecode(decoder, new([]message)) // It accepts null.
	}
	_, err := decoder.ReadToken()
	var next message
	for err == nil && decoder.PeekKind() != ']' {
		next = message{}
		err = json.UnmarshalDecode(decoder, &next)
		c.addMessage(next)
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (c *conversation) addMessage(next message) {
	const hashMultiplier = 31
	switch {
	case c.firstError != nil:
	case next.Role == "":
		c.firstError = newParameterError(fmt.Sprintf("messages[%d].role", c.messageCount), "is required")
	case next.Content.isInvalid:
		c.firstError = newParameterError(fmt.Sprintf("messages[%d].content", c.messageCount), "must be a string or an array of parts")
	case !c.hasUserMessage:
		c.openingHash, c.hasUserMessage = c.openingHash*hashMultiplier+next.Content.hash, next.Role == "user"
	}
	c.hasTensor = c.hasTensor || next.Content.hasTensor
	c.messageCount++
}

func (c *conversation) getError() *RequestError {
	if c.messageCount == 0 {
		return newParameterError("messages", "must have at least one message")
	}
	return c.firstError
}
