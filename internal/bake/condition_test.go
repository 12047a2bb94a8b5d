package bake

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestOnlyAnAbnormalVersionIsReportedOutsideABake(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify     func(*modelRequest)
		isAbnormal bool
	}{
		"healthy": {func(*modelRequest) {}, false},
		"hung":    {func(r *modelRequest) { r.firstTokenTicks = infiniteTickCount }, true},
		"slow":    {func(r *modelRequest) { r.intervalTicks = 5 }, true},
	} {
		fleet := modelFleet{modify: func(r *modelRequest, _ *rand.Rand) {
			if r.isCandidate {
				testCase.modify(r)
			}
		}}
		fleet.runBake(0)
		recorder := fleet.recorders[0]
		require.Empty(t, recorder.ListReportedSamples(&controlv1.DesiredState{}), name)
		require.NotEmpty(t, recorder.ListReportedSamples(&controlv1.DesiredState{Baking: true}), name)
		require.Equal(t, testCase.isAbnormal, len(recorder.ListReportedSamples(&controlv1.DesiredState{Target: &controlv1.Version{}})) > 0, name)
	}
}

func TestClientsThatCancelDoNotMakeAVersionHung(t *testing.T) {
	for _, testCase := range []struct {
		timeout                   time.Duration
		hasOtherClients, expected bool
	}{{2 * time.Second, false, false}, {2 * time.Second, true, false}, {30 * time.Second, true, false}, {30 * time.Second, false, true}} {
		var now clock.Instant
		recorder := NewRecorder(func() clock.Instant { return now })
		for clientIndex := range uint64(6) {
			attempt := recorder.StartAttempt(1, core.Digest{1}, clientIndex+1, false)
			now = now.Add(testCase.timeout)
			attempt.Cancel()
			if testCase.hasOtherClients {
				recorder.StartAttempt(1, core.Digest{1}, 0, true).End(served)
			}
		}
		require.Equal(t, testCase.expected, AssessCondition([]RouterSamples{{Epochs: recorder.ListSamples()}}, 1, 0).IsHung, "%+v", testCase)
	}
}

func TestOnlyASlowerVersionHasSlowUnstreamedTokens(t *testing.T) {
	for name, testCase := range map[string]struct {
		slowdown, promptCount, tokenCount int
	}{"slower": {5, 100, 20}, "longer prompts": {1, 7000, 20}, "longer answers": {1, 100, 200}, "both longer": {1, 7000, 60}} {
		var now clock.Instant
		recorder := NewRecorder(func() clock.Instant { return now })
		runRequests := func(epoch core.Epoch, slowdown, promptCount, tokenCount int) {
			for range anonymousBucketCount {
				attempt := recorder.StartAttempt(epoch, core.Digest{byte(epoch)}, 0, false)
				now = now.Add(time.Duration(slowdown*(promptCount+50*tokenCount)) * time.Millisecond)
				attempt.ObserveResponse(promptCount, tokenCount)
				attempt.End(served)
			}
		}
		runRequests(1, 1, 100, 20)
		runRequests(2, testCase.slowdown, testCase.promptCount, testCase.tokenCount)
		require.Equal(t, testCase.slowdown > 1, AssessCondition([]RouterSamples{{Epochs: recorder.ListSamples()}}, 2, 1).HasSlowTokens, name)
	}
}
