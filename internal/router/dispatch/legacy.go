package dispatch

import (
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
)

// This file lets a router use workers and peers without pass-through, which send
// only a response's text. It is needed only during an upgrade from a release with
// such nodes. The text for such a peer's own requests, which have no response_id,
// passes through unchanged.

// adaptRequest omits the response_id for a peer without pass-through. That peer
// would forward it, and its worker would answer with events that it cannot read.
func (u *upstream) adaptRequest(request *workerv1.Request) *workerv1.Request {
	if u.hasPassThrough.Load() {
		return request
	}
	adapted := proto.CloneOf(request)
	adapted.ResponseId = ""
	return adapted
}

func (s *Stream) needsConversion(output openaiwire.Output) bool {
	return output.Kind == openaiwire.OutputLegacyText && s.request.GetResponseId() != ""
}

func (s *Stream) forwardLegacyText(output openaiwire.Output) {
	if !s.request.GetIsStreamed() {
		s.legacyText = append(s.legacyText, output.Data...)
		return
	}
	if s.state == stateStarting {
		s.forwardLegacyPrelude()
		s.forwardOutput(s.newLegacyEncoder().EncodeTemplate())
	}
	record := openaiwire.AppendRecord(nil, []byte(openaiwire.EscapeString(string(output.Data))), nil)
	s.forwardOutput(openaiwire.Output{Kind: openaiwire.OutputText, TokenCount: output.TokenCount, Data: record})
}

func (s *Stream) forwardLegacyPrelude() {
	if s.phase == phaseEmpty && s.request.GetIsStreamed() {
		s.forwardOutput(s.newLegacyEncoder().EncodePrelude())
	}
}

func (s *Stream) newLegacyEncoder() openaiwire.TextEncoder {
	s.request.Epoch, s.request.Digest = uint64(s.label.Epoch), s.label.Digest[:]
	return openaiwire.NewTextEncoder(s.request)
}

// convertLegacyEnd gives a body to a final End that lacks one.
func (s *Stream) convertLegacyEnd(end *workerv1.End) {
	if len(end.GetBody()) > 0 || s.request.GetResponseId() == "" {
		return
	}
	switch end.GetErrorCode() {
	case workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		s.forwardLegacyPrelude()
		end.Body = s.newLegacyEncoder().EncodeEnd(string(s.legacyText), end)
	case workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		end.Body = openaiwire.Error{Message: end.GetErrorMessage(), Type: "invalid_request_error", Code: string(CodeInvalidRequest)}.EncodeBody()
		end.Status, end.ErrorMessage = http.StatusBadRequest, "the worker rejected the request"
	}
}
