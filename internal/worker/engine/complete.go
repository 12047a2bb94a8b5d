package engine

import (
	"bytes"
	"context"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// Complete runs a completion or a chat on instance, and returns its text and its last event.
func Complete(ctx context.Context, instance Instance, request *workerv1.Request) (string, *workerv1.End, error) {
	body, end, err := ReadResponse(ctx, instance, request)
	if request.GetIsStreamed() {
		return ExtractStreamText(body), end, err
	}
	return extractText(body), end, err
}

// ReadResponse runs request on instance, and returns its last event and the body
// that a client would get, without any error.
func ReadResponse(ctx context.Context, instance Instance, request *workerv1.Request) ([]byte, *workerv1.End, error) {
	sink := &bufferSink{end: make(chan *workerv1.End, 1)}
	instance.StartStream(ctx, request, sink)
	select {
	case end := <-sink.end:
		if end.GetErrorCode() != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
			return sink.body, end, nil
		}
		return append(sink.body, end.GetBody()...), end, nil
	case <-ctx.Done():
		return nil, nil, ctx.Err()
	}
}

// ExtractStreamText returns the answer's text in the events of a completion or a chat.
func ExtractStreamText(events []byte) string {
	var text strings.Builder
	for line := range bytes.Lines(events) {
		if data, isData := bytes.CutPrefix(line, []byte("data: ")); isData {
			text.WriteString(extractText(data))
		}
	}
	return text.String()
}

func extractText(object []byte) string {
	choice := gjson.GetBytes(object, "choices.0")
	return choice.Get("text").Str + choice.Get("delta.content").Str + choice.Get("message.content").Str
}

type bufferSink struct {
	expander openaiwire.Expander
	body     []byte
	end      chan *workerv1.End
}

func (s *bufferSink) WriteOutput(output openaiwire.Output) {
	s.body = s.expander.AppendEvents(s.body, output, false)
}
func (s *bufferSink) End(end *workerv1.End) { s.end <- end }
func (s *bufferSink) Flush()                {}
