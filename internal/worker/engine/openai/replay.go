package openai

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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
		"use_beam_search", "truncate_prompt_tokens", "vllm_xargs",
	}
	grammarMembers = []string{"response_format", "tool_choice", "guided_json", "guided_regex", "guided_choice", "guided_grammar", "structural_tag", "structured_outputs"}
)

// canReplay reports whether the plugin can continue the response to body.
func (c *call) canReplay(body clientBody) bool {
	isSet := func(name string) bool { return !isDefaultValue(name, body.members[name]) }
	hasGrammar := slices.ContainsFunc(grammarMembers, isSet) || !isDefaultValue("response_format", body.members["text"].Get("format"))
	// The engine itself runs a tool that is not a function.
	return c.plugin.replays && c.request.IsStreamed && body.hasOneTextPrompt() && !body.members["tools"].Get(`#(type!="function")`).Exists() &&
		!body.members["stream_options"].Get("continuous_usage_stats").Bool() && !slices.ContainsFunc(unreplayableMembers, isSet) &&
		(c.plugin.replaysGrammars || !hasGrammar) && !c.samplesWithSeed(body)
}

func newReplayMember(tokenIDs []string) openaiwire.Member {
	return openaiwire.Member{Name: "vllm_xargs", Value: fmt.Sprintf(`{%q:%q}`, vllmplugin.TokenIDsArgument, formatTokenIDs(tokenIDs))}
}

// replayResponse generates the rest of the response that saved describes, which may be empty. It repeats the client's
// request, and the plugin passes the checkpoint's tokens through vLLM's parsers before those that the engine generates.
func (c *call) replayResponse(ctx context.Context, body clientBody, saved checkpoint) *workerv1.End {
	c.pluginMode = vllmplugin.ModeReplay
	var added exchange
	if len(c.request.Checkpoint) == 0 {
		c.recordPrompt(&added, "")
	}
	if c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES {
		recorder := &stepRecorder{Sink: c.sink, summary: saved.summary}
		c.sink, added.wrappers = recorder, append(added.wrappers, recorder.wrapHandler)
	}
	if len(c.request.Checkpoint) == 0 {
		return c.sendClientRequest(ctx, body, added)
	}
	added.changes = []openaiwire.Member{newReplayMember(saved.tokenIDs)}
	added.wrappers = append(added.wrappers, func(next eventHandler) eventHandler {
		return (&replayFilter{saved: saved, next: next}).handleEvent
	})
	return c.convertRejection(ctx, c.sendClientRequest(ctx, body, added))
}

// replayFilter discards the events of the replayed tokens, once they have proved equal to the client's.
type replayFilter struct {
	saved      checkpoint
	replayed   replaySummary
	next       eventHandler
	isVerified bool
}

func (f *replayFilter) handleEvent(name string, data []byte) *workerv1.End {
	switch {
	case f.isVerified:
		// The engine draws a new ID for each replayed item, and may repeat it in later events.
		for index, itemID := range f.replayed.itemIDs {
			if bytes.Contains(data, []byte(itemID)) {
				data = bytes.ReplaceAll(data, []byte(itemID), []byte(f.saved.summary.itemIDs[index]))
			}
		}
		return f.next(name, data)
	case name == vllmplugin.StartEvent:
		if f.replayed.checksum != f.saved.summary.checksum || len(f.replayed.itemIDs) != len(f.saved.summary.itemIDs) {
			return newResumptionFailure("the replayed events differ from those that the client has")
		}
		if failure := f.saved.checkPrompt(vllmplugin.ParseStart(data).PromptChecksum); failure != nil {
			return failure
		}
		f.isVerified = true
		return f.next(name, data)
	case string(data) == openaiwire.DoneData || name == "response.completed" || name == "response.incomplete":
		return newResumptionFailure("the engine ended the response without a replay")
	}
	event := gjson.ParseBytes(data)
	if !event.Get("choices").Exists() {
		if failure := engine.FindFailure(event); failure != nil {
			// The client must not get a failed response without labels.
			failure.Body = []byte(openaiwire.FindErrorObject(failure.Body).Raw)
			return failure
		}
	}
	f.replayed.addEvent(event)
	return nil
}
