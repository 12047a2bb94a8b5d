package openai

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	// maxSplitCount bounds the choices of all prompts of a request that fetchLlamaChoices splits.
	maxSplitCount = 4096
	// maxSplitConcurrency exceeds the slots of most servers.
	maxSplitConcurrency = 16
)

// failureError carries a request's failure through an errgroup.
type failureError struct{ end *workerv1.End }

func (e failureError) Error() string { return e.end.GetErrorMessage() }

// fetchLlamaChoices is fetchLlamaBody with one request for each choice of each prompt,
// because llama-server's unstreamed response has the usage of only its first choice.
func (c *call) fetchLlamaChoices(ctx context.Context, path string, encoded []byte) (string, *workerv1.End) {
	body := parseClientBody(encoded)
	prompts, choiceCount := listPrompts(c.request.Endpoint, body), int(engine.CountChoices(encoded))
	switch {
	case choiceCount < 1 || choiceCount == 1 && len(prompts) == 1:
		return c.fetchLlamaBody(ctx, path, encoded)
	case choiceCount > maxSplitCount/len(prompts):
		return "", newRequestError("invalid_request", fmt.Sprintf("the request has more than %d choices in all prompts: stream it, or split it", maxSplitCount))
	}
	responses := make([]string, len(prompts)*choiceCount)
	var totalSize atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSplitConcurrency)
	for index := range responses {
		group.Go(func() error {
			if ctx.Err() != nil {
				return failureError{newIOFailure(path, context.Cause(ctx))}
			}
			changes := []openaiwire.Member{{Name: "n"}, {Name: "n_cmpl"}, {Name: "prompt", Value: prompts[index/choiceCount]}}
			// The server itself gives the choices consecutive seeds. -1 is a random one.
			if seed := uint32(body.members["seed"].Int()); body.members["seed"].Type == gjson.Number && seed != math.MaxUint32 {
				changes = append(changes, newCountMember("seed", seed+uint32(index%choiceCount)))
			}
			response, failure := c.fetchLlamaBody(ctx, path, openaiwire.AppendEditedObject(nil, body.encoded, changes...))
			switch {
			case failure != nil:
				return failureError{failure}
			case !gjson.Valid(response) || !gjson.Get(response, "choices.0").IsObject():
				return failureError{newIOFailure(path, errors.New("its response has no choice"))}
			case totalSize.Add(int64(len(response))) > bodySizeLimit:
				return failureError{newResponseSizeError()}
			}
			responses[index] = response
			return nil
		})
	}
	if failed, isFailure := errors.AsType[failureError](group.Wait()); isFailure {
		return "", failed.end
	}
	return joinChoices(responses, choiceCount), nil
}

// listPrompts returns the values of the member "prompt" for each request. It stops after more than maxSplitCount.
func listPrompts(endpoint workerv1.Endpoint, body clientBody) (prompts []string) {
	whole := body.members["prompt"]
	if endpoint != workerv1.Endpoint_ENDPOINT_COMPLETIONS || !whole.IsArray() || !whole.Get("0").Exists() {
		return []string{whole.Raw}
	}
	for _, element := range whole.ForEach {
		// An array with a token ID is one prompt.
		if element.Type == gjson.Number {
			return []string{whole.Raw}
		}
		if len(prompts) <= maxSplitCount {
			prompts = append(prompts, "["+element.Raw+"]")
		}
	}
	return prompts
}

// joinChoices returns the first response with the choices and the usage of all. Each prompt has choiceCount consecutive responses, and counts once.
func joinChoices(responses []string, choiceCount int) string {
	var choices []string
	var promptCount, cachedCount, completionCount int64
	for index, response := range responses {
		choice := openaiwire.AppendEditedObject(nil, gjson.Get(response, "choices.0").Raw, openaiwire.Member{Name: "index", Value: strconv.Itoa(index)})
		usage := gjson.Get(response, "usage")
		choices, completionCount = append(choices, string(choice)), completionCount+usage.Get("completion_tokens").Int()
		if index%choiceCount == 0 {
			promptCount, cachedCount = promptCount+usage.Get("prompt_tokens").Int(), cachedCount+usage.Get("prompt_tokens_details.cached_tokens").Int()
		}
	}
	total := &workerv1.End{PromptTokenCount: uint32(promptCount), CompletionTokenCount: uint32(completionCount)}
	if gjson.Get(responses[0], "usage.prompt_tokens_details.cached_tokens").Type == gjson.Number {
		total.CachedTokenCount = new(uint32(cachedCount))
	}
	usage := openaiwire.FormatUsage(total)
	return string(openaiwire.AppendEditedObject(nil, responses[0],
		openaiwire.Member{Name: "choices", Value: "[" + strings.Join(choices, ",") + "]"}, openaiwire.Member{Name: "usage", Value: usage}))
}
