package openai

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const (
	// roundingTolerance is a difference of logprobs. Sums of float32 in another order differ by about 1e-6. An F16 cache or F16
	// weights give 1e-3, and quantized weights 1e-2.
	roundingTolerance = 1e-5
	// roundingTokenCount tokens are decoded after a prompt that is long enough for the engine's batched kernels.
	roundingTokenCount = 16
	roundingPrompt     = "Gulmora compares the prefill of 1, 2 or 3 tokens with their decoding. "
	roundingRepeats    = 6
)

// fetchLlamaRoundsEqually reports whether llama-server computes the same logprobs after it has prefilled tokens
// as after it has decoded them. That depends on the weights' types, the cache and the device. It is false after a failure.
func (c *call) fetchLlamaRoundsEqually(ctx context.Context) bool {
	const body = `{"temperature":0,"ignore_eos":true,"cache_prompt":false,"return_tokens":true,"n_probs":5,"post_sampling_probs":false}`
	generateTokens := func(promptIDs []string, count uint32) (tokenIDs []string, lastLogprobs []gjson.Result) {
		response, _ := c.fetchObject(ctx, "/completion", body, newCountMember("n_predict", count), openaiwire.Member{Name: "prompt", Value: formatTokenIDs(promptIDs)})
		return listTokenIDs(response.Get("tokens")), response.Get("completion_probabilities.@reverse.0.top_logprobs.#.logprob").Array()
	}
	prompt, _ := c.fetchObject(ctx, "/tokenize", `{"add_special":true}`, openaiwire.Member{Name: "content", Value: openaiwire.QuoteString(strings.Repeat(roundingPrompt, roundingRepeats))})
	promptIDs := listTokenIDs(prompt.Get("tokens"))
	tokenIDs, decoded := generateTokens(promptIDs, roundingTokenCount+1)
	if len(tokenIDs) != roundingTokenCount+1 || len(decoded) == 0 {
		return false
	}
	_, prefilled := generateTokens(slices.Concat(promptIDs, tokenIDs[:roundingTokenCount]), 1)
	return slices.EqualFunc(decoded, prefilled, func(first, second gjson.Result) bool { return math.Abs(first.Num-second.Num) <= roundingTolerance })
}

// needsRegeneration reports whether a prefill of the response so far could make the engine select other
// tokens than an uninterrupted response has. It must then decode the response again, which no migration can wait for.
func (c *call) needsRegeneration(body clientBody) bool {
	return c.defaults.prefillRoundsDifferently && c.isGreedy(body)
}

// listCacheChanges keeps the prompt cache from a response that may have to be decoded again. The
// rounding of a cached prefix depends on the requests that computed it, which no other engine can repeat.
func (c *call) listCacheChanges(body clientBody) []openaiwire.Member {
	if !c.needsRegeneration(body) {
		return nil
	}
	return []openaiwire.Member{{Name: "cache_prompt", Value: "false"}}
}

// regeneration has the tokens of a checkpoint that the engine has yet to decode again. The text that the client has
// cannot replace them: a chat's parser shows, hides and trims other tokens than a completion does.
type regeneration struct {
	known    *vocabulary
	tokenIDs []string
}

func (r *regeneration) isPending() bool { return r != nil && len(r.tokenIDs) > 0 }

// matchEvent reports whether a completion's event has the next tokens, and then removes them. reportedIDs has at most the event's last token.
func (r *regeneration) matchEvent(text string, reportedIDs []string) bool {
	// A control token has an event without text, and the bytes of one character share an event.
	count := 1
	for count < len(r.tokenIDs) && len(r.known.joinPieces(r.tokenIDs[:count])) < len(text) {
		count++
	}
	if text != "" && r.known.joinPieces(r.tokenIDs[:count]) != text || len(reportedIDs) > 0 && reportedIDs[len(reportedIDs)-1] != r.tokenIDs[count-1] {
		return false
	}
	r.tokenIDs = r.tokenIDs[count:]
	return true
}
