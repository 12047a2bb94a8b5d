package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

var rolloutState = &controlv1.DesiredState{Current: &controlv1.Version{Digest: digest1[:]}, Target: &controlv1.Version{Digest: digest2[:]}}

func TestRolloutDoesNotThrottleEnginesThatPrefillConcurrently(t *testing.T) {
	const requestCount, requestInterval, firstTokenDelay = 600, 50 * time.Millisecond, 400 * time.Millisecond
	for rolloutIndex, maxWait := range map[int]time.Duration{0: 2 * time.Second, requestCount / 3: 0} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for range 2 {
				f.addEngine(256, digest1).firstTokenDelay = firstTokenDelay
			}
			var clients []*testClient
			startedAt := time.Now()
			for index := range requestCount {
				if index == rolloutIndex {
					f.ApplyDesiredState(rolloutState)
				}
				clients = append(clients, f.startPrompt("", 10, 10))
				time.Sleep(requestInterval)
			}
			f.advanceTime(time.Minute)
			for index, client := range clients {
				client.requireConsistent(10)
				require.Less(t, client.firstTokenAt.Sub(startedAt)-time.Duration(index)*requestInterval, maxWait+firstTokenDelay+2*testTokenInterval)
			}
		})
	}
}

func TestRequestDoesNotTimeOutBesideAFreeSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount = 40
		f.addWorker(64, digest1)
		f.startRequest(&workerv1.Request{})
		first := f.receiveAttempt(0)
		f.advanceTime(time.Second)
		first.sendTokens("a")
		f.ApplyDesiredState(rolloutState)
		for range requestCount {
			f.startRequest(&workerv1.Request{})
		}
		f.advanceTime(f.config.RolloutQueueTimeout / 4)
		require.Less(t, len(f.attempts), requestCount/4)
		f.advanceTime(f.config.RolloutQueueTimeout / 2)
		require.Len(t, f.attempts, requestCount)
	})
}

func TestConcurrentPrefillIsNotReportedAsABacklog(t *testing.T) {
	// The larger site always uses an idle engine.
	for _, engineCount := range []int{2, 32} {
		t.Run(fmt.Sprint(engineCount), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for range engineCount {
					f.addEngine(64, digest1).firstTokenDelay = 400 * time.Millisecond
				}
				f.ApplyDesiredState(rolloutState)
				for range 200 {
					f.startPrompt("", 10, 10)
					time.Sleep(50 * time.Millisecond)
				}
				backlog := f.SampleReport().GetPrefillBacklog()
				f.advanceTime(time.Minute)
				require.Less(t, backlog, 0.5, "8 prompts are in prefill, and none delays another")
			})
		})
	}
}
