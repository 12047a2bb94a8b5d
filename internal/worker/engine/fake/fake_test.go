package fake

import (
	"bytes"
	"context"
	"encoding/json"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

var testFiles = enginetest.Files{"a.bin": bytes.Repeat([]byte("x"), pieceSize+5), "a/b": []byte("hello"), "empty": nil}

// The expected texts for testFiles come from Python's hashlib.
const (
	chatBody       = `{"messages":[{"role":"system","content":"Be brief"},{"role":"user","content":[{"type":"text","text":"H"},{"type":"text","text":"i"}]}]}`
	chatText       = "a6c4aa 1d9dc1 2622af 6d2b21 "
	completionText = "a2c9d9 ca831d 32cda4 2b560b "
	tokenLength    = len("a6c4aa ")
)

func newCompletion(prompt string) *workerv1.Request {
	return &workerv1.Request{Endpoint: workerv1.Endpoint_ENDPOINT_COMPLETIONS, Body: []byte(`{"prompt":"` + prompt + `"}`), MaxTokens: 4}
}

func loadInstance(t testing.TB, adapter *Engine) engine.Instance {
	loaded, err := adapter.Load(t.Context(), testFiles.StageComplete(t, enginetest.OpenStore(t)))
	require.NoError(t, err)
	return loaded
}

func runRequest(t *testing.T, loaded engine.Instance, request *workerv1.Request) (string, *workerv1.End, time.Duration) {
	t.Helper()
	startTime := time.Now()
	text, end, err := engine.Complete(t.Context(), loaded, request)
	require.NoError(t, err)
	return text, end, time.Since(startTime)
}

func TestChatResumesAtEveryIndex(t *testing.T) {
	loaded := loadInstance(t, New(DefaultConfig(), nil))
	for sentCount := range 5 {
		text, end, _ := runRequest(t, loaded, &workerv1.Request{
			Endpoint: workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, Body: []byte(chatBody), MaxTokens: 4, ResumeTokenCount: uint32(sentCount),
			IsStreamed: true, IsResumption: sentCount > 0,
		})
		require.Equal(t, chatText[sentCount*tokenLength:], text)
		require.Equal(t, "length", end.FinishReason)
		require.EqualValues(t, 4, end.CompletionTokenCount)
	}
}

func TestRequestWithoutMaxTokensStopsAtTheDefault(t *testing.T) {
	config := DefaultConfig()
	config.DefaultMaxTokens = 2
	request := newCompletion("Hi")
	request.MaxTokens = 0
	text, end, _ := runRequest(t, loadInstance(t, New(config, nil)), request)
	require.Equal(t, completionText[:2*tokenLength], text)
	require.Equal(t, "stop", end.FinishReason)
}

func TestEveryEndpointHasTheSameTokensStreamedOrNot(t *testing.T) {
	loaded := loadInstance(t, New(DefaultConfig(), nil))
	readBody := func(endpoint workerv1.Endpoint, body string, isStreamed bool) string {
		response, end, err := engine.ReadResponse(t.Context(), loaded, &workerv1.Request{Endpoint: endpoint, Body: []byte(body), TokenLimit: 4, IsStreamed: isStreamed})
		require.NoError(t, err)
		require.Empty(t, end.ErrorMessage)
		return string(response)
	}
	choices := readBody(workerv1.Endpoint_ENDPOINT_COMPLETIONS, `{"prompt":"Hi","n":2}`, false)
	require.Equal(t, []any{completionText, completionText}, gjson.Get(choices, "choices.#.text").Value())

	const input = `{"instructions":"Be brief","input":"Hi"}`
	require.Equal(t, chatText, gjson.Get(readBody(workerv1.Endpoint_ENDPOINT_RESPONSES, input, false), "output.0.content.0.text").Str)
	_, lastEvent, _ := strings.Cut(readBody(workerv1.Endpoint_ENDPOINT_RESPONSES, input, true), "event: response.incomplete\ndata: ")
	require.Equal(t, chatText, gjson.Get(lastEvent, "response.output.0.content.0.text").Str)

	vectors := gjson.Get(readBody(workerv1.Endpoint_ENDPOINT_EMBEDDINGS, `{"input":["a",[1,2],"a"]}`, false), "data.#.embedding").Array()
	require.Equal(t, vectors[0].Raw, vectors[2].Raw)
	require.NotEqual(t, vectors[0].Raw, vectors[1].Raw)
}

func TestContentThatIsNotTextIsInvalid(t *testing.T) {
	loaded := loadInstance(t, New(DefaultConfig(), nil))
	for _, body := range []string{`{`, `{"messages":[{"content":7}]}`, `{"messages":[{"content":[{"type":"image_url"}]}]}`} {
		_, end, _ := runRequest(t, loaded, &workerv1.Request{Body: []byte(body)})
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST, end.ErrorCode, body)
	}
}

func TestLoadWaitsForTheRepairOfCorruptionAfterStaging(t *testing.T) {
	weights := testFiles.StageComplete(t, enginetest.OpenStore(t))
	enginetest.CorruptFile(t, filepath.Join(weights.Directory(), "a.bin"))
	var loaded engine.Instance
	result := make(chan error, 1)
	go func() {
		var err error
		loaded, err = New(DefaultConfig(), nil).Load(t.Context(), weights)
		result <- err
	}()
	require.Eventually(t, func() bool { return !weights.GetStatus().Complete }, time.Minute, time.Millisecond)
	require.Empty(t, result)

	testFiles.FillVersion(t, weights)
	require.NoError(t, <-result)
	text, _, _ := runRequest(t, loaded, newCompletion("Hi"))
	require.Equal(t, completionText, text)
}

func TestTimingFollowsConfigAndSlowdown(t *testing.T) {
	config := DefaultConfig()
	config.PrefillRate = 1000
	for slowdown, expected := range map[float64]time.Duration{1: 225 * time.Millisecond, 3: 675 * time.Millisecond} {
		loaded := loadInstance(t, New(config, func() float64 { return slowdown }))
		bubble.Run(t, func(t *testing.T) {
			_, _, duration := runRequest(t, loaded, newCompletion(strings.Repeat("word", 100)))
			require.Equal(t, expected, duration)
		})
	}
}

func TestPrefixCacheIsBoundedAndNotSharedBetweenVersions(t *testing.T) {
	config := DefaultConfig()
	config.PrefillRate, config.PrefixCacheTokens = 1000, 160
	adapter := New(config, nil)
	first, second := loadInstance(t, adapter), loadInstance(t, adapter)
	request := newCompletion(strings.Repeat("word", 96))
	bubble.Run(t, func(t *testing.T) {
		coldText, _, coldDuration := runRequest(t, first, request)
		warmText, end, warmDuration := runRequest(t, first, request)
		require.EqualValues(t, 96, end.GetCachedTokenCount())
		require.Equal(t, 96*time.Millisecond, coldDuration-warmDuration)
		require.Equal(t, coldText, warmText)

		_, end, _ = runRequest(t, second, request)
		require.Zero(t, end.GetCachedTokenCount())

		runRequest(t, first, newCompletion(strings.Repeat("else", 128)))
		_, end, _ = runRequest(t, first, request)
		require.EqualValues(t, 160-128, end.GetCachedTokenCount())
	})
}

// countingSink counts tokens, and the flushes that follow a token.
type countingSink struct{ tokenCount, flushedCount, frameCount atomic.Int64 }

func (s *countingSink) WriteOutput(output openaiwire.Output) {
	s.tokenCount.Add(int64(output.CountNewTokens()))
}
func (s *countingSink) End(*workerv1.End) {}
func (s *countingSink) Flush() {
	if count := s.tokenCount.Load(); s.flushedCount.Swap(count) != count {
		s.frameCount.Add(1)
	}
}

func TestDecodeStepOfTwoVersionsIsOneFrameUntilCanceled(t *testing.T) {
	const streamCount, stepCount = 600, 40
	adapter := New(DefaultConfig(), nil)
	instances := []engine.Instance{loadInstance(t, adapter), loadInstance(t, adapter)}
	bubble.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var sink countingSink
		request := newCompletion("Hi")
		request.MaxTokens, request.IsStreamed = 1000, true
		for index := range streamCount {
			instances[index%2].StartStream(ctx, request, &sink)
		}
		time.Sleep(adapter.config.FirstTokenDelay + time.Millisecond)
		prefillFrameCount := sink.frameCount.Load()
		time.Sleep(stepCount * adapter.config.TokenInterval)
		cancel()
		time.Sleep(time.Second)
		require.EqualValues(t, streamCount*(1+stepCount), sink.tokenCount.Load())
		require.EqualValues(t, stepCount, sink.frameCount.Load()-prefillFrameCount)
	})
}

func FuzzParsePrompt(f *testing.F) {
	f.Add([]byte(chatBody))
	f.Add([]byte(`{"prompt":["a"]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, endpoint := range openaiwire.ListEndpoints() {
			if _, _, err := parseRequest(endpoint, body); err == nil {
				require.True(t, json.Valid(body))
			}
		}
	})
}
