package clientapi

import (
	"bytes"
	"context"
	"net/http"
	"strconv"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/admission"
	"github.com/gulmora/gulmora/internal/router/http1server"
	"github.com/gulmora/gulmora/internal/router/http2server"
)

const headerMinEpoch = "Gulmora-Min-Epoch"

func (s *Server) newCompletionHandler(endpoint workerv1.Endpoint) endpointHandler {
	return func(writer http.ResponseWriter, request *http.Request, call *call, key apikey.Key) *apiError {
		call.source.recordRequest(call.receivedAt)
		rank := s.rankRequest(request, key.Priority, call.source)
		isAdmitted := s.gate.Admit(rank)
		if !isAdmitted {
			return newOverloadError()
		}
		s.rankReads(request, call.source, rank)
		if refusal := s.keyLimits.openStream(key); refusal != nil {
			return refusal
		}
		sink := &response{server: s, call: call, endpoint: endpoint, memory: s.options.RequestMemory.NewReservation(key.GetHash(), key.Priority)}
		upstreamRequest, refusal := s.readCompletionRequest(request, rank, sink)
		if refusal != nil {
			sink.releaseLimits()
			return refusal
		}
		s.startStream(writer, request, upstreamRequest, sink)
		return nil
	}
}

// readCompletionRequest reads and checks a request.
func (s *Server) readCompletionRequest(request *http.Request, rank admission.Rank, sink *response) (*workerv1.Request, *apiError) {
	key := sink.call.key
	var minEpoch uint64
	if text := request.Header.Get(headerMinEpoch); text != "" {
		var err error
		if minEpoch, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, newInvalidRequestError("the %s header is %.32q, expected a non-negative integer", headerMinEpoch, text)
		}
	}
	body, parsed, refusal := s.readBody(request, rank, sink)
	if refusal != nil {
		return nil, refusal
	}
	if refusal := sink.call.readClientID(request, key, parsed.EndUser); refusal != nil {
		return nil, refusal
	}
	sink.isStreamed, sink.call.bodySize = parsed.IsStreamed, uint32(len(body))
	prompt := parsed.SummarizePrompt(body, key.GetHash())
	return &workerv1.Request{
		Endpoint:      sink.endpoint,
		Body:          body,
		MaxTokens:     uint32(parsed.MaxTokens),
		RequestId:     sink.call.requestID,
		TraceParent:   sink.call.traceParent,
		TraceState:    sink.call.readTraceState(request),
		MinEpoch:      minEpoch,
		PromptHash:    prompt.Hash,
		PromptSize:    uint32(prompt.Size),
		BlockHashes:   prompt.BlockHashes,
		Priority:      int32(key.Priority),
		KeyHash:       key.GetHash(),
		Region:        string(key.Region),
		ResponseId:    sink.call.responseID,
		ModelName:     s.options.ModelName,
		CreatedAt:     sink.call.receivedAt.Unix(),
		IsStreamed:    parsed.IsStreamed,
		IncludesUsage: parsed.IncludeUsage,
		TokenLimit:    uint32(s.options.Limits.MaxTokens),
		ClientHash:    sink.call.clientHash,
	}, s.checkModel(parsed.Model)
}

// readBody receives the body, and then decodes and parses it in a turn of rank.
func (s *Server) readBody(request *http.Request, rank admission.Rank, sink *response) (body []byte, parsed openaiwire.Request, refusal *apiError) {
	reader := bodyReader{limits: &s.options.Limits, memory: &sink.memory}
	isCompressed, refusal := checkEncoding(request)
	if refusal == nil {
		s.gate.BeginReceive(rank)
		body, refusal = reader.receiveBody(request)
		s.gate.EndReceive(rank)
	}
	if refusal != nil {
		return nil, parsed, refusal
	}
	isAdmitted := s.gate.Readmit(rank)
	if !isAdmitted {
		return nil, parsed, newOverloadError()
	}
	turn, hasTurn := s.gate.TakeTurn(rank)
	if !hasTurn {
		return nil, parsed, newOverloadError()
	}
	defer turn.End()
	if isCompressed {
		body, refusal = reader.decompressBody(body)
	}
	if refusal != nil {
		return nil, parsed, refusal
	}
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	parsed, requestErr := s.parser.parseBody(sink.endpoint, body)
	if requestErr != nil {
		refusal = newInvalidRequestError("%v", requestErr)
		refusal.Parameter = requestErr.Parameter
	}
	return body, parsed, refusal
}

// startStream takes over the response from writer, and dispatches the request.
func (s *Server) startStream(writer http.ResponseWriter, request *http.Request, upstreamRequest *workerv1.Request, sink *response) {
	dispatchTo := func(writer responseWriter) (cancelStream func()) {
		sink.writer = writer
		if s.options.IsWithdrawn() {
			writer.PreventReuse()
		}
		stream := s.options.Dispatcher.Start(upstreamRequest, sink)
		return func() {
			stream.Cancel()
			sink.deferredEnd.Wait()
		}
	}
	switch writer := writer.(type) {
	case *http1server.ResponseWriter:
		writer.Detach(func(stream *http1server.Stream) func() { return dispatchTo(stream) })
	case *http2server.ResponseWriter:
		context.AfterFunc(request.Context(), dispatchTo(http2Writer{writer.Detach()}))
	}
}
