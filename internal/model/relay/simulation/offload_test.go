package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

// A sender's processor cannot also upload its stripe to each of its neighbors.
func TestRelayWorkersOfLargeSitesUploadEachBlockOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := simulation.NewFleet(makeSizes(3, 60), restartModel, 1)
	fleet.WideAreaByteCost = 3
	capSites(fleet, floorBandwidth)
	for _, worker := range fleet.ListRunningWorkers() {
		worker.Processor.Bandwidth = 2.6 * floorBandwidth
	}
	fleet.StartRollout()
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), healthyDuration)

	stripeBytes := restartModel.GetTotalBytes() / scheduler.StripeCount
	for _, sender := range fleet.Sites[0].Workers[:scheduler.StripeCount] {
		require.Less(t, float64(sender.Egress.ByteCount), 2.4*stripeBytes, sender.Member.Name)
	}
	for _, ownerOrContact := range fleet.Sites[1].Workers[:2*scheduler.StripeCount] {
		require.Less(t, float64(ownerOrContact.Egress.ByteCount), 1.1*stripeBytes, ownerOrContact.Member.Name)
	}
}

func TestOwnerStopsOfferingBlocksToFrozenSubscribers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := simulation.NewFleet([]simulation.SiteSize{{OriginCount: 1}, {WorkerCount: 64}}, restartModel, 1)
	capSites(fleet, floorBandwidth)
	workers := fleet.Sites[1].Workers
	fleet.StartRollout()
	fleet.RunFor(floor / 10)
	// Ranks 32 and 48 are 1 and 3 positions after rank 0 on the ring.
	workers[32].IsFrozen, workers[48].IsFrozen = true, true
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), healthyDuration)
	require.Less(t, float64(workers[0].Egress.ByteCount), 1.3*restartModel.GetTotalBytes()/scheduler.StripeCount)
}

// The median worker needs 90% of its processor to store and forward one copy at the link's rate.
func TestSaturatedWorkersDelayOnlyThemselves(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := simulation.NewFleet([]simulation.SiteSize{{OriginCount: 1}, {WorkerCount: 48}}, restartModel, 1)
	fleet.WideAreaByteCost, fleet.StoredByteCost = 3, 4
	capSites(fleet, floorBandwidth)
	const receivedByteCost, medianProcessorRatio = 5, 6 / 0.9
	workers, speeds := fleet.Sites[1].Workers, []float64{0.5, 1, 1.25, 0.75, 1.5}
	for rank, worker := range workers {
		worker.Processor.Bandwidth = floorBandwidth * units.Bandwidth(medianProcessorRatio*speeds[rank%len(speeds)])
	}
	fleet.StartRollout()
	for _, worker := range workers {
		floorRatio := max(1, float64(receivedByteCost*floorBandwidth/worker.Processor.Bandwidth))
		_, err := fleet.RunUntilComplete([]*simulation.Node{worker}, time.Duration(1.15*floorRatio*float64(floor)))
		require.NoError(t, err)
	}
}
