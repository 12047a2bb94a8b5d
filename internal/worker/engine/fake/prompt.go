package fake

import (
	"encoding/binary"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const bytesPerPromptToken = 4

func countTokens(byteCount int) uint32 {
	return uint32((byteCount + bytesPerPromptToken - 1) / bytesPerPromptToken)
}

// requestBody is the fields that affect a response.
type requestBody struct {
	Prompt         any       `json:"prompt"`
	Messages       []message `json:"messages"`
	Instructions   string    `json:"instructions"`
	Input          any       `json:"input"`
	ChoiceCount    float64   `json:"n"`
	EncodingFormat string    `json:"encoding_format"`
}

type message struct {
	Role    string `json:"role"`
	Content any    `json:"content"`
}

// parseRequest returns the body and its prompts. Only /v1/embeddings has several.
func parseRequest(endpoint workerv1.Endpoint, encoded []byte) (body requestBody, prompts [][]byte, err error) {
	if err := json.Unmarshal(encoded, &body, jsontext.AllowInvalidUTF8(true)); err != nil {
		return body, nil, fmt.Errorf("decode request body: %w", err)
	}
	var prompt []byte
	switch endpoint {
	case workerv1.Endpoint_ENDPOINT_EMBEDDINGS:
		prompts, err = listInputs(body.Input)
		return body, prompts, err
	case workerv1.Endpoint_ENDPOINT_COMPLETIONS:
		prompt, err = appendText(nil, body.Prompt)
	case workerv1.Endpoint_ENDPOINT_RESPONSES:
		prompt, err = joinMessages(body.convertInput())
	default:
		prompt, err = joinMessages(body.Messages)
	}
	return body, [][]byte{prompt}, err
}

// convertInput returns the chat that is equivalent to a request to /v1/responses.
func (b requestBody) convertInput() (messages []message) {
	if b.Instructions != "" {
		messages = append(messages, message{"system", b.Instructions})
	}
	items, isArray := b.Input.([]any)
	if !isArray {
		return append(messages, message{"user", b.Input})
	}
	for _, item := range items {
		members, _ := item.(map[string]any)
		role, _ := members["role"].(string)
		messages = append(messages, message{role, members["content"]})
	}
	return messages
}

func listInputs(input any) (inputs [][]byte, err error) {
	elements, _ := input.([]any)
	if len(elements) == 0 || isTokenID(elements[0]) {
		elements = []any{input}
	}
	inputs = make([][]byte, len(elements))
	for index, element := range elements {
		if inputs[index], err = appendText(nil, element); err != nil {
			return nil, fmt.Errorf("input[%d]: %w", index, err)
		}
	}
	return inputs, nil
}

func isTokenID(value any) bool {
	_, isNumber := value.(float64)
	return isNumber
}

// joinMessages returns role + "\n" + content + "\n" for each message.
func joinMessages(messages []message) (prompt []byte, err error) {
	for index, message := range messages {
		prompt, err = appendText(append(append(prompt, message.Role...), '\n'), message.Content)
		if err != nil {
			return nil, fmt.Errorf("messages[%d].content: %w", index, err)
		}
		prompt = append(prompt, '\n')
	}
	return prompt, nil
}

// appendText appends a JSON null, string, text part, or array of these and of
// token IDs. The text of a token ID is its 4 bytes in big-endian order.
func appendText(prompt []byte, value any) ([]byte, error) {
	switch value := value.(type) {
	case nil:
		return prompt, nil
	case string:
		return append(prompt, value...), nil
	case map[string]any:
		if text, ok := value["text"].(string); ok {
			return append(prompt, text...), nil
		}
		return nil, fmt.Errorf("content part of type %v has no text", value["type"])
	case []any:
		for _, element := range value {
			var err error
			if tokenID, isNumber := element.(float64); isNumber {
				prompt = binary.BigEndian.AppendUint32(prompt, uint32(tokenID))
			} else if prompt, err = appendText(prompt, element); err != nil {
				return nil, err
			}
		}
		return prompt, nil
	default:
		return nil, fmt.Errorf("value %v is not text", value)
	}
}
