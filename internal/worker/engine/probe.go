package engine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// Probe checks that instance generates a token for prompt.
func Probe(ctx context.Context, instance Instance, prompt string) error {
	body, err := json.Marshal(map[string]any{"prompt": prompt, "temperature": 0})
	if err != nil {
		return err
	}
	_, end, err := Complete(ctx, instance, &workerv1.Request{
		Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: body, MaxTokens: 1, RequestId: "probe",
	})
	switch {
	case err != nil:
		return fmt.Errorf("probe: %w", err)
	case end.ErrorCode != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return fmt.Errorf("probe: %s", end.ErrorMessage)
	case end.CompletionTokenCount == 0:
		return errors.New("probe: the engine generated no token")
	}
	return nil
}

// Complete runs request on instance, and returns its whole text and last event.
func Complete(ctx context.Context, instance Instance, request *workerv1.Request) (string, *workerv1.End, error) {
	sink := &bufferSink{end: make(chan *workerv1.End, 1)}
	instance.StartStream(ctx, request, sink)
	select {
	case end := <-sink.end:
		return string(sink.text), end, nil
	case <-ctx.Done():
		return "", nil, ctx.Err()
	}
}

type bufferSink struct {
	text []byte
	end  chan *workerv1.End
}

func (s *bufferSink) WriteTokens(text []byte, _ int) { s.text = append(s.text, text...) }
func (s *bufferSink) End(end *workerv1.End)          { s.end <- end }
func (s *bufferSink) Flush()                         {}
