package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func hasQuarterOfModel(progress relay.Progress) bool { return progress.VerifiedBytes >= modelBytes/4 }

func hasNoSpace(progress relay.Progress) bool { return errors.Is(progress.Err, store.ErrNoSpace) }

func TestEveryWorkerAndOriginReceivesTheVersion(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet, _ *testNode) {
		fleet.addWorkers("a", 2)
		fleet.addWorkers("b", 10)
		fleet.addWorkers("c", 1)
		fleet.addNode("empty-origin", core.RoleOrigin, "d")
		fleet.startRollout()
		fleet.requireModel(fleet.nodes...)
	})
}

func TestConnectionsOpenBeforeARollout(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		worker := fleet.addWorkers("b", 1)[0]
		worker.service.SetDesiredState(relay.DesiredState{Members: []core.Member{origin.member, worker.member}})
		require.Eventually(t, func() bool { return origin.getMetric("gulmora_relay_connections") == 1 }, waitTimeout, pollInterval)
	})
}

func TestLargeBlocksAreStreamedInSegments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		fleet.model = generateModel(t, synthetic.Options{Size: 20_000_001, Seed: 2}, 1<<20)
		origin.storeModel(fleet.model)
		workers := fleet.addWorkers("b", 2)
		fleet.startRollout()
		fleet.requireModel(workers...)
	})
}

func TestUnchangedBlocksAreNotTransferred(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		worker := fleet.addWorkers("b", 1)[0]
		previous := fleet.model
		worker.storeModel(previous)
		fleet.model = generateModel(t, synthetic.Options{From: previous.directory, Seed: 2, ChangedFraction: 0.25, ChunkSize: 1 << 18}, 0)
		origin.storeModel(fleet.model)
		fleet.startRollout()
		fleet.requireModel(worker)
		require.InEpsilon(t, fleet.model.manifest.CountNewBytes(previous.manifest), worker.countReceivedBytes(), 0.05)
	})
}

func TestRestartedWorkerResumes(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		worker := fleet.addWorkers("b", 1)[0]
		fleet.bandwidthLimit = modelBytes / 4
		fleet.startRollout()
		fleet.waitForProgress(worker, hasQuarterOfModel)

		worker.restartService()
		fleet.bandwidthLimit = 0
		fleet.startRollout()
		fleet.requireModel(worker)
		require.Less(t, worker.countReceivedBytes(), int64(modelBytes*8/10))
	})
}

func TestBandwidthLimitIsNotExceeded(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		worker := fleet.addWorkers("b", 1)[0]
		fleet.bandwidthLimit = modelBytes / 2
		startTime := time.Now()
		fleet.startRollout()
		fleet.requireModel(worker)
		require.Greater(t, time.Since(startTime), 1700*time.Millisecond)
	})
}

// A frozen process accepts connections and never answers. Such peers hang the
// transfers of similar systems.
func TestFrozenAndDeadOwnersAreReplaced(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		senders, receivers := fleet.addWorkers("a", 3), fleet.addWorkers("b", 3)
		for _, frozen := range []*testNode{senders[0], receivers[0]} {
			frozen.stop()
			listener, err := frozen.node.Network.Listen(frozen.member.Address)
			require.NoError(t, err)
			defer listener.Close()
		}
		fleet.bandwidthLimit = modelBytes / 2
		fleet.startRollout()
		fleet.waitForProgress(receivers[2], hasQuarterOfModel)
		senders[1].stop()
		receivers[1].stop()
		fleet.requireModel(senders[2], receivers[2])
	})
}

func TestWorkersSeedAfterTheOriginIsLost(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet, origin *testNode) {
		early := fleet.addWorkers("b", 2)
		fleet.startRollout()
		fleet.requireModel(early...)

		origin.stop()
		late := fleet.addWorkers("c", 2)
		fleet.startRollout()
		fleet.requireModel(late...)
	})
}

// A transfer that stops at 99% must name what is missing, and finish once it exists.
func TestCorruptOriginBlockIsReportedAndRepaired(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		require.NoError(t, faultdisk.CorruptVersion(origin.node.Config.DataDir, fleet.model.manifest.Digest(), 1))
		worker := fleet.addWorkers("b", 1)[0]
		fleet.startRollout()
		for _, n := range []*testNode{worker, origin} {
			fleet.waitForProgress(n, func(progress relay.Progress) bool { return slices.Equal(progress.UnavailableChunks, []int{0}) })
		}
		require.Positive(t, worker.getMetric("gulmora_relay_corrupt_blocks_total"))

		fleet.addNode("second-origin", core.RoleOrigin, "a").storeModel(fleet.model)
		fleet.startRollout()
		fleet.requireModel(worker, origin)
	})
}

func TestCompleteVersionIsRepairedAfterCorruptionAndRemoval(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		worker, digest := fleet.addWorkers("b", 2)[1], fleet.model.manifest.Digest()
		fleet.startRollout()
		fleet.requireModel(worker)

		require.NoError(t, faultdisk.CorruptVersion(worker.node.Config.DataDir, digest, 5))
		stored, _ := worker.store.Lookup(digest)
		require.NoError(t, stored.Reverify(t.Context()))
		fleet.requireModel(worker)

		require.NoError(t, worker.store.Remove(digest))
		require.Eventually(t, func() bool { return len(worker.store.List()) == 1 }, waitTimeout, pollInterval)
		fleet.requireModel(worker)
	})
}

func TestFullDiskIsReportedAndDoesNotBlockTheSite(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet, _ *testNode) {
		workers := fleet.addWorkers("b", 3)
		workers[0].disk.SetFaults(faultdisk.Faults{Full: true})
		fleet.bandwidthLimit = 1
		fleet.startRollout()
		fleet.waitForProgress(workers[1], func(progress relay.Progress) bool { return progress.VerifiedBytes > 0 })
		workers[1].disk.SetFaults(faultdisk.Faults{Full: true})
		fleet.bandwidthLimit = 0
		fleet.startRollout()
		fleet.requireModel(workers[2])

		for _, worker := range workers[:2] {
			fleet.waitForProgress(worker, hasNoSpace)
			worker.disk.SetFaults(faultdisk.Faults{})
		}
		fleet.requireModel(workers...)
	})
}

func TestWorkerThatCorruptsItsWritesDoesNotBlockTheSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet, _ *testNode) {
		workers := fleet.addWorkers("b", 4)
		workers[0].disk.SetFaults(faultdisk.Faults{CorruptWrites: true})
		fleet.startRollout()
		fleet.requireModel(workers[1:]...)
	})
}

func TestConnectionRejectedAfterItsDialIsClosed(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		worker := fleet.addWorkers("b", 1)[0]
		require.NoError(t, worker.service.DialAndReject(t.Context(), origin.member))
		require.Eventually(t, func() bool { return origin.getMetric("gulmora_relay_connections") == 0 }, waitTimeout, pollInterval)
	})
}
