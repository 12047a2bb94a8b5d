package origin

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/synthetic"
)

func TestOriginRepairsItsDiskAfterRestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, diskState := range []string{"empty", "old", "corrupt"} {
		t.Run(diskState, func(t *testing.T) {
			runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
				origin, backup := f.origins[0], t.TempDir()
				dataDirectory := origin.node.Config.DataDir
				first := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{Seed: 1}))
				require.NoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
				second := f.publishVersion(t, newRequest(t, "v2", synthetic.Options{Seed: 2}))
				origin.stop()
				if diskState == "corrupt" {
					require.NoError(t, faultdisk.CorruptVersion(dataDirectory, second, 5))
				} else {
					require.NoError(t, os.RemoveAll(dataDirectory))
				}
				if diskState == "old" {
					require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backup)))
				}
				require.False(t, origin.hasCopy(second))

				origin.restart(t)
				origin.waitForReadiness(t, "<nil>")
				require.True(t, origin.hasCopy(first) && origin.hasCopy(second))
			})
		})
	}
}

func TestScrubRepairsRunningOrigin(t *testing.T) {
	slowtest.SkipIfShort(t)
	config := DefaultConfig()
	config.ScrubInterval = 100 * time.Millisecond
	runWithFleet(t, 2, config, func(t *testing.T, f *testFleet) {
		digest := f.publishVersion(t, newRequest(t, "v1", synthetic.Options{}))
		require.NoError(t, faultdisk.CorruptVersion(f.origins[0].node.Config.DataDir, digest, 3))
		f.origins[0].waitForCopy(t, digest, true)
	})
}

func TestRepeatedPushRepairsBlockThatEveryOriginLost(t *testing.T) {
	runWithFleet(t, 2, DefaultConfig(), func(t *testing.T, f *testFleet) {
		request := newRequest(t, "v1", synthetic.Options{})
		digest := f.publishVersion(t, request)
		for _, origin := range f.origins {
			require.NoError(t, faultdisk.CorruptVersion(origin.node.Config.DataDir, digest, 2))
		}
		f.origins[0].stop()
		f.origins[0].restart(t)
		f.origins[0].waitForReadiness(t, `no reachable node has chunks \[0 4\]`)

		f.publishVersion(t, request)
		require.True(t, f.origins[0].hasCopy(digest) && f.origins[1].hasCopy(digest))
	})
}

func TestOriginWithAHungDiskIsNotReady(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, 1, DefaultConfig(), func(t *testing.T, f *testFleet) {
		origin := f.origins[0]
		f.publishVersion(t, newRequest(t, "v1", synthetic.Options{Seed: 1}))
		origin.waitForReadiness(t, "<nil>")
		origin.disk.SetFaults(faultdisk.Faults{Full: true})
		time.Sleep(30 * time.Second)
		require.NoError(t, origin.node.CheckReadiness(), "a full disk keeps its copies")
		origin.disk.SetFaults(faultdisk.Faults{WriteDelay: 30 * time.Second})
		origin.waitForReadiness(t, "the data directory accepts no writes: .* has taken over 10s")
		origin.disk.SetFaults(faultdisk.Faults{})
		origin.waitForReadiness(t, "<nil>")
	})
}
