package worker

import (
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// adaptToLegacyRouter returns sink, unless request is from a router without
// pass-through. Such a router expects plain text, and encodes the response itself.
// This file is needed only during an upgrade from a release with such routers.
func adaptToLegacyRouter(request *workerv1.Request, sink engine.Sink) engine.Sink {
	if request.ResponseId != "" {
		return sink
	}
	request.IsStreamed, request.IsResumption = true, request.ResumeTokenCount > 0
	return &legacySink{Sink: sink}
}

type legacySink struct {
	engine.Sink
	expander openaiwire.Expander
	events   []byte
}

func (s *legacySink) WriteOutput(output openaiwire.Output) {
	s.events = s.expander.AppendEvents(s.events[:0], output, false)
	s.writeText(s.events)
}

func (s *legacySink) writeText(events []byte) {
	if text := engine.ExtractStreamText(events); text != "" {
		s.Sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLegacyText, TokenCount: 1, Data: []byte(text)})
	}
}

func (s *legacySink) End(end *workerv1.End) {
	switch end.ErrorCode {
	case workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		s.writeText(end.Body)
	case workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		end.ErrorMessage = engine.DescribeFailure(end)
	}
	end.Body = nil
	s.Sink.End(end)
}
