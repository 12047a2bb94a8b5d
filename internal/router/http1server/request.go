package http1server

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"regexp"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/net/http/httpguts"
)

// maxDiscardedBodySize is the size from which a body that the handler has not read closes its connection.
const maxDiscardedBodySize = 256 << 10

// contentLengthPattern finds the header that http.ReadRequest removes from a chunked request.
var contentLengthPattern = regexp.MustCompile(`(?i)\ncontent-length:`)

// headRecorder keeps what it reads until isHeadComplete, and until then ends after sizeLimit bytes.
type headRecorder struct {
	reader         io.Reader
	head           []byte
	sizeLimit      int
	isHeadComplete bool
}

// Read implements io.Reader.
func (r *headRecorder) Read(buffer []byte) (int, error) {
	if r.isHeadComplete {
		return r.reader.Read(buffer)
	}
	if len(r.head) == r.sizeLimit {
		return 0, io.EOF
	}
	byteCount, err := r.reader.Read(buffer[:min(len(buffer), r.sizeLimit-len(r.head))])
	r.head = append(r.head, buffer[:byteCount]...)
	return byteCount, err
}

// handleRequest reads one request through reader and source, which it does not retain, and runs the handler.
func (c *connection) handleRequest(reader *bufio.Reader, source *headRecorder) (next outcome) {
	options, startedAt := &c.server.options, time.Now()
	*source = headRecorder{reader: c, head: source.head[:0], sizeLimit: options.MaxHeaderSize}
	reader.Reset(source)
	defer func() {
		if value := recover(); value != nil {
			options.Logger.Error("HTTP/1 handler panicked", "panic", value, "stack", string(debug.Stack()))
			next = outcomeClose
		}
		if buffered, _ := reader.Peek(reader.Buffered()); len(buffered) > 0 {
			c.unread = slices.Concat(buffered, c.unread)
		}
		reader.Reset(nil)
		source.reader = nil
	}()

	_ = c.SetReadDeadline(startedAt.Add(options.HeaderTimeout))
	request, err := http.ReadRequest(reader)
	switch {
	case err != nil && len(source.head) == source.sizeLimit:
		return c.refuseRequest(http.StatusRequestHeaderFieldsTooLarge, "the headers exceed the size limit")
	case err != nil:
		return c.refuseRequest(http.StatusBadRequest, "the request line or headers are malformed or incomplete")
	case options.ServeHTTP2 != nil && isHTTP2Preface(request):
		return outcomeHTTP2
	}
	if status, reason := validateRequest(request); status != http.StatusOK {
		return c.refuseRequest(status, reason)
	}
	source.isHeadComplete = true
	// A proxy that went by Content-Length would disagree about where the next request starts (RFC 9112, section 6.1).
	if len(request.TransferEncoding) > 0 && contentLengthPattern.Match(source.head[:len(source.head)-reader.Buffered()]) {
		request.Close = true
	}
	_ = c.SetReadDeadline(startedAt.Add(options.ReadTimeout))
	return c.callHandler(request)
}

func isHTTP2Preface(request *http.Request) bool {
	return request.Method == "PRI" && request.RequestURI == "*" && request.Proto == "HTTP/2.0" && len(request.Header) == 0
}

// validateRequest makes the checks that http.ReadRequest leaves to a server. That
// function has checked the headers' values, and the framing of the body.
func validateRequest(request *http.Request) (status int, reason string) {
	switch {
	case request.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported, "the request line must name HTTP/1.0 or HTTP/1.1"
	case request.Host == "" && request.ProtoAtLeast(1, 1), !httpguts.ValidHostHeader(request.Host):
		return http.StatusBadRequest, "the Host header is missing or malformed"
	case request.Header.Get("Expect") != "" && !expectsContinue(request):
		return http.StatusExpectationFailed, "the Expect header must be 100-continue"
	}
	for name := range request.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return http.StatusBadRequest, "a header's name is invalid"
		}
	}
	return http.StatusOK, ""
}

func expectsContinue(request *http.Request) bool {
	return httpguts.HeaderValuesContainsToken(request.Header["Expect"], "100-continue")
}

// supportsChunks departs from RFC 9112 for an HTTP/1.0 request over TLS with "Connection: close". nginx
// sends that by default, and decodes chunks. It takes a reset beneath TLS for the end of a body, so nothing else shows it a crash.
func (c *connection) supportsChunks(request *http.Request) bool {
	return request.ProtoAtLeast(1, 1) || c.UsesTLS() && httpguts.HeaderValuesContainsToken(request.Header["Connection"], "close")
}

func (c *connection) callHandler(request *http.Request) outcome {
	isHTTP11 := request.ProtoAtLeast(1, 1)
	writer := &ResponseWriter{
		stream: c.newStream(c.supportsChunks(request), request.Close || !isHTTP11),
		isHead: request.Method == http.MethodHead,
	}
	// A proxy forwards the first header, but usually removes the second.
	writer.stream.isFetchClient = request.Header.Get("Sec-Fetch-Mode") != "" && request.Header.Get("Connection") != ""
	body := &requestBody{source: request.Body}
	if request.ContentLength == 0 {
		body.err = io.EOF
	} else if isHTTP11 && expectsContinue(request) {
		body.continueWriter = c.Conn
	}
	request.Body = body
	// Some load balancers check health with "OPTIONS *", which names no resource.
	if request.Method != http.MethodOptions || request.RequestURI != "*" {
		c.server.options.Handler.ServeHTTP(writer, request)
	}
	if writer.isDetached {
		c.stream = writer.stream
		return outcomeDetached
	}

	if body.continueWriter == nil && request.ContentLength > 0 && request.ContentLength < maxDiscardedBodySize {
		body.discardRest()
	}
	if !errors.Is(body.err, io.EOF) {
		writer.stream.PreventReuse()
	}
	writer.sendResponse()
	if !writer.stream.isLast {
		return outcomeReuse
	}
	body.discardRest() // Many clients read nothing until they have sent the whole body.
	return outcomeClose
}

// requestBody records how a body ended, and asks for one that the client withholds.
type requestBody struct {
	source io.Reader
	// continueWriter is non-nil while the client waits for status 100.
	continueWriter io.Writer
	// err is source's first error: io.EOF if the next request follows.
	err error
}

// Read implements io.Reader.
func (b *requestBody) Read(buffer []byte) (byteCount int, err error) {
	if b.continueWriter != nil {
		_, _ = io.WriteString(b.continueWriter, "HTTP/1.1 100 Continue"+lineEnd+lineEnd)
		b.continueWriter = nil
	}
	if b.err == nil {
		byteCount, b.err = b.source.Read(buffer)
	}
	return byteCount, b.err
}

// Close implements io.Closer.
func (b *requestBody) Close() error { return nil }

// discardRest does not ask for a body that the client withholds.
func (b *requestBody) discardRest() {
	b.continueWriter = nil
	_, _ = io.Copy(io.Discard, b)
}
