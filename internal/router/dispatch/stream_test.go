package dispatch

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
	"github.com/gulmora/gulmora/internal/router/suspect"
)

func TestWaitingTokensMergeOnlyAtSaturation(t *testing.T) {
	oversized := strings.Repeat("o", pendingTextCapacity)
	for queuedCount, expected := range map[int]string{0: "b c " + oversized + " d e", saturationStreamCount: "bc " + oversized + " de"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.addWorker(1, digest1)
			client, first := f.openStream()
			f.flusher.unflushedStreamCount.Store(int64(queuedCount * f.flusher.goroutineCount))
			first.sendTokens("b", "c", oversized, "d", "e")
			client.requireReceived("epoch1 a " + expected)
			require.EqualValues(t, queuedCount*f.flusher.goroutineCount, f.flusher.unflushedStreamCount.Load())
		})
	}
}

func TestTokensPrecedeTheEndAndUsageIsTheEngines(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(2, digest1)
		client, first := f.openStream()
		first.sendTokens("b")
		first.sendEnd(&workerv1.End{Body: []byte("end"), PromptTokenCount: 9, CachedTokenCount: new(uint32(4)), CompletionTokenCount: 3})
		first.sendTokens("late")
		client.requireReceived("epoch1 a b ok")
		require.Equal(t, Usage{9, 3, new(uint32(4))}, client.usage)

		client, second := f.openStream()
		second.sendTokens("b")
		client.stream.Cancel()
		require.Equal(t, Usage{PromptTokenCount: 1, OutputTokenCount: 2}, client.usage)
		require.True(t, second.isCanceled())
	})
}

func TestResumptionCarriesAllTextThatTheClientWillHave(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		client, first := f.openStream()
		f.addWorker(1, digest1)
		long := strings.Repeat("b", 2*checkpointPageSize)
		first.sendTokens(long)
		first.worker.disconnect()
		second := f.receiveAttempt(0)
		require.Equal(t, "a"+long, second.getCheckpointText())
		second.sendTokens("c")
		second.sendOutput(openaiwire.OutputLiteral, []byte("call "))
		f.addWorker(1, digest1)
		second.worker.disconnect()
		client.requireReceived("epoch1 a " + long + " c call not_resumable")
	})
}

func TestHeldResponseRestartsEvenIfItCannotResume(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 2, Digest: digest1, IsHeld: true})
		f.addWorker(1, digest1)
		f.addWorker(1, digest1)
		client := f.startRequest(&workerv1.Request{})
		first := f.receiveAttempt(0)
		first.sendOutput(openaiwire.OutputLiteral, []byte("lost "))
		first.worker.disconnect()
		second := f.receiveAttempt(0)
		require.False(t, second.request.IsResumption)
		second.sendOutput(openaiwire.OutputLiteral, []byte("call "))
		second.finish()
		client.requireReceived("")
		close(f.visible)
		client.requireReceived("epoch2 call ok")
	})
}

func TestLongPrefillAndLongReasoningTakeOneAttempt(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.addWorker(1, digest1)
		client := f.startRequest(&workerv1.Request{})
		first := f.receiveAttempt(0)
		f.requireNoAttempt(5 * time.Minute)
		first.sendOutput(openaiwire.OutputLiteral, []byte("reasoning "))
		client.requireReceived("epoch1 reasoning")
		f.requireNoAttempt(30 * time.Minute)
		first.finish()
		client.requireReceived("epoch1 reasoning ok")
	})
}

func TestInterruptedStreamsResumeOldestFirstAndFailOnTime(t *testing.T) {
	const crashInterval = 700 * time.Millisecond
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var clients [6]*testClient
		var attempts [6]*testAttempt
		for index := range clients {
			f.addWorker(1, digest1)
			clients[index], attempts[index] = f.openStream()
		}
		firstCrashAt := time.Now()
		for _, interrupted := range attempts {
			interrupted.worker.disconnect()
			f.advanceTime(crashInterval)
		}
		f.startRequest(&workerv1.Request{})
		f.addWorker(1, digest1)
		require.Equal(t, attempts[0].request.Body, f.receiveAttempt(queuePollInterval).request.Body)
		for index := 1; index < len(clients); index++ {
			f.advanceTime(time.Until(firstCrashAt.Add(time.Duration(index)*crashInterval + f.config.ResumeTimeout - time.Millisecond)))
			clients[index].requireReceived("epoch1 a")
			f.advanceTime(2 * expiryInterval)
			clients[index].requireReceived("epoch1 a worker_failed")
		}
	})
}

func TestRestartHasThePriorityAndTheTimeoutOfAResumption(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.startRequest(&workerv1.Request{})
		first := f.receiveAttempt(0)
		first.worker.disconnect()
		f.advanceTime(f.config.ResumeTimeout / 2)
		f.startRequest(&workerv1.Request{})
		f.addWorker(1, digest1)
		require.Equal(t, first.request.Body, f.receiveAttempt(queuePollInterval).request.Body)
	})
}

func TestRequestsWaitOnlyBehindTheirOwnCohortAndVersion(t *testing.T) {
	const pausedHash, movedHash = 1 << 56, 2 << 56
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.addWorker(1, digest2)
		f.openStream()
		f.startRequest(&workerv1.Request{})
		for _, clientHash := range []uint64{pausedHash, movedHash} {
			f.admissions.Store(core.SelectCohort(clientHash), lease.ErrPaused)
			f.startRequest(&workerv1.Request{ClientHash: clientHash})
		}
		f.requireNoAttempt(f.config.QueueTimeout / 2)
		f.admissions.Store(core.SelectCohort(movedHash), lease.Admission{Epoch: 2, Digest: digest2})
		require.EqualValues(t, uint64(movedHash), f.receiveAttempt(queuePollInterval).request.ClientHash)
	})
}

func TestSuspectRunsOneCopyAtATimeUntilItIsCleared(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(4, digest1)
		f.addWorker(4, digest1)
		client := f.startRequest(&workerv1.Request{Body: []byte("innocent")})
		f.receiveAttempt(0).crashEngine(1)
		trialAttempt := f.receiveAttempt(0)
		require.True(t, trialAttempt.request.NeedsIsolation)
		f.startRequest(&workerv1.Request{Body: []byte("innocent")})
		f.requireNoAttempt(5 * time.Second)
		trialAttempt.finish()
		client.requireReceived("epoch1 ok")
		require.False(t, f.receiveAttempt(queuePollInterval).request.NeedsIsolation)
	})
}

func TestOnlyACommonBodyIsExcusedAndOnlyFromOneCrash(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.addWorker(4, digest1)
		}
		startCopy := func() *testClient { return f.startRequest(&workerv1.Request{Body: []byte("large")}) }
		f.startRequest(&workerv1.Request{Body: []byte("rare")})
		f.receiveAttempt(0).finish()
		f.startRequest(&workerv1.Request{Body: []byte("rare")})
		f.receiveAttempt(0).crashEngine(100)
		trialAttempt := f.receiveAttempt(0)
		require.True(t, trialAttempt.request.NeedsIsolation)
		trialAttempt.finish()

		for range suspect.CommonAnswerCount {
			startCopy()
			f.receiveAttempt(0).finish()
		}
		for crashID := range uint64(3) {
			startCopy()
			startCopy()
			for _, interrupted := range []*testAttempt{f.receiveAttempt(0), f.receiveAttempt(0)} {
				interrupted.crashEngine(crashID + 1)
			}
			for _, retried := range []*testAttempt{f.receiveAttempt(0), f.receiveAttempt(0)} {
				require.False(t, retried.request.NeedsIsolation)
				retried.finish()
			}
		}
		client := startCopy()
		for crashID := range uint64(3) {
			f.receiveAttempt(time.Second).crashEngine(crashID + 10)
		}
		f.requireNoAttempt(time.Second)
		client.requireReceived("request_quarantined")
	})
}

func TestEnginesThatDieTogetherQuarantineNoAnsweredBody(t *testing.T) {
	for _, answerCount := range []int{1, suspect.CommonAnswerCount} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for range 4 {
				f.addWorker(4, digest1)
			}
			startCopy := func() *testAttempt {
				f.startRequest(&workerv1.Request{Body: []byte("harmless")})
				return f.receiveAttempt(0)
			}
			for range answerCount {
				startCopy().finish()
			}
			for index, interrupted := range []*testAttempt{startCopy(), startCopy(), startCopy()} {
				interrupted.crashEngine(uint64(index + 1))
			}
			require.Zero(t, f.suspects.CountQuarantined(time.Now()))
			for range 3 {
				f.receiveAttempt(time.Second).finish()
			}
		})
	}
}

func TestCopyDoesNotJoinALongTrial(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(4, digest1)
		f.addWorker(4, digest1)
		f.startRequest(&workerv1.Request{Body: []byte("crash")})
		f.receiveAttempt(0).crashEngine(1)
		f.receiveAttempt(0)
		second := f.startRequest(&workerv1.Request{Body: []byte("crash")})
		f.requireNoAttempt(trialWaitTimeout + expiryInterval)
		second.requireReceived("no_capacity")
	})
}

func TestSuspectOfAmbiguousCrashesIsServedAndStopsWaitingForIsolation(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(4, digest1)
		f.addWorker(4, digest1)
		client := f.startRequest(&workerv1.Request{})
		current := f.receiveAttempt(0)
		for index, expectedWait := range []time.Duration{14 * time.Second, 25 * time.Second} {
			current.sendEnd(&workerv1.End{
				ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: uint64(index + 1), IsCrashAmbiguous: true, CrashAgeMilliseconds: 3000,
			})
			crashedAt := time.Now()
			for current = f.receiveAttempt(time.Second); current.request.NeedsIsolation; current = f.receiveAttempt(time.Second) {
				current.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY})
			}
			require.InDelta(t, expectedWait, time.Since(crashedAt), float64(2*isolationRetryInterval))
			require.EqualValues(t, index+1, current.request.CrashCount)
		}
		current.finish()
		client.requireReceived("epoch1 ok")
	})
}

func TestOnlyASuspectOfTwoCrashesIsQuarantinedAndOnlyForItsVersion(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for _, digest := range []core.Digest{digest1, digest1, digest1, digest2} {
			f.addWorker(4, digest)
		}
		client := f.startRequest(&workerv1.Request{Body: []byte("crash")})
		f.receiveAttempt(0).crashEngine(1)
		f.receiveAttempt(0).crashEngine(0) // Another request was in isolation.
		f.receiveAttempt(0).crashEngine(2)
		f.requireNoAttempt(announcementMargin - time.Nanosecond)
		client.requireReceived("")
		f.requireNoAttempt(time.Nanosecond)
		client.requireReceived("request_quarantined")
		f.startRequest(&workerv1.Request{Body: []byte("crash")}).requireReceived("request_quarantined")

		f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 2, Digest: digest2})
		f.startRequest(&workerv1.Request{Body: []byte("crash")})
		f.receiveAttempt(0)
	})
}

func TestStreamThatProgressesBetweenCrashesKeepsResuming(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.addWorker(1, digest1)
		_, current := f.openStream()
		for crashID := range uint64(5) {
			current.crashEngine(crashID + 1)
			current = f.receiveAttempt(0)
			require.False(t, current.request.NeedsIsolation)
			current.sendTokens(make([]string, suspect.ClearingTokenCount)...)
		}
	})
}

func TestStreamThatCrashesEveryEngineAfterSomeTokensIsQuarantined(t *testing.T) {
	for expectedCrashCount, areFirstCrashesAmbiguous := range map[uint64]bool{4: false, 7: true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.addWorker(1, digest1)
			f.addWorker(1, digest1)
			_, current := f.openStream()
			for crashID := uint64(1); ; crashID++ {
				current.sendEnd(&workerv1.End{
					ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, HasCrashed: true, SuspectedCrashId: crashID,
					CrashAgeMilliseconds: 2000, IsCrashAmbiguous: areFirstCrashesAmbiguous && crashID < expectedCrashCount,
				})
				if crashID == expectedCrashCount {
					break
				}
				current = f.receiveAttempt(0)
				current.sendTokens(make([]string, 2*suspect.ClearingTokenCount)...)
			}
			f.requireNoAttempt(time.Second)
			require.Equal(t, 1, f.suspects.CountQuarantined(time.Now()))
		})
	}
}

// The link does not run, so it stays open, as it does right after a pause of the router.
func TestReportOmitsWorkerAfterTwoSecondsOfSilence(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		connection, _ := net.Pipe()
		client := streamlink.NewClient(connection, streamlink.DefaultSilenceTimeout)
		dispatcher := newFixture(t, "east")
		dispatcher.scheduler.addWorker(&worker{upstream: &upstream{client: client}, status: workerStatus{Status: &workerv1.Status{}}})
		time.Sleep(2 * time.Second)
		require.Len(t, dispatcher.SampleReport().GetWorkers(), 1)
		time.Sleep(time.Millisecond)
		require.Empty(t, dispatcher.SampleReport().GetWorkers())
	})
}
