package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestStagingProgressNamesTheSlowestSiteAndItsTimeLeft(t *testing.T) {
	f := newFleet(t, true)
	start := f.now.Boot
	for siteIndex, s := range f.sites {
		s.setReadyWorkerCount(0)
		s.sampleReport = func() *controlv1.SiteReport {
			report := s.newStaticReport(workersPerSite)
			for _, worker := range report.GetWorkers() {
				worker.Versions[1].StagedBytes = int64([]float64{30, 30, 30, 10}[siteIndex] * f.now.Boot.Sub(start).Seconds())
				worker.Versions[1].LossLimitedSource = []string{"", "", "sender2", "sender1"}[siteIndex]
			}
			return report
		}
	}
	f.execute(`start_rollout {version: "v2"}`)
	f.runFor(20 * time.Second)
	staging := f.getStatus().GetRollout().GetStaging()
	require.Equal(t, "s3", staging.GetSlowestSite())
	require.InDeltaSlice(t, []float64{0.5, 0.2}, []float64{staging.GetStagedShare(), staging.GetSlowestSiteShare()}, 0.03)
	require.Contains(t, staging.GetLimitedBy(), "BBR is not permitted on sender1, sender2:")
	require.InDelta(t, 80, staging.GetTimeLeft().AsDuration().Seconds(), 8)
}
