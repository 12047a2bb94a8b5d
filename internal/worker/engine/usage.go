package engine

import (
	"cmp"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// usageCounts is the tokens of an engine's usage object.
type usageCounts struct {
	prompt, cached, completion uint32
	// hasCached means that the engine has reported cached, which is otherwise 0.
	hasCached bool
}

func parseUsage(usage gjson.Result) usageCounts {
	getCount := func(completionPath, responsePath string) uint32 {
		return uint32(cmp.Or(usage.Get(completionPath).Uint(), usage.Get(responsePath).Uint()))
	}
	return usageCounts{
		hasCached:  usage.Get("prompt_tokens_details.cached_tokens").Type == gjson.Number || usage.Get("input_tokens_details.cached_tokens").Type == gjson.Number,
		prompt:     getCount("prompt_tokens", "input_tokens"),
		cached:     getCount("prompt_tokens_details.cached_tokens", "input_tokens_details.cached_tokens"),
		completion: getCount("completion_tokens", "output_tokens"),
	}
}

// replaceTerm changes one term of the sum u.
func (u *usageCounts) replaceTerm(removed, added usageCounts) {
	u.prompt += added.prompt - removed.prompt
	u.cached += added.cached - removed.cached
	u.hasCached = u.hasCached || added.hasCached
	u.completion += added.completion - removed.completion
}

// CountChoices returns the choices for each prompt that body asks for. n_cmpl is llama-server's own name for n.
func CountChoices(body []byte) int64 {
	return cmp.Or(gjson.GetBytes(body, "n_cmpl").Int(), gjson.GetBytes(body, "n").Int(), 1)
}

// addUsage applies the usage of an object with choices. llama-server reports each choice by itself, in its last chunk or in a chunk
// without choices. vLLM and SGLang end with one chunk without choices that has the total, and can report running counts before it.
// A prompt counts once, although each of its choices reports it.
func (r *Relay) addUsage(usage gjson.Result, choices []gjson.Result) {
	counts := parseUsage(usage)
	if len(choices) == 0 {
		if r.request.GetEndpoint() == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS && r.usageOnlySum.prompt > 0 {
			counts = usageCounts{completion: counts.completion}
		}
		r.usageOnlySum.replaceTerm(usageCounts{}, counts)
	} else {
		if r.choiceUsages == nil {
			r.choiceUsages, r.choicesPerPrompt = map[int64]usageCounts{}, max(CountChoices(r.request.GetBody()), 1)
		}
		index := choices[0].Get("index").Int()
		if index%r.choicesPerPrompt != 0 {
			counts = usageCounts{completion: counts.completion}
		}
		r.choiceSum.replaceTerm(r.choiceUsages[index], counts)
		r.choiceUsages[index] = counts
	}
	r.setUsage(cmp.Or(r.usageOnlySum, r.choiceSum))
}

func (r *Relay) setUsage(counts usageCounts) {
	r.end.PromptTokenCount, r.end.CompletionTokenCount = counts.prompt, counts.completion
	if counts.hasCached {
		r.end.CachedTokenCount = new(cmp.Or(counts.cached, r.end.GetCachedTokenCount()))
	}
}
