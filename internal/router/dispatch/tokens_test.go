package dispatch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// recordingSink describes each call.
type recordingSink struct{ calls []string }

func (s *recordingSink) Begin(Label)          {}
func (s *recordingSink) AppendKeepAlive()     {}
func (s *recordingSink) Prefetch() byte       { return 0 }
func (s *recordingSink) Finish(*workerv1.End) { s.calls = append(s.calls, "finish") }
func (s *recordingSink) Fail(*Failure)        { s.calls = append(s.calls, "fail") }

func (s *recordingSink) AppendTokens(text []byte, tokenCount int) {
	s.calls = append(s.calls, fmt.Sprintf("%s/%d", text, tokenCount))
}

func (s *recordingSink) Flush() bool {
	s.calls = append(s.calls, "flush")
	return true
}

const testStreamID = 1

// tokenFixture is a stream that has sent its first token. No flusher runs.
type tokenFixture struct {
	*upstream
	sink recordingSink
}

func newTokenFixture(t *testing.T) *tokenFixture {
	dispatcher := &Dispatcher{flusherCount: 1, flushQueue: make(chan *flushList, 1)}
	dispatcher.metrics = newMetrics(prometheus.NewRegistry(), dispatcher)
	fixture := &tokenFixture{upstream: dispatcher.newUpstream(core.Member{}, nil)}
	fixture.addStream(&Stream{dispatcher: dispatcher, upstream: fixture.upstream, id: testStreamID, sink: &fixture.sink, isStreamed: true})
	fixture.receiveFrames("first")
	require.Equal(t, []string{"first/1", "flush"}, fixture.sink.calls)
	fixture.sink.calls = nil
	return fixture
}

func (f *tokenFixture) receiveFrames(texts ...string) {
	for _, text := range texts {
		buffer := []byte(text)
		f.HandleTokens(testStreamID, buffer, 1)
		f.HandleBatchEnd()
		clear(buffer) // The link reuses it.
	}
}

func TestWaitingTokensShareAWrite(t *testing.T) {
	full, oversized := strings.Repeat("f", pendingTextCapacity), strings.Repeat("o", pendingTextCapacity+1)
	for name, test := range map[string]struct {
		queuedStreamCount int64
		texts, expected   []string
	}{
		"one event for each token":   {0, []string{"a", "", "c"}, []string{"a/1", "/1", "c/1", "flush"}},
		"one event when saturated":   {saturationStreamCount, []string{"a", "", "c"}, []string{"ac/3", "flush"}},
		"text past the buffer's end": {saturationStreamCount, []string{"a", full, oversized, "b", "c"}, []string{"a/1", full + "/1", oversized + "/1", "bc/2", "flush"}},
	} {
		t.Run(name, func(t *testing.T) {
			fixture := newTokenFixture(t)
			fixture.dispatcher.unflushedStreamCount.Store(test.queuedStreamCount)
			fixture.receiveFrames(test.texts...)
			fixture.dispatcher.flushStreams(<-fixture.dispatcher.flushQueue)
			require.Equal(t, test.expected, fixture.sink.calls)
			require.Equal(t, test.queuedStreamCount, fixture.dispatcher.unflushedStreamCount.Load())
		})
	}
}

func TestTokensPrecedeAnEndInTheSameFrame(t *testing.T) {
	for lastCall, code := range map[string]workerv1.ErrorCode{
		"finish": workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED,
		"fail":   workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST,
	} {
		fixture := newTokenFixture(t)
		fixture.receiveFrames("a")
		fixture.HandleTokens(testStreamID, []byte("b"), 1)
		fixture.HandleEnd(testStreamID, &workerv1.End{ErrorCode: code})
		fixture.receiveFrames("late")
		fixture.dispatcher.flushStreams(<-fixture.dispatcher.flushQueue)
		require.Equal(t, []string{"a/1", "b/1", lastCall}, fixture.sink.calls)
	}
}
