package openai

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// serverDefaults are the settings that a server applies to requests. They come
// from its arguments, its environment and the model's files, so only the server
// can report them.
type serverDefaults struct {
	// chatMaxTokens applies to a chat without a token limit, and maxTokens to a completion
	// whose max_tokens is null. maxTokensCap lowers the limit of any request. 0 is no limit.
	chatMaxTokens, maxTokens, maxTokensCap uint32
	// isGreedy means that a request without a temperature has temperature 0.
	isGreedy bool
	// hasSeed means that a request without a seed has a fixed one.
	hasSeed bool
	// allowsContinuation is false if the settings are unknown, or if one of them
	// has state that a prompt does not restore.
	allowsContinuation bool
	// forbidsChatContinuation means that one of those applies to chats alone.
	forbidsChatContinuation bool
	// hasUnknownStopOrder means that vLLM may not have dialect.prefersListedStopOrder.
	hasUnknownStopOrder bool
	// prefillRoundsDifferently means that llama-server's logprobs depend on whether it has prefilled or decoded the earlier tokens.
	prefillRoundsDifferently bool
	// keepsPromptAtShift means that llama-server's n_keep is the length of the prompt, of which a continuation's has the response too.
	keepsPromptAtShift bool
	// chatTemplate is llama-server's. hasTimeInTemplate means that it may render the date or the time.
	chatTemplate      string
	hasTimeInTemplate bool
	// textMarkers are the texts that llama-server's chat parser may act on, whichever tokens spell them.
	textMarkers []string
}

// vllmLimitPattern matches vLLM's rejection of a min_tokens above the request's effective limit.
var vllmLimitPattern = regexp.MustCompile(`min_tokens must be less than or equal to max_tokens=(\d+)`)

// fetchVLLMDefaults asks each endpoint, because newer versions read a completion's null max_tokens as 16.
func (c *call) fetchVLLMDefaults(ctx context.Context) (serverDefaults, error) {
	// The prompt of a completion has one token.
	contextLimit := c.model.ContextLength - 1
	fetchLimit := func(endpoint workerv1.Endpoint, body string) (uint32, error) {
		_, failure := c.fetchObject(ctx, openaiwire.GetPath(endpoint), body, newCountMember("min_tokens", math.MaxInt32))
		match := vllmLimitPattern.FindSubmatch(failure.GetBody())
		if match == nil {
			return 0, fmt.Errorf("the answer to min_tokens %d names no max_tokens: %s", math.MaxInt32, engine.DescribeFailure(failure))
		}
		limit, err := strconv.ParseUint(string(match[1]), 10, 32)
		if uint32(limit) >= contextLimit {
			limit = 0
		}
		return uint32(limit), err
	}
	maxTokens, defaultError := fetchLimit(workerv1.Endpoint_ENDPOINT_COMPLETIONS, `{"prompt":[0],"max_tokens":null}`)
	maxTokensCap, capError := fetchLimit(workerv1.Endpoint_ENDPOINT_COMPLETIONS, fmt.Sprintf(`{"prompt":[0],"max_tokens":%d}`, contextLimit))
	defaults := serverDefaults{maxTokens: maxTokens, maxTokensCap: maxTokensCap, allowsContinuation: true}

	// A limit that depends on the prompt's length is the rest of the context. A base model rejects both chats.
	shortLimit, shortError := fetchLimit(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, `{"messages":[{"role":"user","content":"a"}]}`)
	longLimit, longError := fetchLimit(workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, `{"messages":[{"role":"user","content":"a b c d"}]}`)
	defaults.forbidsChatContinuation = shortError != nil || longError != nil
	if shortLimit == longLimit {
		defaults.chatMaxTokens = shortLimit
	}
	return defaults, errors.Join(defaultError, capError)
}

// fetchLlamaDefaults reads the settings of one-token completions, because /props omits n_predict, grammar and stop.
func (c *call) fetchLlamaDefaults(ctx context.Context) (serverDefaults, error) {
	// This ends after one token without a token limit.
	const shortBody = `{"prompt":"a","grammar":"root ::= \"a\"","stop":["a"]}`
	var settings []gjson.Result
	for _, body := range []string{
		`{"prompt":"a","n_predict":1}`, shortBody, string(openaiwire.AppendEditedObject(nil, shortBody, newCountMember("n_predict", math.MaxInt32))),
	} {
		response, failure := c.fetchObject(ctx, "/completion", body)
		if !response.Get("generation_settings.n_predict").Exists() {
			return serverDefaults{}, fmt.Errorf("/completion reports no generation_settings: %s", engine.DescribeFailure(failure))
		}
		settings = append(settings, response.Get("generation_settings"))
	}
	getLimit := func(settings gjson.Result) uint32 {
		return uint32(max(settings.Get("n_predict").Int(), 0) % math.MaxInt32)
	}
	sampling := settings[0]
	return serverDefaults{
		chatMaxTokens: getLimit(settings[1]), maxTokens: getLimit(settings[1]), maxTokensCap: getLimit(settings[2]),
		isGreedy:           sampling.Get("temperature").Num <= 0,
		hasSeed:            isFixedSeed(sampling.Get("seed"), llamaOwner),
		keepsPromptAtShift: sampling.Get("n_keep").Int() < 0,
		allowsContinuation: sampling.Get("grammar").Str == "" && sampling.Get("mirostat").Int() == 0 && sampling.Get("stop.#").Int() == 0,
	}, nil
}

// templateTimePattern matches the names through which llama-server gives a template the time.
var templateTimePattern = regexp.MustCompile(`strftime_now|date_string|datetime`)

// inspectTemplate assumes that a template which llama-server does not report has the time.
func (s *server) inspectTemplate(ctx context.Context) {
	properties, _ := queryPath(ctx, s.endpoint, "/props") // A failure has no template.
	template := gjson.GetBytes(properties, "chat_template").Str
	s.defaults.chatTemplate, s.defaults.hasTimeInTemplate = template, template == "" || templateTimePattern.MatchString(template)
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	inspection := s.newInspectionCall()
	s.defaults.textMarkers = inspection.fetchTextMarkers(ctx)
	if inspection.fetchShowsEndToken(ctx, gjson.GetBytes(properties, "eos_token").Str) {
		s.defaults.allowsContinuation = false
		s.logger.Warn("the engine has --special, so its streams cannot resume or migrate")
	}
}

// fetchShowsEndToken reports whether llama-server sends the text of endToken. A checkpoint could then have that token, and a continuation would go past it.
func (c *call) fetchShowsEndToken(ctx context.Context, endToken string) bool {
	tokenized, _ := c.fetchObject(ctx, "/tokenize", `{"parse_special":true}`, openaiwire.Member{Name: "content", Value: openaiwire.QuoteString(endToken)})
	tokenID := tokenized.Get("tokens.@reverse.0")
	if !tokenID.Exists() {
		return false
	}
	response, _ := c.fetchObject(ctx, "/completion", fmt.Sprintf(`{"prompt":"a","n_predict":1,"temperature":0,"logit_bias":[[%d,1e6]]}`, tokenID.Int()))
	return response.Get("stop_type").Str == "eos" && response.Get("content").Str != ""
}

// reasoningBudgetPattern matches llama-server's argument, and its variable, with a positive value.
var reasoningBudgetPattern = regexp.MustCompile(`(?:--reasoning[-_]budget|LLAMA_ARG_THINK_BUDGET)[ ="']+0*[1-9]`)

// hasReasoningBudget reads the command and the environment, because llama-server does not report that
// setting. A completion has no budget, so it cannot continue a chat that has one.
func (c Config) hasReasoningBudget() bool {
	return reasoningBudgetPattern.MatchString(strings.Join(append(os.Environ(), c.joinTemplates()), " "))
}

// reasoningParserPattern matches vLLM's argument.
var reasoningParserPattern = regexp.MustCompile(`reasoning[-_]parser`)

// inspectReasoningParser keeps vLLM from continuing a chat as a completion, which would put a later thought into the content.
func (s *server) inspectReasoningParser() {
	if !s.plugin.replays && (reasoningParserPattern.MatchString(s.config.joinTemplates()) || s.process.output.hasLoggedReasoningParser()) {
		s.defaults.forbidsChatContinuation = true
	}
}

// listedStopOrderVersion is the vLLM that is known to have dialect.prefersListedStopOrder. Later ones apply the sequence that ends first.
const listedStopOrderVersion = "0.10.2"

func (s *server) inspectStopOrder(ctx context.Context) {
	response, _ := queryPath(ctx, s.endpoint, "/version") // A failure has no version.
	version, _, _ := strings.Cut(gjson.GetBytes(response, "version").Str, "+")
	s.defaults.hasUnknownStopOrder = version != listedStopOrderVersion
}

// isGreedy reports whether the engine always selects the most probable token for body.
func (c *call) isGreedy(body clientBody) bool {
	if temperature := body.members["temperature"]; temperature.Type == gjson.Number {
		return temperature.Num == 0 || body.members["top_k"].Num == 1
	}
	return c.defaults.isGreedy || body.members["top_k"].Num == 1
}

// isFixedSeed is false for the values that select a random seed.
func isFixedSeed(seed gjson.Result, owner string) bool {
	return seed.Type != gjson.Null && seed.Num != -1 && (owner != llamaOwner || seed.Num != math.MaxUint32)
}

// samplesWithSeed reports whether the response to body depends on the state of a seeded random number generator, which no checkpoint has.
func (c *call) samplesWithSeed(body clientBody) bool {
	seed := body.members["seed"]
	return (isFixedSeed(seed, c.model.Owner) || seed.Type == gjson.Null && c.defaults.hasSeed) && !c.isGreedy(body)
}

// selectLowestLimit returns the lowest of limits, for each of which 0 is none.
func selectLowestLimit(limits ...uint32) (lowest uint32) {
	for _, limit := range limits {
		if lowest == 0 || limit != 0 && limit < lowest {
			lowest = limit
		}
	}
	return lowest
}
