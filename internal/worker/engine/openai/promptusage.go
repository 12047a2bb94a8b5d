package openai

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tidwall/gjson"
	"github.com/tidwall/sjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

var (
	returnProgress  = openaiwire.Member{Name: "return_progress", Value: "true"}
	continuousUsage = openaiwire.Member{Name: "stream_options", Value: `{"include_usage":true,"continuous_usage_stats":true}`}

	llamaProgressMember = []byte(`"prompt_progress":`)
)

// usageExtractor passes any usage in an event to relay. It returns the data that the
// engine would have sent without being asked for that, or nil for no event.
type usageExtractor func(relay *engine.Relay, name string, data []byte) []byte

// requestPromptUsage makes the engine report the prompt's usage at the start of a
// stream, because a canceled stream has no last chunk. The result is nil if it cannot.
// With needsTokenCounts, it also extracts each event's count of generated tokens.
func (c *call) requestPromptUsage(body clientBody, changes []openaiwire.Member, needsTokenCounts bool) ([]openaiwire.Member, usageExtractor) {
	switch owner := c.model.Owner; {
	case !c.request.IsStreamed:
		return changes, nil
	case c.plugin.reportsUsage && !needsTokenCounts:
		c.pluginMode = cmp.Or(c.pluginMode, vllmplugin.ModeUsage)
		return changes, extractPluginEvents
	case c.request.Endpoint == workerv1.Endpoint_ENDPOINT_RESPONSES:
		return changes, nil
	case owner == llamaOwner:
		// Each prompt of a batch reports its own progress, some after the first output.
		addsProgress := needsTokenCounts || !body.members["return_progress"].Bool() && len(listPrompts(c.request.Endpoint, body)) == 1
		if addsProgress {
			changes = setMember(changes, returnProgress)
		}
		keepsTimings := body.members[timingsPerToken.Name].Bool()
		return setMember(changes, timingsPerToken), func(relay *engine.Relay, name string, data []byte) []byte {
			if addsProgress {
				data = extractLlamaProgress(relay, name, data)
			}
			return extractLlamaTimings(relay, data, keepsTimings)
		}
	case (owner == vllmOwner || owner == sglangOwner) && !body.members["stream_options"].Get("continuous_usage_stats").Bool():
		return setMember(changes, continuousUsage), extractContinuousUsage
	default:
		return changes, nil
	}
}

// setMember returns changes with member in place of any of the same name.
func setMember(changes []openaiwire.Member, member openaiwire.Member) []openaiwire.Member {
	return append(slices.DeleteFunc(changes, func(change openaiwire.Member) bool { return change.Name == member.Name }), member)
}

func extractPluginEvents(relay *engine.Relay, name string, data []byte) []byte {
	switch name {
	case vllmplugin.StartEvent:
		start := vllmplugin.ParseStart(data)
		relay.SetPromptUsage(start.PromptTokenCount, start.CachedTokenCount)
		if start.IsReplayable {
			relay.EnableReplay()
		}
	case vllmplugin.TokensEvent:
		relay.WriteConsumedTokens(data)
	case vllmplugin.JoinedEvent:
		relay.AddJoinedTokens(int(gjson.ParseBytes(data).Int()))
	default:
		return data
	}
	return nil
}

func extractLlamaProgress(relay *engine.Relay, _ string, data []byte) []byte {
	if !bytes.Contains(data, llamaProgressMember) {
		return data
	}
	progress := gjson.GetBytes(data, "prompt_progress")
	relay.SetPromptUsage(uint32(progress.Get("total").Uint()), new(uint32(progress.Get("cache").Uint())))
	return nil
}

// extractLlamaTimings removes the timings that timings_per_token adds, unless keepsTimings. The last chunk has them in any case.
func extractLlamaTimings(relay *engine.Relay, data []byte, keepsTimings bool) []byte {
	count := gjson.GetBytes(data, llamaCountPath)
	if !count.Exists() || gjson.GetBytes(data, "choices.0.finish_reason").Raw != "null" {
		return data
	}
	// A chunk of progress precedes the first token, so its count can be that of the slot's previous request.
	if !bytes.Contains(data, llamaProgressMember) {
		relay.SetChoiceCount(gjson.GetBytes(data, "choices.0.index").Int(), int(count.Int()))
	}
	if !keepsTimings {
		data, _ = sjson.DeleteBytes(data, "timings") // Only an invalid path is an error.
	}
	return data
}

func extractContinuousUsage(relay *engine.Relay, _ string, data []byte) []byte {
	usage := gjson.GetBytes(data, "usage")
	if !usage.IsObject() || !gjson.GetBytes(data, "choices.0").Exists() {
		return data
	}
	if !relay.HasPromptUsage() && !relay.HasSeveralPrompts() {
		relay.SetPromptUsage(uint32(usage.Get("prompt_tokens").Uint()), nil)
	}
	relay.SetChoiceCount(gjson.GetBytes(data, "choices.0.index").Int(), int(usage.Get("completion_tokens").Int()))
	return slices.Concat(data[:usage.Index], []byte("null"), data[usage.Index+len(usage.Raw):])
}
