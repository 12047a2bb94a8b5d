package engines

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

// The mock exits if a request or a probe reaches it while it sleeps.
func TestSleeperWakesForARollbackAndEndsWithItsWorker(t *testing.T) {
	deviceDirectory := t.TempDir()
	require.NoError(t, mockserver.WriteNVIDIASMI(deviceDirectory))
	t.Setenv("PATH", deviceDirectory+string(os.PathListSeparator)+os.Getenv("PATH"))
	server := enginetest.GetMockServer("--device-directory="+deviceDirectory, "--enable-memory-saver", "--enable-weights-cpu-backup")
	lab := startFleet(t, fleetOptions{server: server, sites: newSites(1), workerSettings: yamlfile.Settings{}.With("engine.health.stall_timeout", "1s")})
	worker := lab.File.NodesWithRole(core.RoleWorker)[0]
	rollOut := func(expectedToken string, arguments ...string) {
		lab.Run(t, slices.Concat([]string{"rollout"}, arguments, []string{"--accept-shedding"})...)
		lab.waitUntilCurrent(t)
		lab.requireToken(t, expectedToken)
	}

	rollOut(" m2w0", "start", "v2")
	rollOut(" m1w0", "undo")
	rollOut(" m2w0", "start", "v2", "--force")
	starts := lab.listEngineStarts(t, worker.Name)
	require.Len(t, starts, 2)
	require.EqualValues(t, 2, labtest.ReadMetric(t, worker, `gulmora_worker_loads_total{method="wake"}`))

	sleeper, awake := findProcess(t, starts[0].ProcessID), findProcess(t, starts[1].ProcessID)
	lab.Run(t, "lab", "fault", "kill", string(worker.Name))
	lab.Run(t, "lab", "fault", "start", string(worker.Name))
	lab.waitForEngineStarts(t, 3)
	requireExited(t, sleeper, awake)

	lab.waitUntilCurrent(t)
	rollOut(" m1w0", "undo")
	require.NoError(t, findProcess(t, lab.listEngineStarts(t, worker.Name)[2].ProcessID).Signal(syscall.SIGKILL))
	waitUntil(t, func() error {
		if value := labtest.ReadMetric(t, worker, "gulmora_worker_sleep_failed"); value != 1 {
			return fmt.Errorf("gulmora_worker_sleep_failed is %v, expected 1", value)
		}
		return nil
	})
	lab.requireToken(t, " m1w0")
	rollOut(" m2w0", "start", "v2", "--force")
	require.Zero(t, labtest.ReadMetric(t, worker, "gulmora_worker_sleeping_engines"))
}
