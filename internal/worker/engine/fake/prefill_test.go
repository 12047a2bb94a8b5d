package fake

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// loadPrefillInstance returns an instance that prefills one token in each millisecond.
func loadPrefillInstance(t *testing.T, concurrency int) engine.Instance {
	config := DefaultConfig()
	config.FirstTokenDelay, config.PrefillRate, config.PrefillConcurrency, config.PrefixCacheTokens = 0, 1000, concurrency, 10_000
	return loadInstance(t, New(config, nil))
}

// newPrefillRequest returns a request for one token after 96 tokens of word, which has 4 bytes.
func newPrefillRequest(word string) *workerv1.Request {
	request := newCompletion(strings.Repeat(word, 96))
	request.MaxTokens = 1
	return request
}

// measureEndTimes starts requests in order, and returns the milliseconds until each has ended or timed out.
func measureEndTimes(t *testing.T, loaded engine.Instance, timeouts map[int]time.Duration, requests ...*workerv1.Request) []int64 {
	endTimes := make([]int64, len(requests))
	bubble.Run(t, func(t *testing.T) {
		var group sync.WaitGroup
		startTime := time.Now()
		for index, request := range requests {
			group.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				if timeout, hasTimeout := timeouts[index]; hasTimeout {
					time.AfterFunc(timeout, cancel)
				}
				_, _, _ = engine.Complete(ctx, loaded, request)
				endTimes[index] = time.Since(startTime).Milliseconds()
			})
			synctest.Wait()
		}
		group.Wait()
	})
	return endTimes
}

func TestPromptsQueueForPrefillSlots(t *testing.T) {
	for concurrency, expected := range map[int][]int64{0: {96, 96, 96}, 1: {96, 192, 288}, 2: {96, 96, 192}} {
		actual := measureEndTimes(t, loadPrefillInstance(t, concurrency), nil, newPrefillRequest("aaaa"), newPrefillRequest("bbbb"), newPrefillRequest("cccc"))
		require.Equal(t, expected, actual, "prefill_concurrency %d", concurrency)
	}
}

func TestCanceledRequestLeavesThePrefillQueueAndCachesNothing(t *testing.T) {
	timeouts := map[int]time.Duration{0: 20 * time.Millisecond, 1: 10 * time.Millisecond}
	actual := measureEndTimes(t, loadPrefillInstance(t, 1), timeouts, newPrefillRequest("aaaa"), newPrefillRequest("bbbb"), newPrefillRequest("aaaa"))
	require.Equal(t, []int64{20, 10, 20 + 96}, actual)
}

func TestResumptionPrefillsGeneratedTokensAndTheUncachedPrompt(t *testing.T) {
	resumed := newPrefillRequest("aaaa")
	resumed.IsStreamed, resumed.IsResumption, resumed.ResumeTokenCount, resumed.MaxTokens = true, true, 50, 51
	require.Equal(t, []int64{96 + 50, 96 + 50 + 50}, measureEndTimes(t, loadPrefillInstance(t, 1), nil, resumed, resumed))
}

// preludeSink records whether a stream has announced that it can resume.
type preludeSink struct {
	countingSink
	isResumable bool
}

func (s *preludeSink) WriteOutput(output openaiwire.Output) {
	s.isResumable = s.isResumable && output.Kind != openaiwire.OutputLiteral || output.Kind == openaiwire.OutputPrelude
}

func TestResumableFractionIsTheShareOfStreamsWithACheckpoint(t *testing.T) {
	const streamCount = 2000
	for fraction, tolerance := range map[float64]float64{0: 0, 0.7: 0.07, 1: 0} {
		config := DefaultConfig()
		config.ResumableFraction = fraction
		loaded, request := loadInstance(t, New(config, nil)), newCompletion("Hi")
		request.IsStreamed = true
		sinks := make([]preludeSink, streamCount)
		bubble.Run(t, func(t *testing.T) {
			for index := range sinks {
				request := proto.CloneOf(request)
				request.ResponseId = fmt.Sprint(index)
				loaded.StartStream(t.Context(), request, &sinks[index])
			}
			time.Sleep(time.Second)
		})
		var resumableCount float64
		for index := range sinks {
			if sinks[index].isResumable {
				resumableCount++
			}
		}
		require.InDelta(t, fraction, resumableCount/streamCount, tolerance)
	}
}
