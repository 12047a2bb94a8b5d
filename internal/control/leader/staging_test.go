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

func TestRoutersLearnOfDrainsOnlyShortlyBeforeTheEndOfStaging(t *testing.T) {
	for name, test := range map[string]struct {
		options                           string
		isSingleResident, expectsImminent bool
	}{
		"single-resident": {isSingleResident: true, expectsImminent: true},
		"dual-resident":   {},
		"stage-only":      {options: "stage_only: true", isSingleResident: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, true)
			start := f.now.Boot
			for siteIndex, s := range f.sites {
				s.setReadyWorkerCount(0)
				s.sampleReport = func() *controlv1.SiteReport {
					report := s.newStaticReport(workersPerSite)
					for _, worker := range report.GetWorkers() {
						// The slowest site would need 50 s for the 1,000 bytes, but stops after 45 s.
						stagedBytes := int64([]float64{500, 30, 30, 20}[siteIndex] * f.now.Boot.Sub(start).Seconds())
						worker.SingleResident, worker.Versions[1].StagedBytes = test.isSingleResident, min(stagedBytes, []int64{1000, 1000, 1000, 900}[siteIndex])
						if worker.Versions[1].GetStagedBytes() == 1000 {
							worker.Versions[1].State = map[bool]controlv1.VersionState{true: verified, false: ready}[test.isSingleResident]
						}
					}
					return report
				}
			}
			f.execute(`start_rollout {version: "v2" options {` + test.options + `}}`)
			f.runFor(25 * time.Second)
			require.False(t, f.sites[0].areDrainsImminent, "25 s before the end")
			f.runFor(10 * time.Second)
			require.Equal(t, test.expectsImminent, f.sites[0].areDrainsImminent, "15 s before the end")
			f.runFor(30 * time.Second)
			require.False(t, f.sites[0].areDrainsImminent, "20 s after the transfer has stopped")
		})
	}
}
