package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

const probeRequestID = "probe"

// IsProbe reports whether request is a probe. A client's request has an epoch.
func IsProbe(request *workerv1.Request) bool {
	return request.GetRequestId() == probeRequestID && request.GetEpoch() == 0
}

// NewProbeRequest returns a request for one token after prompt.
func NewProbeRequest(prompt string) *workerv1.Request {
	return &workerv1.Request{
		Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, MaxTokens: 1, RequestId: probeRequestID, ResponseId: probeRequestID,
		Body: fmt.Appendf(nil, `{"prompt":%s,"max_tokens":1,"temperature":0}`, openaiwire.QuoteString(prompt)),
	}
}

// Probe checks that instance generates a token for prompt.
func Probe(ctx context.Context, instance Instance, prompt string) error {
	_, end, err := ReadResponse(ctx, instance, NewProbeRequest(prompt))
	if err = cmp.Or(err, convertFailure(end)); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	if end.CompletionTokenCount == 0 {
		return errors.New("probe: the engine generated no token")
	}
	return nil
}

// ProbeChat checks that instance accepts prompt as a user's message.
func ProbeChat(ctx context.Context, instance Instance, prompt string) error {
	request := NewProbeRequest(prompt)
	request.Endpoint = workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS
	request.Body = fmt.Appendf(nil, `{"messages":[{"role":"user","content":%s}],"max_tokens":1,"temperature":0}`, openaiwire.QuoteString(prompt))
	_, end, err := ReadResponse(ctx, instance, request)
	if err = cmp.Or(err, convertFailure(end)); err != nil {
		return fmt.Errorf("chat probe (`base_model: true` in %s skips it): %w", release.FileName, err)
	}
	return nil
}
