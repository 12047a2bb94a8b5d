package engines

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/packages/ssestream"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	chatPath         = "chat/completions"
	choiceTokenCount = 6

	greeting    = `"messages":[{"role":"user","content":"Hi"}],"max_tokens":12,"temperature":0`
	weatherTool = `"tools":[{"type":"function","function":{"name":"get_weather","parameters":{"type":"object","properties":{"city":{"type":"string"}}}}}]`
	imagePart   = `{"type":"image_url","image_url":{"url":"data:image/png;base64,iVBORw0KGgo="}}`
)

// call is one request. The engine refuses those whose name begins with "error".
type call struct {
	Name string     `json:"name"`
	Path string     `json:"path"`
	Body jsonObject `json:"body"`
}

// target is a base URL at which calls are made.
type target struct {
	name    string
	BaseURL string `json:"baseURL"`
	APIKey  string `json:"apiKey"`
	Model   string `json:"model"`
}

// newCalls returns the unstreamed and the streamed form of a request.
func newCalls(name, path, fields string) (calls []call) {
	for _, isStreamed := range []bool{false, true} {
		created := call{Name: fmt.Sprintf("%s/stream=%v", name, isStreamed), Path: path}
		if err := json.Unmarshal(fmt.Appendf(nil, `{%s,"stream":%v}`, fields, isStreamed), &created.Body); err != nil {
			panic(err)
		}
		if !isStreamed {
			delete(created.Body, "stream_options")
		}
		calls = append(calls, created)
	}
	return calls
}

func TestFleetEqualsTheEngineOnRealServers(t *testing.T) {
	calls := slices.Concat(
		newCalls("chat", chatPath, greeting),
		newCalls("usage", chatPath, greeting+`,"stream_options":{"include_usage":true}`),
		newCalls("logprobs", chatPath, greeting+`,"logprobs":true,"top_logprobs":2`),
		newCalls("stop", chatPath, greeting+`,"stop":["w1","w2"]`),
		newCalls("unknown field", chatPath, greeting+`,"unknown_field":{"a":[1]}`),
		newCalls("choices", chatPath, fmt.Sprintf(`"messages":[{"role":"user","content":"Hi"}],"max_completion_tokens":%d,"n":2,"top_k":1`, choiceTokenCount)),
		newCalls("completion", "completions", `"prompt":"Hi","max_tokens":12,"temperature":0`),
		newCalls("token prompt", "completions", `"prompt":[300,301,302],"max_tokens":12,"temperature":0`),
		newCalls("responses", "responses", `"input":"Hi","max_output_tokens":12,"temperature":0,"store":false`),
		newCalls("error for an image", chatPath, `"messages":[{"role":"user","content":[`+imagePart+`]}]`),
		newCalls("error for a long prompt", "completions", `"max_tokens":1,"prompt":[`+strings.Repeat("300,", 40000)+`300]`),
	)
	enginetest.RunOnRealServers(t, func(t *testing.T, server enginetest.Server) { compareCalls(t, server, calls, false) })
}

// A small random model produces neither tool calls nor reasoning, so a mock
// replays them in vLLM's format. It also returns the request that it received.
func TestFleetEqualsAReplayingEngine(t *testing.T) {
	t.Parallel()
	server := enginetest.GetMockServer("--model", "{model}")
	files := server.GenerateModel(1)
	entries, err := os.ReadDir("testdata/replay")
	require.NoError(t, err)
	for _, entry := range entries {
		files[entry.Name()], err = os.ReadFile("testdata/replay/" + entry.Name())
		require.NoError(t, err)
	}
	server.GenerateModel = func(uint64) enginetest.Files { return files }
	formatChat := func(content string) string {
		return `"max_tokens":16,"stream_options":{"include_usage":true},"messages":[{"role":"user","content":` + content + `}]`
	}
	compareCalls(t, server, slices.Concat(
		newCalls("tools", chatPath, formatChat(`"replay=tools"`)+`,"tool_choice":"required",`+weatherTool),
		newCalls("reasoning", chatPath, formatChat(`"replay=reasoning"`)+`,"chat_template_kwargs":{"enable_thinking":true}`),
		newCalls("image", chatPath, formatChat(`[{"type":"text","text":"replay=reasoning"},`+imagePart+`]`)),
		newCalls("structured output", chatPath, formatChat(`"replay=reasoning"`)+`,"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"type":"string"}}}`),
		newCalls("responses", "responses", `"input":"replay=responses","max_output_tokens":16,"store":false`),
		newCalls("embeddings", "embeddings", `"input":["replay=embeddings"],"encoding_format":"float"`)[:1],
		newCalls("error after output", chatPath, formatChat(`"replay=late-error"`))[1:],
		newCalls("error 422", chatPath, formatChat(`"status=422"`)),
		newCalls("error 500", chatPath, formatChat(`"status=500"`)),
	), true)
}

// compareCalls makes each call with each SDK at one engine, at the router of its
// site, and at the router of a site without workers.
func compareCalls(t *testing.T, server enginetest.Server, calls []call, isMock bool) {
	lab := startFleet(t, fleetOptions{server: server, sites: newSites(1, 1), removedWorker: "site2-worker1"})
	started := lab.listEngineStarts(t, "site1-worker1")[0]
	targets := []target{
		{"engine", started.getBaseURL(), "unused", started.Model},
		{"local", lab.routers[0].URL + "/v1", lab.File.APIKey, "gulmora"},
		{"spilled", lab.routers[1].URL + "/v1", lab.File.APIKey, "gulmora"},
	}
	compareOutcomes := func(t *testing.T, name string, outcomes []outcome) {
		assert.Equal(t, strings.Contains(name, "/error"), outcomes[0].Error != nil, "%s at the engine: %v", name, outcomes[0].Error)
		// llama-server itself counts the tokens of only one choice.
		if strings.HasSuffix(name, "/choices/stream=false") {
			usage := outcomes[0].Objects[0]["usage"].(jsonObject)
			usage["completion_tokens"], usage["total_tokens"] = 2*choiceTokenCount, usage["prompt_tokens"].(float64)+2*choiceTokenCount
		}
		expected := outcomes[0].formatComparable(isMock)
		for index := 1; index < len(targets); index++ {
			assert.Equal(t, expected, outcomes[index].formatComparable(isMock), "%s, %s", name, targets[index].name)
		}
	}
	for _, request := range calls {
		var outcomes []outcome
		for _, destination := range targets {
			outcomes = append(outcomes, callWithGoSDK(t, destination, request))
		}
		for _, object := range slices.Concat(outcomes[1].Objects, outcomes[2].Objects) {
			require.EqualValues(t, 1, object["epoch"], request.Name)
		}
		compareOutcomes(t, "openai-go/"+request.Name, outcomes)
	}
	t.Run("node", func(t *testing.T) {
		results := callWithNodeSDKs(t, jsonObject{"targets": targets, "calls": calls, "isMock": isMock})
		require.Greater(t, len(results), len(calls))
		for name, outcomes := range results {
			compareOutcomes(t, name, outcomes)
		}
	})
	require.Len(t, lab.listEngineStarts(t, "site1-worker1"), 1)
}

func callWithGoSDK(t *testing.T, destination target, request call) (result outcome) {
	body := maps.Clone(request.Body)
	body["model"] = destination.Model
	var response *http.Response
	client := newClient(destination.BaseURL, destination.APIKey)
	err := client.Post(t.Context(), request.Path, body, &response)
	if refusal, isRefusal := errors.AsType[*openai.Error](err); isRefusal {
		return outcome{Error: []any{refusal.StatusCode, refusal.RawJSON()}}
	}
	require.NoError(t, err)
	defer response.Body.Close()
	if body["stream"] == false {
		result.Objects = []jsonObject{nil}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result.Objects[0]))
		return result
	}
	stream := ssestream.NewStream[jsonObject](ssestream.NewDecoder(response), nil)
	for stream.Next() {
		result.Objects = append(result.Objects, stream.Current())
	}
	if err := stream.Err(); err != nil {
		result.Error = err.Error()
	}
	return result
}

func callWithNodeSDKs(t *testing.T, input jsonObject) (results map[string][]outcome) {
	_, moduleError := os.Stat("testdata/node/node_modules/ai")
	if _, err := exec.LookPath("node"); err != nil || moduleError != nil {
		t.Skip("node or its packages are absent; run: npm install --prefix test/engines/testdata/node")
	}
	encoded, err := json.Marshal(input)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "node", "testdata/node/parity.js")
	command.Stdin, command.Stderr = bytes.NewReader(encoded), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &results))
	return results
}
