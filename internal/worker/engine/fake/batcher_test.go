package fake

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

func loadBatchedInstance(t *testing.T) engine.Instance {
	config := DefaultConfig()
	require.NoError(t, yamlfile.Decode([]byte("timing: Batched"), &config))
	require.NoError(t, config.Validate())
	return loadInstance(t, New(config, nil))
}

func TestBatchedTimingKeepsTheTokensAndCachesPrompts(t *testing.T) {
	loaded := loadBatchedInstance(t)
	bubble.Run(t, func(t *testing.T) {
		for index := range uint32(5) {
			text, _, _ := runRequest(t, loaded, &workerv1.Request{
				Endpoint: workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, Body: []byte(chatBody), MaxTokens: 4, ResumeTokenCount: index, IsResumption: index > 0, IsStreamed: true,
			})
			require.Equal(t, chatText[int(index)*tokenLength:], text)
		}
		for _, expectedCount := range []uint32{0, 896} {
			_, end, _ := runRequest(t, loaded, newCompletion(strings.Repeat("word", 1000)))
			require.Equal(t, expectedCount, end.GetCachedTokenCount())
		}
	})
}

func TestBatchedPrefillDelaysOtherStreamsUntilItIsCanceled(t *testing.T) {
	short, long := newCompletion("Hi"), newCompletion(strings.Repeat("word", 100_000))
	short.MaxTokens = 10
	require.Equal(t, []int64{120}, measureEndTimes(t, loadBatchedInstance(t), nil, short))
	// The chunks of 365, 414 and 464 ms have begun when the long prompt is canceled.
	endTimes := measureEndTimes(t, loadBatchedInstance(t), map[int]time.Duration{1: time.Second}, short, long)
	require.InDelta(t, 7*12+365+414+464, endTimes[0], 5)
}

func TestUnknownTimingIsRefused(t *testing.T) {
	require.ErrorContains(t, yamlfile.Decode([]byte("timing: fast"), &Config{}), `timing is "fast", expected fixed or batched`)
}
