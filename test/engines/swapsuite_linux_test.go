package engines

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// Each release differs from the one before it in something that a reload would accept and ignore.
func TestSwapSuiteChangedProfilesRestart(t *testing.T) {
	requireSwapSuite(t)
	t.Parallel()
	server, _ := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(3))
	load.startLoops(t, lab, 1)
	model, edits := enginetest.TransformersModel{}, map[string][2]string{}
	for index, release := range []struct {
		name, difference string
		change           func()
	}{
		{"processor-template", "chat_template.json", func() { edits["chat_template.json"] = [2]string{"", `{"chat_template":"m1w7"}`} }},
		{"tokenizer", "tokenizer.json", func() { edits["tokenizer.json"] = [2]string{`"m2w`, `"x2w`} }},
		{"generation-config", "generation_config.json", func() { edits["generation_config.json"] = [2]string{"", `{"repetition_penalty":1.5}`} }},
		{"rope-theta", "config.json", func() { edits["config.json"] = [2]string{"{", `{"rope_theta":500,`} }},
		{"doubled-mlp", "a tensor's name, type or shape", func() { model.FeedForwardSize = 256 }},
		{"tied", "a tensor's name, type or shape", func() { model.IsTied = true }},
		{"untied", "a tensor's name, type or shape", func() { model.IsTied = false }},
		// The push would refuse the next release under an architecture that it knows. vLLM loads this one as Llama.
		{"unlisted", "config.json", func() { model.Settings = map[string]any{"architectures": []string{"LLaMAForCausalLM"}} }},
		{"no-k-proj", "a tensor's name, type or shape", func() { model.OmittedTensor = "self_attn.k_proj" }},
	} {
		release.change()
		model.Seed = uint64(index + 2)
		files := model.Generate()
		for path, edit := range edits {
			files[path] = bytes.ReplaceAll(files[path], []byte(edit[0]), []byte(edit[1]))
		}
		lab.pushVersion(t, release.name, files)
		isIncomplete := model.OmittedTensor != ""
		lab.Run(t, "rollout", "start", release.name, "--stage-only", fmt.Sprint("--detach=", isIncomplete))
		lab.waitForStatus(t, fmt.Sprintf("will start an engine (%s differs)", release.difference))
		if isIncomplete {
			lab.waitForStatus(t, "the checkpoint lacks a tensor")
			lab.Run(t, "rollout", "abort")
		} else {
			require.NoError(t, load.prepareVersion(t, release.name, files)())
			lab.Run(t, "rollout", "promote")
		}
		load.waitForLogprobs(t, lab, 3)
	}
}

// TestSwapsWithAReferenceOnVLLM kills a worker at the later steps, which run inside the engine.
func TestSwapSuiteWorkerKilledBeforeTheReload(t *testing.T) {
	requireSwapSuite(t)
	t.Parallel()
	server, _ := enginetest.GetSwappingVLLMServer(t, "STEP_SECONDS=0.02")
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, newSites(1))
	worker := lab.File.NodesWithRole(core.RoleWorker)[0]
	restartWorker := func() {
		startCount := lab.countEngineStarts(t)
		lab.Run(t, "lab", "fault", "kill", string(worker.Name))
		lab.Run(t, "lab", "fault", "start", string(worker.Name))
		lab.waitForEngineStarts(t, startCount+1)
	}

	lab.Run(t, "rollout", "start", "v2", "--stage-only")
	lab.waitForStatus(t, "1 worker will swap weights")
	restartWorker()
	lab.waitUntilCurrent(t)
	require.NoError(t, load.checkResponse(t.Context(), lab.clients[0]))
	lab.Run(t, "rollout", "abort")

	// The stream has no worker to migrate to, so it keeps the drain open.
	stream := lab.clients[0].Chat.Completions.NewStreaming(t.Context(), newChat(10_000))
	defer stream.Close()
	require.True(t, stream.Next(), stream.Err())
	lab.Run(t, "rollout", "start", "v2", "--force", "--urgent", "--detach")
	waitUntil(t, func() error {
		status, err := lab.Operator.GetStatus(t.Context(), &controlv1.GetStatusRequest{IncludeNodes: true})
		for _, node := range status.GetNodes() {
			if node.GetName() == string(worker.Name) && !slices.ContainsFunc(node.GetVersions(), controlapi.IsReady) {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("%s has not begun to drain", worker.Name), err)
	})
	require.Positive(t, labtest.ReadMetric(t, worker, "gulmora_worker_open_streams"))
	restartWorker()
	for stream.Next() {
		require.Regexp(t, `^( ?m1w\d+)*$`, stream.Current().Choices[0].Delta.Content)
	}
	require.Error(t, stream.Err())
	lab.waitUntilRolledOut(t)
	lab.waitUntilCurrent(t)
	load.startLoops(t, lab, 1)
	load.waitForLogprobs(t, lab, 1)
}

func (f *fleet) sumEngineMemory(t *testing.T, worker core.NodeName) (residentBytes int) {
	starts := f.listEngineStarts(t, worker)
	serverID := starts[len(starts)-1].ProcessID
	for _, processID := range []int{serverID, findEngineCore(t, serverID)} {
		process, err := procfs.NewProc(processID)
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		residentBytes += stat.ResidentMemory()
	}
	return residentBytes
}

func TestSwapSuite200SwapsEqualFreshStarts(t *testing.T) {
	requireSwapSuite(t)
	t.Parallel()
	const workerCount, rolloutCount = 3, 200
	// A drain migrates only streams that would outlast it, which short ones do not on idle cores.
	const tokenCount = 250
	server, _ := enginetest.GetSwappingVLLMServer(t)
	load, lab := newExactLoadWithLength(t, server, tokenCount), startSwapFleet(t, server, newSites(workerCount))
	load.startLoops(t, lab, 6)
	// A fresh start confirms v2.
	lab.startOtherVersion(t)
	lab.waitUntilCurrent(t)
	startCount := lab.countEngineStarts(t)
	for index := 1; index <= rolloutCount; index++ {
		lab.startOtherVersion(t)
		load.waitForLogprobs(t, lab, 1)
		if index == 1 || index%20 == 0 {
			var sizes []string
			for _, worker := range lab.File.NodesWithRole(core.RoleWorker) {
				sizes = append(sizes, fmt.Sprintf("%.1f", float64(lab.sumEngineMemory(t, worker.Name))/1e6))
			}
			t.Logf("after rollout %d and %d swaps in all, the engines have %v MB resident", index, lab.countSwaps(t), sizes)
		}
	}
	require.Equal(t, startCount, lab.countEngineStarts(t))
	migrationCount := labtest.ReadMetric(t, lab.routers[0], "gulmora_router_migrations_total")
	t.Logf("%.0f streams migrated", migrationCount)
	require.Positive(t, migrationCount)
}

func TestSwapSuiteOutageWith2GB(t *testing.T) {
	requireSwapSuite(t)
	const worker = "site1-worker1"
	server, _ := enginetest.GetSwappingVLLMServer(t)
	server.Command = append(server.Command, "--max-model-len", "2048")
	server.GenerateModel = func(seed uint64) enginetest.Files {
		return enginetest.TransformersModel{Seed: seed, HiddenSize: 2048, LayerCount: 12}.Generate()
	}
	lab := startFleet(t, fleetOptions{server: server, sites: newSites(1), workerSettings: yamlfile.Settings{}.With("host_memory_limit", "8GB")})
	// The outage of a restart is that of the return to v1, so the other profile can be small.
	lab.pushVersion(t, "other", enginetest.TransformersModel{Seed: 3}.Generate())
	measureOutage := func(version string) time.Duration {
		lab.Run(t, "rollout", "start", version, "--force", "--urgent")
		lab.waitUntilCurrent(t)
		return lab.measureTimeUntilLoaded(t, worker, "version drained")
	}
	measureOutage("v2") // A fresh start confirms it.
	var swaps, restarts []time.Duration
	startCount, swapCount := lab.countEngineStarts(t), lab.countSwaps(t)
	for range 3 {
		swaps = append(swaps, measureOutage("v1"), measureOutage("v2"))
	}
	require.Equal(t, startCount, lab.countEngineStarts(t))
	for range 3 {
		measureOutage("other")
		restarts = append(restarts, measureOutage("v1"))
	}
	require.Equal(t, swapCount+len(swaps), lab.countSwaps(t))
	t.Logf("out of service for swaps %v, and for restarts %v; the shortest restart is %.1f times the longest swap", swaps, restarts, slices.Min(restarts).Seconds()/slices.Max(swaps).Seconds())
}

// startArrivals sends Poisson arrivals, and fails the test at any error. It also replaces each response
// whose end leaves fewer than minimumOpenCount requests open. stop waits for the open responses.
func (l *exactLoad) startArrivals(t *testing.T, lab *fleet, requestsPerSecond float64, minimumOpenCount int) (stop func()) {
	return nodetest.Start(t, func(ctx context.Context) error {
		var openCount atomic.Int64
		sendRequests := func() {
			for ctx.Err() == nil && !t.Failed() {
				openCount.Add(1)
				assert.NoError(t, l.checkResponse(t.Context(), lab.clients[rand.IntN(len(lab.clients))]))
				if openCount.Add(-1) >= int64(minimumOpenCount) {
					return
				}
			}
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		for arrival := time.Now(); backoff.Sleep(ctx, time.Until(arrival)) == nil; {
			arrival = arrival.Add(time.Duration(rand.ExpFloat64() / requestsPerSecond * float64(time.Second)))
			requests.Go(sendRequests)
		}
		return nil
	})
}

// waitForOpenStreams returns the number of occupied slots of all workers, once it is at least minimumCount.
func (f *fleet) waitForOpenStreams(t *testing.T, minimumCount int) (streamCount int) {
	waitUntil(t, func() error {
		streamCount = 0
		for _, worker := range f.File.NodesWithRole(core.RoleWorker) {
			streamCount += int(labtest.ReadMetric(t, worker, "gulmora_worker_open_streams"))
		}
		if streamCount < minimumCount {
			return fmt.Errorf("%d streams are open, expected at least %d", streamCount, minimumCount)
		}
		return nil
	})
	return streamCount
}

// A step takes 50 ms, as a large model's does. Otherwise any number of streams would saturate the CPU.
func TestSwapSuitePeakRolloutStartsNoEngine(t *testing.T) {
	requireSwapSuite(t)
	const (
		workersPerSite, slotsPerWorker = referenceFleetSize / 2, 10
		peakUtilization                = 0.65
		// A request has no slot while it is in transit between its client and its worker.
		inTransitRequestCount = 2
		// 3 in 16 streams are canceled, on average halfway.
		meanStreamDuration = exactTokenCount * 50 * time.Millisecond * 29 / 32
	)
	server, _ := getSmallSwappingServer(t, "STEP_SECONDS=0.05")
	server.Command = append(server.Command, "--max-num-seqs", fmt.Sprint(slotsPerWorker))
	sites := newSites(workersPerSite, workersPerSite)
	for index := range sites {
		sites[index].SlotCount = slotsPerWorker
	}
	load, lab := newExactLoad(t, server), startSwapFleet(t, server, sites)
	// The utilization counts the slots of the reference too.
	slotCount, startCount := len(sites)*workersPerSite*slotsPerWorker, lab.countEngineStarts(t)
	saturationRate := float64(slotCount) / meanStreamDuration.Seconds()
	peakStreamCount := int(math.Ceil(peakUtilization * float64(slotCount)))
	stopLoad := load.startArrivals(t, lab, peakUtilization*saturationRate, peakStreamCount+inTransitRequestCount)
	for _, arguments := range [][]string{{"rollout", "start", "v2"}, {"rollout", "undo"}, {"rollout", "start", "v2", "--force"}} {
		load.waitForLogprobs(t, lab, 60)
		streamCount := lab.waitForOpenStreams(t, peakStreamCount)
		startTime := time.Now()
		lab.Run(t, arguments...)
		t.Logf("%v took %.1f s, from %d of %d slots in use", arguments, time.Since(startTime).Seconds(), streamCount, slotCount)
	}
	load.waitForLogprobs(t, lab, 200)
	stopLoad()
	require.Equal(t, startCount, lab.countEngineStarts(t))
	t.Log(load.describeResults())
}
