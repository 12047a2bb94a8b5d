package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func TestRunningMajorityRecoversAfterProcessRestart(t *testing.T) {
	for _, pair := range [][2]core.NodeName{{"a", "b"}, {"a", "c"}, {"b", "a"}, {"b", "c"}, {"c", "a"}, {"c", "b"}} {
		for _, isKilledFirst := range []bool{false, true} {
			restarted, killed := pair[0], pair[1]
			cluster := startTestCluster(t, "a", "b", "c")
			if isKilledFirst {
				cluster.killNodes(killed)
				cluster.waitUntilReady()
			}
			cluster.commitValue("x")
			restartedAt := cluster.now
			cluster.startProcesses(restarted)
			cluster.runFor(time.Second)
			cluster.killNodes(killed)
			cluster.requireValues("x")
			require.Less(t, cluster.now.Sub(restartedAt), 6*time.Second, "restarted %s, killed %s", restarted, killed)
		}
	}
}

func TestMajorityOfRestartedProcessesRecovers(t *testing.T) {
	cluster := startFiveNodes(t)
	cluster.commitValue("x")
	cluster.killNodes("a", "e")
	cluster.startProcesses("b", "c", "d")
	cluster.runFor(time.Second)
	cluster.startProcesses("b")
	cluster.requireValues("x")
}

func TestMarkerNeverVerifiesRestoredDisk(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	image := *cluster.disks["b"]
	cluster.partition("c")
	cluster.commitValue("x")
	cluster.killNodes("a")
	cluster.inFlight, cluster.disks["b"] = nil, &image
	cluster.partition()
	for range 2 {
		cluster.startProcesses("b")
		cluster.runFor(30 * time.Second)
		require.Equal(t, PhasePolling, cluster.getStatus("b").Phase)
	}
	cluster.startProcesses("a")
	cluster.requireValues("x")
}

func TestRestoredDiskIsNotVerifiedUntilItHasCaughtUp(t *testing.T) {
	cluster := startTestCluster(t, "a", "b", "c")
	image := *cluster.disks["b"]
	cluster.startProcesses("a") // The poll of b then persists a later term.
	cluster.waitUntilReady()
	cluster.isDropped = func(recipient core.NodeName, message Message) bool { return recipient == "b" && message.Raft != nil }
	cluster.disks["b"] = &image
	cluster.startProcesses("b")
	cluster.waitUntil(func() bool { return cluster.getStatus("b").Phase == PhaseVoting })
	require.NoError(t, cluster.replicas["b"].persistTerm(cluster.getStatus("b").Term+1))
	cluster.startProcesses("b")
	require.False(t, cluster.replicas["b"].isDiskVerified)
}

// interruptedStorage fails each write, before or after it becomes durable.
type interruptedStorage struct {
	Storage
	isDurable bool
}

func (s interruptedStorage) Save(update Update) error {
	if s.isDurable {
		return errors.Join(s.Storage.Save(update), os.ErrClosed)
	}
	return os.ErrClosed
}

func TestCrashDuringWriteKeepsDiskVerified(t *testing.T) {
	for _, isDurable := range []bool{false, true} {
		cluster := startTestCluster(t, "a", "b", "c")
		crashing := cluster.replicas["b"]
		crashing.options.Storage = interruptedStorage{cluster.disks["b"], isDurable}
		require.ErrorIs(t, crashing.persistTerm(100), os.ErrClosed)
		cluster.startProcesses("b")
		require.True(t, cluster.replicas["b"].isDiskVerified)
	}
}

func TestMarkerFileOutlivesItsProcessButNotItsDataDirectory(t *testing.T) {
	memoryDirectory, err := os.MkdirTemp(sharedMemoryDirectory, "gulmora-test-")
	if err != nil {
		t.Skipf("no shared memory directory: %v", err)
	}
	defer os.RemoveAll(memoryDirectory)
	loadAndSave := func(dataDirectory string, marker Marker) Marker {
		file, err := openMarkerFile(memoryDirectory, dataDirectory)
		require.NoError(t, err)
		defer file.Close()
		loaded := file.LoadMarker()
		require.NoError(t, file.SaveMarker(marker))
		return loaded
	}
	first, second := t.TempDir(), t.TempDir()
	require.Zero(t, loadAndSave(first, Marker{1, 2}))
	require.Zero(t, loadAndSave(second, Marker{3, 4}))
	require.Equal(t, Marker{1, 2}, loadAndSave(first, Marker{2, 2}))

	require.NoError(t, os.Remove(second))
	loadAndSave(first, Marker{})
	paths, err := filepath.Glob(filepath.Join(memoryDirectory, "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)

	require.NoError(t, os.Chmod(filepath.Dir(paths[0]), 0o777))
	_, err = openMarkerFile(memoryDirectory, first)
	require.ErrorContains(t, err, "mode 0700")
}
