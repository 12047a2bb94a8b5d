package scale_test

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	runningSiteCount = flag.Int("sites", 12, "the sites of BenchmarkSimultaneousStart")
	startTimeout     = flag.Duration("start-timeout", 2*time.Minute, "the limit of BenchmarkSimultaneousStart")
)

// BenchmarkSimultaneousStart starts every node at once, and reports the time until the fleet has formed its
// control group and rolled out a small version. Give it few cores, with taskset, to model busy machines.
func BenchmarkSimultaneousStart(b *testing.B) {
	s := startLab(b, fmt.Sprintf(`{site_count: %d, workers: %d, routers: %d, controls: 5}`, *runningSiteCount, *workerCount, *routerCount), *startTimeout)
	b.ReportMetric(time.Since(s.startedAt).Seconds(), "ready-s")
	b.ReportMetric(0, "ns/op")
}
