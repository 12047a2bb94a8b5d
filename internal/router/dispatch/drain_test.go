package dispatch

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/router/pacing"
	"github.com/gulmora/gulmora/internal/router/prefill"
)

func (f *fixture) assignDrains() {
	f.ApplyDesiredState(&controlv1.DesiredState{Assignments: map[string]string{"worker1": "v2"}})
}

func TestPromptOfAnyLengthMigratesWithOnePrefillAndNoGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	const tokenCount = 2000
	for _, hasPrefixCache := range []bool{false, true} {
		for _, promptCount := range []int{1, 3, 10, 30, 200} {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				source := f.addEngine(1, digest1)
				source.hasPrefixCache = hasPrefixCache
				f.calibratePrefill()
				client := f.startPrompt("", promptCount*testPromptSize, tokenCount)
				prefillDuration := time.Duration(promptCount) * testPrefillDuration
				time.Sleep(prefillDuration + time.Second)
				target := f.addEngine(1, digest1)
				target.hasPrefixCache = hasPrefixCache
				source.drainVersion()
				require.Less(t, waitUntilEmpty(source)[0], time.Second+prefillDuration*3/2)
				waitUntilEmpty(target)
				client.requireConsistent(tokenCount)
				require.LessOrEqual(t, client.longestGap, pacing.MaxGap)
				require.Equal(t, 1, target.countPrefills())
				if hasPrefixCache && prefillDuration > warmUpThreshold {
					require.Less(t, client.lastTokenAt.Sub(client.firstTokenAt), tokenCount*testTokenInterval+time.Second/2, "the source serves during the prefill")
				}
			})
		}
	}
}

func TestUnexpectedlySlowTargetCausesNoGapAndTheStreamStillMoves(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(1, digest1)
		client := f.startPrompt("", 20*testPromptSize, 1000)
		time.Sleep(3 * time.Second)
		for range 10_000 {
			f.prefill.RecordFirstToken(time.Now(), prefill.Sample{ByteCount: testPromptSize, Latency: 0})
		}
		target := f.addEngine(1, digest1)
		source.drainVersion()
		require.Less(t, waitUntilEmpty(source)[0], 15*time.Second)
		waitUntilEmpty(target)
		client.requireConsistent(1000)
		require.LessOrEqual(t, client.longestGap, pacing.MaxGap)
		require.Greater(t, target.countPrefills(), 1)
	})
}

func TestWorkersEmptyOneAfterAnotherAtTheRateOfTheTargetsPrefill(t *testing.T) {
	slowtest.SkipIfShort(t)
	const slotCount, tokenCount = 20, 600
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources := []*testEngine{f.addEngine(slotCount, digest1), f.addEngine(slotCount, digest1), f.addEngine(slotCount, digest1)}
		f.calibratePrefill()
		var clients []*testClient
		for range len(sources) * slotCount {
			clients = append(clients, f.startPrompt("", testPromptSize, tokenCount))
			time.Sleep(testPrefillDuration)
		}
		time.Sleep(time.Second)
		targets := []*testEngine{f.addEngine(2*slotCount, digest1), f.addEngine(2*slotCount, digest1)}
		f.assignDrains()
		for _, source := range sources {
			source.drainVersion()
		}
		for index, duration := range slices.Sorted(slices.Values(waitUntilEmpty(sources...))) {
			prefillFloor := time.Duration((index+1)*slotCount/len(targets)) * testPrefillDuration
			require.Less(t, duration, prefillFloor+500*time.Millisecond, "worker %d", index)
		}
		waitUntilEmpty(targets...)
		require.Equal(t, len(clients), targets[0].countPrefills()+targets[1].countPrefills())
		for _, client := range clients {
			client.requireConsistent(tokenCount)
			require.LessOrEqual(t, client.longestGap, pacing.MaxGap)
		}
	})
}

func TestStreamThatWaitsForASlotInARolloutMigratesAsSoonAsOneIsFree(t *testing.T) {
	const promptCount, tokenCount = 15, 400
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(1, digest1)
		f.calibratePrefill()
		client := f.startPrompt("", promptCount*testPromptSize, tokenCount)
		time.Sleep(2 * time.Second)
		f.assignDrains()
		source.drainVersion()
		time.Sleep(2 * time.Second)
		target := f.addEngine(1, digest1)
		require.Less(t, waitUntilEmpty(source)[0], promptCount*testPrefillDuration+3*testTokenInterval, "the reserve was full")
		waitUntilEmpty(target)
		client.requireConsistent(tokenCount)
		require.LessOrEqual(t, client.longestGap, pacing.MaxGap)
	})
}

func TestStreamThatEndsBeforeTheDrainDoesNotMigrate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(2, digest1)
		f.calibratePrefill()
		brief := f.startPrompt("", testPromptSize, 24)
		f.startPrompt("", testPromptSize, 100)
		time.Sleep(time.Second)
		target := f.addEngine(2, digest1)
		source.drainVersion()
		waitUntilEmpty(source)
		require.Equal(t, 1, target.countPrefills())
		require.Equal(t, testTokenInterval, brief.longestGap)
	})
}

func TestRevokedDrainReturnsTheReserveToTheClient(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(1, digest1)
		f.calibratePrefill()
		client := f.startPrompt("", 10*testPromptSize, 100)
		time.Sleep(2 * time.Second)
		target, ready := f.addEngine(1, digest1), proto.CloneOf(source.status)
		source.drainVersion()
		time.Sleep(2 * testTokenInterval)
		source.status = ready
		source.deliver(source.sendStatus)
		time.Sleep(2 * reserveLifetime)
		client.stream.mutex.Lock()
		require.False(t, client.stream.migration.isBuffering())
		client.stream.mutex.Unlock()
		waitUntilEmpty(source)
		client.requireConsistent(100)
		require.Zero(t, target.countPrefills())
	})
}

func TestUnmovableStreamsGatherOnTheFirstWorkersAndAreReported(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var engines []*testEngine
		for range 8 {
			engines = append(engines, f.addEngine(32, digest1))
		}
		const requestCount = 600
		for index := range requestCount {
			f.startPrompt(map[bool]string{true: "unmovable"}[index%4 == 0], testPromptSize/4, 300)
			time.Sleep(100 * time.Millisecond)
		}
		report, prefillCount := f.SampleReport(), 0
		require.Subset(t, []string{"worker1", "worker2", "worker3"}, slices.Collect(maps.Keys(report.GetUnmovableStreamCounts())))
		counts := report.GetUnmovableStreamCounts()
		require.InDelta(t, 150/4, counts["worker1"]+counts["worker2"]+counts["worker3"], 3)
		require.InDelta(t, 10*0.025, report.GetPrefillBacklog(), 0.05)
		for _, engine := range engines {
			prefillCount += engine.countPrefills()
		}
		require.Equal(t, requestCount, prefillCount)
	})
}

func TestWorkerWithTheShortestPromptsGetsTheScarceSlots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cheap := f.addWorker(2, digest1)
		_, first := f.openStream()
		f.openStream()
		costly := f.addWorker(1, digest1)
		f.openStream()
		cheap.status.OpenPromptBytes, cheap.status.LongestPromptBytes = 2000, 1000
		costly.status.OpenPromptBytes, costly.status.LongestPromptBytes = 50_000, 50_000
		cheap.drainVersion()
		costly.drainVersion()
		f.addWorker(1, digest1)
		require.Equal(t, first.request.Body, f.receiveAttempt(time.Second).request.Body)
	})
}

func TestLongPromptOfTheFirstWorkerDoesNotQueueBehindLaterWorkers(t *testing.T) {
	const longPromptCount = 10
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addEngine(1, digest1)
		f.calibratePrefill()
		f.startPrompt("", longPromptCount*testPromptSize, 1000)
		second := f.addEngine(30, digest1)
		for range 30 {
			f.startPrompt("", testPromptSize, 1000)
			time.Sleep(2 * testPrefillDuration)
		}
		f.addEngine(40, digest1)
		f.assignDrains()
		first.drainVersion()
		second.drainVersion()
		require.Less(t, waitUntilEmpty(first)[0], longPromptCount*testPrefillDuration+700*time.Millisecond)
	})
}

func TestRequestInPrefillRestartsAtOnceIfARolloutWaitsForItsWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addWorker(1, digest1)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		target := f.addWorker(1, digest1)
		source.drainVersion()
		f.requireNoAttempt(time.Second)
		f.assignDrains()
		require.Same(t, target, f.receiveAttempt(0).worker)
	})
}

func TestDrainOfARolloutPrecedesQueuedRequests(t *testing.T) {
	const slotCount, briefTokenCount, longTokenCount = 8, 40, 1200
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(slotCount, digest1)
		var clients []*testClient
		for range slotCount / 2 {
			clients = append(clients, f.startPrompt("", 10, longTokenCount))
		}
		time.Sleep(time.Second)
		target := f.addEngine(slotCount, digest1)
		f.assignDrains()
		// The target is full, and has a queue for 8 s. The first of its streams end after 2 s.
		for range 5 * slotCount {
			f.startPrompt("", 10, briefTokenCount)
		}
		source.drainVersion()
		require.Less(t, waitUntilEmpty(source)[0], 3*time.Second)
		waitUntilEmpty(target)
		for _, client := range clients {
			client.requireConsistent(longTokenCount)
		}
	})
}

func TestDrainOfARolloutLeavesPrefillToRequestsThatHaveWaited(t *testing.T) {
	const streamCount, requestCount = 60, 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addEngine(streamCount, digest1)
		f.calibratePrefill()
		for range streamCount {
			f.startPrompt("", testPromptSize, 600)
			time.Sleep(testPrefillDuration)
		}
		time.Sleep(time.Second)
		target := f.addEngine(2*streamCount, digest1)
		f.assignDrains()
		source.drainVersion()
		var clients []*testClient
		for range requestCount {
			time.Sleep(3 * testPrefillDuration)
			clients = append(clients, f.startPrompt("", testPromptSize, 10))
		}
		waitUntilEmpty(source, target)
		for _, client := range clients {
			require.Less(t, client.firstTokenAt.Sub(client.stream.startedAt), maxPrecededWait+firstSourceBacklog+time.Second/2)
		}
	})
}

func TestRequestThatAPeerRefusesInACutoverWaitsForItsOwnSite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		local := f.addWorker(1, digest1)
		_, occupying := f.openStream()
		f.addPeerLink("west", 0, 8)
		f.addPeerLink("north", 0, 8)
		f.assignDrains()
		startRefusedRequest := func() {
			f.startRequest(&workerv1.Request{})
			f.receiveAttempt(0).sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY})
			f.requireNoAttempt(peerRetryDelay / 2)
		}
		startRefusedRequest()
		occupying.finish()
		require.Same(t, local, f.receiveAttempt(peerRetryDelay/4).worker)

		startRefusedRequest()
		require.NotSame(t, local, f.receiveAttempt(peerRetryDelay).worker)
	})
}

func TestFirstDrainOfASiteAlsoUsesTheEnginesOfLaterDrains(t *testing.T) {
	const streamCount, tokenCount = 20, 600
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sources := []*testEngine{f.addEngine(2*streamCount, digest1), f.addEngine(2*streamCount, digest1)}
		f.calibratePrefill()
		var clients []*testClient
		for range len(sources) * streamCount {
			clients = append(clients, f.startPrompt("", testPromptSize, tokenCount))
			time.Sleep(testPrefillDuration)
		}
		time.Sleep(time.Second)
		target := f.addEngine(4*streamCount, digest1)
		f.assignDrains()
		for _, source := range sources {
			source.drainVersion()
		}
		durations := slices.Sorted(slices.Values(waitUntilEmpty(sources...)))
		require.Less(t, durations[0], streamCount*testPrefillDuration*3/4, "two engines share the prefill")
		require.Less(t, durations[1], 2*streamCount*testPrefillDuration+500*time.Millisecond, "the second drain ends no later")
		waitUntilEmpty(target)
		require.Equal(t, len(clients), target.countPrefills())
		for _, client := range clients {
			client.requireConsistent(tokenCount)
			require.LessOrEqual(t, client.longestGap, pacing.MaxGap)
		}
	})
}

func TestOtherSitesFirstDrainsPrecedeLaterDrains(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addWorker(1, digest1)
		_, lastAttempt := f.openStream()
		later := f.addWorker(8, digest1)
		for range 8 {
			f.openStream()
		}
		f.assignDrains()
		first.drainVersion()
		later.drainVersion()
		f.addWorker(6, digest1)
		require.Positive(t, f.scheduler.sampleOffer().Migration[digest1])
		lastAttempt.finish()
		require.Zero(t, f.scheduler.sampleOffer().Migration[digest1], "the later drain needs every slot")
	})
}
