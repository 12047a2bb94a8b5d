package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

// newIdleFleet returns 4 sites with an origin in the first two, and a version that no worker needs.
func newIdleFleet(workerCount int) *simulation.Fleet {
	sizes := slices.Repeat([]simulation.SiteSize{{WorkerCount: workerCount}}, 4)
	sizes[0].OriginCount, sizes[1].OriginCount = 1, 1
	fleet := simulation.NewFleet(sizes, restartModel, 1)
	capSites(fleet, 10*floorBandwidth)
	for _, worker := range fleet.ListRunningWorkers() {
		worker.IgnoresTarget = true
	}
	return fleet
}

func TestEmptyOriginsRefillFromAnySingleWorker(t *testing.T) {
	for _, holder := range []struct{ siteIndex, rank int }{{0, 0}, {0, 19}, {3, 2}, {3, 17}} {
		t.Run(fmt.Sprintf("%+v", holder), func(t *testing.T) {
			t.Parallel()
			fleet := newIdleFleet(20)
			for _, origin := range listOrigins(fleet) {
				origin.HasManifest = false
				origin.Blocks.ClearAll()
			}
			worker := fleet.Sites[holder.siteIndex].Workers[holder.rank]
			worker.IgnoresTarget, worker.HasManifest = false, true
			worker.Blocks.SetAll()
			fleet.StartRollout()
			requireCompletion(t, fleet, listOrigins(fleet), time.Minute)
		})
	}
}

func TestOriginsExchangeTheirPartsWithoutWaitingForWorkers(t *testing.T) {
	t.Parallel()
	fleet := newIdleFleet(10)
	origins, half := listOrigins(fleet), uint(restartModel.BlockCount/2)
	origins[0].Blocks.FlipRange(0, half)
	origins[1].Blocks.FlipRange(half, 2*half)
	fleet.StartRollout()
	requireCompletion(t, fleet, origins, floor/20+3*time.Second)
}
