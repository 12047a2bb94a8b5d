package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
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
	slowtest.SkipIfShort(t)
	t.Parallel()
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

// Once every block has left the origins' sites, those sites still read the blocks that they
// lack. Their links were idle meanwhile, because all requests waited for an unsent block.
func TestOriginSitesKeepSendingWhileTheyReadExportedBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const linkBandwidth, sampleInterval = 47.6 * units.Mbit, 2 * time.Second
	sizes := makeSizes(4, 4)
	sizes[0].OriginCount, sizes[1].OriginCount = 1, 1
	fleet := simulation.NewFleet(sizes, simulation.Model{BlockCount: 7629, BlockBytes: 256 << 10, WireBytes: slices.Repeat([]int{102 << 10}, 7629)}, 0)
	capLinks(fleet, func(int, int) units.Bandwidth { return linkBandwidth })
	capNodes(250*units.Mbit, fleet.ListRunningWorkers()...)
	capNodes(200*units.Mbit, listOrigins(fleet)...)
	fleet.StartRollout()
	fleet.RecordNetwork()
	fleet.RunFor(sampleInterval)
	ingress, sampleCount := &fleet.Sites[3].Ingress, int(fleet.ComputeFloor()/sampleInterval)-1
	for sampleIndex := range sampleCount {
		previousByteCount := ingress.ByteCount
		fleet.RunFor(sampleInterval)
		utilization := float64(ingress.ByteCount-previousByteCount) / sampleInterval.Seconds() / float64(3*linkBandwidth)
		require.Greater(t, utilization, 0.95, "utilization in sample %d", sampleIndex)
	}
}
