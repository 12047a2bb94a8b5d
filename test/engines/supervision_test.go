package engines

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestOnlyAFaultyEngineIsRestarted(t *testing.T) {
	t.Parallel()
	lab := startFleet(t, fleetOptions{
		server: enginetest.GetMockServer("--sglang-health"), sites: newSites(3),
		workerSettings: yamlfile.Settings{}.With("engine.health.stall_timeout", "1s").With("engine.health.hang_timeout", "6s"),
	})
	t.Run("bad requests and a long prefill", func(t *testing.T) {
		waitForResponses := startLoad(t, slices.Repeat(lab.clients, 3))
		for range 20 {
			_, err := sendChat(t, lab.clients[0], "status=500")
			require.Error(t, err)
		}
		_, err := sendChat(t, lab.clients[0], "prefill=2s")
		require.NoError(t, err)
		waitForResponses(1)
		require.Equal(t, 3, lab.countEngineStarts(t))
	})
	t.Run("a hang and errors", func(t *testing.T) {
		// The mock cannot resume a stream, so only unstreamed requests can all succeed.
		for index := range 6 {
			nodetest.Start(t, func(context.Context) error {
				for count := 0; ; count++ {
					if _, err := sendChat(t, lab.clients[0], fmt.Sprint(index, count)); t.Context().Err() != nil {
						return nil
					} else if err != nil {
						return err
					}
				}
			})
		}
		for index, prompt := range []string{"fault=hang status=400", "fault=error status=400"} {
			_, err := sendChat(t, lab.clients[0], prompt)
			require.ErrorContains(t, err, "400")
			lab.waitForEngineStarts(t, 4+index)
		}
		require.Equal(t, 5, lab.countEngineStarts(t))
	})
}

func TestRestartedWorkerLoadsTheCurrentVersionFirstAndAlone(t *testing.T) {
	t.Parallel()
	const worker, loadDelay = "site1-worker1", 5 * time.Second
	lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer("--load-delay", loadDelay.String()), residentVersionLimit: 2, sites: newSites(1)})
	lab.Run(t, "rollout", "start", "v2")
	var killedEngines []*os.Process
	for _, start := range lab.listEngineStarts(t, worker) {
		killedEngines = append(killedEngines, findProcess(t, start.ProcessID))
	}
	require.Len(t, killedEngines, 2)
	lab.Run(t, "lab", "fault", "kill", worker)
	lab.Run(t, "lab", "fault", "start", worker)
	lab.waitForEngineStarts(t, 4)
	starts := lab.listEngineStarts(t, worker)
	requireExited(t, killedEngines...)
	require.Equal(t, starts[1].Digest, starts[2].Digest)
	// An engine's start is logged after its load delay has begun, so only the worker's start is a lower bound.
	var workerStart struct{ Time time.Time }
	require.NoError(t, json.Unmarshal(lab.listLogLines(t, worker, `gate record".*"event":"started`)[1], &workerStart))
	require.Greater(t, starts[3].Time.Sub(workerStart.Time), loadDelay)
	require.Greater(t, starts[3].Time.Sub(starts[2].Time), loadDelay/2)

	lastEngine := findProcess(t, starts[3].ProcessID)
	require.NoError(t, lab.Close())
	requireExited(t, lastEngine)
}

// findProcess returns a handle of a running process. Unlike processID, the handle is never reused.
func findProcess(t *testing.T, processID int) *os.Process {
	process, err := os.FindProcess(processID)
	require.NoError(t, err)
	require.NoError(t, process.Signal(syscall.Signal(0)))
	return process
}

func requireExited(t *testing.T, processes ...*os.Process) {
	t.Helper()
	for _, process := range processes {
		require.ErrorIs(t, process.Signal(syscall.Signal(0)), os.ErrProcessDone, "process %d", process.Pid)
	}
}
