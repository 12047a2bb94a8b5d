package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/relay/scheduler"
	"github.com/gulmora/gulmora/internal/relay/simulation"
)

// A sender's processor is just sufficient for one copy in, and its stripe out once
// to its own site and once to the others.
func TestDutyHoldersOfLargeSitesUploadEachBlockOnce(t *testing.T) {
	t.Parallel()
	fleet := simulation.NewFleet(makeSizes(3, 32), restartModel, 1)
	fleet.WideAreaByteCost = 3
	capSites(fleet, floorBandwidth)
	for _, worker := range fleet.ListRunningWorkers() {
		worker.Processor.Bandwidth = 3.2 * floorBandwidth
	}
	fleet.StartRollout()
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), healthyDuration)

	stripeBytes := restartModel.GetTotalBytes() / scheduler.StripeCount
	for _, sender := range fleet.Sites[0].Workers[:scheduler.StripeCount] {
		require.Less(t, float64(sender.Egress.ByteCount), 2.1*stripeBytes, sender.Member.Name)
	}
	for _, ownerOrContact := range fleet.Sites[1].Workers[:2*scheduler.StripeCount] {
		require.Less(t, float64(ownerOrContact.Egress.ByteCount), 1.1*stripeBytes, ownerOrContact.Member.Name)
	}
}

func TestOwnerStopsOfferingBlocksToFrozenSubscribers(t *testing.T) {
	t.Parallel()
	fleet := simulation.NewFleet([]simulation.SiteSize{{OriginCount: 1}, {WorkerCount: 32}}, restartModel, 1)
	capSites(fleet, floorBandwidth)
	workers := fleet.Sites[1].Workers
	fleet.StartRollout()
	fleet.RunFor(floor / 10)
	// Ranks 16 and 24 are 1 and 3 positions after rank 0 on the ring.
	workers[16].IsFrozen, workers[24].IsFrozen = true, true
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), healthyDuration)
	require.Less(t, float64(workers[0].Egress.ByteCount), 1.15*restartModel.GetTotalBytes()/scheduler.StripeCount)
}
