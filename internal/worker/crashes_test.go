package worker

import (
	"cmp"
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

// silentInstance never answers.
type silentInstance struct{ engine.Instance }

func (silentInstance) StartStream(context.Context, *workerv1.Request, engine.Sink) {}

func TestCrashIsAttributedToTheRequestInIsolation(t *testing.T) {
	for crashDelay, isOrdinarySuspected := range map[time.Duration]bool{crashAgeTolerance: false, isolationPeriod: true} {
		bubble.Run(t, func(t *testing.T) {
			digest := core.Digest{1}
			streams, router := connectStreamTable(t, digest, silentInstance{})
			var started [3]*testStream
			for index := range started {
				if index == 1 {
					time.Sleep(2 * isolationPeriod) // A request that arrives with the trial is as likely a cause.
				}
				started[index] = router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], Body: []byte{byte(index)}, NeedsIsolation: index > 0})
			}
			time.Sleep(crashDelay)
			streams.abortInstance(digest)
			time.Sleep(time.Second)
			require.Equal(t, isOrdinarySuspected, started[0].end.Load().SuspectedCrashId != 0)
			require.NotZero(t, started[1].end.Load().SuspectedCrashId)
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, started[2].getErrorCode())
		})
	}
}

func TestCrashHasOneCauseOnlyIfNoOtherBodyIsAsLikely(t *testing.T) {
	type arrival struct {
		age                  time.Duration
		crashCount, crashAge uint32
		expected             string
	}
	for name, arrivals := range map[string][]arrival{
		"only request":                    {{age: time.Minute, expected: "cause"}},
		"ordinary requests":               {{age: 3 * time.Second, expected: "ambiguous"}, {age: 2 * time.Second, expected: "ambiguous"}},
		"one new request":                 {{age: 3 * time.Second, expected: "ambiguous"}, {expected: "cause"}},
		"two trials at risk":              {{2 * time.Second, 1, 3000, "ambiguous"}, {2 * time.Second, 1, 2000, "ambiguous"}},
		"one trial at risk":               {{time.Minute, 0, 0, "ambiguous"}, {2 * time.Second, 1, 2000, "cause"}},
		"trial at another age":            {{time.Minute, 0, 0, "ambiguous"}, {2 * time.Second, 1, 3000, "ambiguous"}},
		"trial and later request":         {{3 * time.Second, 1, 3000, "ambiguous"}, {2 * time.Second, 0, 0, "ambiguous"}},
		"trial past its period":           {{4 * time.Second, 1, 500, "ambiguous"}, {1500 * time.Millisecond, 1, 1500, "ambiguous"}},
		"trial outlives its crash":        {{time.Minute, 0, 0, "ambiguous"}, {9 * time.Second, 1, 2000, "ambiguous"}},
		"immediate crash":                 {{time.Second, 0, 0, "cleared"}, {time.Second, 1, 30_000, "cleared"}, {0, 1, 10, "cause"}},
		"immediate crash and new request": {{200 * time.Millisecond, 1, 200, "ambiguous"}, {expected: "ambiguous"}},
		"third crash at the same age":     {{6 * time.Second, 2, 6000, "cause"}, {expected: "ambiguous"}},
		"third crash at another age":      {{6 * time.Second, 2, 1000, "ambiguous"}, {expected: "ambiguous"}},
		"exclusive trial":                 {{time.Minute, 3, 0, "cause"}, {expected: "ambiguous"}},
	} {
		bubble.Run(t, func(t *testing.T) {
			digest, crashAt := core.Digest{1}, time.Now().Add(time.Minute)
			streams, router := connectStreamTable(t, digest, silentInstance{})
			var started []*testStream
			for index, next := range arrivals {
				time.Sleep(time.Until(crashAt.Add(-next.age)))
				started = append(started, router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], Body: []byte{byte(index)}, CrashCount: next.crashCount, CrashAgeMilliseconds: next.crashAge}))
			}
			time.Sleep(time.Until(crashAt.Add(10 * time.Millisecond)))
			streams.abortInstance(digest)
			time.Sleep(time.Second)
			for index, next := range arrivals {
				end := started[index].end.Load()
				require.Equal(t, next.expected != "cleared", end.GetSuspectedCrashId() != 0, "%s: request %d", name, index)
				require.Equal(t, next.expected == "ambiguous", end.GetIsCrashAmbiguous(), "%s: request %d", name, index)
			}
		})
	}
}

func TestIsolationLastsBeyondTheAgeOfTheEarlierCrash(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		digest := core.Digest{1}
		_, router := connectStreamTable(t, digest, silentInstance{})
		sendSuspect := func() *testStream {
			started := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], NeedsIsolation: true, CrashCount: 1, CrashAgeMilliseconds: 2000})
			time.Sleep(3 * time.Second)
			return started
		}
		require.Nil(t, sendSuspect().end.Load())
		require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, sendSuspect().getErrorCode())
		require.Nil(t, sendSuspect().end.Load())
	})
}

// checkedInstance answers each health check with result after delay, and counts its streams.
type checkedInstance struct {
	silentInstance
	delay       time.Duration
	result      error
	streamCount atomic.Int64
}

func (i *checkedInstance) CheckHealth(ctx context.Context) error {
	return cmp.Or(backoff.Sleep(ctx, i.delay), i.result)
}

func (i *checkedInstance) StartStream(context.Context, *workerv1.Request, engine.Sink) {
	i.streamCount.Add(1)
}

func TestTrialIsNotBlamedForAnEngineThatDiedBeforeIt(t *testing.T) {
	var _ healthChecker = (*health.Monitor)(nil)
	for name, test := range map[string]struct {
		instance     *checkedInstance
		expectedCode workerv1.ErrorCode
		isSent       bool
	}{
		"failed check":         {&checkedInstance{result: syscall.ECONNRESET}, workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, false},
		"exit during a check":  {&checkedInstance{delay: time.Minute}, workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, false},
		"passed check":         {&checkedInstance{}, workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, true},
		"check that times out": {&checkedInstance{delay: 5 * time.Second, result: context.DeadlineExceeded}, workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, true},
	} {
		bubble.Run(t, func(t *testing.T) {
			digest := core.Digest{1}
			streams, router := connectStreamTable(t, digest, test.instance)
			trial := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], IsResumption: true, CrashCount: 1})
			time.Sleep(10 * time.Second)
			streams.abortInstance(digest)
			time.Sleep(time.Second)
			require.Equal(t, test.expectedCode, trial.getErrorCode(), name)
			require.Equal(t, test.isSent, test.instance.streamCount.Load() == 1, name)
			require.Equal(t, test.isSent, trial.end.Load().GetSuspectedCrashId() != 0, name)
			if test.isSent {
				require.InDelta(t, (10*time.Second - test.instance.delay).Milliseconds(), trial.end.Load().GetCrashAgeMilliseconds(), 500, name)
			}
		})
	}
}

func TestStoppingWorkerSuspectsNoRequest(t *testing.T) {
	for _, stop := range []func(*streamTable, core.Digest){
		(*streamTable).stopInstance,
		func(streams *streamTable, digest core.Digest) {
			streams.beginShutdown()
			streams.abortInstance(digest)
		},
	} {
		bubble.Run(t, func(t *testing.T) {
			digest := core.Digest{1}
			streams, router := connectStreamTable(t, digest, silentInstance{})
			started := router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:]})
			time.Sleep(time.Second)
			stop(streams, digest)
			time.Sleep(time.Second)
			require.NotZero(t, started.getErrorCode())
			require.Zero(t, started.end.Load().GetSuspectedCrashId())
		})
	}
}

func TestExclusiveTrialSharesItsEngineWithNoOtherTrial(t *testing.T) {
	for _, crashCounts := range [][2]uint32{{1, core.ExclusiveTrialCrashCount}, {core.ExclusiveTrialCrashCount, 1}} {
		bubble.Run(t, func(t *testing.T) {
			digest := core.Digest{1}
			_, router := connectStreamTable(t, digest, silentInstance{})
			var last *testStream
			for _, crashCount := range crashCounts {
				last = router.sendRequest(t, &workerv1.Request{Epoch: 1, Digest: digest[:], CrashCount: crashCount})
				time.Sleep(time.Minute)
			}
			require.Equal(t, workerv1.ErrorCode_ERROR_CODE_NO_CAPACITY, last.getErrorCode())
		})
	}
}
