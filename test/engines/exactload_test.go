package engines

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest"
	adapter "github.com/gulmora/gulmora/internal/worker/engine/openai"
)

const (
	exactPromptCount = 4
	exactTokenCount  = 60
	// logprobTolerance covers the rounding of float32 in batches of other shapes.
	logprobTolerance = 1e-3
)

// newChat returns a greedy request. All have a common prefix of two blocks of vLLM's cache.
func (l *exactLoad) newChat(promptIndex int, hasLogprobs bool) openai.ChatCompletionNewParams {
	chat := newChat(int64(l.tokenCount))
	chat.Messages[0] = openai.UserMessage(strings.Repeat("m1w1 m2w2 m3w3 ", 100) + fmt.Sprint("m1w", promptIndex))
	if hasLogprobs {
		chat.Logprobs = openai.Bool(true)
	}
	return chat
}

// exactLoad compares every response of a fleet with that of a freshly started engine.
type exactLoad struct {
	server     enginetest.Server
	tokenCount int

	mutex sync.Mutex
	// expected has the answer to each prompt, by version.
	expected                   map[string][]openai.ChatCompletionChoice
	highestEpoch               int
	responseCount, cancelCount int
	// logprobCounts is the number of responses with logprobs, by epoch.
	logprobCounts   map[int]int
	maxLogprobError float64
}

// newExactLoad knows the versions of startFleet.
func newExactLoad(t *testing.T, server enginetest.Server) *exactLoad {
	return newExactLoadWithLength(t, server, exactTokenCount)
}

func newExactLoadWithLength(t *testing.T, server enginetest.Server, tokenCount int) *exactLoad {
	load := &exactLoad{server: server, tokenCount: tokenCount, expected: map[string][]openai.ChatCompletionChoice{}, logprobCounts: map[int]int{}}
	var group errgroup.Group
	for seed := uint64(1); seed <= 2; seed++ {
		group.Go(load.prepareVersion(t, fmt.Sprint("v", seed), server.GenerateModel(seed)))
	}
	require.NoError(t, group.Wait())
	return load
}

// prepareVersion returns the function that starts an engine of its own for files, and records its answers.
func (l *exactLoad) prepareVersion(t *testing.T, name string, files enginetest.Files) func() error {
	config := adapter.DefaultConfig()
	config.Command, config.Environment = l.server.Command, l.server.Environment
	bare, weights := adapter.New(config, t.TempDir(), slog.New(slog.DiscardHandler)), files.StageComplete(t, enginetest.OpenStore(t))
	return func() error {
		loaded, err := bare.Load(t.Context(), weights)
		if err != nil {
			return err
		}
		defer loaded.Close()
		var answers []openai.ChatCompletionChoice
		for index := range exactPromptCount {
			body, err := json.Marshal(l.newChat(index, true))
			if err != nil {
				return err
			}
			response, end, _ := engine.ReadResponse(t.Context(), loaded, &workerv1.Request{Endpoint: workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS, Body: body})
			var completion openai.ChatCompletion
			if err := json.Unmarshal(response, &completion); err != nil {
				return fmt.Errorf("%s: %w", engine.DescribeFailure(end), err)
			}
			answers = append(answers, completion.Choices[0])
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.expected[name] = answers
		return nil
	}
}

// checkResponse streams one response. A quarter ask for logprobs, and a quarter of the others are canceled.
func (l *exactLoad) checkResponse(ctx context.Context, client openai.Client) error {
	promptIndex, hasLogprobs := rand.IntN(exactPromptCount), rand.IntN(4) == 0
	chunkLimit := math.MaxInt
	if !hasLogprobs && rand.IntN(4) == 0 {
		chunkLimit = 1 + rand.IntN(l.tokenCount)
	}
	l.mutex.Lock()
	minimumEpoch := l.highestEpoch
	l.mutex.Unlock()
	var response *http.Response
	stream := client.Chat.Completions.NewStreaming(ctx, l.newChat(promptIndex, hasLogprobs), option.WithResponseInto(&response))
	defer stream.Close()
	var completion openai.ChatCompletionAccumulator
	for chunkCount := 0; chunkCount < chunkLimit && stream.Next(); chunkCount++ {
		completion.AddChunk(stream.Current())
	}
	if err := stream.Err(); err != nil {
		return err
	}
	epoch, err := strconv.Atoi(response.Header.Get("Gulmora-Epoch"))
	if err != nil || epoch < minimumEpoch {
		return fmt.Errorf("epoch %q follows epoch %d", response.Header.Get("Gulmora-Epoch"), minimumEpoch)
	}
	return l.recordAnswer(epoch, response.Header.Get("Gulmora-Version"), promptIndex, completion.Choices[0], chunkLimit < math.MaxInt)
}

func (l *exactLoad) recordAnswer(epoch int, version string, promptIndex int, actual openai.ChatCompletionChoice, isCanceled bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expected := l.expected[version][promptIndex]
	if actual.Message.Content != expected.Message.Content && (!isCanceled || !strings.HasPrefix(expected.Message.Content, actual.Message.Content)) {
		return fmt.Errorf("%s answered prompt %d at epoch %d with %q, expected %q", version, promptIndex, epoch, actual.Message.Content, expected.Message.Content)
	}
	for index, token := range actual.Logprobs.Content {
		l.maxLogprobError = max(l.maxLogprobError, math.Abs(token.Logprob-expected.Logprobs.Content[index].Logprob))
	}
	if l.maxLogprobError > logprobTolerance {
		return fmt.Errorf("a logprob of %s at epoch %d is off by %g", version, epoch, l.maxLogprobError)
	}
	l.highestEpoch, l.responseCount = max(l.highestEpoch, epoch), l.responseCount+1
	if isCanceled {
		l.cancelCount++
	} else if len(actual.Logprobs.Content) > 0 {
		l.logprobCounts[epoch]++
	}
	return nil
}

// startLoops runs loopCount request loops until the test ends, and fails the test at any error.
func (l *exactLoad) startLoops(t *testing.T, lab *fleet, loopCount int) {
	t.Cleanup(func() { t.Log(l.describeResults()) })
	for _, client := range slices.Repeat(lab.clients, loopCount)[:loopCount] {
		nodetest.Start(t, func(ctx context.Context) error {
			for ctx.Err() == nil {
				if err := l.checkResponse(ctx, client); err != nil && ctx.Err() == nil {
					t.Error(err)
					break
				}
			}
			return nil
		})
	}
}

func (l *exactLoad) describeResults() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return fmt.Sprintf("%d correct responses, %d of them canceled; the largest error of a logprob was %.1e", l.responseCount, l.cancelCount, l.maxLogprobError)
}

// waitForLogprobs returns after count more correct responses with logprobs at the fleet's epoch, once every worker is ready.
func (l *exactLoad) waitForLogprobs(t *testing.T, lab *fleet, count int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	epoch, err := lab.Operator.WaitUntilCurrent(ctx, lab.nodes)
	require.NoError(t, err)
	getCount := func() int {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.logprobCounts[int(epoch)]
	}
	expected := getCount() + count
	require.Eventually(t, func() bool { return t.Failed() || getCount() >= expected }, labtest.Timeout, 10*time.Millisecond)
	require.False(t, t.Failed())
}
