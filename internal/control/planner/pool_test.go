package planner

import (
	"testing"

	"github.com/gulmora/gulmora/internal/core"
)

func TestEachSiteKeepsCapacityForItsClients(t *testing.T) {
	const utilization, workersPerSite = 0.65, 15
	type site struct {
		slots    float64
		incoming VersionState
	}
	for name, sites := range map[string][]site{
		"small workers": {{1026, StateVerified}, {1026, StateVerified}, {1026, StateVerified}, {50, StateVerified}},
		"still staging": {{1026, StateVerified}, {1026, StateIncomplete}, {1026, StateIncomplete}, {1026, StateIncomplete}},
	} {
		fleet := &Fleet{}
		fleet.Cohorts[Outgoing] = core.GetAllCohorts()
		for siteIndex, site := range sites {
			fleet.Sites = append(fleet.Sites, Site{StreamCounts: [RoleCount]float64{Outgoing: utilization * site.slots * workersPerSite}})
			for range workersPerSite {
				fleet.Workers = append(fleet.Workers, Worker{
					SiteIndex: siteIndex, Slots: site.slots, IsSingleResident: true, Assignment: Outgoing,
					States: [RoleCount]VersionState{Incoming: site.incoming, Outgoing: StateReady},
				})
			}
		}
		for cohort := range fleet.Demands {
			fleet.Demands[cohort].Current = fleet.countStreams(Outgoing) / core.CohortCount
		}

		fleet.Workers = ComputePlan(fleet, Policy{SlackShare: 0.15}).Workers

		if fleet.sumSlots(matchPlanned(Incoming)) == 0 {
			t.Errorf("%s: no worker reloads", name)
		}
		for siteIndex, slots := range fleet.sumSlotsBySite(matchReady(Outgoing)) {
			if streamCount := fleet.Sites[siteIndex].StreamCounts[Outgoing]; slots < streamCount {
				t.Errorf("%s: site %d keeps %v slots, expected at least %v", name, siteIndex, slots, streamCount)
			}
		}
	}
}
