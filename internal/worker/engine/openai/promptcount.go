package openai

import (
	"context"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

var _ engine.PromptCounter = (*instance)(nil)

// CountPromptTokens implements engine.PromptCounter.
func (c *client) CountPromptTokens(ctx context.Context, request *workerv1.Request) uint32 {
	counting, body := &call{client: c, request: request}, parseClientBody(request.Body)
	switch prompts := listPrompts(request.Endpoint, body); {
	case c.model.Owner == llamaOwner && len(prompts) > 1 && len(prompts) <= maxSplitCount:
		return counting.fetchLlamaBatchCount(ctx, prompts)
	case request.Endpoint == workerv1.Endpoint_ENDPOINT_EMBEDDINGS || body.hasExcessMembers || !body.hasOneTextPrompt():
		return 0
	case c.plugin.reportsUsage:
		return counting.fetchPluginCount(ctx, body)
	case c.model.Owner != llamaOwner:
		return 0
	case request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES:
		// A failure has no count. b9222 lacks the path.
		response, _ := counting.fetchObject(ctx, openaiwire.GetPath(request.Endpoint)+"/input_tokens", body.encoded)
		return uint32(response.Get("input_tokens").Uint())
	default:
		tokenIDs, _ := counting.fetchLlamaPromptIDs(ctx, body) // A failure has no tokens.
		return uint32(tokenIDs.Get("#").Uint())
	}
}

// fetchLlamaBatchCount takes the result of listPrompts. It returns 0 unless each prompt has a count.
func (c *call) fetchLlamaBatchCount(ctx context.Context, prompts []string) (sum uint32) {
	for _, prompt := range prompts {
		tokenIDs, _ := c.fetchLlamaPromptIDs(ctx, parseClientBody([]byte(`{"prompt":`+prompt+`}`))) // A failure has no tokens.
		count := uint32(tokenIDs.Get("#").Uint())
		if count == 0 {
			return 0
		}
		sum += count
	}
	return sum
}

// fetchPluginCount sends the request to its own endpoint, because /tokenize lacks options of the chat template, and /v1/responses.
func (c *call) fetchPluginCount(ctx context.Context, body clientBody) uint32 {
	if body.members["truncate_prompt_tokens"].Type != gjson.Null || body.members["use_beam_search"].Bool() {
		return 0
	}
	// The limit bounds the cost if the plugin has not wrapped this endpoint.
	limit := newCountMember("max_tokens", 1)
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES {
		limit.Name = "max_output_tokens"
	}
	changes := append(c.listIdentityChanges(), limit, openaiwire.Member{Name: "store", Value: "false"})
	for _, name := range []string{"max_completion_tokens", "min_tokens", "stream", "stream_options"} {
		changes = append(changes, openaiwire.Member{Name: name})
	}
	c.pluginMode = vllmplugin.ModeCount
	response, _ := c.fetchBody(ctx, openaiwire.GetPath(c.request.Endpoint), openaiwire.AppendEditedObject(nil, body.encoded, changes...)) // A failure has no event.
	start, _ := strings.CutPrefix(response, "event: "+vllmplugin.StartEvent+"\ndata: ")
	return vllmplugin.ParseStart([]byte(start)).PromptTokenCount
}
