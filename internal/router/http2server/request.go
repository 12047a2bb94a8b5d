package http2server

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// handleHeaders requires c.mutex, and that c.highestStreamID excludes frame.
func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	switch {
	case frame.StreamID%2 == 0:
		return errProtocol
	case frame.Priority.StreamDep == frame.StreamID:
		return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
	case !c.isIdleStream(frame.StreamID):
		return c.handleTrailers(frame)
	// A reset closes a stream at once, so handlers need a bound of their own.
	case c.isDraining || len(c.streams) >= c.server.MaxStreamCount || c.handlerCount >= 2*c.server.MaxStreamCount:
		return newStreamError(frame.StreamID, http2.ErrCodeRefusedStream)
	case frame.Truncated || sumFieldSizes(frame) > c.server.MaxHeaderSize:
		stream := c.openStream(frame, &http.Request{})
		stream.sendHeader(http.StatusRequestHeaderFieldsTooLarge, nil)
		stream.sendBody(nil, true)
		return nil
	}
	request, isValid := parseRequest(frame)
	if !isValid {
		return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
	}
	c.restoreInitialWindow()
	c.startHandler(frame, request)
	return nil
}

// isFromHTTPX reports whether Python's httpx, alone or in the OpenAI SDK, has sent a request without a proxy.
func isFromHTTPX(header http.Header) bool {
	product, version, _ := strings.Cut(header.Get("User-Agent"), "/")
	isProxied := func(name string) bool { return header.Get(name) != "" }
	return (product == "python-httpx" || strings.HasPrefix(version, "Python ")) &&
		!slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto"}, isProxied)
}

func sumFieldSizes(frame *http2.MetaHeadersFrame) (size int) {
	for _, field := range frame.Fields {
		size += int(field.Size())
	}
	return size
}

func (c *connection) handleTrailers(frame *http2.MetaHeadersFrame) error {
	stream, isTrailer := c.streams[frame.StreamID], frame.StreamEnded() && len(frame.PseudoFields()) == 0
	switch {
	case stream == nil && !isTrailer:
		return errProtocol // The stream ID is reused or out of order.
	case stream == nil || stream.body.isComplete:
		return newStreamError(frame.StreamID, http2.ErrCodeStreamClosed)
	case !isTrailer:
		return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
	}
	return stream.body.appendData(nil, true)
}

// parseRequest applies sections 8.2 and 8.3 of RFC 9113. The framer has checked the
// characters of each field, and the order and uniqueness of pseudo-headers.
func parseRequest(frame *http2.MetaHeadersFrame) (request *http.Request, isValid bool) {
	header := make(http.Header, len(frame.RegularFields()))
	for _, field := range frame.RegularFields() {
		if isConnectionSpecific(field.Name) || field.Name == "te" && !strings.EqualFold(field.Value, "trailers") {
			return nil, false
		}
		header.Add(field.Name, field.Value)
	}
	method, path := frame.PseudoValue("method"), frame.PseudoValue("path")
	host := cmp.Or(frame.PseudoValue("authority"), header.Get("Host"))
	target, err := url.ParseRequestURI(path)
	if err != nil || target.IsAbs() || frame.PseudoValue("scheme") == "" || frame.PseudoValue("protocol") != "" ||
		!httpguts.ValidHeaderFieldName(method) || !httpguts.ValidHostHeader(host) {
		return nil, false
	}
	request = &http.Request{Method: method, URL: target, RequestURI: path, Host: host, Header: header, Proto: "HTTP/2.0", ProtoMajor: 2}
	request.ContentLength, isValid = parseContentLength(header["Content-Length"], !frame.StreamEnded())
	return request, isValid
}

// parseContentLength returns -1 for a body of unknown length.
func parseContentLength(values []string, hasBody bool) (length int64, isValid bool) {
	switch {
	case len(values) > 0:
		parsed, err := strconv.ParseUint(values[0], 10, 63)
		return int64(parsed), err == nil && len(values) == 1 && (hasBody || parsed == 0)
	case hasBody:
		return -1, true
	default:
		return 0, true
	}
}

// isConnectionSpecific reports whether HTTP/2 forbids the lowercase field name.
func isConnectionSpecific(name string) bool {
	switch name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	default:
		return false
	}
}
