package engines

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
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

func newChat(tokenCount int64) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model: "gulmora", Messages: []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
		MaxTokens: openai.Int(tokenCount), Temperature: openai.Float(0),
	}
}

// observations is what all clients have received.
type observations struct {
	mutex sync.Mutex
	// highestEpochs is by client ID, which is empty for a key without client IDs.
	highestEpochs  map[string]int
	responseCounts map[int]int
}

func newObservations() *observations {
	return &observations{highestEpochs: map[string]int{}, responseCounts: map[int]int{}}
}

// raiseEpoch records epoch and returns the client's highest one so far.
func (o *observations) raiseEpoch(clientID string, epoch int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.highestEpochs[clientID] = max(o.highestEpochs[clientID], epoch)
	return o.highestEpochs[clientID]
}

// addResponses returns the number of correct responses at epoch, after adding count.
func (o *observations) addResponses(epoch, count int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.responseCounts[epoch] += count
	return o.responseCounts[epoch]
}

// checkResponse streams one response, and checks its epoch order and every token's model.
func (o *observations) checkResponse(ctx context.Context, client openai.Client, clientID string) error {
	minimumEpoch := o.raiseEpoch(clientID, 1)
	var response *http.Response
	stream := client.Chat.Completions.NewStreaming(ctx, newChat(responseTokenCount), option.WithResponseInto(&response), option.WithHeader("Gulmora-Client-Id", clientID))
	defer stream.Close()
	if err := stream.Err(); err != nil {
		return err
	}
	epoch, err := strconv.Atoi(response.Header.Get("Gulmora-Epoch"))
	if err != nil {
		return err
	}
	o.raiseEpoch(clientID, epoch)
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
	return startLoops(t, slices.Repeat(clients, 2), func() string { return "" })
}

// startLoops is startLoad with one loop for each client.
func startLoops(t *testing.T, clients []openai.Client, drawClientID func() string) (waitForResponses func(epoch int)) {
	observed := newObservations()
	for _, client := range clients {
		nodetest.Start(t, func(ctx context.Context) error {
			for ctx.Err() == nil {
				if err := observed.checkResponse(ctx, client, drawClientID()); err != nil && ctx.Err() == nil {
					return err
				}
			}
			return nil
		})
	}
	return func(epoch int) { observed.waitForResponses(t, epoch) }
}

// waitForResponses returns after responsesPerEpoch more correct responses at epoch.
func (o *observations) waitForResponses(t *testing.T, epoch int) {
	expected := o.addResponses(epoch, 0) + responsesPerEpoch
	require.Eventually(t, func() bool { return t.Failed() || o.addResponses(epoch, 0) >= expected }, labtest.Timeout, 10*time.Millisecond)
}
