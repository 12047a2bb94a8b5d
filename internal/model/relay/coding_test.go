package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

const (
	codedBlockSize = 64 << 10
	encodedMetric  = "gulmora_codec_encoded_bytes_total"
	decodedMetric  = "gulmora_codec_decoded_bytes_total"
	rejectedMetric = "gulmora_relay_corrupt_blocks_total"
)

// runWithCodingFleet runs test with a fleet whose model is a fine-tune of its second base. The
// origin has all three versions.
func runWithCodingFleet(t *testing.T, test func(t *testing.T, fleet *testFleet, origin *testNode)) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		for seed := range uint64(2) {
			fleet.bases = append(fleet.bases, generateModel(t, synthetic.Options{Size: modelBytes, Seed: seed, Recipe: &synthetic.Recipe{}}, codedBlockSize))
		}
		fleet.model = generateModel(t, synthetic.Options{From: fleet.bases[1].directory, Seed: 2, Recipe: &synthetic.Recipe{Drift: 1e-3}}, codedBlockSize)
		fleet.storeBases(origin)[0].storeModel(fleet.model)
		test(t, fleet, origin)
	})
}

func (f *testFleet) storeBases(nodes ...*testNode) []*testNode {
	for _, n := range nodes {
		for _, base := range f.bases {
			n.storeModel(base)
		}
	}
	return nodes
}

func (f *testFleet) getWireShare(workers ...*testNode) (share float64) {
	for _, worker := range workers {
		share += float64(worker.service.GetProgress(f.model.manifest.Digest()).WireBytes) / modelBytes
	}
	return share
}

func TestFineTuneIsEncodedOnceAgainstTheBestBase(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCodingFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		first := fleet.storeBases(fleet.addWorkers("b", 1)...)
		fleet.startRollout()
		fleet.requireModel(first...)
		require.InDelta(t, 0.40, fleet.getWireShare(first...), 0.03)
		require.InEpsilon(t, modelBytes, origin.getMetric(encodedMetric), 0.05)

		origin.stop()
		late := fleet.storeBases(fleet.addWorkers("c", 4)...)
		fleet.startRollout()
		fleet.requireModel(late...)
		for _, worker := range append(late, first...) {
			require.Zero(t, worker.getMetric(encodedMetric))
			require.Less(t, worker.countReceivedBytes(), int64(modelBytes*6/10))
		}
	})
}

func TestSiteWithoutTheBaseGetsBlocksThatNeedNone(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCodingFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		first := fleet.storeBases(fleet.addWorkers("b", 1)...)
		fleet.startRollout()
		fleet.requireModel(first...)
		origin.stop()

		fleet.bases = nil
		remote := fleet.addWorkers("c", 1)[0]
		fleet.startRollout()
		fleet.requireModel(remote)
		require.InDelta(t, 0.67, fleet.getWireShare(remote), 0.03)
	})
}

func TestFaultsOfBasesAndCachesCostOnlyTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	corruptBase := func(fleet *testFleet, n *testNode) {
		require.NoError(t, faultdisk.CorruptVersion(n.node.Config.DataDir, fleet.bases[1].manifest.Digest(), 20))
	}
	for name, inject := range map[string]func(fleet *testFleet, origin, worker *testNode){
		"corrupt base on the origin": func(fleet *testFleet, origin, _ *testNode) { corruptBase(fleet, origin) },
		"corrupt base on a worker": func(fleet *testFleet, _, worker *testNode) {
			corruptBase(fleet, worker)
			fleet.requireModel(worker)
			base, _ := worker.store.Lookup(fleet.bases[1].manifest.Digest())
			require.Positive(fleet.t, base.GetStatus().CorruptBlockCount)
		},
		"deleted base on the origin": func(fleet *testFleet, origin, _ *testNode) {
			require.NoError(fleet.t, origin.store.Remove(fleet.bases[1].manifest.Digest()))
		},
		"deleted base on a worker": func(fleet *testFleet, _, worker *testNode) {
			require.NoError(fleet.t, worker.store.Remove(fleet.bases[1].manifest.Digest()))
		},
		"corrupt coded blocks": func(fleet *testFleet, origin, _ *testNode) {
			origin.disk.SetFaults(faultdisk.Faults{CorruptWrites: true})
			fleet.requireModel(fleet.nodes...)
			require.Positive(fleet.t, fleet.nodes[1].getMetric(rejectedMetric)+fleet.nodes[2].getMetric(rejectedMetric))
		},
		"restarted origin": func(_ *testFleet, origin, _ *testNode) { origin.restartService() },
		"restarted worker": func(_ *testFleet, _, worker *testNode) { worker.restartService() },
		"empty worker":     func(fleet *testFleet, _, _ *testNode) { fleet.addNode("empty", core.RoleWorker, "b") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithCodingFleet(t, func(_ *testing.T, fleet *testFleet, origin *testNode) {
				workers := fleet.storeBases(fleet.addWorkers("b", 2)...)
				fleet.bandwidthLimit = modelBytes / 6
				fleet.startRollout()
				fleet.waitForProgress(workers[0], func(progress relay.Progress) bool { return progress.VerifiedBytes > 0 })
				inject(fleet, origin, workers[0])
				fleet.bandwidthLimit = 0
				fleet.startRollout()
				fleet.requireModel(fleet.nodes...)
			})
		})
	}
}

func TestCodingScopeLimitsWhoDecodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for scope, expectedCopyCount := range map[relay.CodingScope]float64{relay.CodingOff: 0, relay.CodingBetweenSites: 1, relay.CodingEverywhere: 3} {
		t.Run(string(scope), func(t *testing.T) {
			runWithCodingFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
				workers := fleet.storeBases(fleet.addWorkers("b", 3)...)
				for _, worker := range workers {
					worker.coding = scope
					worker.restartService()
				}
				fleet.startRollout()
				fleet.requireModel(workers...)
				var copyCount float64
				for _, worker := range workers {
					copyCount += worker.getMetric(decodedMetric) / modelBytes
				}
				require.InDelta(t, expectedCopyCount, copyCount, 0.49*expectedCopyCount)
			})
		})
	}
}
