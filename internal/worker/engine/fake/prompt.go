package fake

import (
	"encoding/json"
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const bytesPerPromptToken = 4

func countTokens(byteCount int) uint32 {
	return uint32((byteCount + bytesPerPromptToken - 1) / bytesPerPromptToken)
}

// parsePrompt returns the prompt of a completion, or role + "\n" + content +
// "\n" for each message of a chat.
func parsePrompt(endpoint workerv1.Endpoint, body []byte) ([]byte, error) {
	var request struct {
		Prompt   any `json:"prompt"`
		Messages []struct {
			Role    string `json:"role"`
			Content any    `json:"content"`
		} `json:"messages"`
	}
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, fmt.Errorf("decode request body: %w", err)
	}
	prompt := make([]byte, 0, len(body))
	if endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS {
		return appendText(prompt, request.Prompt)
	}
	for index, message := range request.Messages {
		var err error
		prompt, err = appendText(append(append(prompt, message.Role...), '\n'), message.Content)
		if err != nil {
			return nil, fmt.Errorf("messages[%d].content: %w", index, err)
		}
		prompt = append(prompt, '\n')
	}
	return prompt, nil
}

// appendText appends a JSON null, string, text part, or array of these.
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
			if prompt, err = appendText(prompt, element); err != nil {
				return nil, err
			}
		}
		return prompt, nil
	default:
		return nil, fmt.Errorf("value %v is not text", value)
	}
}
