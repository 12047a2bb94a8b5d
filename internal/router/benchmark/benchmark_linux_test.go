package benchmark

import (
	"cmp"
	"testing"
	"time"
)

const (
	measurementDuration  = 4 * time.Second
	unsaturatedTokenRate = 20_000
	// collectionCycleDuration exceeds the time between a router's garbage collections at 60% CPU.
	collectionCycleDuration = 30 * time.Second
	// sustainedLatencyLimit is the p99 up to which a token rate counts as sustained.
	sustainedLatencyLimit = 100 * time.Millisecond
)

// workload is the shape of every request in a run.
type workload struct {
	// 0 selects one core for the proxy, and defaultWorkerCount.
	coreCount, workerCount int

	promptTokenCount, outputTokenCount int
	tokenInterval                      time.Duration
	isUnstreamed, isTLS, isHTTP2       bool
	// sharedConnectionCount HTTP/2 connections carry all streams. With 0, each stream has its own.
	sharedConnectionCount int
	// initialTokenRate is the first step of findSustainedRate, which every proxy must sustain. 0 selects 100,000.
	initialTokenRate float64
}

func (w workload) getStreamDuration() time.Duration {
	return time.Duration(w.outputTokenCount) * w.tokenInterval
}

// newConversation has the mean lengths of the Azure LLM inference trace of 2023.
func newConversation() workload {
	return workload{promptTokenCount: 1155, outputTokenCount: 211, tokenInterval: 25 * time.Millisecond}
}

func runForEachProxy(b *testing.B, shape workload, run func(*testing.B, *experiment)) {
	b.Run("router", func(b *testing.B) { run(b, startExperiment(b, shape, startRouter)) })
	b.Run("nginx", func(b *testing.B) { run(b, startExperiment(b, shape, startNginx)) })
}

// BenchmarkUnsaturated measures CPU for each token, at a rate that needs no coalescing.
func BenchmarkUnsaturated(b *testing.B) {
	measure := func(b *testing.B, running *experiment) {
		running.measureSteadyState(unsaturatedTokenRate).reportMetrics(b)
	}
	b.Run("direct", func(b *testing.B) { measure(b, startExperiment(b, newConversation(), connectDirectly)) })
	for _, variant := range []struct {
		name  string
		apply func(*workload)
	}{
		{"plaintext", func(*workload) {}},
		{"tls", func(shape *workload) { shape.isTLS = true }},
		{"unstreamed", func(shape *workload) { shape.isUnstreamed = true }},
		{"long_prompt", func(shape *workload) { shape.promptTokenCount = 12_000 }},
	} {
		shape := newConversation()
		variant.apply(&shape)
		b.Run(variant.name, func(b *testing.B) { runForEachProxy(b, shape, measure) })
	}
}

// BenchmarkUnstreamedPeak is the unstreamed case at a rate at which waking an idle process matters less.
func BenchmarkUnstreamedPeak(b *testing.B) {
	shape := newConversation()
	shape.isUnstreamed = true
	runForEachProxy(b, shape, func(b *testing.B, running *experiment) { running.measureSteadyState(200_000).reportMetrics(b) })
}

// BenchmarkModerateLoad is the plaintext case at about two thirds of nginx's core.
func BenchmarkModerateLoad(b *testing.B) {
	runForEachProxy(b, newConversation(), func(b *testing.B, running *experiment) { running.measureSteadyState(35_000).reportMetrics(b) })
}

// BenchmarkSixtyPercentCPU measures the router's latency at a rate that takes about 60% of its core.
func BenchmarkSixtyPercentCPU(b *testing.B) {
	measureAtSixtyPercentCPU(b, startExperiment(b, newConversation(), startRouter))
}

func measureAtSixtyPercentCPU(b *testing.B, running *experiment) {
	result := running.measureSteadyState(40_000)
	for attempt := 0; attempt < 3 && (result.utilization < 0.59 || result.utilization > 0.65); attempt++ {
		result = running.measureSteadyState(result.tokenRate * 0.62 / result.utilization)
	}
	running.measureWindow(collectionCycleDuration).reportMetrics(b)
}

// findSustainedRate raises the rate by 5% every 1.5 s, and reports the last step
// within sustainedLatencyLimit.
func findSustainedRate(b *testing.B, running *experiment) {
	var best measurement
	for tokenRate, missCount := cmp.Or(running.shape.initialTokenRate, 100_000), 0; missCount < 3; tokenRate *= 1.05 {
		running.clients.setTokenRate(tokenRate)
		if result := running.measureWindow(1500 * time.Millisecond); result.tokenP99 <= sustainedLatencyLimit && result.errorCount == 0 {
			best, missCount = result, 0
		} else {
			missCount++
		}
	}
	best.reportMetrics(b)
}

func BenchmarkSustained(b *testing.B) {
	shape := newConversation()
	b.Run("plaintext", func(b *testing.B) { runForEachProxy(b, shape, findSustainedRate) })
	// The default initial rate is above nginx's maximum with TLS.
	shape.isTLS, shape.initialTokenRate = true, 50_000
	b.Run("tls", func(b *testing.B) { runForEachProxy(b, shape, findSustainedRate) })
}

// BenchmarkRoofline measures a bareWriter. With 25 ms between tokens, a write can
// carry at most 4 within sustainedLatencyLimit.
func BenchmarkRoofline(b *testing.B) {
	b.Run("unsaturated", func(b *testing.B) {
		startExperiment(b, newConversation(), newBareWriterStarter(1)).measureSteadyState(unsaturatedTokenRate).reportMetrics(b)
	})
	b.Run("sixty_percent", func(b *testing.B) {
		measureAtSixtyPercentCPU(b, startExperiment(b, newConversation(), newBareWriterStarter(1)))
	})
	b.Run("saturated", func(b *testing.B) {
		// Both ends of 8,000 streams are near this process's limit of open files.
		startExperiment(b, newConversation(), newBareWriterStarter(4)).measureSteadyState(320_000).reportMetrics(b)
	})
}

// BenchmarkEightCores measures a router of a full-size site: 10,000 streams at 20 tokens/s from 90 workers.
func BenchmarkEightCores(b *testing.B) {
	shape := newConversation()
	shape.coreCount, shape.workerCount, shape.tokenInterval = 8, 90, 50*time.Millisecond
	startExperiment(b, shape, startRouter).measureSteadyState(200_000).reportMetrics(b)
}

func newMemoryWorkload() workload {
	return workload{promptTokenCount: 1, outputTokenCount: 20, tokenInterval: 500 * time.Millisecond}
}

// measureMemory measures resident memory with 8,000 open streams, which begin and
// end at 800 a second, and have almost no prompt.
func measureMemory(b *testing.B, running *experiment) {
	running.measureSteadyState(8000 / running.shape.tokenInterval.Seconds()).reportMetrics(b)
}

func BenchmarkMemory(b *testing.B) {
	shape := newMemoryWorkload()
	b.Run("plaintext", func(b *testing.B) { runForEachProxy(b, shape, measureMemory) })
	shape.isTLS = true
	b.Run("tls", func(b *testing.B) { runForEachProxy(b, shape, measureMemory) })
}
