package releasebench

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/labtest"
)

func TestRunMeasuresAReleaseAndAJoin(t *testing.T) {
	options := Options{
		Executable: labtest.BuildExecutable(t), Directory: t.TempDir(), Cases: []Case{FineTuneCase, JoinCase},
		Size: 8 * units.MB, BlockSize: 64 * units.KiB, Link: 10e6, RoundTrip: 50 * time.Millisecond, OriginDisk: 1e9, WorkerDisk: 1e9,
	}
	var results []Result
	require.NoError(t, Run(t.Context(), options, func(result Result) { results = append(results, result) }))
	require.Len(t, results, 2)
	release, join := results[0], results[1]
	require.InDelta(t, 0.4, float64(release.WireBytes)/float64(options.Size), 0.1)
	require.Greater(t, release.Verified.Seconds(), float64(release.WireBytes)/float64(options.Link), "the link must limit the transfer")
	require.Positive(t, release.Hashed)
	require.Less(t, release.Hashed, release.FirstBlock)
	require.GreaterOrEqual(t, join.WireBytes, int64(options.Size))
	entries, err := os.ReadDir(options.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestScalingKeepsRoundTripsAndTheRampConstant(t *testing.T) {
	result := Result{
		Case: FixCase, SizeBytes: 1e9, Hashed: time.Second, Durable: 2 * time.Second, Link: 1e8, OriginDisk: 1e9, WorkerDisk: 1e9, RoundTrip: time.Second,
		Intake: Intake{FirstBlock: 4 * time.Second, LastBlock: 7 * time.Second, Verified: 8 * time.Second, WireBytes: 1e8, SteadyTransfer: 2 * time.Second},
	}
	phases := result.ListPhases(10 * units.GB)
	total := phases[len(phases)-2]
	require.Equal(t, Phase{"TOTAL", 8 * time.Second, 4 * time.Second, "the phases above", (13 + 21 + 10) * time.Second}, total)

	result.HasFarOrigin, result.Durable = true, 13*time.Second
	phases = result.ListPhases(10 * units.GB)
	require.Equal(t, total.Scaled+(4+10)*time.Second, phases[len(phases)-2].Scaled)
}
