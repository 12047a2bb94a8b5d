package worker

import (
	"bytes"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestKernelLocksTheTargetAndThePreviousVersionWhereTheyFit(t *testing.T) {
	runWithFixture(t, func(config *Config) { enableSwaps(config); config.HostMemoryLimit = new(units.Bytes(3 * versionSize)) }, func(t *testing.T, f *fixture) {
		previous := f.startSwappableVersion()
		current, target := f.activateVersion(f.pushConfirmedVersion("v2")), f.pushVersion("v3")
		f.stageVersion(target)
		for _, version := range []*controlv1.Version{previous, current, target} {
			require.True(t, f.isLocked(version), "version %s is not locked", version.GetName())
		}
	})
}

func (f *fixture) isLocked(version *controlv1.Version) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(f.test, err)
	match := regexp.MustCompile(regexp.QuoteMeta(f.getWeightsPath(version)) + `\n(?s:.*?)VmFlags:(.*)`).FindSubmatch(mappings)
	return match != nil && bytes.Contains(match[1], []byte(" lo "))
}

func TestEngineThatCannotSwapHasItsFilesLockedOnlyWhileItStarts(t *testing.T) {
	for name, fitsInMemory := range map[string]bool{"fits": true, "does not fit": false} {
		configure := func(config *Config) {
			limitToOneVersion(config)
			config.Engine.Fake.LoadDelay, config.HostMemoryLimit = loadDelay, new(units.Bytes(versionSize/2))
			if fitsInMemory {
				config.HostMemoryLimit = new(units.Bytes(2 * versionSize))
			}
		}
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, configure, func(t *testing.T, f *fixture) {
				current := f.activateVersion(f.pushVersion("v1"))
				f.waitUntil(func() bool { return f.isReportedAsStored(current) })
				f.stopWorker()
				f.startWorker()
				f.sendDesiredState()
				f.waitForState(current, stateLoading)
				time.Sleep(2 * preparationPollInterval)
				require.Equal(t, fitsInMemory, f.isLocked(current))

				f.waitForState(current, stateReady)
				time.Sleep(2 * preparationPollInterval)
				require.False(t, f.isLocked(current))
			})
		})
	}
}
