package pace

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	decodeStep  = 20 * time.Millisecond
	prefillStep = 400 * time.Millisecond
	longPrompt  = 400_000
)

// testEngine has four streams that get a token in each step.
type testEngine struct {
	Meter
	now     time.Time
	streams []*Request
	paces   []*workerv1.Pace
}

func newTestEngine() *testEngine {
	e := &testEngine{now: time.Now()}
	for range 4 {
		e.streams = append(e.streams, e.startRequest(100, true))
	}
	e.runSteps(1, decodeStep, 1)
	return e
}

func (e *testEngine) startRequest(promptSize int, isStreamed bool) *Request {
	started := &Request{}
	e.StartRequest(e.now, started, promptSize, isStreamed)
	return started
}

func (e *testEngine) runSteps(stepCount int, duration time.Duration, tokenCount int) {
	for range stepCount {
		e.now = e.now.Add(duration)
		for _, stream := range e.streams {
			if measured := e.RecordTokens(e.now, stream, tokenCount); measured != nil {
				e.paces = append(e.paces, measured)
			}
		}
	}
}

func (e *testEngine) requirePaces(t *testing.T, expected time.Duration, hasPrefill bool) {
	t.Helper()
	require.NotEmpty(t, e.paces)
	for _, measured := range e.paces {
		require.InDelta(t, expected.Seconds(), measured.GetTokenIntervalSeconds(), 0.001)
		require.Equal(t, hasPrefill, measured.GetPrefillSize() > 0)
	}
}

// takePrefillPaces requires that the paces so far are those of a long prefill, and removes them.
func (e *testEngine) takePrefillPaces(t *testing.T) {
	t.Helper()
	e.requirePaces(t, prefillStep, true)
	for _, measured := range e.paces {
		require.True(t, math.IsInf(float64(measured.GetPrefillSize()), 1))
	}
	e.paces = nil
}

func TestLongPrefillDiscardsEarlierSteps(t *testing.T) {
	e := newTestEngine()
	e.runSteps(10, decodeStep, 1)
	long := e.startRequest(longPrompt, true)
	e.runSteps(20, prefillStep, 1)
	e.EndRequest(e.now, long, nil)
	e.runSteps(1, prefillStep, 1)
	e.takePrefillPaces(t)
	e.runSteps(20, 4*decodeStep, 1)
	e.requirePaces(t, 4*decodeStep, false)
}

func TestOpenStreamsPrecedeUnstreamedResponses(t *testing.T) {
	e := newTestEngine()
	for range 5 {
		unstreamed := e.startRequest(4000, false)
		e.now = e.now.Add(100 * decodeStep)
		require.Nil(t, e.EndRequest(e.now, unstreamed, &workerv1.End{CompletionTokenCount: 100}))
	}
}

func TestStepsOfALongPrefillHaveAnInfinitePrefillSize(t *testing.T) {
	for name, endPrefill := range map[string]func(*testEngine, *Request){
		"first token":  func(e *testEngine, long *Request) { e.RecordTokens(e.now, long, 1) },
		"cancellation": func(e *testEngine, long *Request) { e.EndRequest(e.now, long, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			e := newTestEngine()
			long := e.startRequest(longPrompt, true)
			e.runSteps(20, prefillStep, 1)
			// The last chunk's step still delays the tokens that follow.
			endPrefill(e, long)
			e.runSteps(1, prefillStep, 1)
			e.takePrefillPaces(t)
			e.runSteps(60, decodeStep, 1)
			e.requirePaces(t, decodeStep, false)
		})
	}
}

func TestPrefillOfAnUnstreamedRequestEndsAfterItsLastPossibleChunk(t *testing.T) {
	e := newTestEngine()
	e.startRequest(longPrompt, false)
	e.runSteps(longPrompt/(4*minChunkSize), prefillStep, 1)
	e.takePrefillPaces(t)
	e.runSteps(longPrompt/minChunkSize, decodeStep, 1)
	e.paces = slices.DeleteFunc(e.paces, func(measured *workerv1.Pace) bool { return math.IsInf(float64(measured.GetPrefillSize()), 1) })
	e.runSteps(60, decodeStep, 1)
	e.requirePaces(t, decodeStep, false)
}

func TestEngineThatAlwaysHasAShortPromptIsMeasuredWithIt(t *testing.T) {
	e := newTestEngine()
	for range 100 {
		short := e.startRequest(4000, true)
		e.runSteps(1, 3*decodeStep, 1)
		e.EndRequest(e.now, short, nil)
	}
	e.requirePaces(t, 3*decodeStep, true)
}

func TestTokensThatArriveTogetherShareTheirInterval(t *testing.T) {
	e := newTestEngine()
	e.runSteps(10, 40*decodeStep, 40)
	e.requirePaces(t, decodeStep, false)
	require.InDelta(t, 4, e.paces[0].GetStreamCount(), 0.01)
}

func TestUnstreamedResponsesGiveAPace(t *testing.T) {
	e := &testEngine{now: time.Now()}
	for range 5 {
		unstreamed := e.startRequest(4000, false)
		e.now = e.now.Add(100 * decodeStep)
		if measured := e.EndRequest(e.now, unstreamed, &workerv1.End{PromptTokenCount: 999, CachedTokenCount: new(uint32(500)), CompletionTokenCount: 100}); measured != nil {
			e.paces = append(e.paces, measured)
		}
	}
	e.requirePaces(t, decodeStep, true)
	require.InDelta(t, 4000/2/100, e.paces[0].GetPrefillSize(), 0.01)
}

func TestTokenAfterTheEndIsIgnored(t *testing.T) {
	e := newTestEngine()
	for _, stream := range e.streams {
		e.EndRequest(e.now, stream, nil)
	}
	e.runSteps(100, decodeStep, 1)
	require.Empty(t, e.paces)
	require.Equal(t, []int{0, 0, 0, 0}, []int{e.requestCount, e.decodingCount, e.contextSize, e.waitingSize})
}
