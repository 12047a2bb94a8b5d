package engines

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/responses"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	withholderSubcommand = "withhold-vllm-events"
	// withholdPrefix, followed by a count of events, is the trace state of a stream that stalls after them.
	withholdPrefix = "withhold="
	traceParent    = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

	assistantCall   = "<tool_call>|\n|{\"|name|\":| \"|get_weather|\",| \"|arguments|\":| {\"|city|\":| \"|%s|\"}}|\n|</tool_call>"
	assistantScript = "<think>|\n|Two| cities|.|\n|</think>|\n\n|Let| me| ask|.|" + assistantCall + "|\n|" + assistantCall
)

// runWithholder stalls the first attempt at a response, so that a fault finds it at an exact position.
func runWithholder(proxy engineProxy) error {
	return proxy.serve("--uds", 0, func(request *http.Request, events []byte) io.Reader {
		eventCount, err := strconv.Atoi(strings.TrimPrefix(request.Header.Get("Tracestate"), withholdPrefix))
		responseID, _, _ := strings.Cut(request.Header.Get("X-Request-Id"), "_")
		if err != nil || os.Mkdir(filepath.Join(proxy.directory, responseID), 0o700) != nil {
			return bytes.NewReader(events)
		}
		// The plugin's start event precedes the role's, and then each token has one.
		sent := bytes.SplitAfter(events, []byte("\n\n"))[:1+eventCount]
		return io.MultiReader(bytes.NewReader(slices.Concat(sent...)), stalledReader{request.Context()})
	})
}

type stalledReader struct{ ctx context.Context }

func (r stalledReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

// readAssistantResponse describes what the SDK accumulates. It calls onStart at the first chunk.
func readAssistantResponse(t *testing.T, client openai.Client, prompt string, onStart func(), options ...option.RequestOption) string {
	// A stream that is about to reach its max_tokens does not migrate.
	chat := openai.ChatCompletionNewParams{Model: "gulmora", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage(prompt)}, Temperature: openai.Float(0)}
	chat.StreamOptions.IncludeUsage = openai.Bool(true)
	chat.Tools = append(chat.Tools, openai.ChatCompletionFunctionTool(openai.FunctionDefinitionParam{Name: "get_weather"}))
	stream := client.Chat.Completions.NewStreaming(t.Context(), chat, options...)
	defer stream.Close()
	defer onStart()
	var whole openai.ChatCompletionAccumulator
	var reasoning string
	var callIDs []string
	for stream.Next() {
		onStart()
		chunk := stream.Current()
		assert.True(t, whole.AddChunk(chunk) && whole.Created == chunk.Created, "the ID or the creation time changed")
		reasoning += gjson.Get(chunk.RawJSON(), "choices.0.delta.reasoning_content").Str
		if callID := gjson.Get(chunk.RawJSON(), "choices.0.delta.tool_calls.0.id").Str; callID != "" {
			callIDs = append(callIDs, callID)
		}
	}
	if err := stream.Err(); err != nil {
		return err.Error()
	}
	choice := whole.Choices[0]
	description := fmt.Sprintf("%q %q %d IDs", reasoning, choice.Message.Content, len(callIDs))
	for _, call := range choice.Message.ToolCalls {
		description += " " + call.Function.Name + strings.Join(strings.Fields(call.Function.Arguments), "")
	}
	return fmt.Sprintf("%s %s %d+%d", description, choice.FinishReason, whole.Usage.PromptTokens, whole.Usage.CompletionTokens)
}

// readResponseEvents lists the events of /v1/responses. It calls onStart at the first.
func readResponseEvents(t *testing.T, client openai.Client, prompt string, onStart func(), options ...option.RequestOption) (events string) {
	parameters := responses.ResponseNewParams{Model: "gulmora", Input: responses.ResponseNewParamsInputUnion{OfString: openai.String(prompt)}, Temperature: openai.Float(0)}
	stream := client.Responses.NewStreaming(t.Context(), parameters, options...)
	defer stream.Close()
	defer onStart()
	var itemIDs []string
	for stream.Next() {
		onStart()
		event := stream.Current()
		if !slices.Contains(itemIDs, event.ItemID) {
			itemIDs = append(itemIDs, event.ItemID)
		}
		events += fmt.Sprintf("%d %s item %d %q %d\n", event.SequenceNumber, event.Type, slices.Index(itemIDs, event.ItemID), event.Delta+event.Text, event.Response.Usage.OutputTokens)
	}
	assert.NoError(t, stream.Err())
	return events
}

func stallAfter(eventCount int) []option.RequestOption {
	return []option.RequestOption{option.WithHeader("Traceparent", traceParent), option.WithHeader("Tracestate", fmt.Sprint(withholdPrefix, eventCount))}
}

func TestReasoningAndToolCallsMigrateAndResumeAtEveryPosition(t *testing.T) {
	const slotCount = 64
	scripts := enginetest.Scripts{enginetest.NewScript(fmt.Sprintf(assistantScript, "Par|is", "Os|lo"))}
	server := addProxy(t, enginetest.GetScriptedVLLMServer(t, scripts,
		"--enable-auto-tool-choice", "--tool-call-parser", "hermes", "--reasoning-parser", "qwen3", "--max-num-seqs", fmt.Sprint(slotCount)), withholderSubcommand)
	lab := startFleet(t, fleetOptions{server: server, sites: newSites(1, 1), slotCount: slotCount})
	expected := readAssistantResponse(t, lab.clients[0], scripts.GetPrompt(0), func() {})
	require.Equal(t, `"\nTwo cities.\n" "\n\nLet me ask.\n" 2 IDs get_weather{"city":"Paris"} get_weather{"city":"Oslo"} tool_calls 1+`+fmt.Sprint(len(scripts[0])+1), expected)
	expectedEvents := readResponseEvents(t, lab.clients[0], scripts.GetPrompt(0), func() {})
	require.Regexp(t, `(?s)response.reasoning_text.delta.*response.output_text.delta.*response.completed`, expectedEvents)

	// interruptStreams stalls one stream at each position from firstPosition to the finish_reason, and returns their number.
	interruptStreams := func(client openai.Client, firstPosition int, interrupt func()) (streamCount float64) {
		var started, ended sync.WaitGroup
		// These stall in the reasoning and in the answer.
		for _, position := range []int{12, 40} {
			streamCount++
			started.Add(1)
			ended.Go(func() {
				assert.Equal(t, expectedEvents, readResponseEvents(t, client, scripts.GetPrompt(0), sync.OnceFunc(started.Done), stallAfter(position)...))
			})
		}
		for position := firstPosition; position <= 1+len(scripts[0]); position++ {
			streamCount++
			started.Add(1)
			ended.Go(func() {
				actual := readAssistantResponse(t, client, scripts.GetPrompt(0), sync.OnceFunc(started.Done), stallAfter(position)...)
				assert.Equal(t, expected, actual, "interrupted after %d events", position)
			})
		}
		started.Wait()
		interrupt()
		ended.Wait()
		return streamCount
	}
	// The other site's worker is drained while the streams start, because a burst that gives an engine a backlog would spill.
	waitForSpillTargets := func(routerIndex int, expectedCount float64) {
		require.Eventually(t, func() bool {
			return labtest.ReadMetric(t, lab.routers[routerIndex], "gulmora_router_spill_targets") == expectedCount
		}, labtest.Timeout, 50*time.Millisecond)
	}
	lab.Run(t, "node", "drain", "site2-worker1")
	waitForSpillTargets(0, 0)
	// A stream migrates only once it has a token.
	streamCount := interruptStreams(lab.clients[0], 2, func() {
		lab.Run(t, "node", "undrain", "site2-worker1")
		waitForSpillTargets(0, 1)
		lab.Run(t, "node", "drain", "site1-worker1")
	})
	require.Equal(t, streamCount, labtest.ReadMetric(t, lab.routers[0], "gulmora_router_migrations_total"))

	waitForSpillTargets(1, 0)
	streamCount = interruptStreams(lab.clients[1], 1, func() {
		lab.Run(t, "node", "undrain", "site1-worker1")
		waitForSpillTargets(1, 1)
		require.NoError(t, lab.ApplyAction(cluster.ActionKill, "site2-worker1"))
	})
	require.GreaterOrEqual(t, labtest.ReadMetric(t, lab.routers[1], "gulmora_router_resumptions_total"), streamCount)
}
