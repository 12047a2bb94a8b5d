package openai

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
	"github.com/gulmora/gulmora/internal/worker/engine/openai/vllmplugin"
)

func TestSwapsNeedAPrivateSocket(t *testing.T) {
	config := newTestEngine(t, "vllm", "{directory}", "--port={port}", "--worker-extension-cls="+vllmplugin.SwapExtension).config
	require.ErrorContains(t, config.Validate(), "must listen on --uds {socket}")
}

func TestDocumentedCommandsSwapOnlyWhereSupported(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/engines.md")
	require.NoError(t, err)
	canSwapByProgram := map[string]bool{}
	for _, setting := range regexp.MustCompile(`command: \[[^]]*]`).FindAll(page, -1) {
		config := DefaultConfig()
		require.NoError(t, yamlfile.Decode(setting, &config))
		require.NoError(t, config.Validate())
		canSwapByProgram[config.Command[0]] = config.canSwap()
	}
	require.Equal(t, map[string]bool{"vllm": true, "llama-server": false, "python3": false}, canSwapByProgram)
}

// The name selects the engine's compile cache.
func TestOnlyStartsOfOneVersionShareADirectoryName(t *testing.T) {
	adapter, versions := newTestEngine(t, mockserver.GetCommand()...), enginetest.OpenStore(t)
	stageVersion := func(readme string) *store.Version {
		return enginetest.Files{mockserver.TokenFile: []byte("a"), "README.md": []byte(readme)}.StageComplete(t, versions)
	}
	weights := stageVersion("1")
	first, beside := loadInstance(t, adapter, weights), loadInstance(t, adapter, weights)
	require.NotEqual(t, first.link, beside.link)
	first.Close()
	require.NotEqual(t, first.link, loadInstance(t, adapter, stageVersion("2")).link, "another version of the profile")
	started, err := adapter.StartReference(t.Context(), weights)
	require.NoError(t, err)
	defer started.Close()
	require.NotEqual(t, first.link, started.(*reference).link)
	require.Equal(t, first.link, loadInstance(t, adapter, weights).link)
}

func TestVLLMKeepsNoNaNOfTheEarlierVersionInItsKVCache(t *testing.T) {
	server, _ := enginetest.GetSwappingVLLMServer(t)
	adapter, versions := newTestEngine(t, server.Command...), enginetest.OpenStore(t)
	adapter.config.Environment = server.Environment
	// One infinite weight of the first layer makes the second layer's keys NaN.
	files := enginetest.TransformersModel{Seed: 2}.Generate()
	binary.LittleEndian.PutUint32(findTensor(files, "model.layers.0.mlp.down_proj.weight"), math.Float32bits(float32(math.Inf(1))))
	f := &swapFixture{versions: [2]*store.Version{server.GenerateModel(1).StageComplete(t, versions), files.StageComplete(t, versions)}}
	started := loadInstance(t, adapter, f.versions[0])
	countNaNs := func() int64 {
		response, err := started.postJSON(t.Context(), "/collective_rpc", []byte(`{"method":"count_cached_nans"}`))
		require.NoError(t, err)
		return gjson.Get(response, "results.0.count").Int()
	}
	f.expected[0] = describeAnswers(t, started)
	t.Cleanup(started.server.Close)
	require.NoError(t, f.swapProcess(t, started.Detach(), 1))
	require.NoError(t, engine.ProbeOneStep(t.Context(), f.loaded))
	require.Positive(t, countNaNs())
	f.requireExactSwap(t, 0)
	require.Zero(t, countNaNs())
}

// findTensor returns the bytes of a tensor, which the caller may change.
func findTensor(files enginetest.Files, name string) []byte {
	weights := files[enginetest.VLLMWeightsFile]
	offsets := gjson.GetBytes(weights[8:], gjson.Escape(name)+".data_offsets").Array()
	return weights[8+binary.LittleEndian.Uint64(weights):][offsets[0].Uint():offsets[1].Uint()]
}

// swapFixture is one vLLM with two ranks, and the answers of fresh starts.
type swapFixture struct {
	versions [2]*store.Version
	expected [2]string
	loaded   engine.Swappable
}

// describeAnswers returns the text and logprobs of requests whose prompt fills two blocks of the prefix cache.
func describeAnswers(t *testing.T, loaded engine.Instance) string {
	var answers []string
	for _, members := range []string{`"logprobs":5`, `"logprobs":5,"cache_salt":"client"`, `"use_beam_search":true,"n":2`} {
		body := fmt.Sprintf(`{"prompt":%q,"max_tokens":4,"temperature":0,%s}`, strings.Repeat("m1w1 m2w2 m3w3 ", 100), members)
		response, end, err := engine.ReadResponse(t.Context(), loaded, &workerv1.Request{Endpoint: textEndpoint, Body: []byte(body)})
		require.NoError(t, err)
		require.Zero(t, end.GetErrorCode(), engine.DescribeFailure(end))
		answers = append(answers, gjson.GetBytes(response, "choices").Raw)
	}
	return strings.Join(answers, "\n")
}

func (f *swapFixture) swapProcess(t *testing.T, process engine.Process, index int) error {
	files, err := f.versions[index].PrepareLoad(t.Context())
	require.NoError(t, err)
	swapped, err := process.Swap(t.Context(), f.versions[index], files)
	if err == nil {
		f.loaded = swapped
	}
	return err
}

func (f *swapFixture) requireExactSwap(t *testing.T, index int) {
	t.Helper()
	require.NoError(t, f.swapProcess(t, f.loaded.Detach(), index))
	require.Equal(t, f.expected[index], describeAnswers(t, f.loaded))
}

// signalingSink closes hasToken at its first token.
type signalingSink struct {
	hasToken   chan struct{}
	tokenCount int
	end        chan *workerv1.End
}

func (s *signalingSink) WriteOutput(output openaiwire.Output) {
	if s.tokenCount == 0 && output.CountNewTokens() > 0 {
		close(s.hasToken)
	}
	s.tokenCount += output.CountNewTokens()
}
func (s *signalingSink) End(end *workerv1.End) { s.end <- end }
func (*signalingSink) Flush()                  {}

func startEndlessStream(ctx context.Context, loaded engine.Instance) *signalingSink {
	sink := &signalingSink{hasToken: make(chan struct{}), end: make(chan *workerv1.End, 1)}
	loaded.StartStream(ctx, &workerv1.Request{Endpoint: textEndpoint, Body: []byte(`{"prompt":"m1w1","stream":true,"ignore_eos":true}`), IsStreamed: true, MaxTokens: 30_000}, sink)
	<-sink.hasToken
	return sink
}

// The subtests share one process, because each start of vLLM takes 20 s of CPU.
func TestSwapOnVLLMWithTwoRanks(t *testing.T) {
	server, faults := enginetest.GetSwappingVLLMServer(t)
	newEngine := func() *Engine {
		// vLLM's own choice of a port for its ranks is in the ephemeral range, where another socket can take it first.
		port, reservation, err := reservePort()
		require.NoError(t, err)
		t.Cleanup(func() { _ = reservation.Close() })
		adapter := newTestEngine(t, slices.Concat(server.Command, []string{"--tensor-parallel-size", "2"})...)
		adapter.config.Environment = slices.Concat(server.Environment, []string{fmt.Sprint("VLLM_PORT=", port)})
		return adapter
	}
	f, versions := &swapFixture{}, enginetest.OpenStore(t)
	for index := range f.versions {
		f.versions[index] = server.GenerateModel(uint64(index+1)).StageComplete(t, versions)
	}
	var starts errgroup.Group
	var fresh [2]engine.Instance
	for index, weights := range f.versions {
		adapter := newEngine()
		starts.Go(func() (err error) {
			if fresh[index], err = adapter.Load(t.Context(), weights); err == nil {
				t.Cleanup(fresh[index].Close)
			}
			return err
		})
	}
	rebuilt, err := newEngine().StartReference(t.Context(), f.versions[0])
	require.NoError(t, errors.Join(err, starts.Wait()))
	t.Cleanup(rebuilt.Close)
	for index, started := range fresh {
		f.expected[index] = describeAnswers(t, started)
	}
	process := fresh[1].(*instance).server
	t.Cleanup(process.Close)
	f.loaded = fresh[1].(engine.Swappable)

	t.Run("a reference equals each fresh start", func(t *testing.T) {
		takeFingerprint(t, rebuilt)
		require.NoError(t, rebuilt.SwapVersion(t.Context(), f.versions[0]))
		require.Empty(t, controlapi.DescribeFingerprintDifference(takeFingerprint(t, fresh[0].(engine.Swappable)), takeFingerprint(t, rebuilt)))
		for index, started := range fresh {
			require.NoError(t, rebuilt.LoadVersion(t.Context(), f.versions[index]))
			require.Empty(t, controlapi.DescribeFingerprintDifference(takeFingerprint(t, started.(engine.Swappable)), takeFingerprint(t, rebuilt)))
		}
	})
	fresh[0].Close()
	rebuilt.Close()
	t.Run("only the worker's user reaches the control endpoints", func(t *testing.T) {
		directory, err := os.Stat(filepath.Dir(string(process.endpoint.(socketEndpoint))))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o700), directory.Mode().Perm())
	})
	t.Run("no cached prefix survives", func(t *testing.T) {
		require.NotEqual(t, f.expected[0], describeAnswers(t, f.loaded))
		for _, index := range []int{0, 1, 0} {
			f.requireExactSwap(t, index)
		}
	})
	t.Run("a reset that an open request prevents is an error", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		startEndlessStream(ctx, f.loaded)
		_, err := process.postJSON(t.Context(), "/reset_prefix_cache", nil)
		require.ErrorContains(t, err, "500")
	})
	t.Run("an open stream ends before the swap", func(t *testing.T) {
		for index := range 6 {
			ended := f.loaded
			sink := startEndlessStream(t.Context(), ended)
			detached := ended.Detach()
			require.Len(t, sink.end, 1)
			require.NoError(t, f.swapProcess(t, detached, index%2))
			require.Equal(t, f.expected[index%2], describeAnswers(t, f.loaded))
			require.ErrorContains(t, engine.Probe(t.Context(), ended, "m1w1"), "no longer holds")
		}
	})
	t.Run("a tensor that one rank skips is found", func(t *testing.T) {
		faults.Inject(t, "skip-k_proj")
		require.ErrorContains(t, f.swapProcess(t, f.loaded.Detach(), 0), "did not overwrite model.layers.0.self_attn.qkv_proj.weight")
	})
	t.Run("a reload of the old directory is found", func(t *testing.T) {
		link := process.link
		defer func() { process.link = link }()
		process.link = filepath.Join(t.TempDir(), "unread")
		require.ErrorContains(t, f.swapProcess(t, process, 1), "read another directory")
	})
	t.Run("a failure halfway is an error, and no later reply is taken for another", func(t *testing.T) {
		faults.Inject(t, "fail-halfway")
		require.ErrorContains(t, f.swapProcess(t, process, 1), "500")
		if replies, err := process.callExtension(t.Context(), "gulmora_describe"); err == nil {
			require.NotEmpty(t, replies[1].Platform)
		} else {
			require.ErrorContains(t, err, "belongs to another call")
		}
	})
}
