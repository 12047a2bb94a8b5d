package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func (f *fixture) waitForReferenceLoad(version *controlv1.Version) {
	f.test.Helper()
	f.waitUntil(func() bool { return len(f.listLoads(version, controlv1.LoadKind_LOAD_KIND_REFERENCE)) > 0 })
	require.Equal(f.test, workerv1.ErrorCode_ERROR_CODE_NOT_LOADED, f.runRequest(version, 1).getErrorCode())
}

// commitOnReference makes version current, and returns once the reference has loaded it.
func (f *fixture) commitOnReference(version *controlv1.Version) *controlv1.Version {
	f.desired.Previous, f.desired.Current, f.desired.Epoch = f.desired.Current, version, f.desired.Epoch+1
	f.setTarget(nil)
	f.waitForReferenceLoad(version)
	return version
}

func TestReturnOfAReferenceWorkerToService(t *testing.T) {
	commitTwoReleases := func(f *fixture) {
		f.commitOnReference(f.pushConfirmedVersion("v2"))
		f.commitOnReference(f.pushConfirmedVersion("v3"))
	}
	for name, test := range map[string]struct {
		hostVersionCount int
		changeFleet      func(*fixture)
		expectedDelay    time.Duration
	}{
		"same version":    {2, func(*fixture) {}, wakeDelay},
		"retired version": {2, commitTwoReleases, wakeDelay + swapDelay},
		"no host memory":  {1, func(*fixture) {}, loadDelay},
		"ban":             {2, func(f *fixture) { f.desired.ReferenceTable[0].BanReason = "the ban's reason" }, wakeDelay},
		"ban after a release": {2, func(f *fixture) {
			f.commitOnReference(f.pushConfirmedVersion("v2"))
			f.desired.ReferenceTable[0].BanReason = "the ban's reason"
		}, loadDelay},
		"another profile": {2, func(f *fixture) {
			f.commitOnReference(f.pushFiles("v2", enginetest.Files{"weights": make([]byte, versionSize), "tokenizer.json": []byte("{}")}))
		}, loadDelay},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(config *Config) { enableSwaps(config); limitSleepersTo(test.hostVersionCount)(config) }, func(t *testing.T, f *fixture) {
				v1 := f.startSwappableVersion()
				f.setReferenceRole(true)
				f.waitForReferenceLoad(v1)
				test.changeFleet(f)
				f.setReferenceRole(false)
				f.requireReadyAfter(f.desired.Current, time.Now(), test.expectedDelay)
				require.EqualValues(t, 4, f.runRequest(f.desired.Current, 4).tokenCount.Load())
			})
		})
	}
}

func TestStandbyThatFailsToWakeIsReplacedByAStart(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); enableSleep(config) }, func(t *testing.T, f *fixture) {
		v1 := f.activateVersion(f.pushDefectiveVersion("v1", fake.DefectCorruptWake))
		f.addScope(v1)
		f.setReferenceRole(true)
		v2 := f.commitOnReference(f.pushConfirmedVersion("v2"))
		f.setReferenceRole(false)
		f.requireReadyAfter(v2, time.Now(), wakeDelay+loadDelay)
		require.False(t, f.isSwapped(v2))
	})
}

func TestStandbyReleasesTheFilesOfARemovedVersion(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); enableSleep(config) }, func(t *testing.T, f *fixture) {
		v1 := f.startSwappableVersion()
		f.setReferenceRole(true)
		f.commitOnReference(f.pushConfirmedVersion("v2"))
		f.commitOnReference(f.pushConfirmedVersion("v3"))
		require.True(t, f.isOnDisk(v1))
		f.desired.Registry.LogIndex++
		f.desired.Registry.Versions, f.desired.Registry.RemovedVersions = nil, []*controlv1.RemovedVersion{{Version: v1}}
		f.sendDesiredState()
		f.waitUntil(func() bool { return !f.isOnDisk(v1) })
	})
}
