// Package conformance checks the responses of a loaded engine: its usage counts, and its resumption of streams.
package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	responseTokenCount = 24
	promptTokenCount   = 40
	// A trained model is certain of the answers to these prompts, so that rounding rarely selects another token.
	textPrompt = `"prompt":"1, 2, 3, 4, 5, 6, 7, 8, 9,"`
	chatPrompt = `"messages":[{"role":"system","content":"Be brief."},{"role":"user","content":"Count from 1 to 100."}]`
)

// UnsupportedError means that the engine lacks a feature, which is no defect.
type UnsupportedError struct{ Reason string }

func (e UnsupportedError) Error() string { return e.Reason }

// ErrEngineLost means that the engine has crashed or does not answer.
var ErrEngineLost = errors.New("the engine is unusable")

// response is a successful one. It implements engine.Sink.
type response struct {
	outputs []openaiwire.Output
	end     *workerv1.End
	done    chan struct{}
}

func (r *response) WriteOutput(output openaiwire.Output) {
	output.Data = slices.Clone(output.Data)
	r.outputs = append(r.outputs, output)
}

func (r *response) End(end *workerv1.End) {
	r.end = end
	close(r.done)
}

func (*response) Flush() {}

func (r *response) describeCounts() string {
	return fmt.Sprintf("%d prompt tokens, %d completion tokens and finish_reason %q", r.end.PromptTokenCount, r.end.CompletionTokenCount, r.end.FinishReason)
}

func expandText(outputs []openaiwire.Output, rest []byte) string {
	var expander openaiwire.Expander
	var events []byte
	for _, output := range outputs {
		events = expander.AppendEvents(events, output, false)
	}
	return engine.ExtractStreamText(append(events, rest...))
}

func newRequest(endpoint workerv1.Endpoint, prompt string, isStreamed bool) *workerv1.Request {
	const format = `{%s,"stream":%t,"max_tokens":%d,"temperature":0,"ignore_eos":true}`
	request, _ := engine.NewLocalRequest(endpoint, fmt.Appendf(nil, format, prompt, isStreamed, responseTokenCount)) // The body is valid.
	return request
}

func getPrompt(endpoint workerv1.Endpoint) string {
	if endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS {
		return chatPrompt
	}
	return textPrompt
}

func sendRequest(ctx context.Context, instance engine.Instance, request *workerv1.Request) (*response, error) {
	received := &response{done: make(chan struct{})}
	instance.StartStream(ctx, request, received)
	select {
	case <-received.done:
	case err := <-instance.Failed():
		return nil, fmt.Errorf("%w: %w", ErrEngineLost, err)
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %s has not answered in time", ErrEngineLost, openaiwire.GetPath(request.Endpoint))
	}
	if received.end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return nil, fmt.Errorf("%s: %s", openaiwire.GetPath(request.Endpoint), engine.DescribeFailure(received.end))
	}
	return received, nil
}

// CheckUsage compares every count that a usage record can have with a known one. It returns what the engine does not count.
func CheckUsage(ctx context.Context, instance engine.Instance, endpoint workerv1.Endpoint) (remark string, _ error) {
	prompt := getPrompt(endpoint)
	hasTokenIDs := endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS
	if hasTokenIDs {
		prompt = `"prompt":[` + strings.Repeat("10,", promptTokenCount-1) + `10]`
	}
	whole, err := sendRequest(ctx, instance, newRequest(endpoint, prompt, false))
	if err != nil {
		return "", err
	}
	request := newRequest(endpoint, prompt, true)
	streamed, err := sendRequest(ctx, instance, request)
	if err != nil {
		return "", err
	}
	// A stream that is canceled has one of these in place of its last event's.
	var earlyCounts []uint32
	if counter, isCounter := instance.(engine.PromptCounter); isCounter {
		earlyCounts = append(earlyCounts, counter.CountPromptTokens(ctx, request))
	}
	var sentTokenCount uint32
	for _, output := range streamed.outputs {
		if sentTokenCount += uint32(output.CountNewTokens()); output.Kind == openaiwire.OutputPrelude {
			earlyCounts = append(earlyCounts, uint32(output.TokenCount))
		}
	}
	earlyCounts = slices.DeleteFunc(earlyCounts, func(count uint32) bool { return count == 0 })
	switch expected := whole.end; {
	case expected.PromptTokenCount == 0 || hasTokenIDs && expected.PromptTokenCount != promptTokenCount:
		return "", fmt.Errorf("the engine reports %d prompt tokens for %s", expected.PromptTokenCount, prompt)
	case expected.CompletionTokenCount == 0 || expected.CompletionTokenCount > responseTokenCount:
		return "", fmt.Errorf("the engine reports %d completion tokens for max_tokens %d", expected.CompletionTokenCount, responseTokenCount)
	case streamed.describeCounts() != whole.describeCounts():
		return "", fmt.Errorf("a stream has %s, and the unstreamed response %s", streamed.describeCounts(), whole.describeCounts())
	case sentTokenCount > expected.CompletionTokenCount:
		return "", fmt.Errorf("a stream has sent %d tokens, and reports %d", sentTokenCount, expected.CompletionTokenCount)
	case slices.ContainsFunc(earlyCounts, func(count uint32) bool { return count != expected.PromptTokenCount }):
		return "", fmt.Errorf("a canceled stream would report %v prompt tokens, expected %d", earlyCounts, expected.PromptTokenCount)
	case streamed.end.GetCachedTokenCount() > expected.PromptTokenCount:
		return "", fmt.Errorf("the engine reports %d cached tokens of %d", streamed.end.GetCachedTokenCount(), expected.PromptTokenCount)
	}
	var remarks []string
	if streamed.end.CachedTokenCount == nil {
		remarks = append(remarks, "it reports no cached tokens")
	}
	if len(earlyCounts) == 0 {
		remarks = append(remarks, "it does not count the prompt of a canceled stream")
	}
	return strings.Join(remarks, "; "), nil
}

// CheckResumption interrupts a greedy stream at several tokens, and continues it from each checkpoint as another worker would.
// The counts and the next text must be equal. Later text may differ, because a prefill rounds differently than decoding.
func CheckResumption(ctx context.Context, instance engine.Instance, endpoint workerv1.Endpoint) (remark string, _ error) {
	const maxInterruptionCount = 4
	request := newRequest(endpoint, getPrompt(endpoint), true)
	whole, err := sendRequest(ctx, instance, request)
	if err != nil {
		return "", err
	}
	var textIndexes []int
	for index, output := range whole.outputs {
		if output.Kind == openaiwire.OutputLiteral || whole.outputs[0].Kind != openaiwire.OutputPrelude {
			return "", UnsupportedError{"its streams have no checkpoints"}
		}
		if output.Kind == openaiwire.OutputText {
			textIndexes = append(textIndexes, index)
		}
	}
	if len(textIndexes) < 2 {
		return "", errors.New("the stream has fewer than two parts, so it cannot be interrupted")
	}
	expectedText := expandText(whole.outputs, whole.end.Body)
	var interruptionCount, equalCount int
	for indexes := range slices.Chunk(textIndexes[1:], (len(textIndexes)+maxInterruptionCount-2)/maxInterruptionCount) {
		received := whole.outputs[:indexes[0]]
		resumption := NewResumption(request, received)
		rest, err := sendRequest(ctx, instance, resumption)
		if err != nil {
			return "", fmt.Errorf("after %d tokens: %w", resumption.ResumeTokenCount, err)
		}
		text := expandText(slices.Concat(received, rest.outputs), rest.end.Body)
		if !strings.HasPrefix(text, expandText(whole.outputs[:indexes[0]+1], nil)) || rest.describeCounts() != whole.describeCounts() {
			return "", fmt.Errorf("a stream that resumes after %d tokens is %q with %s, expected %q with %s",
				resumption.ResumeTokenCount, text, rest.describeCounts(), expectedText, whole.describeCounts())
		}
		if interruptionCount++; text == expectedText {
			equalCount++
		}
	}
	return fmt.Sprintf("%d of %d resumed streams are equal to the end", equalCount, interruptionCount), nil
}

// NewResumption returns the request with which a router resumes a stream after received.
func NewResumption(request *workerv1.Request, received []openaiwire.Output) *workerv1.Request {
	request = proto.CloneOf(request)
	request.IsResumption = true
	for _, output := range received {
		if output.Kind == openaiwire.OutputText {
			request.Checkpoint = append(request.Checkpoint, output.Data...)
			request.ResumeTokenCount += uint32(output.TokenCount)
		}
	}
	return request
}
