package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

func TestRollbackReturnsAllClientsThatTheLoadedSlotsCarry(t *testing.T) {
	const workerCount, workerSlots, streamCount, slackShare = 120, 50, 3900, 0.15
	for _, loadedCount := range []int{20, 30, 50, 75} {
		fleet := &Fleet{Sites: []Site{{StreamCounts: [RoleCount]float64{Outgoing: streamCount}}}}
		fleet.Cohorts[Outgoing] = core.GetAllCohorts()
		for role, count := range map[Role]int{Incoming: loadedCount, Outgoing: workerCount - loadedCount} {
			worker := Worker{Slots: workerSlots, IsSingleResident: true, LoadDuration: time.Minute, Assignment: role, States: [RoleCount]VersionState{StateVerified, StateVerified}}
			worker.States[role] = StateReady
			fleet.Workers = append(fleet.Workers, slices.Repeat([]Worker{worker}, count)...)
		}
		for cohort := range fleet.Demands {
			fleet.Demands[cohort].Current = float64(streamCount) / core.CohortCount
		}

		wave := ComputePlan(fleet, Policy{SlackShare: slackShare, IsRollback: true}).Wave

		spareShare := float64(loadedCount*workerSlots)/fleet.SumDemand(wave).GetStreamCount() - 1
		if spareShare < minSlackShare || spareShare > slackShare {
			t.Errorf("%d loaded workers: the slack is %.3f, expected %v to %v", loadedCount, spareShare, minSlackShare, slackShare)
		}
	}
}
