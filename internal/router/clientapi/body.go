package clientapi

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/gulmora/gulmora/internal/core/units"
)

const (
	// requestOverhead is what an open request counts against Limits.RequestMemory
	// beside its body.
	requestOverhead = 16 * units.KiB
	// initialBodyCapacity is the first buffer for a body of unknown length.
	initialBodyCapacity = 4 * units.KiB
	byteOrderMark       = "\uFEFF"
)

var (
	errBodyTooLarge = errors.New("the body exceeds request_size")
	errMemoryLimit  = errors.New("open requests have reached the router's memory limit")
)

// readBody returns the decoded body, for which it reserves memory in sink.
func (s *Server) readBody(request *http.Request, sink *response) ([]byte, *apiError) {
	reader, size := io.Reader(request.Body), units.Bytes(request.ContentLength)
	var body []byte
	var err error
	switch encoding := strings.Join(request.Header.Values("Content-Encoding"), ", "); strings.ToLower(encoding) {
	case "", "identity":
	case "gzip", "x-gzip":
		reader, err = gzip.NewReader(reader)
		size = -1
	default:
		return nil, newAPIError(http.StatusUnsupportedMediaType, "unsupported_encoding", "Content-Encoding is %.32q, expected gzip or none", encoding)
	}
	if err == nil {
		body, err = readWithinLimits(reader, size, s.options.Limits.RequestSize, sink)
	}
	switch {
	case errors.Is(err, errBodyTooLarge):
		return nil, newAPIError(http.StatusRequestEntityTooLarge, "request_too_large", "the body exceeds the limit of %d bytes", s.options.Limits.RequestSize)
	case errors.Is(err, errMemoryLimit):
		return nil, newAPIError(http.StatusServiceUnavailable, "router_overloaded", "%v", err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newAPIError(http.StatusRequestTimeout, "request_timeout", "the request did not arrive within %v", s.options.Limits.ReadTimeout)
	case err != nil:
		return nil, newInvalidRequestError("the body is truncated, or its framing or Content-Encoding is invalid")
	}
	return bytes.TrimPrefix(body, []byte(byteOrderMark)), nil
}

// readWithinLimits reads to the end of reader. size is -1 if it is unknown, and
// the reservation then grows with the bytes that have arrived.
func readWithinLimits(reader io.Reader, size, sizeLimit units.Bytes, sink *response) (body []byte, err error) {
	if size > sizeLimit {
		return nil, errBodyTooLarge
	}
	if size < 0 {
		size = initialBodyCapacity
	}
	for err == nil {
		if len(body) == cap(body) {
			capacity := min(max(size, 2*units.Bytes(len(body))), sizeLimit)
			if !sink.memory.TryResize(capacity + requestOverhead) {
				return nil, errMemoryLimit
			}
			body = append(make([]byte, 0, capacity+1), body...) // The extra byte detects the end.
		}
		var byteCount int
		byteCount, err = reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if units.Bytes(len(body)) > sizeLimit {
			return nil, errBodyTooLarge
		}
	}
	if errors.Is(err, io.EOF) {
		return body, nil
	}
	return nil, err
}
