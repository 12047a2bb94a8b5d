package loadmeter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/loadmeter"
)

func TestReportCountsOpenStreamsByCohortAgeAndVersion(t *testing.T) {
	var meter loadmeter.Meter
	start := time.Now()
	oldest := meter.OpenStream(2, start)
	oldest.SetVersion(core.Digest{2})
	oldest.SetVersion(core.Digest{1})
	oldest.SetVersion(core.Digest{1})
	queued := meter.OpenStream(core.DefaultCohort, start.Add(900*time.Millisecond))

	report := meter.SampleReport(start.Add(1200 * time.Millisecond))
	require.Equal(t, []uint32{1, 0, 1}, report.GetCohortStreamCounts())
	require.Equal(t, []uint32{1, 1, 1, 2, 2}, report.GetYoungerStreamCounts()[:5])
	require.Len(t, report.GetVersions(), 1)
	require.EqualValues(t, 1, report.GetVersions()[0].GetStreamCount())

	oldest.Close()
	oldest.Close()
	queued.Close()
	report = meter.SampleReport(start.Add(2 * time.Second))
	require.Empty(t, report.GetCohortStreamCounts())
	require.Empty(t, report.GetVersions())
	require.NotContains(t, report.GetYoungerStreamCounts(), uint32(1))
}

func TestStreamsWithoutAVersionAreReportedAsWaiting(t *testing.T) {
	var meter loadmeter.Meter
	now := time.Unix(1e9, 0)
	first, second := meter.OpenStream(1, now), meter.OpenStream(1, now)
	requireWaiting := func(expected ...uint32) {
		t.Helper()
		require.ElementsMatch(t, expected, meter.SampleReport(now).GetCohortWaitingCounts())
	}
	requireWaiting(0, 2)
	first.SetVersion(core.Digest{1})
	requireWaiting(0, 1)
	first.SetVersion(core.Digest{2})
	second.Close()
	requireWaiting()
	first.SetVersion(core.Digest{})
	requireWaiting(0, 1)
}
