package openai

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

var (
	// unreplayableMembers select state that a replay does not restore, or events that a checkpoint does
	// not hold. They are a prediction. The plugin decides, from the parameters that vLLM derives.
	unreplayableMembers = []string{
		"n", "best_of", "frequency_penalty", "presence_penalty", "logprobs", "top_logprobs", "prompt_logprobs", "echo", "return_token_ids", "bad_words",
		"use_beam_search", "truncate_prompt_tokens", "logits_processors", "prompt_embeds", "kv_transfer_params", "vllm_xargs",
	}
	grammarMembers = []string{"response_format", "tool_choice", "guided_json", "guided_regex", "guided_choice", "guided_grammar", "structural_tag", "structured_outputs"}
)

// canReplay reports whether the plugin can continue the response to body.
func (c *call) canReplay(body clientBody) bool {
	isSet := func(name string) bool { return !isDefaultValue(name, body.members[name]) }
	return c.plugin.replays && c.request.IsStreamed && c.request.Endpoint != workerv1.Endpoint_ENDPOINT_RESPONSES && hasOneTextPrompt(body) &&
		!body.members["stream_options"].Get("continuous_usage_stats").Bool() && !slices.ContainsFunc(unreplayableMembers, isSet) &&
		(c.plugin.replaysGrammars || !slices.ContainsFunc(grammarMembers, isSet))
}

func newReplayMember(tokenIDs []string) openaiwire.Member {
	return openaiwire.Member{Name: "vllm_xargs", Value: fmt.Sprintf(`{%q:%q}`, vllmplugin.TokenIDsArgument, formatTokenIDs(tokenIDs))}
}

// replayResponse generates the rest of another engine's response. It repeats the client's request, and
// the plugin passes the checkpoint's tokens through vLLM's parsers before those that the engine generates.
func (c *call) replayResponse(ctx context.Context, body clientBody, saved checkpoint) *workerv1.End {
	c.pluginMode = vllmplugin.ModeReplay
	return c.convertRejection(ctx, c.sendClientRequest(ctx, body, exchange{
		changes:     []openaiwire.Member{newReplayMember(saved.tokenIDs)},
		wrapHandler: func(next eventHandler) eventHandler { return (&replayFilter{saved: saved, next: next}).handleEvent },
	}))
}

// replayFilter discards the events of the replayed tokens, once they have proved equal to the client's.
type replayFilter struct {
	saved checkpoint
	next  eventHandler
	// text and toolCallIDs are those of the replayed events.
	text        strings.Builder
	toolCallIDs []string
	isVerified  bool
}

func (f *replayFilter) handleEvent(name string, data []byte) *workerv1.End {
	switch {
	case f.isVerified:
		// A parser draws a new ID for each replayed call, and may repeat it in later events.
		for index, toolCallID := range f.toolCallIDs {
			if bytes.Contains(data, []byte(toolCallID)) {
				data = bytes.ReplaceAll(data, []byte(`"id":`+toolCallID), []byte(`"id":`+f.saved.toolCallIDs[index]))
			}
		}
		return f.next(name, data)
	case name == vllmplugin.StartEvent:
		if f.text.String() != f.saved.text || len(f.toolCallIDs) != len(f.saved.toolCallIDs) {
			return newResumptionFailure("the replayed events differ from those that the client has")
		}
		f.isVerified, f.saved.text, f.saved.tokenIDs, f.text = true, "", nil, strings.Builder{}
		return f.next(name, data)
	case string(data) == openaiwire.DoneData:
		return newResumptionFailure("the engine ended the response without a replay")
	}
	chunk := gjson.ParseBytes(data)
	if !chunk.Get("choices").Exists() {
		return engine.FindFailure(chunk)
	}
	text, toolCallIDs := summarizeChunk(chunk)
	f.text.WriteString(text)
	f.toolCallIDs = append(f.toolCallIDs, toolCallIDs...)
	return nil
}

// summarizeChunk returns all generated text in chunk, and the IDs of its tool calls as JSON.
func summarizeChunk(chunk gjson.Result) (text string, toolCallIDs []string) {
	choice := chunk.Get("choices.0")
	delta := choice.Get("delta")
	text = choice.Get("text").Str + cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str) + delta.Get("content").Str
	for _, toolCall := range delta.Get("tool_calls").Array() {
		text += toolCall.Get("function.name").Str + toolCall.Get("function.arguments").Str
		if toolCallID := toolCall.Get("id"); toolCallID.Str != "" {
			toolCallIDs = append(toolCallIDs, toolCallID.Raw)
		}
	}
	return text, toolCallIDs
}
