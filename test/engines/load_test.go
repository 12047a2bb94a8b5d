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
