package clientapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/http2server"
)

const (
	// requestOverhead is what an open request counts against Limits.RequestMemory
	// beside its body.
	requestOverhead = 16 * units.KiB
	headerMinEpoch  = "Gulmora-Min-Epoch"
	byteOrderMark   = "\uFEFF"
)

func (s *Server) newCompletionHandler(endpoint workerv1.Endpoint) endpointHandler {
	return func(writer http.ResponseWriter, request *http.Request, call *call, key apikey.Key) *apiError {
		if refusal := call.readClientID(request, key); refusal != nil {
			return refusal
		}
		if refusal := s.rateLimits.takeToken(key); refusal != nil {
			return refusal
		}
		sink := &response{server: s, call: call, endpoint: endpoint}
		upstreamRequest, refusal := s.readCompletionRequest(writer, request, sink)
		if refusal == nil {
			refusal = s.startStream(writer, request, upstreamRequest, sink)
		}
		if refusal != nil {
			sink.reserveMemory(0)
		}
		return refusal
	}
}

// readCompletionRequest reads and checks a request.
func (s *Server) readCompletionRequest(writer http.ResponseWriter, request *http.Request, sink *response) (*workerv1.Request, *apiError) {
	var minEpoch uint64
	if text := request.Header.Get(headerMinEpoch); text != "" {
		var err error
		if minEpoch, err = strconv.ParseUint(text, 10, 64); err != nil {
			return nil, newInvalidRequestError("the %s header is %.32q, expected a non-negative integer", headerMinEpoch, text)
		}
	}
	body, refusal := s.readBody(writer, request, sink)
	if refusal != nil {
		return nil, refusal
	}
	parsed, requestErr := openaiwire.ParseRequest(sink.endpoint, body, s.options.Limits.MaxTokens)
	if requestErr != nil {
		refusal = newInvalidRequestError("%v", requestErr)
		refusal.Parameter = requestErr.Parameter
		return nil, refusal
	}
	sink.isStreamed = parsed.IsStreamed
	return &workerv1.Request{
		Endpoint:         sink.endpoint,
		Body:             body,
		MaxTokens:        uint32(parsed.MaxTokens),
		RequestId:        sink.call.requestID,
		TraceParent:      sink.call.traceParent,
		TraceState:       sink.call.readTraceState(request),
		MinEpoch:         minEpoch,
		AffinityKey:      parsed.AffinityKey,
		ResponseId:       sink.call.responseID,
		ModelName:        s.options.ModelName,
		CreatedAt:        sink.call.receivedAt.Unix(),
		IsStreamed:       parsed.IsStreamed,
		IncludesUsage:    parsed.IncludeUsage,
		TokenLimit:       uint32(s.options.Limits.MaxTokens),
		ClientHash:       sink.call.clientHash,
		NeedsPassThrough: parsed.NeedsPassThrough,
	}, s.checkModel(parsed.Model)
}

// readBody reserves memory for the body in sink, then reads it.
func (s *Server) readBody(writer http.ResponseWriter, request *http.Request, sink *response) ([]byte, *apiError) {
	limit, expectedSize := s.options.Limits.RequestSize, units.Bytes(request.ContentLength)
	if expectedSize > limit {
		return nil, newTooLargeError(limit)
	}
	if expectedSize < 0 {
		expectedSize = limit
	}
	if !sink.reserveMemory(expectedSize + requestOverhead) {
		return nil, newAPIError(http.StatusServiceUnavailable, "router_overloaded", "open requests have reached the router's memory limit")
	}
	var body []byte
	var err error
	if request.ContentLength < 0 {
		body, err = io.ReadAll(http.MaxBytesReader(writer, request.Body, int64(limit)))
		sink.reserveMemory(units.Bytes(len(body)) + requestOverhead)
	} else {
		body = make([]byte, request.ContentLength)
		_, err = io.ReadFull(request.Body, body)
	}
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, newTooLargeError(limit)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newAPIError(http.StatusRequestTimeout, "request_timeout", "the request did not arrive within %v", s.options.Limits.ReadTimeout)
	case err != nil:
		return nil, newInvalidRequestError("the body is truncated, or its framing is invalid")
	}
	return bytes.TrimPrefix(body, []byte(byteOrderMark)), nil
}

func newTooLargeError(limit units.Bytes) *apiError {
	return newAPIError(http.StatusRequestEntityTooLarge, "request_too_large", "the body exceeds the limit of %d bytes", limit)
}

// startStream takes over the response from writer, and dispatches the request.
func (s *Server) startStream(writer http.ResponseWriter, request *http.Request, upstreamRequest *workerv1.Request, sink *response) *apiError {
	dispatchTo := func(writer responseWriter) (cancelStream func()) {
		sink.writer = writer
		return s.options.Dispatcher.Start(upstreamRequest, sink).Cancel
	}
	if writer, isHTTP2 := writer.(*http2server.ResponseWriter); isHTTP2 {
		context.AfterFunc(request.Context(), dispatchTo(http2Writer{writer.Detach()}))
		return nil
	}
	hijacked, err := s.hijackConnection(writer, request)
	if err != nil {
		return newAPIError(http.StatusBadRequest, string(dispatch.CodeCanceled), "the connection failed")
	}
	go hijacked.run(dispatchTo(hijacked))
	return nil
}
