package simulation_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

type fullScaleCase struct {
	name  string
	sizes []simulation.SiteSize
	model simulation.Model
	// isCoarse sets Fleet.SendsWholeLocalBlocks.
	isCoarse bool
}

// BenchmarkFullScale simulates sites with 10 Gb/s and machines with 25 Gb/s. Each
// case takes up to half an hour: run it with -benchtime 1x -timeout 0. The work grows
// with workers times blocks, so some cases have larger blocks or a smaller model.
func BenchmarkFullScale(b *testing.B) {
	for _, fleetCase := range []fullScaleCase{
		{"12x60-140GB-4MiB", makeSizes(12, 60), simulation.Model{BlockCount: 33_379, BlockBytes: 4 << 20}, false},
		{"12x60-140GB-1MiB", makeSizes(12, 60), simulation.Model{BlockCount: 133_515, BlockBytes: 1 << 20}, true},
		{"8x90-140GB-4MiB", makeSizes(8, 90), simulation.Model{BlockCount: 33_379, BlockBytes: 4 << 20}, true},
		{"30x8-1TB-4MiB", makeSizes(30, 8), simulation.Model{BlockCount: 238_419, BlockBytes: 4 << 20}, true},
		{"30x200-40GB-4MiB", makeSizes(30, 200), simulation.Model{BlockCount: 9537, BlockBytes: 4 << 20}, true},
		{"30x200-1TB-128MiB", makeSizes(30, 200), simulation.Model{BlockCount: 7451, BlockBytes: 128 << 20}, true},
	} {
		b.Run(fleetCase.name, func(b *testing.B) {
			for b.Loop() {
				simulateFullScale(b, fleetCase)
			}
		})
	}
}

func simulateFullScale(b *testing.B, fleetCase fullScaleCase) {
	model := fleetCase.model
	const siteBandwidth, machineBandwidth = 10 * units.Gbit, 25 * units.Gbit
	fleet := simulation.NewFleet(fleetCase.sizes, model, 1)
	fleet.SendsWholeLocalBlocks = fleetCase.isCoarse
	workers := fleet.ListRunningWorkers()
	capSites(fleet, siteBandwidth)
	capNodes(machineBandwidth, workers...)
	capNodes(machineBandwidth, fleet.Sites[0].Origins...)
	floor := time.Duration(model.GetTotalBytes() / float64(siteBandwidth) * float64(time.Second))

	fleet.StartRollout()
	fleet.RunFor(floor / 3)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	elapsed, err := fleet.RunUntilComplete(workers, 2*floor)
	require.NoError(b, err)

	maxSourceCount := 0
	for _, worker := range workers {
		maxSourceCount = max(maxSourceCount, worker.MaxSourceCount)
	}
	copies := countCopies(fleet, model)
	b.ReportMetric(elapsed.Seconds()/floor.Seconds(), "x-floor")
	b.ReportMetric(copies.maxIntoSite, "copies-into-site")
	b.ReportMetric(copies.outOfOrigins, "copies-from-origins")
	b.ReportMetric(copies.maxOutOfWorker, "copies-from-worker")
	b.ReportMetric(float64(maxSourceCount), "max-sources")
	b.ReportMetric(float64(memory.HeapAlloc)/1e3/float64(len(workers)), "heap-kB/worker")
}
