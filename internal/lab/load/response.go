package load

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	eventBufferByteCount = 1 << 10
	// maxPayloadByteCount limits one event or one unstreamed body.
	maxPayloadByteCount = 16 << 20
	// maxBodyEpochCount limits Record.BodyEpochs; two entries prove a violation.
	maxBodyEpochCount = 8
)

// responseReader reads one response into a record.
type responseReader struct {
	clock            monotonicClock
	conn             exchange
	ingress          *site
	record           *history.Record
	stallTimeout     time.Duration
	readInterval     time.Duration
	cancelTokenCount int

	parser          chunkParser
	textHash        xxhash.Digest
	lastTokenAt     history.Time
	timeoutSetAt    history.Time
	hasFinishReason bool
}

// readHead sends a request, and records the status and the labels. The body is
// not closed, as that would drain a cancelled stream; the caller owns the connection.
func (r *responseReader) readHead(host string, sent encodedRequest) (*http.Response, error) {
	r.record.SentAt = r.clock.now()
	response, err := r.conn.roundTrip(host, sent, func() { r.record.FirstByteAt = r.clock.now() })
	if err == nil {
		r.record.StatusCode = response.StatusCode
		r.recordLabels(response)
	}
	return response, err
}

// readResponse sends a request, and sets record.Outcome unless it returns a transport error.
func (r *responseReader) readResponse(host string, sent encodedRequest) (isReusable bool, err error) {
	response, err := r.readHead(host, sent)
	if err != nil {
		return false, err
	}
	isKeptAlive := !response.Close
	if response.StatusCode == http.StatusOK {
		err = r.readSuccess(response)
	} else {
		err = r.readErrorBody(response)
	}
	isBodyRead := r.record.Outcome == history.Completed || r.record.Outcome == history.Refused
	return err == nil && isKeptAlive && isBodyRead, err
}

func (r *responseReader) recordLabels(response *http.Response) {
	// An invalid header is recorded as epoch 0, which the checker rejects.
	if epoch, err := strconv.ParseUint(response.Header.Get("Gulmora-Epoch"), 10, 64); err == nil {
		r.record.Epoch = core.Epoch(epoch)
	}
	r.record.Version = core.VersionName(truncateDetail(response.Header.Get("Gulmora-Version")))
	r.record.ServingSite = core.SiteName(truncateDetail(response.Header.Get("Gulmora-Site")))
}

func (r *responseReader) readSuccess(response *http.Response) (err error) {
	r.textHash.Reset()
	if r.record.IsUnstreamed {
		err = r.readCompletion(response.Body)
	} else {
		err = r.readEvents(response.Body)
	}
	r.record.TextHash = r.textHash.Sum64()
	// A stream that never resumes has its longest gap at its end.
	r.recordTokenGap(r.clock.now())
	return err
}

func (r *responseReader) readErrorBody(response *http.Response) error {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxPayloadByteCount))
	if err != nil {
		return err
	}
	parsed, err := r.parser.parseChunk(body)
	switch {
	case err != nil || !parsed.isError:
		r.recordMalformed("status %d without an error object: %s", response.StatusCode, body)
	case response.StatusCode != http.StatusServiceUnavailable && response.StatusCode != http.StatusTooManyRequests:
		r.record.Outcome, r.record.Detail = history.ErrorStatus, parsed.errorCode
	case response.Header.Get("Retry-After") == "":
		r.recordMalformed("status %d without Retry-After", response.StatusCode)
	default:
		r.record.Outcome, r.record.Detail = history.Refused, parsed.errorCode
	}
	return nil
}

func (r *responseReader) readCompletion(body io.Reader) error {
	payload, err := io.ReadAll(io.LimitReader(body, maxPayloadByteCount))
	if err != nil {
		return err
	}
	if r.handleChunk(payload); r.record.Outcome == "" {
		r.recordCompletion()
	}
	return nil
}

// readEvents reads server-sent events to the end of the body, so that it also
// detects an event after [DONE] or after an error event.
func (r *responseReader) readEvents(body io.Reader) error {
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, eventBufferByteCount), maxPayloadByteCount)
	scanner.Split(scanTerminatedLines)
	for scanner.Scan() {
		if payload, isData := bytes.CutPrefix(scanner.Bytes(), []byte("data:")); isData {
			r.handleEvent(bytes.TrimSpace(payload))
		}
		if r.record.Outcome == history.Malformed || r.record.Outcome == history.Cancelled {
			return nil
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		r.recordMalformed("event longer than %d bytes", maxPayloadByteCount)
	case err != nil && r.record.Outcome == "":
		return err
	case err != nil:
		// The client already has the terminal event; only the connection is lost.
		r.conn.abort()
	case r.record.Outcome == "":
		r.record.Outcome = history.Truncated
	}
	return nil
}

// scanTerminatedLines is bufio.ScanLines without the unterminated last line,
// which a lost connection may have cut anywhere.
func scanTerminatedLines(data []byte, _ bool) (advance int, line []byte, err error) {
	return bufio.ScanLines(data, false)
}

func (r *responseReader) handleEvent(payload []byte) {
	switch {
	case r.record.Outcome != "":
		r.recordMalformed("event after the stream ended as %s: %s", r.record.Outcome, payload)
	case string(payload) == "[DONE]":
		r.recordCompletion()
	default:
		r.handleChunk(payload)
	}
}

func (r *responseReader) handleChunk(payload []byte) {
	parsed, err := r.parser.parseChunk(payload)
	switch {
	case err != nil:
		r.recordMalformed("%v: %s", err, payload)
		return
	case parsed.isError:
		r.record.Outcome, r.record.Detail = history.ErrorEvent, parsed.errorCode
		return
	case r.hasFinishReason && len(parsed.text) > 0:
		r.recordMalformed("text after finish_reason: %s", payload)
		return
	}
	if epochs := r.record.BodyEpochs; !slices.Contains(epochs, parsed.epoch) && len(epochs) < maxBodyEpochCount {
		r.record.BodyEpochs = append(r.record.BodyEpochs, parsed.epoch)
	}
	r.hasFinishReason = r.hasFinishReason || parsed.hasFinishReason
	if len(parsed.text) > 0 {
		r.recordText(parsed.text)
	}
}

func (r *responseReader) recordText(text []byte) {
	record, now := r.record, r.clock.now()
	if record.FirstTokenAt == 0 {
		record.FirstTokenAt = now
		if record.ServingSite == r.ingress.name {
			r.ingress.observeLocalEpoch(record.Epoch)
		}
	}
	r.recordTokenGap(now)
	r.lastTokenAt = now
	record.TextByteCount += len(text)
	_, _ = r.textHash.Write(text)
	// The slack saves a timer update for each token.
	if slack := r.stallTimeout / 16; now.Sub(r.timeoutSetAt) > slack {
		r.timeoutSetAt = now
		r.conn.setTimeout(r.stallTimeout + slack)
	}
	if r.cancelTokenCount > 0 && record.CountTokens() >= r.cancelTokenCount {
		record.Outcome = history.Cancelled
	}
}

func (r *responseReader) recordTokenGap(now history.Time) {
	pausedDuration := r.conn.paceReads(r.readInterval)
	if gap := now.Sub(r.lastTokenAt) - pausedDuration; r.lastTokenAt != 0 && gap > r.record.MaxTokenGap {
		r.record.MaxTokenGap, r.record.MaxTokenGapAt = gap, now
	}
}

func (r *responseReader) recordCompletion() {
	if r.hasFinishReason {
		r.record.Outcome = history.Completed
	} else {
		r.recordMalformed("response ended without a finish_reason")
	}
}

func (r *responseReader) recordMalformed(format string, arguments ...any) {
	r.record.Outcome, r.record.Detail = history.Malformed, truncateDetail(fmt.Sprintf(format, arguments...))
}
