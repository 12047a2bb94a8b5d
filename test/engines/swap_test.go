package engines

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

var runsSwapSuite = flag.Bool("swap-suite", false, "run every test and measurement of swaps on vLLM, which takes about half an hour")

func requireSwapSuite(t *testing.T) {
	if !*runsSwapSuite {
		t.Skip("it takes minutes; run it with -swap-suite")
	}
}

// newUnconfirmedSwapSettings returns the settings of a worker that starts no engine to confirm a release.
func newUnconfirmedSwapSettings() yamlfile.Settings {
	return yamlfile.Settings{}.With("engine.serve_unconfirmed_swaps", true)
}

// startSwapFleet returns a fleet that neither confirms nor audits its swaps.
func startSwapFleet(t *testing.T, server enginetest.Server, workerCounts ...int) *fleet {
	return startCheckedFleet(t, fleetOptions{
		server: server, sites: newSites(workerCounts...), workerSettings: newUnconfirmedSwapSettings(), controlSettings: yamlfile.Settings{}.With("swap_audit_delay", "1h"),
	})
}

// startCheckedFleet returns a fleet whose profile has its verdict.
func startCheckedFleet(t *testing.T, options fleetOptions) *fleet {
	lab := startFleet(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, lab.Operator.WaitForReferences(ctx, lab.nodes))
	return lab
}

func (f *fleet) countSwaps(t *testing.T) int { return f.countWorkerLogLines(t, "engine swapped") }

func (f *fleet) countWorkerLogLines(t *testing.T, message string) (count int) {
	for _, worker := range f.File.NodesWithRole(core.RoleWorker) {
		count += len(f.listLogLines(t, worker.Name, message))
	}
	return count
}

// measureTimeUntilLoaded returns the time between worker's latest log line with startMessage and its latest return to service.
func (f *fleet) measureTimeUntilLoaded(t *testing.T, worker core.NodeName, startMessage string) time.Duration {
	var times [2]struct{ Time time.Time }
	for index, message := range []string{startMessage, "version loaded"} {
		lines := f.listLogLines(t, worker, message)
		require.NoError(t, json.Unmarshal(lines[len(lines)-1], &times[index]))
	}
	return times[1].Time.Sub(times[0].Time).Round(time.Millisecond)
}

func (f *fleet) getSwapStatus(t *testing.T) *controlv1.SwapStatus {
	status, err := f.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
	require.NoError(t, err)
	return status.GetSwaps()
}

func (f *fleet) waitForStatus(t *testing.T, expected string) {
	waitUntil(t, func() error {
		if status := f.Run(t, "status"); !strings.Contains(status, expected) {
			return fmt.Errorf("status lacks %q: %s", expected, status)
		}
		return nil
	})
}

// startOtherVersion rolls out whichever of v1 and v2 is not current.
func (f *fleet) startOtherVersion(t *testing.T, flags ...string) {
	status, err := f.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
	require.NoError(t, err)
	f.Run(t, append([]string{"rollout", "start", map[string]string{"v1": "v2", "v2": "v1"}[status.GetVersion()], "--force"}, flags...)...)
}

// The subtests share one fleet, because each start of vLLM takes 20 s of CPU.
func TestSwapsOnVLLM(t *testing.T) {
	const workerCount = 3
	server, faults := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, workerCount)
	load.startLoops(t, lab, 3)

	t.Run("the first release of a profile costs each worker a start and one worker a swap", func(t *testing.T) {
		lab.waitUntilCurrent(t)
		// The worker that checks starts with random weights, and first aborts any ordinary start that it has just begun.
		require.LessOrEqual(t, lab.countEngineStarts(t), workerCount+1)
		require.Equal(t, workerCount-1, lab.countWorkerLogLines(t, "engine started"))
		require.Equal(t, 1, lab.countWorkerLogLines(t, "swap check started"))
		require.Equal(t, 1, lab.countSwaps(t))
		for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
			t.Logf("%s was ready %v after its engine's start, with %d swaps", worker.Name,
				lab.measureTimeUntilLoaded(t, worker.Name, "engine process started"), len(lab.listLogLines(t, worker.Name, "engine swapped")))
		}
	})
	t.Run("a rollout and its rollback start no engine", func(t *testing.T) {
		lab.waitForStatus(t, "3 workers will swap weights")
		startCount, swapCount := lab.countEngineStarts(t), lab.countSwaps(t)
		for _, arguments := range [][]string{{"rollout", "start", "v2"}, {"rollout", "undo"}} {
			lab.Run(t, arguments...)
			load.waitForLogprobs(t, lab, workerCount)
		}
		require.Equal(t, startCount, lab.countEngineStarts(t))
		require.GreaterOrEqual(t, lab.countSwaps(t), swapCount+2*workerCount)
	})
	for fault, isInCI := range map[string]bool{
		"fail-halfway": true, "skip-k_proj": false,
		"hang-before-reload": false, "hang-halfway": true, "hang-after-reload": false, "hang-reset": false, "hang-probe": false,
	} {
		t.Run(fault+" ends in a restart", func(t *testing.T) {
			if !isInCI {
				requireSwapSuite(t)
			}
			startCount := lab.countEngineStarts(t)
			faults.Inject(t, fault)
			lab.startOtherVersion(t, "--detach")
			worker := findAffectedWorker(t, lab, faults)
			if strings.HasPrefix(fault, "hang") {
				lab.Run(t, "lab", "fault", "kill", worker)
				lab.Run(t, "lab", "fault", "start", worker)
			}
			lab.waitForEngineStarts(t, startCount+1)
			lab.waitUntilRolledOut(t)
			load.waitForLogprobs(t, lab, workerCount)
		})
	}
}

// With the default settings, a release's first swap is its confirmation, and a rollback swaps without one.
func TestFaultsOfConfirmedSwapsOnVLLMEndInARestart(t *testing.T) {
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startCheckedFleet(t, fleetOptions{server: server, sites: newSites(workerCount)})
	load.startLoops(t, lab, 1)
	for _, fault := range []string{"fail-halfway", "skip-k_proj", "hang-halfway"} {
		lab.waitUntilCurrent(t)
		startCount := lab.countEngineStarts(t)
		faults.Inject(t, fault)
		lab.startOtherVersion(t, "--detach")
		if worker := findAffectedWorker(t, lab, faults); strings.HasPrefix(fault, "hang") {
			lab.Run(t, "lab", "fault", "kill", worker)
			lab.Run(t, "lab", "fault", "start", worker)
		}
		lab.waitUntilRolledOut(t)
		lab.waitUntilCurrent(t)
		require.Greater(t, lab.countEngineStarts(t), startCount, fault)
		load.waitForLogprobs(t, lab, workerCount)
	}
	require.EqualValues(t, workerCount, lab.getSwapStatus(t).GetSwapWorkerCount(), "no fault is a mismatch")
}

func (f *fleet) waitUntilRolledOut(t *testing.T) {
	waitUntil(t, func() error {
		status, err := f.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{})
		if state := status.GetRollout().GetState(); state != controlv1.RolloutState_ROLLOUT_STATE_ACTIVE {
			return fmt.Errorf("the rollout is %v: %s", state, status.GetRollout().GetReason())
		}
		return err
	})
}

func findAffectedWorker(t *testing.T, lab *fleet, faults enginetest.VLLMFaults) (name string) {
	var directory string
	waitUntil(t, func() (err error) {
		directory, err = faults.ReadAffectedDirectory()
		return err
	})
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		if strings.HasPrefix(directory, worker.DataDir) {
			name = string(worker.Name)
		}
	}
	require.NotEmpty(t, name, directory)
	return name
}

func TestStaleDerivedTensorOnVLLMForbidsSwaps(t *testing.T) {
	for kind, expected := range map[string]string{"closure": "its logprobs", "attribute": "a tensor that the engine derives"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			if kind == "attribute" {
				requireSwapSuite(t)
			}
			server, _ := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR="+kind)
			lab := startSwapFleet(t, server, 2)
			lab.waitForStatus(t, "differed from a fresh start in "+expected)
			require.Zero(t, lab.getSwapStatus(t).GetSwapWorkerCount())
			if *runsSwapSuite {
				load, swapCount := newExactLoad(t, server), lab.countSwaps(t)
				load.startLoops(t, lab, 1)
				load.waitForLogprobs(t, lab, 2)
				lab.Run(t, "rollout", "start", "v2")
				load.waitForLogprobs(t, lab, 2)
				require.Equal(t, swapCount, lab.countSwaps(t))
			}
		})
	}
}

// The load compares every response with that of a fresh start.
func TestConfirmationOnVLLMKeepsAStaleSwapFromClients(t *testing.T) {
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=refreshed")
	load, lab := newExactLoad(t, server), startCheckedFleet(t, fleetOptions{server: server, sites: newSites(workerCount)})
	files := server.GenerateModel(3)
	require.NoError(t, load.prepareVersion(t, "v3", files)())
	lab.pushVersion(t, "v3", files)
	load.startLoops(t, lab, 1)

	startCount := lab.countEngineStarts(t)
	for _, arguments := range [][]string{{"rollout", "start", "v2"}, {"rollout", "undo"}} {
		lab.Run(t, arguments...)
		load.waitForLogprobs(t, lab, workerCount)
		lab.waitUntilCurrent(t)
		require.Equal(t, startCount+1, lab.countEngineStarts(t), arguments)
	}

	faults.Inject(t, "stop-refreshing")
	lab.Run(t, "rollout", "start", "v3")
	load.waitForLogprobs(t, lab, workerCount)
	lab.waitForStatus(t, "differed from a fresh start in its logprobs")
	require.Zero(t, lab.countWorkerLogLines(t, "engine stopped"))
}

// The load compares every response with that of a bare engine.
func TestFreshVLLMWithACorruptParameterNeverServes(t *testing.T) {
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startCheckedFleet(t, fleetOptions{server: server, sites: newSites(workerCount)})
	load.startLoops(t, lab, 1)

	// The second engine has no logprobs, because they are NaN.
	for index, fault := range []string{"corrupt-start", "infinite-start"} {
		lab.waitUntilCurrent(t)
		worker, startCount := lab.File.NodesWithRole(core.RoleWorker)[0].Name, lab.countEngineStarts(t)
		faults.Inject(t, fault)
		lab.Run(t, "lab", "fault", "kill", string(worker))
		lab.Run(t, "lab", "fault", "start", string(worker))
		lab.waitForEngineStarts(t, startCount+1)
		load.waitForLogprobs(t, lab, workerCount)
		failures := lab.listLogLines(t, worker, "engine failed")
		require.Len(t, failures, index+1, fault)
		require.Contains(t, string(failures[index]), "parameters differ", fault)
	}

	// The next start is that of the confirmation.
	faults.Inject(t, "corrupt-start")
	lab.Run(t, "rollout", "start", "v2")
	load.waitForLogprobs(t, lab, workerCount)
	require.Equal(t, 1, lab.countWorkerLogLines(t, "the engine's parameters differ from those of its swap, so it starts again"))
	require.Empty(t, lab.getSwapStatus(t).GetMismatch())
}

// The stale tensor makes the first check mismatch, so v2 has no reference.
func TestTieBreakOnVLLMReplacesACorruptStart(t *testing.T) {
	requireSwapSuite(t)
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=closure")
	load, lab := newExactLoad(t, server), startCheckedFleet(t, fleetOptions{server: server, sites: newSites(workerCount)})
	lab.waitForStatus(t, "differed from a fresh start")
	lab.waitUntilCurrent(t)

	startCount := lab.countEngineStarts(t)
	faults.Inject(t, "corrupt-start")
	lab.Run(t, "rollout", "start", "v2")
	worker := core.NodeName(findAffectedWorker(t, lab, faults))
	waitUntil(t, func() error {
		if len(lab.listLogLines(t, worker, "the engine's parameters differ from those of the only other worker, so it starts again")) == 0 {
			return fmt.Errorf("%s has not restarted its corrupt engine", worker)
		}
		return nil
	})
	lab.waitForEngineStarts(t, startCount+workerCount+1)
	load.startLoops(t, lab, 2*workerCount)
	load.waitForLogprobs(t, lab, 8*workerCount)
}
