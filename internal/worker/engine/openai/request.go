package openai

import (
	"strconv"
	"sync"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	// defaultCompletionTokens is the max_tokens that OpenAI, vLLM and SGLang assume for /v1/completions.
	defaultCompletionTokens = 16
	// assumedContextLength stands for that of an unknown engine, which may reject a
	// max_tokens past its context, or lose its own default to it.
	assumedContextLength = 1 << 17
	// maxMemberCount bounds a body's top-level members, each of which takes about 100 bytes to index.
	maxMemberCount = 1024
)

// clientBody is a request's JSON object, which a router has validated. Its arrays can have
// millions of elements, for each of which gjson.Result.Array would allocate 80 bytes.
type clientBody struct {
	encoded string
	members map[string]gjson.Result
	// hasExcessMembers means that members has only the first maxMemberCount.
	hasExcessMembers bool
	// hasOneTextPrompt evaluates isOneTextPrompt at most once.
	hasOneTextPrompt func() bool
}

// parseClientBody does not copy encoded, which can be large and lives as long as the stream. It must not change.
func parseClientBody(encoded []byte) clientBody {
	object := gjson.Parse(unsafe.String(unsafe.SliceData(encoded), len(encoded)))
	body := clientBody{encoded: object.Raw, members: map[string]gjson.Result{}}
	for name, value := range object.ForEach {
		if body.hasExcessMembers = len(body.members) == maxMemberCount; body.hasExcessMembers {
			break
		}
		body.members[name.Str] = value
	}
	body.hasOneTextPrompt = sync.OnceValue(func() bool { return isOneTextPrompt(body.members) })
	return body
}

func newCountMember(name string, count uint32) openaiwire.Member {
	return openaiwire.Member{Name: name, Value: strconv.FormatUint(uint64(count), 10)}
}

// listIdentityChanges sets the engine's name for the model, and the salt of its prefix cache. It
// removes the members that vLLM and SGLang would use as the key of the request's output.
func (c *call) listIdentityChanges() []openaiwire.Member {
	changes := []openaiwire.Member{{Name: "model", Value: openaiwire.QuoteString(c.model.Name)}, {Name: "request_id"}, {Name: "rid"}}
	if salt := c.cacheSalt.Load(); salt != nil {
		changes = append(changes, openaiwire.Member{Name: "cache_salt", Value: openaiwire.QuoteString(*salt + gjson.GetBytes(c.request.Body, "cache_salt").String())})
	}
	return changes
}

// listChanges returns how the engine's request differs from the client's.
func (c *call) listChanges(body clientBody) []openaiwire.Member {
	changes := c.listIdentityChanges()
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_EMBEDDINGS {
		return changes
	}
	if c.request.IsStreamed != body.members["stream"].Bool() {
		changes = append(changes, openaiwire.Member{Name: "stream", Value: strconv.FormatBool(c.request.IsStreamed)})
	}
	// For llama-server, n_predict overrides max_tokens, and a negative one is unlimited. It ignores one that is not a number.
	switch count, limit := body.members["n_predict"], c.request.TokenLimit; {
	case limit == 0 || !count.Exists():
	case count.Type != gjson.Number:
		changes = append(changes, openaiwire.Member{Name: "n_predict"})
	case count.Num < 0 || count.Num > float64(limit):
		changes = append(changes, newCountMember("n_predict", limit))
	}
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES {
		// llama-server converts the body to a chat, whose limits would override max_output_tokens, and whose choices fit in no response.
		for _, name := range []string{"max_tokens", "max_completion_tokens", "n", "n_cmpl"} {
			changes = append(changes, openaiwire.Member{Name: name})
		}
		return append(changes, openaiwire.Member{Name: "store", Value: "false"})
	}
	if c.request.MaxTokens > 0 {
		changes = append(changes, newCountMember("max_tokens", c.request.MaxTokens), openaiwire.Member{Name: "max_completion_tokens"})
	}
	if c.request.IsStreamed && !body.members["stream_options"].Get("include_usage").Bool() {
		changes = append(changes, openaiwire.Member{Name: "stream_options", Value: `{"include_usage":true}`})
	}
	return changes
}

// getImplicitLimit returns the change that applies the fleet's token limit to a
// request that has none of its own, unless the engine stops earlier by itself.
func (c *call) getImplicitLimit(body clientBody) (change openaiwire.Member, isNeeded bool) {
	limit, engineLimit := c.request.TokenLimit, c.getEngineLimit(body)
	switch {
	case c.request.MaxTokens > 0 || limit == 0 || engineLimit > 0 && engineLimit <= limit || c.request.Endpoint == workerv1.Endpoint_ENDPOINT_EMBEDDINGS:
		return openaiwire.Member{}, false
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES:
		return newCountMember("max_output_tokens", limit), true
	default:
		return newCountMember("max_tokens", limit), body.members["max_tokens"].Type != gjson.Number
	}
}

// getEngineLimit returns the most tokens that the engine generates without max_tokens, or 0 if it may never stop.
func (c *call) getEngineLimit(body clientBody) uint32 {
	if c.model.ContextLength == 0 && dialects[c.model.Owner] == nil {
		return assumedContextLength
	}
	switch {
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES && c.model.Owner != llamaOwner: // vLLM ignores its default there. llama-server converts the body to a chat.
		return c.model.ContextLength
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS && !body.members["max_tokens"].Exists() && c.model.ContextLength > 0:
		return min(defaultCompletionTokens, c.model.ContextLength)
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS:
		return selectLowestLimit(c.model.ContextLength, c.defaults.maxTokens)
	default:
		return selectLowestLimit(c.model.ContextLength, c.defaults.chatMaxTokens)
	}
}
