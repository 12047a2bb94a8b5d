package engines

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

func TestStreamSurvivesTheLossOfItsWorkerOnRealServers(t *testing.T) {
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) {
		lab := startFleet(t, fleetOptions{server: server, sites: []topology.Site{{Name: "site1", WorkerCount: 1}, {Name: "site2", WorkerCount: 1}}})
		// The response must outlast the injection of the fault. These lengths take either server about 3 s.
		chat := newChat(map[bool]int64{true: 4000, false: 500}[strings.HasSuffix(t.Name(), "llama")])
		chat.StreamOptions.IncludeUsage = openai.Bool(true)
		readResponse := func(interrupt func(site string)) string {
			var response *http.Response
			var whole openai.ChatCompletionAccumulator
			stream := lab.clients[0].Chat.Completions.NewStreaming(t.Context(), chat, option.WithResponseInto(&response))
			defer stream.Close()
			for chunkCount := 0; stream.Next(); chunkCount++ {
				require.True(t, whole.AddChunk(stream.Current()), "the ID changed")
				if chunkCount == 3 {
					interrupt(response.Header.Get("Gulmora-Site"))
				}
			}
			require.NoError(t, stream.Err())
			return fmt.Sprintln(whole.Usage.PromptTokens, whole.Usage.CompletionTokens, whole.Choices[0].FinishReason, whole.Choices[0].Message.Content)
		}
		expected := readResponse(func(string) {})
		require.Equal(t, expected, readResponse(func(site string) { require.NoError(t, lab.ApplyAction(cluster.ActionKill, site+"-worker1")) }))
		require.NotZero(t, labtest.ReadMetric(t, lab.routers[0], "gulmora_router_resumptions_total"))
	})
}

func countLogLines(t *testing.T, lab *fleet, role core.Role, message string) (lineCount int) {
	for _, member := range lab.File.NodesWithRole(role) {
		log, err := os.ReadFile(lab.LogPath(member.Name))
		require.NoError(t, err)
		lineCount += strings.Count(string(log), message)
	}
	return lineCount
}

func TestRequestThatCrashesEnginesCostsTwoAndFailsNoOther(t *testing.T) {
	lab := startFleet(t, fleetOptions{server: enginetest.GetMockServer()})
	sendChat := func(client openai.Client, prompt string, tokenCount int64) error {
		chat := newChat(tokenCount)
		chat.Messages = []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)}
		_, err := client.Chat.Completions.New(t.Context(), chat)
		return err
	}
	var validRequests errgroup.Group
	for index := range 6 {
		validRequests.Go(func() error { return sendChat(lab.clients[0], fmt.Sprint("valid ", index), 400) })
	}
	require.NoError(t, sendChat(lab.clients[0], "after the valid requests have started", 40))
	sendCrashingChats := func() {
		for _, client := range lab.clients {
			retrying := openai.NewClient(append(client.Options, option.WithMaxRetries(2))...)
			var refusal *openai.Error
			require.ErrorAs(t, sendChat(retrying, "fault=exit", 1), &refusal)
			require.Equal(t, "request_quarantined", refusal.Code)
		}
	}
	sendCrashingChats()
	require.NoError(t, validRequests.Wait())
	lab.waitUntilCurrent(t)
	sendCrashingChats()
	require.Equal(t, len(lab.File.NodesWithRole(core.RoleWorker))+2, countLogLines(t, lab, core.RoleWorker, "engine process started"))
}
