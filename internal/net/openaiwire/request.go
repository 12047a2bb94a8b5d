package openaiwire

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// maxChoiceCount is OpenAI's limit on n. All choices of a request share one slot.
const maxChoiceCount = 128

// Request is what a router needs from a request body. The engine reads the rest.
type Request struct {
	// Model is empty if the body names none.
	Model        string
	IsStreamed   bool
	IncludeUsage bool
	// MaxTokens is 0 if the body sets no positive limit.
	MaxTokens int
	// promptParts is in the order in which chat templates render them.
	promptParts [3]span
	cacheSalt   span
	// EndUser is the body's safety_identifier, or else its user, or empty.
	EndUser string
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
	CacheSalt           span         `json:"cache_salt"`
	Tools               span         `json:"tools"`
	Instructions        span         `json:"instructions"`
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
type content struct{ isInvalid, hasTensor bool }

// UnmarshalJSON implements json.Unmarshaler without copying or unescaping encoded.
func (c *content) UnmarshalJSON(encoded []byte) error {
	isStringArrayOrNull := bytes.ContainsAny(encoded[:1], `"[n`)
	*c = content{isInvalid: !isStringArrayOrNull, hasTensor: hasTensorPart(encoded)}
	return nil
}

// prompt is a summary of text, token IDs, or an array of either.
type prompt struct {
	isValid, isObject bool
	position          span
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom without decoding an array's elements.
func (p *prompt) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	encoded, err := p.position.readValue(decoder)
	if err != nil {
		return err
	}
	p.isValid, p.isObject = bytes.ContainsAny(encoded[:1], `"[`) && bytes.TrimLeft(encoded, "[ \t\r\n")[0] != ']', encoded[0] == '{'
	return nil
}

// input is a summary of the input of /v1/responses or /v1/embeddings.
type input struct {
	isPresent, hasItemReference, hasTensor bool
	position                               span
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (i *input) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	encoded, err := i.position.readValue(decoder)
	if err != nil {
		return err
	}
	i.isPresent = encoded[0] != 'n'
	if bytes.TrimLeft(encoded, "[ \t\r\n")[0] == '{' {
		i.hasItemReference = gjson.GetBytes(encoded, `#(type=="item_reference").type`).Exists()
		i.hasTensor = hasTensorInItems(encoded)
	}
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
	request.EndUser, request.cacheSalt = string(cmp.Or(body.SafetyIdentifier, body.User)), body.CacheSalt
	if count := body.ChoiceCount; count != nil && (*count < 1 || *count > maxChoiceCount) {
		return Request{}, newParameterError("n", "is %d, expected 1 to %d", *count, maxChoiceCount)
	}
	if request.MaxTokens, err = body.getMaxTokens(endpoint, tokenLimit); err != nil {
		return Request{}, err
	}
	switch endpoint {
	case workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS:
		request.promptParts, err = [3]span{body.Tools, body.Messages.position}, body.Messages.getError()
	case workerv1.Endpoint_ENDPOINT_COMPLETIONS:
		request.promptParts = [3]span{body.Prompt.position}
		if !body.Prompt.isValid {
			err = newParameterError("prompt", "must be a string, an array of token IDs, or an array of either")
		}
	default:
		request.promptParts = [3]span{body.Tools, body.Instructions, body.Input.position}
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
	position     span
	hasTensor    bool
	// firstError is that of an invalid message.
	firstError *RequestError
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (c *conversation) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '[' {
		return json.UnmarshalDecode(decoder, new([]message)) // It accepts null.
	}
	_, err := decoder.ReadToken()
	c.position.start = int(decoder.InputOffset())
	var next message
	for err == nil && decoder.PeekKind() != ']' {
		next = message{}
		err = json.UnmarshalDecode(decoder, &next)
		c.addMessage(next)
	}
	c.position.end = int(decoder.InputOffset())
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (c *conversation) addMessage(next message) {
	switch {
	case c.firstError != nil:
	case next.Role == "":
		c.firstError = newParameterError(fmt.Sprintf("messages[%d].role", c.messageCount), "is required")
	case next.Content.isInvalid:
		c.firstError = newParameterError(fmt.Sprintf("messages[%d].content", c.messageCount), "must be a string or an array of parts")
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
