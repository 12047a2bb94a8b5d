package engines

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// The load compares every response with that of a fresh start.
func TestReleaseWithSleepingVLLMRollsBackWithoutAStart(t *testing.T) {
	const workerCount = 2
	// The KV cache must outweigh the interpreter, which an emulated sleep does not free.
	server, faults := enginetest.GetSwappingVLLMServer(t, "SLEEP=emulated", "VLLM_CPU_KVCACHE_SPACE=2")
	server.Command = append(server.Command, "--enable-sleep-mode")
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(workerCount))
	files := server.GenerateModel(2)
	files["special_tokens_map.json"] = []byte("{}")
	load.expected["tokenizer"] = load.expected["v2"]
	lab.pushVersion(t, "tokenizer", files)
	load.startLoops(t, lab, 1)

	lab.Run(t, "rollout", "start", "tokenizer")
	lab.waitUntilCurrent(t)
	load.waitForLogprobs(t, lab, 2*workerCount)
	startCount, wakeCount, startTime := lab.countEngineStarts(t), lab.countWorkerLogLines(t, "engine woke"), time.Now()
	require.Equal(t, 2*workerCount, startCount)
	lab.Run(t, "rollout", "undo")
	t.Logf("the rollback took %.1f s", time.Since(startTime).Seconds())
	lab.waitUntilCurrent(t)
	load.waitForLogprobs(t, lab, 2*workerCount)
	require.Equal(t, startCount, lab.countEngineStarts(t))
	require.GreaterOrEqual(t, lab.countWorkerLogLines(t, "engine woke"), wakeCount+workerCount)

	// One value that a wake has changed by 1e-6 is below the load's tolerance, so only the restart shows that it was found.
	faults.Inject(t, "corrupt-wake")
	lab.Run(t, "rollout", "start", "tokenizer", "--force")
	lab.waitForEngineStarts(t, startCount+1)
	lab.waitUntilCurrent(t)
	load.waitForLogprobs(t, lab, 2*workerCount)
}
