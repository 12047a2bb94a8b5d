package engines

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

// The subtests share one fleet, because each start of vLLM takes 20 s of CPU.
func TestFaultsOfVLLM(t *testing.T) {
	server := enginetest.GetVLLMServer(t)
	lab := startFleet(t, fleetOptions{server: server, sites: newSites(3)})

	t.Run("a reused request ID mixes no tokens", func(t *testing.T) { checkReusedRequestID(t, lab.clients[0]) })
	t.Run("invalid requests get the engine's error", func(t *testing.T) {
		for range 20 {
			_, err := sendChat(t, lab.clients[0], "Hi", option.WithJSONSet("logit_bias", jsonObject{"99999": 1}))
			refusal, isRefusal := errors.AsType[*openai.Error](err)
			require.True(t, isRefusal, err)
			require.Equal(t, http.StatusBadRequest, refusal.StatusCode)
			require.Contains(t, refusal.Message, "out-of-vocab")
		}
		require.Equal(t, 3, lab.countEngineStarts(t))
	})
	t.Run("a stopped engine restarts without a stray file", func(t *testing.T) { checkStoppedEngineCore(t, lab, server) })
	t.Run("a missing chat template blocks the rollout", func(t *testing.T) {
		files := server.GenerateModel(3)
		delete(files, enginetest.VLLMChatTemplateFile)
		lab.pushVersion(t, "no-template", files)
		lab.requireBlockedRollout(t, "no-template", "chat template")
	})
	t.Run("an unknown element type shows the loader's error", func(t *testing.T) {
		files := server.GenerateModel(3)
		files[enginetest.VLLMWeightsFile] = bytes.Replace(files[enginetest.VLLMWeightsFile], []byte(`"F32"`), []byte(`"F33"`), 1)
		lab.pushVersion(t, "unloadable", files)
		lab.requireBlockedRollout(t, "unloadable", "exit status 1: SafetensorError: Error while deserializing header")
	})
	t.Run("a request that crashes engines costs at most two", func(t *testing.T) {
		startCount := lab.countEngineStarts(t)
		_, err := lab.clients[0].Chat.Completions.New(t.Context(), newChat(8),
			option.WithMaxRetries(2), option.WithJSONSet("stop_token_ids", []int{128009}), option.WithJSONSet("min_tokens", 2))
		require.Error(t, err)
		_, err = sendChat(t, lab.clients[0], "Hi")
		require.NoError(t, err)
		lab.waitForEngineStarts(t, startCount+1)
		require.LessOrEqual(t, lab.countEngineStarts(t), startCount+2)
	})
}

func checkReusedRequestID(t *testing.T, client openai.Client) {
	sameID := option.WithHeader("X-Request-Id", "same")
	expected, err := client.Chat.Completions.New(t.Context(), newChat(4))
	require.NoError(t, err)
	for range 150 {
		canceled := client.Chat.Completions.NewStreaming(t.Context(), newChat(1000), sameID, option.WithJSONSet("logit_bias", jsonObject{"511": 100}))
		require.True(t, canceled.Next(), canceled.Err())
		require.NoError(t, canceled.Close())
		actual, err := client.Chat.Completions.New(t.Context(), newChat(4), sameID)
		require.NoError(t, err)
		require.Equal(t, expected.Choices[0].Message.Content, actual.Choices[0].Message.Content)
	}
}

func checkStoppedEngineCore(t *testing.T, lab *fleet, server enginetest.Server) {
	const worker = "site1-worker1"
	askEngine := func() (engineEvent, string) {
		starts := lab.listEngineStarts(t, worker)
		latest, chat := starts[len(starts)-1], newChat(20)
		chat.Model = latest.Model
		client := newClient(latest.getBaseURL(), "unused")
		completion, err := client.Chat.Completions.New(t.Context(), chat)
		require.NoError(t, err)
		return latest, completion.Choices[0].Message.Content
	}
	started, expected := askEngine()
	apiServer, err := procfs.NewProc(started.ProcessID)
	require.NoError(t, err)
	arguments, err := apiServer.CmdLine()
	require.NoError(t, err)
	for _, name := range []string{"a.safetensors", "z.safetensors"} {
		strayPath := filepath.Join(arguments[slices.Index(arguments, "serve")+1], name)
		require.NoError(t, os.WriteFile(strayPath, server.GenerateModel(9)[enginetest.VLLMWeightsFile], 0o600))
	}

	waitForResponses := startLoad(t, slices.Repeat(lab.clients, 3))
	waitForResponses(1)
	startCount, engineCore := lab.countEngineStarts(t), findProcess(t, findEngineCore(t, started.ProcessID))
	require.NoError(t, engineCore.Signal(syscall.SIGSTOP))
	stopTime := time.Now()
	lab.waitForEngineStarts(t, startCount+1)
	requireExited(t, engineCore)
	waitForResponses(1)
	restarted, actual := askEngine()
	require.Equal(t, expected, actual)
	t.Logf("the engine was restarted %v after SIGSTOP", restarted.Time.Sub(stopTime))
}

func findEngineCore(t *testing.T, parentID int) (processID int) {
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parentID && strings.HasPrefix(stat.Comm, "VLLM::EngineCor") {
			processID = stat.PID
		}
	}
	require.NotZero(t, processID, "process %d has no EngineCore", parentID)
	return processID
}
