package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const probeRequestID = "probe"

// IsProbe reports whether Probe made request. A client's request has an epoch.
func IsProbe(request *workerv1.Request) bool {
	return request.GetRequestId() == probeRequestID && request.GetEpoch() == 0
}

// Probe checks that instance generates a token for prompt.
func Probe(ctx context.Context, instance Instance, prompt string) error {
	body, err := json.Marshal(map[string]any{"prompt": prompt, "temperature": 0})
	if err != nil {
		return err
	}
	_, end, err := Complete(ctx, instance, &workerv1.Request{
		Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: body, MaxTokens: 1, RequestId: probeRequestID,
	})
	switch {
	case err != nil:
		return fmt.Errorf("probe: %w", err)
	case end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return fmt.Errorf("probe: %s", DescribeFailure(end))
	case end.CompletionTokenCount == 0:
		return errors.New("probe: the engine generated no token")
	}
	return nil
}
