package openai

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// referenceFixture is a reference, and an engine that has started on versions[0].
type referenceFixture struct {
	swapFixture
	adapter   *Engine
	reference *reference
}

func newReferenceFixture(t *testing.T, server enginetest.Server, first enginetest.Files) *referenceFixture {
	f, versions := &referenceFixture{adapter: newTestEngine(t, server.Command...)}, enginetest.OpenStore(t)
	f.adapter.config.Environment = server.Environment
	f.versions = [2]*store.Version{first.StageComplete(t, versions), server.GenerateModel(2).StageComplete(t, versions)}
	var start errgroup.Group
	// An Engine starts one server at a time.
	other := New(f.adapter.config, t.TempDir(), f.adapter.logger)
	start.Go(func() error {
		started, err := other.StartReference(t.Context(), f.versions[0])
		if err == nil {
			f.reference = started.(*reference)
			t.Cleanup(started.Close)
		}
		return err
	})
	started := loadInstance(t, f.adapter, f.versions[0])
	f.loaded = started
	t.Cleanup(started.server.Close)
	require.NoError(t, start.Wait())
	return f
}

func takeFingerprint(t *testing.T, source engine.Fingerprinter) *controlv1.Fingerprint {
	t.Helper()
	fingerprint, err := source.TakeFingerprint(t.Context())
	require.NoError(t, err)
	return fingerprint
}

// compareSwap brings both engines to versions[1], and returns their difference.
func (f *referenceFixture) compareSwap(t *testing.T) string {
	t.Helper()
	require.NoError(t, f.swapProcess(t, f.loaded.Detach(), 1))
	require.NoError(t, f.reference.LoadVersion(t.Context(), f.versions[1]))
	return controlapi.DescribeFingerprintDifference(takeFingerprint(t, f.reference), takeFingerprint(t, f.loaded))
}

// The subtests share two processes, because each start of vLLM takes 20 s of CPU.
func TestReferenceOnVLLM(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t)
	first := server.GenerateModel(1)
	clear(findTensor(first, "model.layers.1.self_attn.o_proj.weight")) // The fault "value-branch" needs a zero weight.
	f := newReferenceFixture(t, server, first)
	setDerivedFault := func(t *testing.T, name string) {
		require.NoError(t, f.swapProcess(t, f.loaded.Detach(), 0))
		for _, process := range []*call{{client: &f.loaded.(*instance).client}, {client: &f.reference.client}} {
			process.request = engine.NewProbeRequest("")
			_, failure := process.fetchBody(t.Context(), "/collective_rpc", fmt.Appendf(nil, `{"method":"set_derived_fault","args":[%q]}`, name))
			require.Nil(t, failure)
		}
		// The long prompt writes a buffer that no fingerprint does.
		takeFingerprint(t, f.loaded)
		describeAnswers(t, f.loaded)
	}

	t.Run("it starts with random weights, and then equals a fresh start", func(t *testing.T) {
		fresh := takeFingerprint(t, f.loaded)
		require.Equal(t, "its parameters", controlapi.DescribeFingerprintDifference(takeFingerprint(t, f.reference), fresh))
		require.NoError(t, f.reference.SwapVersion(t.Context(), f.versions[0]))
		require.Equal(t, fresh.String(), takeFingerprint(t, f.reference).String(), "a healthy swap from random weights")
		for _, weights := range []*store.Version{f.versions[1], f.versions[0]} {
			require.NoError(t, f.reference.LoadVersion(t.Context(), weights))
		}
		require.Equal(t, fresh.String(), takeFingerprint(t, f.reference).String())
		expected, err := f.loaded.GetPlatform(t.Context())
		require.NoError(t, err)
		actual, err := f.reference.GetPlatform(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.True(t, f.reference.CanSwapDefaults(), "the reference has the scope of a serving engine")
		require.Regexp(t, `^vLLM [^,]*, PyTorch [^,]*, cpu$`, actual, "the bans that v0.5.0 stored have this platform")
	})
	t.Run("a healthy swap equals it", func(t *testing.T) {
		describeAnswers(t, f.loaded)
		require.Empty(t, f.compareSwap(t))
	})
	t.Run("two exchanged groups of 64 bytes are found", func(t *testing.T) {
		faults.Inject(t, "permute-reload")
		require.Equal(t, "its parameters", f.compareSwap(t))
	})
	for fault, expected := range map[string]string{
		"scratch": `^$`, "refreshed": `^$`,
		"attribute": `^a tensor that the engine derives`, "lazy": `^a tensor that the engine derives`,
		"closure": `^its logprobs, by`, "value-branch": `^its logprobs, by`, "captured-pointer": `^its logprobs in decoding`,
	} {
		t.Run(fault, func(t *testing.T) {
			setDerivedFault(t, fault)
			require.Regexp(t, expected, f.compareSwap(t))
		})
	}
	t.Run("closure after a small release needs a swap from random weights", func(t *testing.T) {
		const relativeChange = 0.003
		original, changed := f.versions, server.GenerateModel(2)
		defer func() { f.versions = original }()
		for value := range slices.Chunk(findTensor(changed, "model.layers.1.self_attn.o_proj.weight"), 4) {
			binary.LittleEndian.PutUint32(value, math.Float32bits(math.Float32frombits(binary.LittleEndian.Uint32(value))*(1+relativeChange)))
		}
		f.versions = [2]*store.Version{original[1], changed.StageComplete(t, enginetest.OpenStore(t))}
		setDerivedFault(t, "closure")
		require.Empty(t, f.compareSwap(t), "the difference is within the tolerance")
		version := &controlv1.VersionRecord{Accepted: []*controlv1.Consensus{{Fingerprint: takeFingerprint(t, f.reference)}}}
		require.True(t, controlapi.NeedsRandomSwap(nil, version, &controlv1.EngineLoad{Fingerprint: takeFingerprint(t, f.loaded)}))
	})
	t.Run("process-cache", func(t *testing.T) {
		// A reference has other weights than the fleet when it fills the cache.
		require.NoError(t, f.reference.LoadVersion(t.Context(), server.GenerateModel(3).StageComplete(t, enginetest.OpenStore(t))))
		setDerivedFault(t, "process-cache")
		require.Regexp(t, `^its logprobs, by`, f.compareSwap(t))
	})
	t.Run("a missing tensor fails its load", func(t *testing.T) {
		faults.Inject(t, "skip-k_proj")
		require.ErrorContains(t, f.reference.LoadVersion(t.Context(), f.versions[0]), "the checkpoint lacks a tensor of model.layers.0.self_attn.qkv_proj.weight")
	})
	t.Run("its exit is reported", func(t *testing.T) {
		f.reference.process.stop(time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		select {
		case err := <-f.reference.Failed():
			require.Error(t, err)
		case <-ctx.Done():
			t.Fatal("the reference has not failed")
		}
	})
}

// The test has the steps of a worker's first load into a reference. It needs no release, so the size of one is irrelevant.
func TestSwapFromRandomWeightsExposesAClosureInAReferenceOnVLLM(t *testing.T) {
	server, _ := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=closure")
	f := newReferenceFixture(t, server, server.GenerateModel(1))
	takeFingerprint(t, f.reference)
	require.NoError(t, f.reference.SwapVersion(t.Context(), f.versions[0]))
	swapped := takeFingerprint(t, f.reference)
	require.NoError(t, f.reference.LoadVersion(t.Context(), f.versions[0]))
	loaded := takeFingerprint(t, f.reference)
	difference := controlapi.DescribeFingerprintDifference(loaded, swapped)
	t.Log(difference)
	require.Regexp(t, `^its logprobs, by`, difference)
	require.Empty(t, controlapi.DescribeFingerprintDifference(takeFingerprint(t, f.loaded), loaded), "only a load that equals a fresh start bans the scope")
}

// Compiled code keeps the float of the version that it was compiled for, in a process and in the compile cache.
func TestNoCompiledConstantOfAnotherVersionPassesOnVLLM(t *testing.T) {
	eager, _ := enginetest.GetSwappingVLLMServer(t, "DERIVED_TENSOR=python-float")
	server := eager
	server.Command = slices.DeleteFunc(slices.Clone(eager.Command), func(argument string) bool { return argument == "--enforce-eager" })
	server.Environment = slices.Concat(eager.Environment, []string{"TORCHDYNAMO_DISABLE=0", "PIECEWISE_COMPILATION=1", "VLLM_CACHE_ROOT=" + t.TempDir()})
	f := newReferenceFixture(t, server, server.GenerateModel(1))
	require.Regexp(t, `^its logprobs, by`, f.compareSwap(t))
	f.loaded.Close()
	f.reference.Close()

	restarted := takeFingerprint(t, loadInstance(t, f.adapter, f.versions[1]))
	adapter := newTestEngine(t, eager.Command...)
	adapter.config.Environment = eager.Environment
	require.Empty(t, controlapi.DescribeFingerprintDifference(takeFingerprint(t, loadInstance(t, adapter, f.versions[1])), restarted))
}
