package load

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/gulmora/gulmora/internal/core"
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
	// declaredSize, unless 0, is a Content-Length that body falls short of.
	declaredSize int
}

// requestEncoder produces the requests that a history describes.
type requestEncoder struct {
	apiKey, clientIDAPIKey string
	plainKeyFraction       float64
	groupKeys              map[string]string
	regionalKeys           map[core.RegionName]string
	// bodies maps the bodyKey of each distinct body to a function that returns it.
	bodies    *sync.Map
	modelJSON []byte
}

func newRequestEncoder(target Target, plainKeyFraction float64) (requestEncoder, error) {
	secrets := slices.AppendSeq(slices.AppendSeq([]string{target.APIKey, target.ClientIDAPIKey}, maps.Values(target.GroupKeys)), maps.Values(target.RegionalKeys))
	if strings.ContainsFunc(strings.Join(secrets, ""), unicode.IsControl) {
		return requestEncoder{}, errors.New("the API key contains a control character")
	}
	modelJSON, err := json.Marshal(cmp.Or(target.Model, DefaultModelName))
	if err != nil {
		return requestEncoder{}, fmt.Errorf("encode model name: %w", err)
	}
	return requestEncoder{
		apiKey: target.APIKey, clientIDAPIKey: target.ClientIDAPIKey, plainKeyFraction: plainKeyFraction, modelJSON: modelJSON,
		groupKeys: target.GroupKeys, regionalKeys: target.RegionalKeys, bodies: &sync.Map{},
	}, nil
}

// usesPlainKey selects the key of a request with a client ID. Turn is uniformly random.
func (e requestEncoder) usesPlainKey(described *history.Request) bool {
	return e.clientIDAPIKey == "" || float64(described.Prompt.Turn)/(1<<32) < e.plainKeyFraction
}

func (e requestEncoder) encodeRequest(next *request) encodedRequest {
	described, class := &next.Request, cmp.Or(next.class, &RequestClass{})
	encoded, apiKey := encodedRequest{path: "/v1/chat/completions"}, e.apiKey
	if described.Prompt.IsCompletion && !described.IsInvalid {
		encoded.path = "/v1/completions"
	}
	if described.Client != 0 {
		if !e.usesPlainKey(described) {
			apiKey = e.clientIDAPIKey
		}
		encoded.headers = append(encoded.headers, [2]string{"Gulmora-Client-Id", described.Client.FormatHeader()})
	}
	if described.Region != "" {
		encoded.headers = append(encoded.headers, [2]string{"X-Request-Id", described.FormatRegionalID()})
	}
	apiKey = cmp.Or(e.groupKeys[described.Group], e.regionalKeys[described.Region], apiKey)
	encoded.headers = append(encoded.headers, [2]string{"Authorization", "Bearer " + apiKey}, [2]string{"Content-Type", "application/json"})
	if class.IsCompressed {
		encoded.headers = append(encoded.headers, [2]string{"Content-Encoding", "gzip"})
	}
	getBody := func() []byte { return applyClass(e.encodeJSON(described), class) }
	if class.DistinctCount > 0 && !described.IsInvalid {
		stored, _ := e.bodies.LoadOrStore(bodyKey{class, described.Prompt.Conversation, described.Prompt.Turn}, sync.OnceValue(getBody))
		getBody = stored.(func() []byte)
	}
	encoded.body = getBody()
	return encoded
}

// bodyKey also determines max_tokens, which is drawn together with the prompt.
type bodyKey struct {
	class              *RequestClass
	conversation, turn uint32
}

func (e requestEncoder) encodeJSON(described *history.Request) []byte {
	body := fmt.Appendf(nil, `{"model":%s,"max_tokens":%d,"stream":%t,`, e.modelJSON, described.MaxTokens, !described.IsUnstreamed)
	switch {
	case described.IsInvalid:
		return append(body, invalidMessages...)
	case described.Prompt.IsCompletion:
		return fmt.Appendf(body, `"prompt":"%s"}`, described.Prompt.GenerateText())
	}
	separator := `"messages":[`
	for _, message := range described.Prompt.GenerateMessages() {
		body = fmt.Appendf(body, `%s{"role":"%s","content":"%s"}`, separator, message.Role, message.Content)
		separator = ","
	}
	return append(body, "]}"...)
}

// applyClass pads and compresses body.
func applyClass(body []byte, class *RequestClass) []byte {
	body = append(body, bytes.Repeat([]byte(" "), int(class.PaddingSize))...)
	if !class.IsCompressed {
		return body
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(body) // A buffer does not fail.
	_ = writer.Close()
	return compressed.Bytes()
}
