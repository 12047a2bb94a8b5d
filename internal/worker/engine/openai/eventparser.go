package openai

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// eventSizeLimit bounds one line of a stream, in bytes. The last event of
// /v1/responses holds the whole response.
const eventSizeLimit = 16 << 20

var errEarlyEnd = errors.New("the stream ended before its last event")

// eventHandler returns nil unless the event with name and data ends the response. It must not block.
type eventHandler func(name string, data []byte) *workerv1.End

// eventParser finds server-sent events, each with one line of data, in an HTTP/1.1
// body. Its caller pushes the bytes, whereas the decoders of net/http and bufio
// would each need a goroutine that blocks.
type eventParser struct {
	handle    eventHandler
	isChunked bool
	// remainingSize is the rest of the Content-Length, and not positive without one.
	remainingSize int64
	// chunkSize is the bytes that remain of the current chunk.
	chunkSize int
	// sizeLine and eventLine are the starts of lines that have not ended yet.
	sizeLine, eventLine []byte
	eventName           string
	// Parsing stops once end or err is set.
	end *workerv1.End
	err error
	// hasBodyEnded means that the end of the body arrived together with the last event.
	hasBodyEnded bool
}

func (p *eventParser) isDone() bool { return p.end != nil || p.err != nil }

// parseBody takes the body's next bytes.
func (p *eventParser) parseBody(data []byte) (isDone bool) {
	receivedSize := int64(len(data))
	for len(data) > 0 && !p.isDone() {
		if !p.isChunked {
			p.chunkSize = len(data)
		}
		if p.chunkSize == 0 {
			data = p.cutLine(&p.sizeLine, data, p.parseSizeLine)
			continue
		}
		chunk := data[:min(p.chunkSize, len(data))]
		size := len(chunk) - len(p.cutLine(&p.eventLine, chunk, p.parseEventLine))
		data, p.chunkSize = data[size:], p.chunkSize-size
	}
	if p.remainingSize > 0 && p.remainingSize <= receivedSize && !p.isDone() {
		p.err = errEarlyEnd
	}
	p.remainingSize -= receivedSize
	p.hasBodyEnded = p.end != nil && p.isChunked && bytes.HasSuffix(data, []byte("\r\n0\r\n\r\n"))
	return p.isDone()
}

// cutLine passes the line that starts with *start and ends in data to parse, and
// returns the rest of data. If the line does not end, it extends *start.
func (p *eventParser) cutLine(start *[]byte, data []byte, parse func(line []byte)) (rest []byte) {
	line, rest, isComplete := bytes.Cut(data, []byte("\n"))
	if len(*start) > 0 || !isComplete {
		*start = append(*start, line...)
		line = *start
	}
	if len(line) > eventSizeLimit {
		p.err = fmt.Errorf("a line exceeds the limit of %d bytes", eventSizeLimit)
	} else if isComplete {
		*start = nil
		parse(line)
	}
	return rest
}

// parseSizeLine also takes the empty line that ends each chunk.
func (p *eventParser) parseSizeLine(line []byte) {
	line, _, _ = bytes.Cut(bytes.TrimSpace(line), []byte(";"))
	if len(line) == 0 {
		return
	}
	switch size, err := strconv.ParseUint(string(line), 16, 31); {
	case err != nil:
		p.err = fmt.Errorf("a chunk's size line of %d bytes is invalid", len(line))
	case size == 0:
		p.err = errEarlyEnd
	default:
		p.chunkSize = int(size)
	}
}

func (p *eventParser) parseEventLine(line []byte) {
	field, value, _ := bytes.Cut(line, []byte(":"))
	switch value = bytes.TrimSpace(value); string(field) {
	case "event":
		p.eventName = string(value)
	case "data":
		p.end, p.eventName = p.handle(p.eventName, value), ""
	case "error": // Older versions of llama-server.
		p.end = engine.NewEngineError(0, bytes.Clone(value))
	}
}

// finish parses a last line that has no line break. It returns nil unless an event has ended the response.
func (p *eventParser) finish() *workerv1.End {
	if p.end == nil {
		p.parseEventLine(p.eventLine)
	}
	return p.end
}
