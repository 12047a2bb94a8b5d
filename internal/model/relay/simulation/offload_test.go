package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/relay/scheduler"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

// A sender's processor cannot also upload its stripe to each of its neighbors.
func TestRelayWorkersOfLargeSitesUploadEachBlockOnce(t *testing.T) {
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
