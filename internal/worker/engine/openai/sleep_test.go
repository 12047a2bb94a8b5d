package openai

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

func TestOnlyCommandsThatKeepTheirWeightsCanSleep(t *testing.T) {
	const swaps = "vllm --worker-extension-cls " + vllmplugin.SwapExtension
	for command, expected := range map[string]string{
		swaps + " --enable-sleep-mode":                             `^$`,
		swaps + " --enable_sleep_mode -dp 1":                       `^$`,
		swaps + " --enable-sleep-mode --data-parallel-size=16":     "data-parallel",
		swaps + " --no-enable-sleep-mode":                          "has neither",
		"vllm --enable-sleep-mode":                                 "lacks --worker-extension-cls",
		"sglang --enable-memory-saver":                             "discards its weights",
		"sglang --enable-memory-saver --enable-weights-cpu-backup": `^$`,
	} {
		_, reason := Config{Command: []string{command}}.selectSleepProtocol()
		require.Regexp(t, expected, reason, command)
	}
}

// The mock fails on vLLM's argument.
func TestReferenceStartsWithoutSleepMode(t *testing.T) {
	adapter, weights := newTestEngine(t, mockserver.GetCommand(vllmSleepArgument)...), stageMockModel(t, "a")
	_, err := adapter.Load(t.Context(), weights)
	require.ErrorContains(t, err, "enable-sleep-mode")
	started, err := adapter.StartReference(t.Context(), weights)
	require.NoError(t, err)
	started.Close()
}

func newSGLangEngine(t *testing.T, flags ...string) *Engine {
	directory := t.TempDir()
	require.NoError(t, mockserver.WriteNVIDIASMI(directory))
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	return newTestEngine(t, mockserver.GetCommand(append(flags, "--device-directory="+directory, sglangSleepArgument, sglangBackupArgument)...)...)
}

func sleepInstance(t *testing.T, loaded engine.Sleepable) (engine.Sleeper, []engine.DeviceMemory) {
	t.Helper()
	detached := loaded.DetachSleeper()
	t.Cleanup(detached.Close)
	devices, err := detached.Sleep(t.Context())
	require.NoError(t, err)
	return detached, devices
}

func wakeSleeper(t *testing.T, asleep engine.Sleeper) *instance {
	t.Helper()
	woken, err := asleep.Wake(t.Context())
	require.NoError(t, err)
	return woken.(*instance)
}

func TestSGLangSleepsBesideAnotherSleeper(t *testing.T) {
	slowtest.SkipIfShort(t)
	adapter := newSGLangEngine(t)
	first := loadInstance(t, adapter, stageMockModel(t, "a"))
	expectedFingerprint := takeFingerprint(t, first)
	// The server keeps a canceled request until its prefill has ended.
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.Error(t, engine.Probe(ctx, first, "prefill=1s"))
	asleep, devices := sleepInstance(t, first)
	expectedDevices := []engine.DeviceMemory{{Capacity: mockserver.DeviceCapacityMiB * units.MiB, Awake: mockserver.AwakeMiB * units.MiB, Asleep: mockserver.AsleepMiB * units.MiB}}
	require.Equal(t, expectedDevices, devices)
	require.ErrorContains(t, engine.Probe(t.Context(), first, "Hi"), "no longer holds")

	second, devices := sleepInstance(t, loadInstance(t, adapter, stageMockModel(t, "b")))
	require.Equal(t, expectedDevices, devices, "the first sleeper's memory is not the second's")
	require.NoError(t, engine.CheckFreedMemory(devices))
	salt := *first.cacheSalt.Load()
	woken := wakeSleeper(t, asleep)
	require.NotEqual(t, salt, *woken.cacheSalt.Load())
	require.Empty(t, controlapi.DescribeFingerprintDifference(expectedFingerprint, takeFingerprint(t, woken)))
	require.NoError(t, engine.Probe(t.Context(), woken, "Hi"))

	second.Close()
	asleep, devices = sleepInstance(t, woken)
	require.Equal(t, expectedDevices, devices, "a closed sleeper has no memory")
	woken.process.stop(time.Second)
	require.ErrorContains(t, <-asleep.Failed(), "engine process ended")
}

func TestSGLangFaultsAreFoundDespiteStatus200(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, devices := sleepInstance(t, loadInstance(t, newSGLangEngine(t, "--memory-fault=no-saver"), stageMockModel(t, "a")))
	require.ErrorContains(t, engine.CheckFreedMemory(devices), "still uses")

	started := loadInstance(t, newSGLangEngine(t, "--memory-fault=no-backup"), stageMockModel(t, "a"))
	expected := takeFingerprint(t, started)
	asleep, _ := sleepInstance(t, started)
	require.Equal(t, "its parameters", controlapi.DescribeFingerprintDifference(expected, takeFingerprint(t, wakeSleeper(t, asleep))))
}

// The subtests share two processes, because each start of vLLM takes 20 s of CPU.
func TestVLLMSleepsAndWakes(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t, "SLEEP=emulated", "VLLM_CPU_KVCACHE_SPACE=2")
	adapter := newTestEngine(t, append(server.Command, vllmSleepArgument)...)
	adapter.config.Environment = server.Environment
	weights := server.GenerateModel(1).StageComplete(t, enginetest.OpenStore(t))
	awake := loadInstance(t, adapter, weights)
	expectedFingerprint, expectedAnswers := takeFingerprint(t, awake), describeAnswers(t, awake)
	wakeAndCompare := func(t *testing.T, asleep engine.Sleeper) string {
		awake = wakeSleeper(t, asleep)
		return controlapi.DescribeFingerprintDifference(expectedFingerprint, takeFingerprint(t, awake))
	}

	startEndlessStream(t.Context(), awake)
	asleep, devices := sleepInstance(t, awake)
	require.NoError(t, engine.CheckFreedMemory(devices))
	t.Run("a sleep that frees nothing is found", func(t *testing.T) {
		adapter.config.Environment = slices.Concat(server.Environment, []string{"SLEEP=ignored"})
		_, devices := sleepInstance(t, loadInstance(t, adapter, weights))
		require.ErrorContains(t, engine.CheckFreedMemory(devices), "still uses")
	})
	require.Empty(t, wakeAndCompare(t, asleep))
	response, err := awake.postJSON(t.Context(), "/collective_rpc", []byte(`{"method":"count_cached_nans"}`))
	require.NoError(t, err)
	require.Equal(t, "0", gjson.Get(response, "results.0.count").Raw)
	require.Equal(t, expectedAnswers, describeAnswers(t, awake))

	faults.Inject(t, "corrupt-wake")
	asleep, _ = sleepInstance(t, awake)
	require.Equal(t, "its parameters", wakeAndCompare(t, asleep))

	faults.Inject(t, "fail-wake")
	asleep, _ = sleepInstance(t, awake)
	_, err = asleep.Wake(t.Context())
	require.ErrorContains(t, err, "500")
}

func TestVLLMWithAPoolingModelSleepsAndWakes(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t, "SLEEP=emulated")
	awake := loadRealServer(t, withArguments(server, vllmSleepArgument, "--runner", "pooling", "--max-model-len", "512"))
	expected := takeFingerprint(t, awake)
	require.Len(t, expected.GetLogprobs(), 64)
	for _, difference := range []string{"", "its parameters"} {
		asleep, _ := sleepInstance(t, awake)
		awake = wakeSleeper(t, asleep)
		require.Equal(t, difference, controlapi.DescribeFingerprintDifference(expected, takeFingerprint(t, awake)))
		faults.Inject(t, "corrupt-wake")
	}
}

func TestVLLMStandbyWakesAndSwapsAfterAReference(t *testing.T) {
	server, _ := enginetest.GetSwappingVLLMServer(t, "SLEEP=emulated")
	adapter, versions := newTestEngine(t, append(server.Command, vllmSleepArgument)...), enginetest.OpenStore(t)
	adapter.config.Environment = server.Environment
	f := &swapFixture{versions: [2]*store.Version{server.GenerateModel(1).StageComplete(t, versions), server.GenerateModel(2).StageComplete(t, versions)}}
	standby, _ := sleepInstance(t, loadInstance(t, adapter, f.versions[0]))
	started, err := adapter.StartReference(t.Context(), f.versions[0])
	require.NoError(t, err)
	t.Cleanup(started.Close)
	require.NoError(t, started.LoadVersion(t.Context(), f.versions[1]))
	expected := takeFingerprint(t, started)
	started.Close()
	require.NoError(t, f.swapProcess(t, wakeSleeper(t, standby).Detach(), 1))
	require.Empty(t, controlapi.DescribeFingerprintDifference(expected, takeFingerprint(t, f.loaded)))
}
