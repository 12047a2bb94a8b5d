package report

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// BenchmarkFullSizeSummaries checks the summaries of 36 generators with 15 million
// responses to a million client IDs, which move to epoch 2 in ten waves.
func BenchmarkFullSizeSummaries(b *testing.B) {
	const generatorCount, responseCount, interval = 36, 15_000_000, 900 * time.Microsecond
	var input Input
	clients := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, 1_000_000)
	for generatorIndex := range generatorCount {
		source := checker.Source{Name: fmt.Sprint("generator", generatorIndex), SkipTokenCheck: true}
		partial := newSummary(summaryBucketWidth)
		for index := range time.Duration(responseCount / generatorCount) {
			client, epoch := history.ClientID(1+clients.Uint64()), core.Epoch(1)
			if index*interval > time.Duration(100+client%10*15)*time.Second {
				epoch = 2
			}
			record := newRecord("east", index*interval, time.Millisecond, epoch)
			record.Client = client
			partial.Evidence.Observe(source, record)
			partial.Statistics.observe(record)
		}
		input.SummaryPaths = append(input.SummaryPaths, filepath.Join(b.TempDir(), "generator.summary"))
		require.NoError(b, (&Report{summary: partial}).WriteSummary(input.SummaryPaths[generatorIndex]))
	}
	for b.Loop() {
		built, err := Build(b.Context(), input)
		require.NoError(b, err)
		require.NoError(b, built.Err())
	}
	file, err := os.Stat(input.SummaryPaths[0])
	require.NoError(b, err)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(file.Size())/1e6, "MB/summary")
	b.ReportMetric(float64(memory.Sys)/1e6, "MB-peak")
}
