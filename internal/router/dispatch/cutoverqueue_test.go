package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func TestRequestsWaitThroughACutoverEvenIfNoWorkerHasTheVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.commitEpoch(1, digest1, core.Digest{})
		f.commitEpoch(2, digest2, digest1)
		f.activateEpoch(2, digest2)
		const requestCount = 19
		for index := range requestCount {
			f.startRequest(&workerv1.Request{RequestId: fmt.Sprint(index)})
			f.advanceTime(time.Second)
		}
		load := f.SampleReport().GetLoad()
		require.EqualValues(t, requestCount, load.GetQueuedCount())
		require.Equal(t, 20*time.Second, load.GetQueueTimeout().AsDuration())
		f.addWorker(requestCount, digest2)
		for index := range requestCount {
			require.Equal(t, fmt.Sprint(index), f.receiveAttempt(queuePollInterval).request.RequestId)
		}
	})
}

func TestShortageThatOutlastsTheTimeoutRefusesAtOnce(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.assignDrains()
		first := f.startRequest(&workerv1.Request{})
		f.advanceTime(10 * time.Second)
		second := f.startRequest(&workerv1.Request{})
		f.advanceTime(11 * time.Second)
		first.requireReceived("no_capacity")
		f.startRequest(&workerv1.Request{}).requireReceived("no_capacity")
		second.requireReceived("")
	})
}

func TestCutoverPauseExtendsAWaitOnlyByItsOwnDuration(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.assignDrains()
		waiting := f.startRequest(&workerv1.Request{})
		f.advanceTime(13 * time.Second)
		f.admissions.Store(core.SelectCohort(0), lease.ErrPaused)
		f.advanceTime(2 * time.Second)
		f.admissions.Clear()
		f.advanceTime(6 * time.Second)
		waiting.requireReceived("")
		f.advanceTime(2 * time.Second)
		waiting.requireReceived("no_capacity")
	})
}

func TestRequestsWaitWhileWorkersRestartTogether(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		restarted := f.addWorker(1, digest1)
		f.ApplyDesiredState(&controlv1.DesiredState{Registry: &controlv1.Registry{Members: []*controlv1.Member{{Name: "worker1"}}}})
		restarted.status.ShuttingDown = true
		restarted.sendStatus()
		restarted.disconnect()
		f.advanceTime(3 * time.Minute)
		waiting := f.startRequest(&workerv1.Request{})
		f.advanceTime(10 * time.Second)
		waiting.requireReceived("")
		f.advanceTime(maxRestartDuration)
		refused := f.startRequest(&workerv1.Request{})
		f.advanceTime(time.Second)
		refused.requireReceived("no_capacity")
	})
}

func TestSiteWithoutTheVersionSharesTheSlotsOfAFullSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		remote := newFixture(t, "west")
		remote.addEngine(40, digest1)
		f.assignDrains()
		remote.assignDrains()
		f.connectUpstream(core.RoleRouter, remote)
		// Streams of 10 s free 4 slots a second. Both sites together need 5, and west alone 2.5.
		var clients [2][]*testClient
		for range 40 {
			remote.startPrompt("", 10, 200)
			f.advanceTime(250 * time.Millisecond)
		}
		for range 100 {
			for index, ingress := range []*fixture{f, remote} {
				clients[index] = append(clients[index], ingress.startPrompt("", 10, 200))
			}
			f.advanceTime(400 * time.Millisecond)
		}
		for range 400 {
			f.advanceTime(100 * time.Millisecond)
		}
		var meanWaits [2]time.Duration
		for index := range clients {
			for _, client := range clients[index] {
				client.requireConsistent(200)
				meanWaits[index] += client.firstTokenAt.Sub(client.stream.startedAt) / time.Duration(len(clients[index]))
			}
		}
		require.Greater(t, meanWaits[1], 3*time.Second)
		require.InDelta(t, meanWaits[1], meanWaits[0], float64(2*time.Second))
	})
}

func TestCutoverQueuesAtTheRouterSoThatLaterWorkersShareThePrefill(t *testing.T) {
	const requestCount = 30
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.addEngine(requestCount, digest1)
		f.calibratePrefill()
		f.assignDrains()
		calibrationCount := first.countPrefills()
		for range requestCount {
			f.startPrompt("", testPromptSize, 100)
		}
		time.Sleep(10 * testPrefillDuration)
		second := f.addEngine(requestCount, digest1)
		time.Sleep(12 * testPrefillDuration)
		require.Equal(t, requestCount, first.countPrefills()-calibrationCount+second.countPrefills())
	})
}

func TestQueueThatARolloutLeavesKeepsItsTimeoutUntilARequestExpires(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		f.assignDrains()
		for range 6 {
			f.startRequest(&workerv1.Request{})
		}
		f.ApplyDesiredState(&controlv1.DesiredState{})
		// One request arrives and one ends in each second, so each waits for 5 s.
		for range 60 {
			f.receiveAttempt(time.Second).finish()
			waiting := f.startRequest(&workerv1.Request{})
			f.advanceTime(time.Second)
			waiting.requireReceived("")
		}
		f.advanceTime(time.Minute)
		refused := f.startRequest(&workerv1.Request{})
		f.advanceTime(4 * time.Second)
		refused.requireReceived("no_capacity")
	})
}
