// Package llama tests a cluster of real processes whose engine is llama-server.
package llama

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
)

const (
	responseTokenCount = 100
	responsesPerEpoch  = 40
)

// responsePatterns matches a whole response of each epoch: v1, v2, and v1 again.
var responsePatterns = map[int]*regexp.Regexp{1: compilePattern(1), 2: compilePattern(2), 3: compilePattern(1)}

func compilePattern(modelSeed int) *regexp.Regexp {
	return regexp.MustCompile(fmt.Sprintf(`^( ?m%dw\d+){%d}$`, modelSeed, responseTokenCount))
}

// startLab pushes the models v1 and v2, and rolls out v1.
func startLab(t *testing.T, residentVersionLimit int) (*labtest.Lab, []openai.Client) {
	fleet := labtest.NewTopology()
	fleet.SlotCount = enginetest.LlamaSlotCount
	fleet.Settings = topology.Settings{
		core.RoleControl: yamlfile.Settings{}.With("stall_timeout", "2s"),
		core.RoleWorker: yamlfile.Settings{}.
			With("resident_version_limit", residentVersionLimit).
			With("engine.type", "openai").
			With("engine.openai.command", enginetest.GetLlamaCommand(t)),
	}
	lab := labtest.Start(t, labtest.Options{Topology: fleet, KeepEmpty: true})
	for _, seed := range []uint64{1, 2} {
		lab.Run(t, "model", "push", enginetest.GenerateLlamaModel(seed).WriteDirectory(t), "--name", fmt.Sprint("v", seed))
	}
	lab.Run(t, "rollout", "start", "v1")
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	_, err := lab.Operator.WaitUntilCurrent(ctx, lab.File.Nodes)
	require.NoError(t, err)
	var clients []openai.Client
	for _, router := range lab.File.NodesWithRole(core.RoleRouter) {
		clients = append(clients, openai.NewClient(option.WithBaseURL(router.URL+"/v1"), option.WithAPIKey(lab.File.APIKey), option.WithMaxRetries(0)))
	}
	return lab, clients
}

func newChat(tokenCount int64) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model: "gulmora", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
		MaxTokens: openai.Int(tokenCount), Temperature: openai.Float(0),
	}
}

// observations is what all clients have received.
type observations struct {
	mutex          sync.Mutex
	highestEpoch   int
	responseCounts map[int]int
}

// raiseEpoch records epoch and returns the highest one so far.
func (o *observations) raiseEpoch(epoch int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.highestEpoch = max(o.highestEpoch, epoch)
	return o.highestEpoch
}

// addResponses returns the number of correct responses at epoch, after adding count.
func (o *observations) addResponses(epoch, count int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.responseCounts[epoch] += count
	return o.responseCounts[epoch]
}

// checkResponse streams one response, and checks its epoch order and every token's model.
func (o *observations) checkResponse(ctx context.Context, client openai.Client) error {
	minimumEpoch := o.raiseEpoch(1)
	var response *http.Response
	stream := client.Chat.Completions.NewStreaming(ctx, newChat(responseTokenCount), option.WithResponseInto(&response))
	defer stream.Close()
	if err := stream.Err(); err != nil {
		return err
	}
	epoch, err := strconv.Atoi(response.Header.Get("Gulmora-Epoch"))
	if err != nil {
		return err
	}
	o.raiseEpoch(epoch)
	var completion openai.ChatCompletionAccumulator
	for stream.Next() {
		completion.AddChunk(stream.Current())
	}
	if err := stream.Err(); err != nil {
		return err
	}
	if text := completion.Choices[0].Message.Content; epoch < minimumEpoch || !responsePatterns[epoch].MatchString(text) {
		return fmt.Errorf("wrong response at epoch %d, after epoch %d: %q", epoch, minimumEpoch, text)
	}
	o.addResponses(epoch, 1)
	return nil
}

// startLoad runs two request loops for each client until the test ends, and
// fails the test at any error. The returned function waits for more responses at an epoch.
func startLoad(t *testing.T, clients []openai.Client) (waitForResponses func(epoch int)) {
	observed := &observations{responseCounts: map[int]int{}}
	for _, client := range slices.Repeat(clients, 2) {
		nodetest.Start(t, func(ctx context.Context) error {
			for ctx.Err() == nil {
				if err := observed.checkResponse(ctx, client); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return func(epoch int) {
		expected := observed.addResponses(epoch, 0) + responsesPerEpoch
		require.Eventually(t, func() bool { return t.Failed() || observed.addResponses(epoch, 0) >= expected }, labtest.Timeout, 10*time.Millisecond)
	}
}

func TestRolloutAndRollbackUnderLoad(t *testing.T) {
	for _, limit := range []int{2, 1} {
		t.Run(fmt.Sprint("resident_version_limit=", limit), func(t *testing.T) {
			lab, clients := startLab(t, limit)
			waitForResponses := startLoad(t, clients)
			waitForResponses(1)
			lab.Run(t, "rollout", "start", "v2")
			waitForResponses(2)
			lab.Run(t, "rollout", "undo")
			waitForResponses(3)
		})
	}
}

func TestPreloadOfAnInvalidModelFailsNoRequest(t *testing.T) {
	lab, clients := startLab(t, 1)
	lab.Run(t, "model", "push", enginetest.Files{enginetest.LlamaModelFile: []byte("not a model")}.WriteDirectory(t), "--name", "invalid")
	waitForResponses := startLoad(t, clients)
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
	lab, clients := startLab(t, 2)
	var response *http.Response
	stream := clients[0].Chat.Completions.NewStreaming(t.Context(), newChat(8000), option.WithResponseInto(&response))
	defer stream.Close()
	require.True(t, stream.Next(), stream.Err())
	// The other site has the version loaded, but cannot continue the stream exactly.
	for _, worker := range []string{"-worker1", "-worker2"} {
		lab.Run(t, "lab", "fault", "kill", response.Header.Get("Gulmora-Site")+worker)
	}
	for stream.Next() {
		require.Empty(t, stream.Current().Choices[0].FinishReason)
	}
	require.ErrorContains(t, stream.Err(), "cannot resume")
}
