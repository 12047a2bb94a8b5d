// Package pace measures the duration of an engine's decode steps, with the load that explains it.
// Routers compare the results to find slow workers. It has no I/O and reads no clock.
//
// A prefill chunk delays every stream of its engine by an amount that depends on the prefix cache,
// which a worker cannot see. The Meter therefore prefers the steps without any prefill. If it gets
// too few, it uses those with little prefill, and else reports the others with an infinite prefill (journal/ejection.md).
package pace

import (
	"math"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

const (
	bytesPerToken = 4
	// A Pace covers at least minStepCount steps, and windowDuration if they had no prefill, twice that with little, and else four times.
	minStepCount   = 3
	windowDuration = 500 * time.Millisecond
	// maxPrefillSize is about one chunk, within which a token's cost does not depend on its position.
	maxPrefillSize = 8192 * bytesPerToken
	// minChunkSize is the least part of a waiting prompt that an engine prefills in a step.
	minChunkSize = 512 * bytesPerToken
	// minResponseTokenCount tokens give an unstreamed response a mean interval.
	minResponseTokenCount = 16
)

// load has the fields of a workerv1.Pace.
type load struct{ streamCount, contextSize, prefillSize float64 }

// window sums the samples for one Pace, weighted by their tokens.
type window struct {
	startedAt             time.Time
	duration              time.Duration
	tokenCount, stepCount float64
	load                  load
}

func (w *window) addSample(now time.Time, duration time.Duration, tokenCount, stepCount float64, sampled load) {
	if w.tokenCount == 0 {
		w.startedAt = now
	}
	w.duration += duration
	w.tokenCount += tokenCount
	w.stepCount += stepCount
	w.load.streamCount += tokenCount * sampled.streamCount
	w.load.contextSize += tokenCount * sampled.contextSize
	w.load.prefillSize += tokenCount * sampled.prefillSize
}

// takePace returns nil unless the window is complete.
func (w *window) takePace(now time.Time, minDuration time.Duration) *workerv1.Pace {
	if w.stepCount < minStepCount || now.Sub(w.startedAt) < minDuration {
		return nil
	}
	measured := &workerv1.Pace{
		TokenIntervalSeconds: float32(w.duration.Seconds() / w.tokenCount), StreamCount: float32(w.load.streamCount / w.tokenCount),
		ContextSize: float32(w.load.contextSize / w.tokenCount), PrefillSize: float32(w.load.prefillSize / w.tokenCount),
	}
	*w = window{}
	return measured
}

// Meter follows all requests of a worker. It is safe for concurrent use, and its zero value is empty.
type Meter struct {
	mutex sync.Mutex
	// These describe the open requests. decodingCount is the streamed ones that have had a token.
	requestCount, decodingCount, contextSize int
	// waitingSize is the prompts of the streamed requests without a token.
	waitingSize int
	// An unstreamed request does not show the end of its prefill. unstreamedBacklog is the most that can remain
	// of them. It never exceeds unstreamedSize, which is their prompts.
	unstreamedSize    int
	unstreamedBacklog float64
	// startedSize is the prompts of all requests so far.
	startedSize                            int64
	decodeOnly, lightPrefill, heavyPrefill window
}

// Request is the Meter's state for one request. Its zero value is a request that has ended.
type Request struct {
	isOpen, isStreamed     bool
	promptSize, tokenCount int
	// These are as of the request's start or its latest token.
	observedAt   time.Time
	observedLoad load
	startedSize  int64
}

// StartRequest begins to follow started, whose prompt has promptSize bytes.
func (m *Meter) StartRequest(now time.Time, started *Request, promptSize int, isStreamed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	*started = Request{isOpen: true, isStreamed: isStreamed, promptSize: promptSize}
	m.requestCount++
	m.contextSize += promptSize
	m.startedSize += int64(promptSize)
	if isStreamed {
		m.waitingSize += promptSize
	} else {
		m.unstreamedSize += promptSize
		m.unstreamedBacklog += float64(promptSize)
	}
	m.beginInterval(now, started)
}

// RecordTokens adds tokenCount tokens, above 0, of a streamed request. It returns nil unless that completes a Pace.
func (m *Meter) RecordTokens(now time.Time, open *Request, tokenCount int) (measured *workerv1.Pace) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !open.isOpen || !open.isStreamed {
		return nil
	}
	if open.tokenCount == 0 {
		m.waitingSize -= open.promptSize
		m.decodingCount++
	} else {
		stepCount := 1 / float64(m.decodingCount)
		measured = m.addSample(now, now.Sub(open.observedAt), float64(tokenCount), stepCount, m.getIntervalLoad(open))
		if m.waitingSize == 0 {
			m.unstreamedBacklog = max(m.unstreamedBacklog-stepCount*minChunkSize, 0)
		}
	}
	open.tokenCount += tokenCount
	m.contextSize += tokenCount * bytesPerToken
	m.beginInterval(now, open)
	return measured
}

// EndRequest removes ended. end is nil for a cancellation. It returns nil unless that completes a Pace.
func (m *Meter) EndRequest(now time.Time, ended *Request, end *workerv1.End) (measured *workerv1.Pace) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case !ended.isStreamed:
		measured = m.addResponse(now, ended, end)
		m.unstreamedSize -= ended.promptSize
		m.unstreamedBacklog = min(m.unstreamedBacklog, float64(m.unstreamedSize))
	case ended.tokenCount == 0:
		m.waitingSize -= ended.promptSize
	default:
		m.decodingCount--
	}
	m.requestCount--
	m.contextSize -= ended.promptSize + ended.tokenCount*bytesPerToken
	*ended = Request{}
	return measured
}

// addResponse spreads the prefills that overlapped an unstreamed response over its tokens.
// Its mean lags behind a change of the engine's speed, so open streams take precedence.
func (m *Meter) addResponse(now time.Time, ended *Request, end *workerv1.End) *workerv1.Pace {
	tokenCount := float64(end.GetCompletionTokenCount())
	if m.decodingCount > 0 || tokenCount < minResponseTokenCount || end.GetErrorCode() != workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return nil
	}
	sampled := m.getIntervalLoad(ended)
	uncachedShare := 1 - float64(end.GetCachedTokenCount())/float64(max(end.GetPromptTokenCount(), end.GetCachedTokenCount())+1)
	sampled.prefillSize *= uncachedShare / tokenCount
	return m.addSample(now, now.Sub(ended.observedAt), tokenCount, tokenCount, sampled)
}

func (m *Meter) beginInterval(now time.Time, open *Request) {
	open.observedAt, open.startedSize = now, m.startedSize
	open.observedLoad = load{float64(m.requestCount), float64(m.contextSize), float64(m.waitingSize) + m.unstreamedBacklog}
}

// getIntervalLoad returns the load since beginInterval.
func (m *Meter) getIntervalLoad(open *Request) load {
	return load{
		streamCount: max(open.observedLoad.streamCount, float64(m.requestCount)),
		contextSize: max(open.observedLoad.contextSize, float64(m.contextSize)),
		prefillSize: open.observedLoad.prefillSize + float64(m.startedSize-open.startedSize),
	}
}

func (m *Meter) addSample(now time.Time, duration time.Duration, tokenCount, stepCount float64, sampled load) (measured *workerv1.Pace) {
	switch {
	case sampled.prefillSize == 0:
		m.decodeOnly.addSample(now, duration, tokenCount, stepCount, sampled)
		if measured = m.decodeOnly.takePace(now, windowDuration); measured != nil {
			m.lightPrefill, m.heavyPrefill = window{}, window{}
		}
	case sampled.prefillSize <= maxPrefillSize:
		m.lightPrefill.addSample(now, duration, tokenCount, stepCount, sampled)
		if measured = m.lightPrefill.takePace(now, 2*windowDuration); measured != nil {
			m.heavyPrefill = window{}
		}
	default:
		sampled.prefillSize = math.Inf(1)
		m.heavyPrefill.addSample(now, duration, tokenCount, stepCount, sampled)
		if measured = m.heavyPrefill.takePace(now, 4*windowDuration); measured != nil {
			m.decodeOnly, m.lightPrefill = window{}, window{} // Their samples are out of date.
		}
	}
	return measured
}
