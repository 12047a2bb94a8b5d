package leader_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// addRegion puts the sites with siteIndexes into region eu, and gives each streamCount streams of its key.
func (f *fleet) addRegion(streamCount int64, siteIndexes ...int) {
	f.RecordBinary("control", core.Binary{ClusterVersion: core.LatestClusterVersion})
	f.runUntil(func(*controlv1.Rollout) bool { return f.GetState().GetClusterVersion() == core.LatestClusterVersion })
	for _, index := range siteIndexes {
		regional := f.sites[index]
		f.execute(fmt.Sprintf(`register_node {member {name: "%s-router" role: "router" site: "%[1]s" address: "host:1" region: "eu"}}`, regional.name))
		sampleReport := regional.sampleReport
		regional.streamCount, regional.sampleReport = streamCount, func() *controlv1.SiteReport {
			report := sampleReport()
			report.Load.Regional = sampleReport().GetLoad()
			return report
		}
	}
	f.execute(fmt.Sprintf(`import_keys {keys {name: "bank" sha256: %q region: "eu"}}`, strings.Repeat("x", 32)))
}

func TestSiteIsWithdrawnOnlyIfItsRegionCanCarryTheLoad(t *testing.T) {
	for name, testCase := range map[string]struct {
		streamCount    int64
		siteIndexes    []int
		expectedReason string
	}{
		"only site":        {0, []int{1}, "region eu that pass the gate have 0 running slots"},
		"other is too few": {300, []int{1, 2}, "region eu that pass the gate have 500 running slots for the 600 open streams"},
		"other suffices":   {100, []int{1, 2}, ""},
		"another region":   {400, []int{2}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDegradedFleet(t)
			f.addRegion(testCase.streamCount, testCase.siteIndexes...)
			f.execute(startV2WithWithdrawal)
			if testCase.expectedReason == "" {
				f.runUntilWithdrawn()
				return
			}
			f.runUntilState("stalled")
			require.Empty(t, f.listWithdrawnSites())
			require.Contains(t, f.getStatus().GetRollout().GetReason(), testCase.expectedReason)
		})
	}
}

func TestDrainOfARegionsLastSiteNeedsConfirmation(t *testing.T) {
	f := newFleet(t, true)
	f.addRegion(0, 1, 2)
	require.Equal(t, "eu", f.getStatus().GetSites()[1].GetRegion())
	newDrain := func(site string) *controlv1.Command {
		return &controlv1.Command{Operation: &controlv1.Command_DrainSite{DrainSite: &controlv1.DrainSite{Name: site, Drained: true}}}
	}
	require.NoError(t, f.CheckOutage(newDrain("s1")))
	f.execute(`drain_site {name: "s1" drained: true}`)
	require.ErrorContains(t, f.CheckOutage(newDrain("s2")), "the last serving capacity of region eu")
	require.NoError(t, f.CheckOutage(newDrain("s3")))
}
