package openai

import (
	"context"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// dialect is how one engine exposes token IDs, which the OpenAI API does not.
// Text cannot replace them: it may tokenize differently when it returns as a prompt.
type dialect struct {
	// tokenIDMembers make the engine fill the endpoint's entry of tokenIDFields.
	tokenIDMembers []openaiwire.Member
	tokenIDFields  map[workerv1.Endpoint]*engine.TokenIDField
	// countMember makes the engine count the generated tokens at countPath of each chunk. The IDs alone can have gaps:
	// llama-server sends no event for a token that completes no text, and neither engine does for one that its parser consumes.
	countMember openaiwire.Member
	countPath   string
	// fetchDefaults asks the server for its settings.
	fetchDefaults func(c *call, ctx context.Context) (serverDefaults, error)
	// fetchPromptIDs returns the JSON array of the tokens of the prompt of body.
	fetchPromptIDs func(c *call, ctx context.Context, body clientBody) (gjson.Result, *workerv1.End)
	// textName is the member that holds the text of /detokenize.
	textName string
	// dropsWithheldText means that the engine withholds all unsent text while its end
	// could begin a stop sequence, and never sends it if the response reaches max_tokens.
	dropsWithheldText bool
	// prefersListedStopOrder means that of the stop sequences that one token completes, the first in the request applies, and not the first in the text.
	prefersListedStopOrder bool
	// needsStopArray means that /v1/completions ignores a stop that is a string, in some versions.
	needsStopArray bool
}

const llamaCountPath = "timings.predicted_n"

var (
	returnTokenIDs  = openaiwire.Member{Name: "return_token_ids", Value: "true"}
	timingsPerToken = openaiwire.Member{Name: "timings_per_token", Value: "true"}
)

// dialects is keyed by modelEntry.Owner.
var dialects = map[string]*dialect{
	vllmOwner: {
		tokenIDMembers: []openaiwire.Member{returnTokenIDs},
		tokenIDFields: map[workerv1.Endpoint]*engine.TokenIDField{
			workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: engine.VLLMTokenIDs,
			workerv1.Endpoint_ENDPOINT_COMPLETIONS:      engine.VLLMTokenIDs,
		},
		fetchDefaults:          (*call).fetchVLLMDefaults,
		fetchPromptIDs:         (*call).fetchVLLMPromptIDs,
		textName:               "prompt",
		countMember:            continuousUsage,
		countPath:              "usage.completion_tokens",
		prefersListedStopOrder: true,
	},
	llamaOwner: {
		// Probabilities after sampling cost no softmax over the whole vocabulary.
		tokenIDMembers: []openaiwire.Member{{Name: "n_probs", Value: "1"}, {Name: "post_sampling_probs", Value: "true"}},
		tokenIDFields: map[workerv1.Endpoint]*engine.TokenIDField{
			workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS: {Name: "logprobs", ArrayPath: "content.#.id", IsOmitted: true, IsOptional: true},
			workerv1.Endpoint_ENDPOINT_COMPLETIONS:      {Name: "logprobs", ArrayPath: "content.#.id", IsOptional: true},
		},
		fetchDefaults:     (*call).fetchLlamaDefaults,
		fetchPromptIDs:    (*call).fetchLlamaPromptIDs,
		textName:          "content",
		countMember:       timingsPerToken,
		countPath:         llamaCountPath,
		dropsWithheldText: true,
		needsStopArray:    true,
	},
}

// listMembers returns the members that make the engine report its tokens.
func (d *dialect) listMembers() []openaiwire.Member {
	return append(slices.Clip(d.tokenIDMembers), d.countMember)
}

// samplingMembers have the same effect in a continuation. The others that a
// resumable request may have are promptMembers.
var (
	samplingMembers = []string{"temperature", "top_p", "top_k", "min_p", "seed", "logit_bias", "ignore_eos", "repetition_penalty", "cache_salt", "priority", "user"}
	promptMembers   = []string{
		"model", "messages", "prompt", "chat_template_kwargs", "reasoning_effort", "stop", "stream", "stream_options", "max_tokens",
		"max_completion_tokens", "metadata", "store", "service_tier", "prompt_cache_key", "safety_identifier", "parallel_tool_calls", "request_id",
	}
)

// selectDialect returns nil unless a continuation of the response to body is
// certain to equal the rest of an uninterrupted one.
func (c *call) selectDialect(body clientBody) *dialect {
	selected := dialects[c.model.Owner]
	if selected == nil || !c.defaults.allowsContinuation || !c.request.IsStreamed || selected.tokenIDFields[c.request.Endpoint] == nil || !body.hasOneTextPrompt() {
		return nil
	}
	if c.samplesWithSeed(body) || c.defaults.forbidsChatContinuation && c.request.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS {
		return nil
	}
	if stop := body.members["stop"]; stop.IsArray() && (stop.Get("#").Int() > maxStopCount || c.defaults.hasUnknownStopOrder && stop.Get("1").Exists()) {
		return nil
	}
	if selected.needsStopArray && c.request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS && body.members["stop"].Type == gjson.String {
		return nil
	}
	for name, value := range body.members {
		if !slices.Contains(samplingMembers, name) && !slices.Contains(promptMembers, name) && !isDefaultValue(name, value) {
			return nil
		}
	}
	return selected
}

func isDefaultValue(name string, value gjson.Result) bool {
	if value.Type == gjson.Null {
		return true
	}
	switch name {
	case "n", "best_of":
		return value.Num == 1
	case "frequency_penalty", "presence_penalty", "min_tokens", "top_logprobs":
		return value.Type == gjson.Number && value.Num == 0
	case "logprobs", "echo", "return_token_ids", "use_beam_search":
		return value.Type == gjson.False
	case "tool_choice":
		return value.Str == "none" || value.Str == "auto"
	case "tools", "functions", "bad_words":
		return value.IsArray() && !value.Get("0").Exists()
	case "response_format":
		return value.Get("type").Str == "text"
	default:
		return false
	}
}

// fetchVLLMPromptIDs runs the request for one token. Unlike /tokenize, that applies
// every option of the chat template, and the continuation reuses its prefill.
func (c *call) fetchVLLMPromptIDs(ctx context.Context, body clientBody) (gjson.Result, *workerv1.End) {
	response, failure := c.fetchObject(ctx, openaiwire.GetPath(c.request.Endpoint), body.encoded, returnTokenIDs, newCountMember("max_tokens", 1),
		openaiwire.Member{Name: "max_completion_tokens"}, openaiwire.Member{Name: "stream"}, openaiwire.Member{Name: "stream_options"})
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS {
		response = response.Get("choices.0")
	}
	return response.Get("prompt_token_ids"), failure
}

func (c *call) fetchLlamaPromptIDs(ctx context.Context, body clientBody) (gjson.Result, *workerv1.End) {
	prompt := body.members["prompt"]
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS {
		response, failure := c.fetchObject(ctx, "/apply-template", body.encoded)
		if failure != nil {
			return gjson.Result{}, failure
		}
		prompt = response.Get("prompt")
	} else if prompt.IsArray() {
		prompt = prompt.Get("@flatten")
	}
	response, failure := c.fetchObject(ctx, "/tokenize", `{"add_special":true,"parse_special":true}`, openaiwire.Member{Name: "content", Value: prompt.Raw})
	return response.Get("tokens"), failure
}

// fetchObject posts object, with changes and the engine's model name, and returns the unstreamed response.
func (c *call) fetchObject(ctx context.Context, path, object string, changes ...openaiwire.Member) (gjson.Result, *workerv1.End) {
	response, failure := c.fetchBody(ctx, path, openaiwire.AppendEditedObject(nil, object, append(c.listIdentityChanges(), changes...)...))
	return gjson.Parse(response), failure
}
