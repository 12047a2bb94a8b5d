package workerlink

import "github.com/gulmora/gulmora/internal/gen/workerv1"

// TokenWriter queues one stream's tokens. It is not safe for concurrent use.
type TokenWriter struct {
	session      *Session
	streamID     StreamID
	isUnstreamed bool
	hasTokens    bool
}

// NewTokenWriter returns the TokenWriter for the stream that request has started.
func (s *Session) NewTokenWriter(streamID StreamID, request *workerv1.Request) TokenWriter {
	return TokenWriter{session: s, streamID: streamID, isUnstreamed: request.GetUnstreamed()}
}

// WriteTokens queues a copy of the text of the next tokenCount tokens. After the
// first, an unstreamed response's tokens do not make Flush send a frame. They go
// with the next one, at the latest the heartbeat of a Session with load.
func (w *TokenWriter) WriteTokens(text []byte, tokenCount int) {
	mayWait := w.isUnstreamed && w.hasTokens && w.session.sentLoad.Load() > 0
	w.hasTokens = true
	w.session.enqueue(event{kind: eventTokens, streamID: w.streamID, tokenCount: tokenCount, payload: text, mayWait: mayWait})
}
