package benchmark

import "testing"

// BenchmarkHTTP2 repeats the TLS cases over HTTP/2: with a connection for each
// stream, as from end users, and with few connections, as from a load balancer.
func BenchmarkHTTP2(b *testing.B) {
	runForEachConnectionCount := func(name string, shape workload, measure func(*testing.B, *experiment)) {
		shape.isTLS, shape.isHTTP2 = true, true
		for _, variant := range []struct {
			name                  string
			sharedConnectionCount int
			initialTokenRate      float64
		}{{"dedicated", 0, 25_000}, {"shared_64", 64, 70_000}, {"shared_8", 8, 70_000}} {
			shape.sharedConnectionCount, shape.initialTokenRate = variant.sharedConnectionCount, variant.initialTokenRate
			b.Run(name+"/"+variant.name, func(b *testing.B) { runForEachProxy(b, shape, measure) })
		}
	}
	runForEachConnectionCount("unsaturated", newConversation(), func(b *testing.B, running *experiment) {
		running.measureSteadyState(unsaturatedTokenRate).reportMetrics(b)
	})
	runForEachConnectionCount("sustained", newConversation(), findSustainedRate)
	runForEachConnectionCount("memory", newMemoryWorkload(), measureMemory)
}
