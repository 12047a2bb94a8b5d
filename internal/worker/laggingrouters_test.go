package worker

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// openingInstance sends a prelude, and then a literal if the request has a body.
type openingInstance struct{ silentInstance }

func (openingInstance) StartStream(_ context.Context, request *workerv1.Request, sink engine.Sink) {
	go func() {
		sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputPrelude})
		if len(request.Body) > 0 {
			sink.WriteOutput(openaiwire.Output{Kind: openaiwire.OutputLiteral})
		}
	}()
}

func TestDrainEndsTheStreamsOfALaggingRouterOnlyIfThatCompletesIt(t *testing.T) {
	digest := core.Digest{1}
	for name, testCase := range map[string]struct {
		request                        *workerv1.Request
		isLagging, isExpedited, isBusy bool
		expectedOpenCount              int
	}{
		"lagging router":            {request: &workerv1.Request{IsStreamed: true}, isLagging: true, isExpedited: true},
		"prompt router":             {request: &workerv1.Request{IsStreamed: true}, isExpedited: true, expectedOpenCount: 1},
		"no other worker":           {request: &workerv1.Request{IsStreamed: true}, isLagging: true, expectedOpenCount: 1},
		"stream of a prompt router": {request: &workerv1.Request{IsStreamed: true}, isLagging: true, isExpedited: true, isBusy: true, expectedOpenCount: 2},
		"unresumable stream":        {request: &workerv1.Request{IsStreamed: true, Body: []byte("{}")}, isLagging: true, isExpedited: true, expectedOpenCount: 1},
		"unstreamed request":        {request: &workerv1.Request{}, isLagging: true, isExpedited: true, expectedOpenCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				streams, owner := connectStreamTable(t, digest, openingInstance{})
				sibling := connectRouterTo(t, streams)
				owner.claimSlots(0, 0)
				testCase.request.Epoch, testCase.request.Digest = 1, digest[:]
				started := owner.sendRequest(t, testCase.request)
				if testCase.isBusy {
					sibling.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], IsStreamed: true})
				}
				if testCase.isLagging {
					owner.readDelay.Store(int64(10 * time.Second))
				}
				time.Sleep(time.Second)
				for range maxUnansweredCount + 1 {
					sibling.client.SendClaim(&workerv1.SlotClaim{ExpeditesDrain: testCase.isExpedited})
					time.Sleep(lagProbeInterval)
				}
				require.Equal(t, testCase.expectedOpenCount, streams.countOpen())
				owner.readDelay.Store(0)
				time.Sleep(10 * time.Second)
				require.Equal(t, testCase.expectedOpenCount == 0, started.hasEnded())
			})
		})
	}
}
