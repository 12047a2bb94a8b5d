package planner

import (
	"slices"
	"testing"

	"github.com/gulmora/gulmora/internal/core"
)

func TestPackedStreamsSurviveTheLossOfASiteOrAWorker(t *testing.T) {
	const workersPerSite, workerSlots = 4, 10
	for name, test := range map[string]struct {
		siteStreamCount, totalDemand float64
		// expectedSiteSlots is sorted, and has one element for each site.
		expectedSiteSlots []float64
	}{
		"two sites":           {2, 4, []float64{10, 10}},
		"four sites":          {1, 4, []float64{0, 0, 10, 10}},
		"one site":            {4, 4, []float64{20}},
		"more than a worker":  {7, 14, []float64{20, 20}},
		"no open stream":      {0, 4, []float64{0, 0}},
		"the load needs most": {2, 60, []float64{0, 10}},
	} {
		// Retired is packed on workers that hold two versions, and Outgoing on those that hold one.
		for packedRole, servingRole := range map[Role]Role{Retired: Outgoing, Outgoing: Incoming} {
			fleet := &Fleet{Sites: make([]Site, len(test.expectedSiteSlots))}
			fleet.Cohorts[servingRole] = core.GetAllCohorts()
			fleet.Demands[core.DefaultCohort].Current = test.totalDemand
			for siteIndex := range fleet.Sites {
				fleet.Sites[siteIndex].StreamCounts[packedRole] = test.siteStreamCount
				worker := Worker{SiteIndex: siteIndex, Slots: workerSlots, IsSingleResident: packedRole == Outgoing, Assignment: packedRole}
				worker.States[Incoming], worker.States[Outgoing], worker.States[packedRole] = StateVerified, StateReady, StateReady
				fleet.Workers = append(fleet.Workers, slices.Repeat([]Worker{worker}, workersPerSite)...)
			}

			fleet.Workers = ComputePlan(fleet, Policy{SlackShare: 0.15}).Workers

			siteSlots := fleet.sumSlotsBySite(matchReady(packedRole))
			if slices.Sort(siteSlots); !slices.Equal(siteSlots, test.expectedSiteSlots) {
				t.Errorf("%s, role %d: the sites keep %v slots, expected %v", name, packedRole, siteSlots, test.expectedSiteSlots)
			}
		}
	}
}

func TestPackingGivesEverySiteAWorkerOfTheNewVersion(t *testing.T) {
	for _, streamCount := range []float64{10, 60, 100} {
		for overdueSiteIndex := range 3 {
			fleet := &Fleet{Sites: make([]Site, 3)}
			fleet.Cohorts[Incoming] = core.GetAllCohorts()
			fleet.Demands[core.DefaultCohort].Current = streamCount
			fleet.Sites[overdueSiteIndex].StreamCounts[Outgoing] = streamCount
			for siteIndex := range fleet.Sites {
				for _, role := range []Role{Incoming, Outgoing} {
					worker := Worker{SiteIndex: siteIndex, Slots: 64, IsSingleResident: true, Assignment: role}
					if worker.States[Incoming] = StateVerified; role == Outgoing || siteIndex != overdueSiteIndex {
						worker.States[role] = StateReady
					}
					fleet.Workers = append(fleet.Workers, worker)
				}
			}

			fleet.Workers = ComputePlan(fleet, Policy{SlackShare: 0.15}).Workers

			if siteSlots := fleet.sumSlotsBySite(matchReadyOrArriving); slices.Contains(siteSlots, 0) {
				t.Errorf("%v streams, and an overdue reload in site %d: the sites get %v slots", streamCount, overdueSiteIndex, siteSlots)
			}
		}
	}
}
