package rolloutpush_test

import (
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/push"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/model/synthetic"
	"github.com/gulmora/gulmora/internal/node"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// storageNodes are those of startUnevenFleet that store versions.
var storageNodes = []core.NodeName{"origin1", "origin2", "worker"}

// prepareFineTune activates a base, and makes the fleet's request a fine-tune of it, which the origins log as coded blocks.
func (f *fleet) prepareFineTune() *manifest.Manifest {
	base := generateModel(f.t, synthetic.Options{Size: modelSize, Recipe: &synthetic.Recipe{}})
	f.request = push.Request{Name: "v1", Directory: base}
	f.requireCommit(f.startPush())
	time.Sleep(10 * time.Second) // A base must be written whole.
	f.initialEpoch = f.waitForEnd().GetEpoch()
	f.request = push.Request{Name: "v2", BaseDirectory: base, Directory: generateModel(f.t, synthetic.Options{From: base, Seed: 1, Recipe: &synthetic.Recipe{Drift: 1e-3}})}
	target, err := manifest.Build(f.t.Context(), f.request.Directory, manifest.Options{})
	require.NoError(f.t, err)
	return target
}

// losePower restarts nodes with only what they had fsynced.
func (f *fleet) losePower(names ...core.NodeName) {
	f.cutPower(names...)
	f.restartNodes(names...)
}

func (f *fleet) cutPower(names ...core.NodeName) {
	for _, name := range names {
		f.disks[name].cutPower()
	}
	for _, name := range names {
		f.stops[name]()
		f.nodes[name].Close()
		f.disks[name].destroyUnsyncedWrites(f.t)
	}
}

func (f *fleet) restartNodes(names ...core.NodeName) {
	for _, name := range names {
		restarted, err := node.New(f.nodes[name].Config, f.nodes[name].Identity.Role, io.Discard)
		require.NoError(f.t, err)
		f.t.Cleanup(restarted.Close)
		f.startNode(restarted)
	}
}

// replaceDisk restarts a node with an empty data directory.
func (f *fleet) replaceDisk(name core.NodeName) {
	f.cutPower(name)
	require.NoError(f.t, os.RemoveAll(f.nodes[name].Config.DataDir))
	f.restartNodes(name)
}

func (f *fleet) listLogSegments(name core.NodeName) []string {
	paths, err := filepath.Glob(filepath.Join(f.nodes[name].Config.DataDir, "versions", "*", "coded-*", "*"))
	require.NoError(f.t, err)
	return paths
}

// corruptLog changes the last record of each segment of an origin's coded log.
func (f *fleet) corruptLog(name core.NodeName) {
	require.Eventually(f.t, func() (isCorrupted bool) {
		for _, path := range f.listLogSegments(name) {
			if info, err := os.Stat(path); err == nil && info.Size() > 100 {
				isCorrupted = overwriteBytes(path, info.Size()-50) == nil || isCorrupted
			}
		}
		return isCorrupted
	}, waitTimeout, pollInterval)
}

func overwriteBytes(path string, offset int64) error {
	return disk.UseFile(disk.System{}, path, os.O_RDWR, func(file disk.File) error {
		_, err := file.WriteAt([]byte("corrupt"), offset)
		return err
	})
}

// modifyDiskFile writes to the worker's last file on the disk, as another program would.
func (f *fleet) modifyDiskFile(target *manifest.Manifest) {
	require.Eventually(f.t, func() bool {
		_, directory, err := store.InspectVersion(f.nodes["worker"].Config.DataDir, target.Digest())
		return err == nil && overwriteBytes(filepath.Join(directory, target.Files()[len(target.Files())-1].Path), 0) == nil
	}, waitTimeout, pollInterval)
}

func (f *fleet) fillDisk(name core.NodeName) {
	f.disks[name].SetFaults(faultdisk.Faults{Full: true})
	time.Sleep(10 * time.Second)
	f.disks[name].SetFaults(faultdisk.Faults{})
}

// corruptPage changes the first bytes of the worker's copy in memory, and waits until the worker has given that up.
func (f *fleet) corruptPage(target *manifest.Manifest) {
	var directory string
	isInMemory := func() (found bool) {
		directory, found = store.FindMemoryDirectory(f.nodes["worker"].Config.DataDir, target.Digest())
		return found
	}
	require.Eventually(f.t, isInMemory, waitTimeout, pollInterval)
	path := filepath.Join(directory, target.Files()[len(target.Files())-1].Path)
	require.NoError(f.t, os.Chmod(path, 0o600))
	require.NoError(f.t, overwriteBytes(path, 0))
	require.Eventually(f.t, func() bool { return !isInMemory() }, waitTimeout, pollInterval)
}

// hasFiles reports whether a node's disk has the files of target.
func (f *fleet) hasFiles(name core.NodeName, target *manifest.Manifest) bool {
	_, directory, err := store.InspectVersion(f.nodes[name].Config.DataDir, target.Digest())
	return err == nil && f.hasContent(directory, target)
}

func (f *fleet) hasContent(directory string, target *manifest.Manifest) bool {
	stored, err := manifest.Build(f.t.Context(), directory, manifest.Options{})
	return err == nil && stored.Digest() == target.Digest()
}

func (f *fleet) requireServedAndStored(target *manifest.Manifest) {
	f.t.Helper()
	for _, name := range storageNodes {
		require.Eventually(f.t, func() bool { return f.hasFiles(name, target) }, waitTimeout, 5*time.Second, "files of %s", name)
	}
	require.Eventually(f.t, func() bool { return f.nodes["worker"].CheckReadiness() == nil }, waitTimeout, time.Second)
	if directory, isInMemory := store.FindMemoryDirectory(f.nodes["worker"].Config.DataDir, target.Digest()); isInMemory {
		require.True(f.t, f.hasContent(directory, target), "the worker's copy in memory")
	}
}

var storageFaults = map[string]func(*fleet, *manifest.Manifest){
	"power loss everywhere":  func(f *fleet, _ *manifest.Manifest) { f.losePower(storageNodes...) },
	"power loss in one site": func(f *fleet, _ *manifest.Manifest) { f.losePower("origin1", "worker", "router") },
	"full disk of an origin": func(f *fleet, _ *manifest.Manifest) { f.fillDisk("origin1") },
	"full disk of a worker":  func(f *fleet, _ *manifest.Manifest) { f.fillDisk("worker") },
	"exhausted memory":       func(f *fleet, _ *manifest.Manifest) { f.disks["worker"].SetFaults(faultdisk.Faults{FullMemory: true}) },
	"corrupt page":           (*fleet).corruptPage,
	"modified file":          (*fleet).modifyDiskFile,
	"corrupt log":            func(f *fleet, _ *manifest.Manifest) { f.corruptLog("origin2") },
	"lost near origin":       func(f *fleet, _ *manifest.Manifest) { f.replaceDisk("origin1") },
	"lost far origin":        func(f *fleet, _ *manifest.Manifest) { f.replaceDisk("origin2") },
}

func TestCodedReleaseSurvivesAStorageFaultAtEachStage(t *testing.T) {
	slowtest.SkipIfShort(t)
	for faultName, injectFault := range storageFaults {
		for stageName, isReached := range stages {
			t.Run(faultName+"/"+stageName, func(t *testing.T) {
				nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
					f := startUnevenFleet(t, nodes, false)
					target := f.prepareFineTune()
					running := f.startPush()
					f.waitForStatus("the push is "+stageName, func(status *controlv1.Status) bool {
						return status.GetRollout().GetUpload() != nil && isReached(status.GetSites()[0])
					})
					injectFault(f, target)
					f.requireCommit(running)
					f.requireServedAndStored(target)
				})
			})
		}
	}
}

// After the commit, the origins have only their coded logs, and the worker only its memory.
func TestCodedReleaseSurvivesAStorageFaultAfterTheCommitAndBeforeTheWriteBack(t *testing.T) {
	slowtest.SkipIfShort(t)
	faults := maps.Clone(storageFaults)
	delete(faults, "exhausted memory") // A verified copy allocates no more.
	faults["power loss everywhere and a lost origin"] = func(f *fleet, _ *manifest.Manifest) {
		f.cutPower("origin2", "worker")
		f.replaceDisk("origin1")
		f.restartNodes("origin2", "worker")
	}
	for faultName, injectFault := range faults {
		t.Run(faultName, func(t *testing.T) {
			nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
				f := startUnevenFleet(t, nodes, false)
				target := f.prepareFineTune()
				for _, name := range storageNodes {
					f.disks[name].SetFaults(faultdisk.Faults{WriteBackBytesPerSecond: modelSize / 30})
				}
				f.disks["worker"].SetFaults(faultdisk.Faults{WriteBackBytesPerSecond: modelSize / 90})
				f.requireCommit(f.startPush())
				for _, name := range storageNodes[:2] {
					require.NotEmpty(t, f.listLogSegments(name), "the write-back of %s must be unfinished", name)
				}
				require.True(t, f.disks["worker"].hasUnsyncedWrites(), "the write-back of the worker must be unfinished")
				injectFault(f, target)
				f.requireServedAndStored(target)
			})
		})
	}
}
