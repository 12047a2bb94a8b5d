package fake

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// messageWriter is the responseWriter of /v1/responses. Its output is one message of one part.
type messageWriter struct {
	relay          *engine.Relay
	request        *workerv1.Request
	seed           seed
	sequenceNumber int
}

func (w *messageWriter) writeEvent(name, members string) *workerv1.End {
	w.sequenceNumber++
	return w.relay.WriteEvent(name, fmt.Appendf(nil, `{"type":%q,"sequence_number":%d,%s}`, name, w.sequenceNumber-1, members))
}

func (w *messageWriter) writePartEvent(name, members string) {
	w.writeEvent(name, fmt.Sprintf(`"item_id":"msg_%s","output_index":0,"content_index":0,%s`, w.request.GetResponseId(), members))
}

func (w *messageWriter) formatMessage(status, content string) string {
	return fmt.Sprintf(`{"id":"msg_%s","type":"message","role":"assistant","status":%q,"content":[%s]}`, w.request.GetResponseId(), status, content)
}

func (w *messageWriter) formatResponse(status, members string) string {
	return fmt.Sprintf(`{"id":"fake","object":"response","created_at":%d,"model":"fake","status":%q,%s}`, w.request.GetCreatedAt(), status, members)
}

func formatPart(text string) string {
	return `{"type":"output_text","text":"` + text + `","annotations":[]}`
}

func (w *messageWriter) writeStart() {
	w.writeEvent("response.created", `"response":`+w.formatResponse("in_progress", `"output":[]`))
	w.writeEvent("response.output_item.added", `"output_index":0,"item":`+w.formatMessage("in_progress", ""))
	w.writePartEvent("response.content_part.added", `"part":`+formatPart(""))
}

func (w *messageWriter) writeToken(index uint32) {
	text, _ := w.seed.appendToken(nil, index)
	w.writePartEvent("response.output_text.delta", `"delta":"`+string(text)+`","logprobs":[]`)
}

func (w *messageWriter) writeEnd(usage *workerv1.End) *workerv1.End {
	status, details := "completed", "null"
	if usage.GetFinishReason() == finishReasonLength {
		status, details = "incomplete", `{"reason":"max_output_tokens"}`
	}
	text := w.seed.formatText(usage.GetCompletionTokenCount())
	message := w.formatMessage(status, formatPart(text))
	response := w.formatResponse(status, fmt.Sprintf(`"incomplete_details":%s,"output":[%s],"usage":{"input_tokens":%d,"input_tokens_details":{"cached_tokens":%d},`+
		`"output_tokens":%d,"output_tokens_details":{"reasoning_tokens":0},"total_tokens":%d}`, details, message,
		usage.GetPromptTokenCount(), usage.GetCachedTokenCount(), usage.GetCompletionTokenCount(), usage.GetPromptTokenCount()+usage.GetCompletionTokenCount()))
	if !w.request.GetIsStreamed() {
		return w.relay.WriteBody(response)
	}
	w.writePartEvent("response.output_text.done", `"text":"`+text+`","logprobs":[]`)
	w.writePartEvent("response.content_part.done", `"part":`+formatPart(text))
	w.writeEvent("response.output_item.done", `"output_index":0,"item":`+message)
	return w.writeEvent("response."+status, `"response":`+response)
}
