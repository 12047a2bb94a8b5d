package engines

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

var runsSwapSuite = flag.Bool("swap-suite", false, "run every test and measurement of swaps on vLLM, which takes about half an hour")

func requireSwapSuite(t *testing.T) {
	if !*runsSwapSuite {
		t.Skip("it takes minutes; run it with -swap-suite")
	}
}

// referenceFleetSize is the number of workers from which one runs a reference engine.
const referenceFleetSize = 10

// getSmallSwappingServer leaves memory for referenceFleetSize engines, and CPU for the nodes while all of them start.
func getSmallSwappingServer(t *testing.T, environment ...string) (enginetest.Server, enginetest.VLLMFaults) {
	server, faults := enginetest.GetSwappingVLLMServer(t, environment...)
	server.Command = slices.Concat([]string{"nice"}, server.Command, []string{"--max-model-len", "1024", "--num-gpu-blocks-override", "128"})
	return server, faults
}

// startSwapFleet returns once any reference engine can confirm a release.
func startSwapFleet(t *testing.T, server enginetest.Server, sites []topology.Site) *fleet {
	lab := startFleet(t, fleetOptions{server: server, sites: sites})
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	require.NoError(t, lab.Operator.WaitForReferences(ctx, lab.nodes))
	return lab
}

// addVersion pushes the model of seed, and returns its name.
func (l *exactLoad) addVersion(t *testing.T, lab *fleet, seed uint64) string {
	name, files := fmt.Sprint("v", seed), l.server.GenerateModel(seed)
	require.NoError(t, l.prepareVersion(t, name, files)())
	lab.pushVersion(t, name, files)
	return name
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

// requireNoSwapHasServed fails if a worker has offered its latest version to routers before it started an engine on that version.
func (f *fleet) requireNoSwapHasServed(t *testing.T) {
	for _, worker := range f.File.NodesWithRole(core.RoleWorker) {
		offers := f.listEngineEvents(t, worker.Name, "version loaded")
		if len(offers) == 0 {
			continue
		}
		hasLatestVersion := func(event engineEvent) bool { return event.Digest == offers[len(offers)-1].Digest }
		firstOffer := offers[slices.IndexFunc(offers, hasLatestVersion)]
		require.True(t, slices.ContainsFunc(f.listEngineStarts(t, worker.Name), func(start engineEvent) bool {
			return hasLatestVersion(start) && start.Time.Before(firstOffer.Time)
		}), "%s has served %s from a swap", worker.Name, firstOffer.Digest)
	}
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

// requireRestartAfterFault rolls out the other version, and returns once the engine that met fault has been replaced.
func (l *exactLoad) requireRestartAfterFault(t *testing.T, lab *fleet, faults enginetest.VLLMFaults, fault string) {
	lab.waitUntilCurrent(t)
	startCounts := map[core.NodeName]int{}
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		startCounts[worker.Name] = len(lab.listEngineStarts(t, worker.Name))
	}
	faults.Inject(t, fault)
	lab.startOtherVersion(t, "--detach")
	worker := findAffectedWorker(t, lab, faults)
	if strings.HasPrefix(fault, "hang") {
		lab.Run(t, "lab", "fault", "kill", string(worker))
		lab.Run(t, "lab", "fault", "start", string(worker))
	}
	waitUntil(t, func() error {
		if len(lab.listEngineStarts(t, worker)) == startCounts[worker] {
			return fmt.Errorf("%s has not restarted its engine after %s", worker, fault)
		}
		return nil
	})
	lab.waitUntilRolledOut(t)
	l.waitForLogprobs(t, lab, 2*len(startCounts))
	require.Empty(t, lab.getSwapStatus(t).GetMismatch(), "one machine's fault bans no swap")
}

// The load compares every response with that of a fresh start. The subtests share one fleet, because each start of vLLM takes 20 s of CPU.
func TestSwapsWithAReferenceOnVLLM(t *testing.T) {
	const servingCount = referenceFleetSize - 1
	server, faults := getSmallSwappingServer(t, "DERIVED_TENSOR=refreshed")
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(referenceFleetSize))
	references := lab.getSwapStatus(t).GetReferenceWorkers()
	require.Len(t, references, 1)
	require.Equal(t, referenceFleetSize+1, lab.countEngineStarts(t))
	load.startLoops(t, lab, 2)

	t.Run("a release and its rollback start no engine", func(t *testing.T) {
		lab.waitForStatus(t, fmt.Sprint(servingCount, " workers will swap weights"))
		startCount, swapCount := lab.countEngineStarts(t), lab.countSwaps(t)
		for _, arguments := range [][]string{{"rollout", "start", "v2"}, {"rollout", "undo"}} {
			startTime := time.Now()
			lab.Run(t, arguments...)
			t.Logf("%v took %.1f s", arguments, time.Since(startTime).Seconds())
			load.waitForLogprobs(t, lab, servingCount)
		}
		require.Equal(t, startCount, lab.countEngineStarts(t))
		require.GreaterOrEqual(t, lab.countSwaps(t), swapCount+2*servingCount)
	})
	t.Run("a template fix and its rollback start no engine", func(t *testing.T) {
		files := server.GenerateModel(1)
		files[enginetest.VLLMChatTemplateFile] = append([]byte("m3w7 "), files[enginetest.VLLMChatTemplateFile]...)
		require.NoError(t, load.prepareVersion(t, "template", files)())
		lab.pushVersion(t, "template", files)
		startCount := lab.countEngineStarts(t)
		for _, arguments := range [][]string{{"rollout", "start", "template"}, {"rollout", "undo"}} {
			startTime := time.Now()
			lab.Run(t, arguments...)
			t.Logf("%v took %.1f s", arguments, time.Since(startTime).Seconds())
			load.waitForLogprobs(t, lab, servingCount)
		}
		require.Equal(t, startCount, lab.countEngineStarts(t))
	})
	for fault, isInCI := range map[string]bool{
		"fail-halfway": true, "permute-reload": true, "skip-k_proj": false,
		"hang-before-reload": false, "hang-halfway": true, "hang-after-reload": false, "hang-reset": false, "hang-probe": false,
	} {
		t.Run(fault+" ends in a restart", func(t *testing.T) {
			if !isInCI {
				requireSwapSuite(t)
			}
			load.requireRestartAfterFault(t, lab, faults, fault)
		})
	}
	t.Run("a stale swap never serves", func(t *testing.T) {
		version := load.addVersion(t, lab, 3)
		faults.Inject(t, "stop-refreshing")
		lab.Run(t, "rollout", "start", version)
		load.waitForLogprobs(t, lab, 2*servingCount)
		require.Contains(t, lab.getSwapStatus(t).GetMismatch(), "in its logprobs")
		lab.requireNoSwapHasServed(t)
	})
}

func TestSwapSuiteCorruptReferenceIsOutvoted(t *testing.T) {
	requireSwapSuite(t)
	server, faults := getSmallSwappingServer(t)
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(referenceFleetSize))
	references := lab.getSwapStatus(t).GetReferenceWorkers()
	load.startLoops(t, lab, 2)
	faults.Inject(t, "corrupt-start")
	lab.Run(t, "rollout", "start", "v2")
	load.waitForLogprobs(t, lab, 2*referenceFleetSize)
	require.Equal(t, references, []string{string(findAffectedWorker(t, lab, faults))})
	require.Empty(t, lab.getSwapStatus(t).GetMismatch())
	require.NotContains(t, lab.getSwapStatus(t).GetReferenceWorkers(), references[0])
}

// Without a reference, a release's first swap waits for a fresh start, and a rollback swaps without one.
func TestFaultsOfConfirmedSwapsOnVLLMEndInARestart(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(2))
	load.startLoops(t, lab, 1)
	for _, fault := range []string{"fail-halfway", "skip-k_proj", "hang-halfway"} {
		load.requireRestartAfterFault(t, lab, faults, fault)
	}
	require.EqualValues(t, 2, lab.getSwapStatus(t).GetSwapWorkerCount())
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

func findAffectedWorker(t *testing.T, lab *fleet, faults enginetest.VLLMFaults) (name core.NodeName) {
	var directory string
	waitUntil(t, func() (err error) {
		directory, err = faults.ReadAffectedDirectory()
		return err
	})
	for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
		if strings.HasPrefix(directory, worker.DataDir+"/") {
			name = worker.Name
		}
	}
	require.NotEmpty(t, name, directory)
	return name
}

// The load compares every response with that of a fresh start.
func TestStaleDerivedTensorOnVLLMForbidsSwaps(t *testing.T) {
	for kind, expected := range map[string]string{"closure": "its logprobs", "attribute": "a tensor that the engine derives"} {
		t.Run(kind, func(t *testing.T) {
			if kind == "closure" {
				requireSwapSuite(t)
			}
			server, _ := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR="+kind)
			load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(2))
			load.startLoops(t, lab, 1)
			lab.Run(t, "rollout", "start", "v2")
			load.waitForLogprobs(t, lab, 4)
			require.Contains(t, lab.getSwapStatus(t).GetMismatch(), "differed from a fresh start in "+expected)
			require.Zero(t, lab.getSwapStatus(t).GetSwapWorkerCount())

			swapCount := lab.countSwaps(t)
			lab.Run(t, "rollout", "undo")
			load.waitForLogprobs(t, lab, 4)
			require.Equal(t, swapCount, lab.countSwaps(t))
		})
	}
}

// The load compares every response with that of a fresh start.
func TestConfirmationOnVLLMKeepsAStaleSwapFromClients(t *testing.T) {
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=refreshed")
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(workerCount))
	version := load.addVersion(t, lab, 3)
	load.startLoops(t, lab, 1)

	startCount := lab.countEngineStarts(t)
	for _, arguments := range [][]string{{"rollout", "start", "v2"}, {"rollout", "undo"}} {
		lab.Run(t, arguments...)
		load.waitForLogprobs(t, lab, workerCount)
		require.Equal(t, startCount+1, lab.countEngineStarts(t), arguments)
	}

	faults.Inject(t, "stop-refreshing")
	lab.Run(t, "rollout", "start", version)
	load.waitForLogprobs(t, lab, workerCount)
	lab.waitForStatus(t, "differed from a fresh start in its logprobs")
	lab.requireNoSwapHasServed(t)
}

// The load compares every response with that of a bare engine.
func TestFreshVLLMWithACorruptParameterNeverServes(t *testing.T) {
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(workerCount))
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
		require.Contains(t, string(failures[index]), "in its parameters", fault)
	}

	// The next start is that of the confirmation.
	faults.Inject(t, "corrupt-start")
	lab.Run(t, "rollout", "start", "v2")
	load.waitForLogprobs(t, lab, workerCount)
	restarts := lab.listLogLines(t, findAffectedWorker(t, lab, faults), "the engine restarts")
	require.Equal(t, 1, bytes.Count(slices.Concat(restarts...), []byte("a second start decides")))
	require.Empty(t, lab.getSwapStatus(t).GetMismatch())
}

// The stale tensor bans swaps, so only the two workers' starts vote on v3.
func TestTieBreakOnVLLMReplacesACorruptStart(t *testing.T) {
	requireSwapSuite(t)
	const workerCount = 2
	server, faults := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=closure")
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(workerCount))
	lab.Run(t, "rollout", "start", "v2")
	lab.waitForStatus(t, "differed from a fresh start")
	version := load.addVersion(t, lab, 3)
	lab.waitUntilCurrent(t)

	faults.Inject(t, "corrupt-start")
	lab.Run(t, "rollout", "start", version)
	worker := findAffectedWorker(t, lab, faults)
	waitUntil(t, func() error {
		if starts := lab.listEngineStarts(t, worker); starts[len(starts)-1].Digest != starts[len(starts)-2].Digest {
			return fmt.Errorf("%s has not restarted its corrupt engine", worker)
		}
		return nil
	})
	lab.waitUntilCurrent(t)
	load.startLoops(t, lab, 2*workerCount)
	load.waitForLogprobs(t, lab, 8*workerCount)
}
