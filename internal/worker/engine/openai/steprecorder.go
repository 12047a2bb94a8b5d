package openai

import (
	"bytes"
	"fmt"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

// stepRecorder makes a stream of /v1/responses resumable. A token can have several events there, and a
// replay cannot stop between them, so they become one record. They travel as its template, which routers do not
// retain: the checkpoint has only the tokens, the IDs of the items, and a checksum of the events.
//
// It is the Sink of a Relay, and wraps the handler that feeds the Relay.
type stepRecorder struct {
	engine.Sink
	isRecording bool
	// summary covers all events of the response.
	summary replaySummary
	// events, marks and tokenCount belong to the next record.
	events, marks []byte
	tokenCount    int
	// silentCount counts the records without events.
	silentCount int
}

// WriteOutput takes one event at most.
func (r *stepRecorder) WriteOutput(output openaiwire.Output) {
	if !r.isRecording || output.Kind != openaiwire.OutputLiteral {
		r.Sink.WriteOutput(output)
		return
	}
	_, data, _ := bytes.Cut(output.Data, []byte("data: "))
	knownCount := len(r.summary.itemIDs)
	r.summary.addEvent(gjson.ParseBytes(data))
	r.events = append(r.events, output.Data...)
	for _, itemID := range r.summary.itemIDs[knownCount:] {
		r.marks = fmt.Appendf(r.marks, "%s%s,", itemIDMark, itemID)
	}
}

func (r *stepRecorder) wrapHandler(next eventHandler) eventHandler {
	return func(name string, data []byte) *workerv1.End {
		switch name {
		case vllmplugin.StartEvent:
			r.isRecording = vllmplugin.ParseStart(data).IsReplayable
		case vllmplugin.TokensEvent:
			r.endStep(gjson.ParseBytes(data))
			return nil
		}
		end := next(name, data)
		switch {
		case end == nil:
		case end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
			end.Body = append(r.events, end.Body...)
		case len(r.events) > 0:
			r.stopRecording()
		}
		return end
	}
}

func (r *stepRecorder) endStep(tokenIDs gjson.Result) {
	if !r.isRecording {
		return
	}
	if !tokenIDs.IsArray() {
		r.stopRecording()
		return
	}
	for _, tokenID := range tokenIDs.Array() {
		r.marks, r.tokenCount = append(append(r.marks, tokenID.Raw...), ','), r.tokenCount+1
	}
	// A replay repeats the opening events, so no record may precede them.
	if r.summary.checksum == 0 {
		return
	}
	if len(r.events) == 0 {
		r.silentCount++
		r.events = openaiwire.GetDueKeepAlive(r.silentCount)
	}
	marks := fmt.Appendf(r.marks, "%s%d,%s", checksumMark, r.summary.checksum, engine.ReplayMark)
	r.Sink.WriteOutput(openaiwire.NewTemplate(r.events, nil))
	r.Sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: r.tokenCount, Data: openaiwire.AppendRecord(nil, nil, marks)})
	r.events, r.marks, r.tokenCount = r.events[:0], marks[:0], 0
}

// stopRecording ends the checkpoint.
func (r *stepRecorder) stopRecording() {
	r.Sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral, Data: r.events})
	r.isRecording, r.events = false, nil
}
