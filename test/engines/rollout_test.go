package engines

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestRolloutAndRollbackUnderLoadOnRealServers(t *testing.T) {
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		for _, limit := range []int{2, 1} {
			t.Run(fmt.Sprint("resident_version_limit=", limit), func(t *testing.T) {
				lab := startFleet(t, fleetOptions{server: server, residentVersionLimit: limit})
				waitForResponses := startLoad(t, lab.clients)
				waitForResponses(1)
				lab.Run(t, "rollout", "start", "v2")
				waitForResponses(2)
				lab.Run(t, "rollout", "undo")
				waitForResponses(3)
			})
		}
	})
}

func TestPreloadOfAnInvalidModelFailsNoRequest(t *testing.T) {
	lab := startFleet(t, fleetOptions{server: enginetest.GetLlamaServer(t), residentVersionLimit: 1})
	unknownArchitecture := bytes.ReplaceAll(enginetest.GenerateLlamaModel(2)[enginetest.LlamaModelFile], []byte("llama"), []byte("other"))
	lab.Run(t, "model", "push", enginetest.Files{enginetest.LlamaModelFile: unknownArchitecture}.WriteDirectory(t), "--name", "invalid")
	waitForResponses := startLoad(t, lab.clients)
	lab.Run(t, "rollout", "start", "invalid", "--detach")
	for deadline := time.Now().Add(labtest.Timeout); !strings.Contains(lab.Run(t, "rollout", "status"), "engine process ended"); {
		require.True(t, time.Now().Before(deadline), "rollout status does not quote the engine's error")
		waitForResponses(1)
	}
	waitForResponses(1)
	lab.Run(t, "rollout", "abort")
	waitForResponses(1)
}

func TestInterruptedStreamEndsWithTheErrorEvent(t *testing.T) {
	lab := startFleet(t, fleetOptions{server: enginetest.GetLlamaServer(t), residentVersionLimit: 2})
	var response *http.Response
	stream := lab.clients[0].Chat.Completions.NewStreaming(t.Context(), newChat(8000), option.WithJSONSet("logprobs", true), option.WithResponseInto(&response))
	defer stream.Close()
	require.True(t, stream.Next(), stream.Err())
	// A client that paused during the commands below could exceed backlog_size.
	finishReasons := make(chan string, 1)
	go func() {
		var reasons strings.Builder
		for stream.Next() {
			reasons.WriteString(stream.Current().Choices[0].FinishReason)
		}
		finishReasons <- reasons.String()
	}()
	// The other site has the version loaded, but cannot continue the stream exactly.
	for _, worker := range []string{"-worker1", "-worker2"} {
		lab.Run(t, "lab", "fault", "kill", response.Header.Get("Gulmora-Site")+worker)
	}
	require.Empty(t, <-finishReasons)
	require.ErrorContains(t, stream.Err(), "not_resumable")
}
