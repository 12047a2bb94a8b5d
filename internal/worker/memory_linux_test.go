package worker

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/store"
)

// restartOnFaultyDisk must precede the first version.
func (f *fixture) restartOnFaultyDisk() *faultdisk.Disk {
	faulty := faultdisk.New()
	f.stopWorker()
	f.dependencies.FS = faulty
	f.startWorker()
	return faulty
}

func (f *fixture) isInMemory(version *controlv1.Version) bool {
	_, found := store.FindMemoryDirectory(f.workerNode.Config.DataDir, controlapi.GetDigest(version))
	return found
}

func (f *fixture) isReportedAsStored(version *controlv1.Version) bool {
	return slices.ContainsFunc(f.status.Load().GetReport().GetStoredDigests(), func(digest []byte) bool { return bytes.Equal(digest, version.GetDigest()) })
}

func TestWorkerSwapsBeforeItsWriteBack(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		const writeBackTime = 20 * time.Second
		faulty := f.restartOnFaultyDisk()
		f.startSwappableVersion()
		faulty.SetFaults(faultdisk.Faults{WriteBackBytesPerSecond: versionSize / int64(writeBackTime.Seconds())})
		target, startTime := f.pushConfirmedVersion("v2"), time.Now()
		require.Empty(t, f.stageVersion(target).GetHostMemoryProblem())
		require.Less(t, time.Since(startTime), time.Second)
		f.requireLoadTime(target, swapDelay)
		require.False(t, f.isReportedAsStored(target), "a copy in memory must not count as durable")

		f.waitUntil(func() bool { return f.isReportedAsStored(target) })
		require.GreaterOrEqual(t, time.Since(startTime), writeBackTime)
	})
}

func TestWorkerWithoutFreeMemorySwapsFromItsDisk(t *testing.T) {
	runWithFixture(t, enableSwaps, func(t *testing.T, f *fixture) {
		f.restartOnFaultyDisk().SetFaults(faultdisk.Faults{FullMemory: true})
		f.startSwappableVersion()
		target := f.pushConfirmedVersion("v2")
		f.stageVersion(target)
		require.False(t, f.isInMemory(target))
		require.True(t, f.isReportedAsStored(target))
		f.requireLoadTime(target, swapDelay)
	})
}

func TestTargetTakesTheMemoryOfTheServingVersion(t *testing.T) {
	configure := func(config *Config) {
		enableSwaps(config)
		config.HostMemoryLimit = new(units.Bytes(versionSize * 3 / 2))
	}
	runWithFixture(t, configure, func(t *testing.T, f *fixture) {
		current := f.startSwappableVersion()
		require.True(t, f.isInMemory(current))
		target := f.pushConfirmedVersion("v2")
		f.stageVersion(target)
		require.True(t, f.isInMemory(target))
		require.False(t, f.isInMemory(current))
		require.Equal(t, stateReady, f.getVersionReport(current).GetState())
	})
}

func TestEngineThatCannotSwapKeepsNoCopyInMemory(t *testing.T) {
	runWithFixture(t, limitToOneVersion, func(_ *testing.T, f *fixture) {
		current := f.activateVersion(f.pushVersion("v1"))
		f.waitUntil(func() bool { return f.isReportedAsStored(current) && !f.isInMemory(current) })
	})
}
