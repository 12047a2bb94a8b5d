package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/tidwall/gjson"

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

// RunProbe returns the result of a minimal request. It is a completion or, if the
// engine rejects that and serves embeddings, as for a pooling model, an embedding.
func RunProbe(ctx context.Context, instance Instance, prompt string) (*workerv1.End, error) {
	_, end, err := ReadResponse(ctx, instance, NewProbeRequest(prompt))
	if end.GetErrorCode() != workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST && end.GetStatus() != http.StatusNotImplemented {
		return end, err
	}
	request := NewProbeRequest(prompt)
	request.Endpoint, request.MaxTokens = workerv1.Endpoint_ENDPOINT_EMBEDDINGS, 0
	request.Body = fmt.Appendf(nil, `{"input":%s}`, openaiwire.QuoteString(prompt))
	if _, embeddingEnd, err := ReadResponse(ctx, instance, request); err != nil || hasEmbedding(embeddingEnd) {
		return embeddingEnd, err
	}
	return end, nil
}

func hasEmbedding(end *workerv1.End) bool {
	return gjson.GetBytes(end.GetBody(), "data.0.embedding.0").Type == gjson.Number
}

// Probe checks that instance generates a token, or else an embedding, for prompt.
func Probe(ctx context.Context, instance Instance, prompt string) error {
	return checkProbe(RunProbe(ctx, instance, prompt))
}

// ProbeOneStep checks that instance generates a token after one token ID, which is the least work that uses all weights.
func ProbeOneStep(ctx context.Context, instance Instance) error {
	request := NewProbeRequest("")
	request.Body = []byte(`{"prompt":[0],"max_tokens":1,"temperature":0}`)
	_, end, err := ReadResponse(ctx, instance, request)
	return checkProbe(end, err)
}

func checkProbe(end *workerv1.End, err error) error {
	if err = cmp.Or(err, convertFailure(end)); err != nil {
		return fmt.Errorf("probe: %w", err)
	}
	if end.CompletionTokenCount == 0 && !hasEmbedding(end) {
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
