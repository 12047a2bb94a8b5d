package relay_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/relay"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/net/memnet"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func (n *testNode) getFilePath(model testModel, fileIndex int) string {
	stored, _ := n.store.Lookup(model.manifest.Digest())
	return filepath.Join(stored.Directory(), model.manifest.Files()[fileIndex].Path)
}

// deriveModel returns a model with the files of base, and a small one that has content.
func deriveModel(t *testing.T, base testModel, content string) testModel {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(base.directory)))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.txt"), []byte(content), 0o600))
	built, err := manifest.Build(t.Context(), directory, manifest.Options{BlockSize: int64(base.manifest.BlockSize()), ChunkSize: 1 << 20})
	require.NoError(t, err)
	return testModel{directory: directory, manifest: built}
}

func TestOwnerThatReachesOnlyAnEmptyOriginIsReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(_ *testing.T, fleet *testFleet, origin *testNode) {
		workers := fleet.addWorkers("b", 8)
		for _, isolated := range []*testNode{workers[0], fleet.addNode("empty", core.RoleOrigin, "c")} {
			fleet.factory.Network.Block(nodetest.GetHost(isolated.node), nodetest.GetHost(origin.node))
			fleet.factory.Network.Block(nodetest.GetHost(origin.node), nodetest.GetHost(isolated.node))
		}
		fleet.startRollout()
		fleet.requireModel(workers...)
	})
}

func TestOwnerWithoutWideAreaLinkIsReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, rank := range map[string]int{"owner of the manifest": 0, "other owner": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
				// This version has too few blocks for another owner to help.
				fleet.model = generateModel(t, synthetic.Options{Size: 4 * codedBlockSize, Seed: 2}, codedBlockSize)
				origin.storeModel(fleet.model)
				workers := fleet.addWorkers("b", 8)
				isolated, remote := nodetest.GetHost(workers[rank].node), nodetest.GetHost(origin.node)
				fleet.factory.Network.Block(isolated, remote)
				fleet.factory.Network.Block(remote, isolated)
				fleet.startRollout()
				fleet.requireModel(workers...)
			})
		})
	}
}

func TestBlockRestoredBetweenPollsIsAnnouncedAgain(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		fleet.model = deriveModel(t, fleet.model, "content")
		origin.storeModel(fleet.model)
		stored, _ := origin.store.Lookup(fleet.model.manifest.Digest())
		require.NoError(t, stored.WaitComplete(t.Context()))
		require.NoError(t, os.Truncate(origin.getFilePath(fleet.model, 0), 0))
		fleet.factory.Network.SetLink("a", "a", memnet.Link{Latency: 7 * time.Millisecond})
		worker := fleet.addWorkers("a", 1)[0]
		fleet.startRollout()
		require.Eventually(t, func() bool { return !stored.HasBlock(0) }, waitTimeout, time.Millisecond)
		require.NoError(t, stored.WriteBlock(0, []byte("content")))
		fleet.requireModel(worker)
	})
}

func TestUnreadableBaseFileIsRepaired(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithCodingFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		worker, base := fleet.storeBases(fleet.addWorkers("b", 1)...)[0], fleet.bases[1]
		stored, _ := worker.store.Lookup(base.manifest.Digest())
		require.NoError(t, stored.WaitComplete(t.Context()))
		require.NoError(t, stored.Reverify(t.Context()))
		_, err := stored.PrepareLoad(t.Context()) // This closes the cached descriptors.
		require.NoError(t, err)
		fileIndex := slices.IndexFunc(base.manifest.Files(), func(file manifest.File) bool { return file.Size > codedBlockSize })
		path := worker.getFilePath(base, fileIndex)
		require.NoError(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
		fleet.factory.Network.SetLink("a", "b", memnet.Link{Latency: 100 * time.Millisecond})
		fleet.startRollout()
		fleet.requireModel(worker)
		require.Less(t, worker.countReceivedBytes(), int64(3*modelBytes))
	})
}

func TestEmptyOriginSharesFilesAfterACutLink(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		for _, content := range []string{"first", "second", "third"} {
			fleet.bases = append(fleet.bases, deriveModel(t, fleet.model, content))
		}
		fleet.storeBases(origin)
		empty := fleet.addNode("empty", core.RoleOrigin, "b")
		fleet.bandwidthLimit = modelBytes / 4
		fleet.startRollout()
		fleet.waitForProgress(empty, func(progress relay.Progress) bool { return progress.VerifiedBytes > modelBytes/4 })
		fleet.factory.Network.Partition(nodetest.GetHost(empty.node))
		time.Sleep(time.Minute)
		fleet.factory.Network.Heal()
		for _, fleet.model = range slices.Concat([]testModel{fleet.model}, fleet.bases) {
			fleet.requireModel(empty)
		}
		require.Less(t, empty.store.GetUsedBytes(), int64(2*modelBytes))
	})
}

func TestOriginFetchesFromAWorkerWhileAMoreUrgentVersionIsUnavailable(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		available := generateModel(t, synthetic.Options{Size: modelBytes, Seed: 2}, 0)
		fleet.model, fleet.bases = generateModel(t, synthetic.Options{Size: modelBytes, Seed: 3}, 0), []testModel{available}
		fleet.addWorkers("b", 8)[5].storeModel(available)
		fleet.startRollout()
		fleet.model = available
		fleet.requireModel(origin)
	})
}

func TestEmptyOriginSharesFilesAgain(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, origin *testNode) {
		for _, content := range []string{"first", "second", "third"} {
			fleet.bases = append(fleet.bases, deriveModel(t, fleet.model, content))
		}
		fleet.storeBases(origin)
		empty := fleet.addNode("empty", core.RoleOrigin, "a")
		fleet.bandwidthLimit = modelBytes
		fleet.startRollout()
		for _, fleet.model = range slices.Concat([]testModel{fleet.model}, fleet.bases) {
			fleet.requireModel(empty)
		}
		require.Less(t, empty.store.GetUsedBytes(), int64(2*modelBytes))
	})
}

func TestMostUrgentVersionGetsItsSpaceFirst(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		// Only the less urgent version is in the worker's site, so its manifest arrives first.
		fleet.bases = []testModel{generateModel(t, synthetic.Options{Size: modelBytes, Seed: 2}, 0)}
		fleet.storeBases(fleet.addNode("near-origin", core.RoleOrigin, "b"))
		fleet.factory.Network.SetLink("a", "b", memnet.Link{Latency: 100 * time.Millisecond})
		worker := fleet.addWorkers("b", 1)[0]
		worker.quotaBytes = modelBytes * 3 / 2
		worker.restartService()
		fleet.startRollout()
		fleet.requireModel(worker)
	})
}

func TestUnavailableVersionDoesNotBlockLessUrgentOnes(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet, _ *testNode) {
		available := fleet.model
		fleet.model, fleet.bases = generateModel(t, synthetic.Options{Size: modelBytes, Seed: 2}, 0), []testModel{available}
		worker := fleet.addWorkers("b", 1)[0]
		fleet.startRollout()
		fleet.model = available
		fleet.requireModel(worker)
	})
}
