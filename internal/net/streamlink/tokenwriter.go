package streamlink

import (
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	// progressInterval is the least time between the token events of a request that allows a delay.
	progressInterval = time.Second
	// MaxTokenDelay is the most that one link adds to the time between such a
	// request's tokens, as the Client sees it.
	MaxTokenDelay = progressInterval + busyHeartbeatInterval
)

// TokenWriter queues one stream's tokens. It is not safe for concurrent use.
//
// If the request allows a delay, the tokens after the first are merged into an
// event for each progressInterval. That needs no frame of its own: it goes with
// the next one, at the latest the heartbeat of a Session with load.
type TokenWriter struct {
	session     *Session
	streamID    StreamID
	allowsDelay bool

	lastEventAt  time.Time // Zero before the first token.
	delayedText  []byte
	delayedCount int
}

// NewTokenWriter returns the TokenWriter for the stream that request has started.
func (s *Session) NewTokenWriter(streamID StreamID, request *workerv1.Request) TokenWriter {
	return TokenWriter{session: s, streamID: streamID, allowsDelay: request.GetAllowsTokenDelay()}
}

// WriteTokens queues a copy of the text of the next tokenCount tokens.
func (w *TokenWriter) WriteTokens(text []byte, tokenCount int) {
	switch {
	case !w.allowsDelay:
	case w.lastEventAt.IsZero():
		w.lastEventAt = time.Now()
	default:
		w.delayedText, w.delayedCount = append(w.delayedText, text...), w.delayedCount+tokenCount
		if time.Since(w.lastEventAt) >= progressInterval {
			w.QueueDelayedTokens()
		}
		return
	}
	w.session.enqueue(event{kind: eventTokens, streamID: w.streamID, tokenCount: tokenCount, payload: text})
}

// QueueDelayedTokens must precede the SendEnd of a successful stream.
func (w *TokenWriter) QueueDelayedTokens() {
	if w.delayedCount > 0 || len(w.delayedText) > 0 {
		w.session.enqueue(event{kind: eventTokens, streamID: w.streamID, tokenCount: w.delayedCount, payload: w.delayedText, mayWait: true})
		w.lastEventAt, w.delayedText, w.delayedCount = time.Now(), w.delayedText[:0], 0
	}
}
