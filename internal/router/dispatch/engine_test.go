package dispatch

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

const (
	testTokenInterval = 50 * time.Millisecond
	// testPromptSize bytes take testPrefillDuration.
	testPromptSize      = 1000
	testPrefillDuration = 100 * time.Millisecond
)

// testEngine is the link to a worker that prefills one prompt at a time, and samples: each
// token is a checksum of all earlier ones and of the attempt, so no two attempts agree.
type testEngine struct {
	testWorker
	hasPrefixCache bool
	// firstTokenDelay follows the prefill, and delays no other prompt.
	firstTokenDelay time.Duration
	prefillSlot     chan struct{}

	// mutex also serializes the calls of receiver.
	mutex        sync.Mutex
	cachedBodies map[string]bool
	prefillCount int
	streamCount  atomic.Int64
}

func (f *fixture) addEngine(slotCount uint32, digest core.Digest) *testEngine {
	added := &testEngine{prefillSlot: make(chan struct{}, 1), cachedBodies: map[string]bool{}}
	f.connectWorker(&added.testWorker, added, slotCount, digest)
	return added
}

// formatToken returns the token that follows text, in an attempt that samples variant.
func formatToken(text string, variant byte) string {
	return fmt.Sprintf("%c%03x", variant, xxhash.Sum64String(text)>>52)
}

func (e *testEngine) Start(streamID streamlink.StreamID, request *workerv1.Request) error {
	e.streamCount.Add(1)
	go e.runAttempt(&testAttempt{worker: &e.testWorker, id: streamID, request: proto.CloneOf(request)})
	return nil
}

func (e *testEngine) runAttempt(started *testAttempt) {
	defer e.streamCount.Add(-1)
	request, text := started.request, started.getCheckpointText()
	if request.OnlyIfResumable && bytes.HasPrefix(request.Body, []byte("unmovable")) {
		e.deliver(func() { started.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_NOT_RESUMABLE}) })
		return
	}
	e.prefillPrompt(started)
	time.Sleep(e.firstTokenDelay)
	if !request.IsResumption {
		e.deliver(func() { started.sendOutput(openaiwire.OutputPrelude, nil) })
	}
	for index := request.ResumeTokenCount; index < request.MaxTokens && !started.isCanceled(); index++ {
		if backoff.Sleep(e.fixture.t.Context(), testTokenInterval) != nil {
			return
		}
		if index == request.ResumeTokenCount && bytes.HasPrefix(request.Body, []byte("unmovable")) {
			e.deliver(func() { started.sendOutput(openaiwire.OutputLiteral, nil) })
		}
		token := formatToken(text, 'A'+byte(started.id%26))
		text += token
		e.deliver(func() { started.sendTokens(token) })
	}
	end := &workerv1.End{PromptTokenCount: 100}
	if e.hasPrefixCache {
		end.CachedTokenCount = new(uint32(5))
	}
	e.deliver(func() { started.sendEnd(end) })
}

func (e *testEngine) prefillPrompt(started *testAttempt) {
	e.prefillSlot <- struct{}{}
	defer func() { <-e.prefillSlot }()
	e.mutex.Lock()
	body := string(started.request.Body)
	isNeeded := !e.cachedBodies[body] && !started.isCanceled()
	if isNeeded {
		e.cachedBodies[body] = e.hasPrefixCache
		e.prefillCount++
	}
	e.mutex.Unlock()
	if isNeeded {
		_ = backoff.Sleep(e.fixture.t.Context(), testPrefillDuration*time.Duration(len(body))/testPromptSize)
	}
}

// deliver also does the flusher's work.
func (e *testEngine) deliver(send func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	send()
	e.fixture.flushQueuedStreams()
}

func (e *testEngine) drainVersion() { e.deliver(e.testWorker.drainVersion) }

func (e *testEngine) countPrefills() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.prefillCount
}

// startPrompt starts a request with a unique body of about promptSize bytes, which begins with prefix.
func (f *fixture) startPrompt(prefix string, promptSize int, tokenCount uint32) *testClient {
	body := fmt.Appendf(nil, "%s%0*d", prefix, promptSize, f.requestCount)
	return f.startRequest(&workerv1.Request{Body: body, MaxTokens: tokenCount, PromptHash: xxhash.Sum64(body)})
}

// calibratePrefill gives the router samples of its engines' speed.
func (f *fixture) calibratePrefill() {
	for range 32 {
		f.startPrompt("", testPromptSize, 10)
		time.Sleep(time.Second)
	}
}

// requireConsistent checks that the response has ended with tokenCount tokens, and that each follows from the earlier ones.
func (c *testClient) requireConsistent(tokenCount int) {
	c.fixture.t.Helper()
	c.stream.mutex.Lock()
	defer c.stream.mutex.Unlock()
	fields, text := strings.Fields(string(c.received)), ""
	require.Len(c.fixture.t, fields, tokenCount+2)
	require.Equal(c.fixture.t, "ok", fields[tokenCount+1])
	for _, token := range fields[1 : tokenCount+1] {
		require.Equal(c.fixture.t, formatToken(text, token[0]), token)
		text += token
	}
}

// waitUntilEmpty returns the time until each of engines has no stream.
func waitUntilEmpty(engines ...*testEngine) (durations []time.Duration) {
	durations = make([]time.Duration, len(engines))
	for startedAt := time.Now(); slices.Contains(durations, 0); {
		time.Sleep(10 * time.Millisecond)
		for index, engine := range engines {
			if durations[index] == 0 && engine.streamCount.Load() == 0 {
				durations[index] = time.Since(startedAt)
			}
		}
	}
	return durations
}
