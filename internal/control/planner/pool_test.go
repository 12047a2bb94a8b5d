package planner

import (
	"testing"

	"github.com/gulmora/gulmora/internal/core"
)

func TestSiteOfSmallWorkersKeepsCapacityForItsClients(t *testing.T) {
	const utilization, workersPerSite = 0.65, 15
	for _, largeSlots := range []float64{500, 1026, 2000} {
		fleet := &Fleet{}
		fleet.Cohorts[Outgoing] = core.GetAllCohorts()
		for siteIndex, slots := range []float64{largeSlots, largeSlots, largeSlots, 50} {
			fleet.Sites = append(fleet.Sites, Site{StreamCounts: [RoleCount]float64{Outgoing: utilization * slots * workersPerSite}})
			for range workersPerSite {
				fleet.Workers = append(fleet.Workers, Worker{
					SiteIndex: siteIndex, Slots: slots, IsSingleResident: true, Assignment: Outgoing,
					States: [RoleCount]VersionState{Incoming: StateVerified, Outgoing: StateReady},
				})
			}
		}
		for cohort := range fleet.Demands {
			fleet.Demands[cohort].Current = fleet.countStreams(Outgoing) / core.CohortCount
		}

		fleet.Workers = ComputePlan(fleet, Policy{SlackShare: 0.15, CanSplit: true}).Workers

		if fleet.sumSlots(matchPlanned(Incoming)) == 0 {
			t.Errorf("largeSlots %v: no worker reloads", largeSlots)
		}
		for siteIndex, slots := range fleet.sumSlotsBySite(matchReady(Outgoing)) {
			if streamCount := fleet.Sites[siteIndex].StreamCounts[Outgoing]; slots < streamCount {
				t.Errorf("largeSlots %v: site %d keeps %v slots, expected at least %v", largeSlots, siteIndex, slots, streamCount)
			}
		}
	}
}
