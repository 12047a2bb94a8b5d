package openai

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

var (
	errInvalidRequest = errors.New("invalid request")
	errNotResumable   = errors.New("the engine cannot resume a stream exactly")
)

// streamEvent is the part of a chunk or error body that the adapter reads.
type streamEvent struct {
	Choices []struct {
		Index int    `json:"index"`
		Text  string `json:"text"`
		Delta struct {
			Content   string            `json:"content"`
			ToolCalls []json.RawMessage `json:"tool_calls"`
		} `json:"delta"`
		FinishReason string `json:"finish_reason"`
	} `json:"choices"`
	Usage *struct {
		PromptTokens        uint32 `json:"prompt_tokens"`
		CompletionTokens    uint32 `json:"completion_tokens"`
		PromptTokensDetails struct {
			CachedTokens uint32 `json:"cached_tokens"`
		} `json:"prompt_tokens_details"`
	} `json:"usage"`
	Error *struct {
		Message string `json:"message"`
	} `json:"error"`
}

func (i *instance) StartStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) {
	go func() {
		end, err := i.runStream(ctx, request, sink)
		if err != nil {
			end = streamlink.NewFailure(classifyError(err), err.Error())
		}
		sink.End(end)
		sink.Flush()
	}()
}

func classifyError(err error) workerv1.ErrorCode {
	switch {
	case errors.Is(err, errInvalidRequest):
		return workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST
	case errors.Is(err, errNotResumable):
		return workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE
	default:
		return workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED
	}
}

func (i *instance) runStream(ctx context.Context, request *workerv1.Request, sink engine.Sink) (*workerv1.End, error) {
	// The API exposes neither token IDs nor sampler state, and text may tokenize
	// differently when it is sent back as a prompt.
	if request.ResumeTokenCount > 0 {
		return nil, errNotResumable
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(i.config.IdleTimeout, func() {
		cancel(fmt.Errorf("no output within idle_timeout %v", i.config.IdleTimeout))
	})
	defer idleTimer.Stop()

	httpRequest, err := i.buildRequest(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	response, err := i.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("send request to the engine: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, readStatusError(response)
	}
	return forwardEvents(response.Body, sink, func() { idleTimer.Reset(i.config.IdleTimeout) })
}

// buildRequest passes the client's parameters through, and always asks for a stream.
func (i *instance) buildRequest(ctx context.Context, request *workerv1.Request) (*http.Request, error) {
	var clientFields map[string]json.RawMessage
	if err := json.Unmarshal(request.Body, &clientFields); err != nil {
		return nil, fmt.Errorf("decode body: %w", err)
	}
	fields := map[string]any{}
	for name, value := range clientFields {
		fields[name] = value
	}
	fields["model"], fields["stream"], fields["stream_options"] = i.modelName, true, map[string]bool{"include_usage": true}
	if request.MaxTokens > 0 {
		delete(fields, "max_completion_tokens")
		fields["max_tokens"] = request.MaxTokens
	}
	body, err := json.Marshal(fields)
	if err != nil {
		return nil, err
	}
	path := "/v1/chat/completions"
	if request.Endpoint == workerv1.Endpoint_ENDPOINT_COMPLETIONS {
		path = "/v1/completions"
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, i.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for name, value := range map[string]string{
		"Content-Type": "application/json", "X-Request-Id": request.RequestId,
		"Traceparent": request.TraceParent, "Tracestate": request.TraceState,
	} {
		if value != "" {
			httpRequest.Header.Set(name, value)
		}
	}
	// This entry is not sent. It lets http.Transport retry when the server has
	// closed a reused connection.
	httpRequest.Header["Idempotency-Key"] = nil
	return httpRequest, nil
}

func readStatusError(response *http.Response) error {
	err := fmt.Errorf("the engine returned status %d", response.StatusCode)
	var body streamEvent
	if json.NewDecoder(io.LimitReader(response.Body, responseSizeLimit)).Decode(&body) == nil && body.Error != nil {
		err = fmt.Errorf("%w: %s", err, body.Error.Message)
	}
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	default:
		return err
	}
}

// forwardEvents copies server-sent events to sink. It succeeds only after both
// a finish_reason and [DONE], so a truncated stream is never a normal stop.
func forwardEvents(body io.Reader, sink engine.Sink, onLine func()) (*workerv1.End, error) {
	end := &workerv1.End{}
	scanner := bufio.NewScanner(body)
	scanner.Buffer(nil, responseSizeLimit)
	for scanner.Scan() {
		onLine()
		data, isData := bytes.CutPrefix(scanner.Bytes(), []byte("data:"))
		if !isData {
			continue
		}
		if string(bytes.TrimSpace(data)) == "[DONE]" {
			if end.FinishReason == "" {
				return nil, errors.New("the engine's stream has no finish_reason")
			}
			_, _ = io.Copy(io.Discard, body) // Reading to EOF keeps the connection reusable.
			return end, nil
		}
		if err := applyEvent(data, end, sink); err != nil {
			return nil, err
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read the engine's stream: %w", err)
	}
	return nil, errors.New("the engine's stream ended before [DONE]")
}

func applyEvent(data []byte, end *workerv1.End, sink engine.Sink) error {
	var event streamEvent
	if err := json.Unmarshal(data, &event); err != nil {
		return fmt.Errorf("decode the engine's event: %w", err)
	}
	if event.Error != nil {
		return fmt.Errorf("the engine reported: %s", event.Error.Message)
	}
	for _, choice := range event.Choices {
		if choice.Index != 0 || len(choice.Delta.ToolCalls) > 0 {
			return fmt.Errorf("%w: only one choice of text is supported, without tool calls", errInvalidRequest)
		}
		// vLLM and SGLang report an interrupted generation as a finish_reason.
		if choice.FinishReason == "abort" || choice.FinishReason == "error" {
			return fmt.Errorf("the engine ended the stream with finish_reason %q", choice.FinishReason)
		}
		if text := choice.Text + choice.Delta.Content; text != "" {
			sink.WriteTokens([]byte(text), 1)
			sink.Flush()
			end.CompletionTokenCount++
		}
		if choice.FinishReason != "" {
			end.FinishReason = choice.FinishReason
		}
	}
	if usage := event.Usage; usage != nil {
		end.PromptTokenCount, end.CompletionTokenCount = usage.PromptTokens, usage.CompletionTokens
		end.CachedTokenCount = usage.PromptTokensDetails.CachedTokens
	}
	return nil
}
