package clientapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/gulmora/gulmora/internal/core/memorybudget"
	"github.com/gulmora/gulmora/internal/core/units"
)

const (
	// requestOverhead is what an open request counts against Limits.RequestMemory
	// beside its body.
	requestOverhead = 16 * units.KiB
	// initialBodyCapacity is the most that a body gets before any of it has arrived.
	initialBodyCapacity = 16 * units.KiB
	// maxCompressionRatio is that of DEFLATE.
	maxCompressionRatio = 1032
	byteOrderMark       = "\uFEFF"
)

var (
	errBodyTooLarge = errors.New("the body exceeds request_size")
	errMemoryLimit  = errors.New("the open requests of this API key have reached their share of the router's memory")
)

// bodyReader reads one request's body within the limits.
type bodyReader struct {
	limits *Limits
	memory *memorybudget.Reservation
}

// checkEncoding reports whether request's body is compressed.
func checkEncoding(request *http.Request) (isCompressed bool, _ *apiError) {
	switch encoding := strings.Join(request.Header.Values("Content-Encoding"), ", "); strings.ToLower(encoding) {
	case "", "identity":
		return false, nil
	case "gzip", "x-gzip":
		return true, nil
	default:
		return false, newAPIError(http.StatusUnsupportedMediaType, "unsupported_encoding", "Content-Encoding is %.32q, expected gzip or none", encoding)
	}
}

// receiveBody waits for the client. Its memory follows the bytes that have arrived, not the declared length.
func (r bodyReader) receiveBody(request *http.Request) ([]byte, *apiError) {
	sizeLimit := r.limits.RequestSize
	if declared := units.Bytes(request.ContentLength); declared > sizeLimit {
		return nil, r.convertError(errBodyTooLarge)
	} else if declared >= 0 {
		sizeLimit = declared
	}
	body, err := r.readAll(request.Body, initialBodyCapacity, sizeLimit, requestOverhead)
	refusal := r.convertError(err)
	if refusal != nil {
		_, isNetworkError := errors.AsType[*net.OpError](err)
		refusal.isCanceled = refusal.status == http.StatusBadRequest && (isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) || request.Context().Err() != nil)
	}
	return body, refusal
}

// decompressBody does not block. It reserves the size in the gzip trailer first, so that a refusal wastes no work.
func (r bodyReader) decompressBody(compressed []byte) ([]byte, *apiError) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, r.convertError(err)
	}
	expectedSize := min(units.Bytes(binary.LittleEndian.Uint32(compressed[len(compressed)-4:])), maxCompressionRatio*units.Bytes(len(compressed)))
	body, err := r.readAll(reader, max(expectedSize, 1), r.limits.RequestSize, requestOverhead+units.Bytes(cap(compressed)))
	if err == nil {
		r.memory.TryResize(requestOverhead + units.Bytes(cap(body)-1))
	}
	return body, r.convertError(err)
}

// readAll doubles its buffer from initialCapacity up to sizeLimit, and reserves otherSize beside it.
func (r bodyReader) readAll(reader io.Reader, initialCapacity, sizeLimit, otherSize units.Bytes) (body []byte, err error) {
	for err == nil {
		if len(body) == cap(body) {
			capacity := min(max(initialCapacity, 2*units.Bytes(len(body))), sizeLimit)
			isReserved := r.memory.TryResize(capacity + otherSize)
			if !isReserved {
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

func (r bodyReader) convertError(err error) *apiError {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errBodyTooLarge):
		return newAPIError(http.StatusRequestEntityTooLarge, "request_too_large", "the body exceeds the limit of %d bytes", r.limits.RequestSize)
	case errors.Is(err, errMemoryLimit):
		return newAPIError(http.StatusServiceUnavailable, codeOverloaded, "%v", err)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return newAPIError(http.StatusRequestTimeout, "request_timeout", "the request did not arrive within %v", r.limits.ReadTimeout)
	default:
		return newInvalidRequestError("the body is truncated, or its framing or Content-Encoding is invalid")
	}
}
