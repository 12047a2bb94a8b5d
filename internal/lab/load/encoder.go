package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/gulmora/gulmora/internal/lab/history"
)

// invalidMessages passes a router, which leaves the type of a content to the engine.
const invalidMessages = `"messages":[{"role":"user","content":7}]}`

// encodedRequest is a POST request of any HTTP version.
type encodedRequest struct {
	path string
	// headers holds pairs of name and value.
	headers [][2]string
	body    []byte
}

// requestEncoder produces the requests that a history describes.
type requestEncoder struct {
	apiKey, clientIDAPIKey string
	plainKeyFraction       float64
	modelJSON              []byte
}

func newRequestEncoder(target Target, plainKeyFraction float64) (requestEncoder, error) {
	if strings.ContainsFunc(target.APIKey+target.ClientIDAPIKey, unicode.IsControl) {
		return requestEncoder{}, errors.New("the API key contains a control character")
	}
	modelJSON, err := json.Marshal(cmp.Or(target.Model, DefaultModelName))
	if err != nil {
		return requestEncoder{}, fmt.Errorf("encode model name: %w", err)
	}
	return requestEncoder{apiKey: target.APIKey, clientIDAPIKey: target.ClientIDAPIKey, plainKeyFraction: plainKeyFraction, modelJSON: modelJSON}, nil
}

// usesPlainKey selects the key of a request with a client ID. Turn is uniformly random.
func (e requestEncoder) usesPlainKey(described *history.Request) bool {
	return e.clientIDAPIKey == "" || float64(described.Prompt.Turn)/(1<<32) < e.plainKeyFraction
}

func (e requestEncoder) encodeRequest(described *history.Request) encodedRequest {
	encoded := encodedRequest{path: "/v1/chat/completions"}
	apiKey := e.apiKey
	if described.Client != 0 {
		if !e.usesPlainKey(described) {
			apiKey = e.clientIDAPIKey
		}
		encoded.headers = append(encoded.headers, [2]string{"Gulmora-Client-Id", described.Client.FormatHeader()})
	}
	encoded.headers = append(encoded.headers, [2]string{"Authorization", "Bearer " + apiKey}, [2]string{"Content-Type", "application/json"})

	body := fmt.Appendf(nil, `{"model":%s,"max_tokens":%d,"stream":%t,`, e.modelJSON, described.MaxTokens, !described.IsUnstreamed)
	switch {
	case described.IsInvalid:
		encoded.body = append(body, invalidMessages...)
	case described.Prompt.IsCompletion:
		encoded.path = "/v1/completions"
		encoded.body = fmt.Appendf(body, `"prompt":"%s"}`, described.Prompt.GenerateText())
	default:
		separator := `"messages":[`
		for _, message := range described.Prompt.GenerateMessages() {
			body = fmt.Appendf(body, `%s{"role":"%s","content":"%s"}`, separator, message.Role, message.Content)
			separator = ","
		}
		encoded.body = append(body, "]}"...)
	}
	return encoded
}
