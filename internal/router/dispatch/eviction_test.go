package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/traffic"
)

func TestRequestWithoutATokenLeavesADrainingWorkerEvenWithoutAFreeSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		source := f.addWorker(2, digest1)
		f.addWorker(2, digest2)
		client := f.startRequest(&workerv1.Request{})
		hung := f.receiveAttempt(0)
		source.drainVersion()
		f.requireNoAttempt(traffic.StallThreshold + time.Second)
		require.True(t, hung.isCanceled())
		f.activateEpoch(2, digest2)
		f.receiveAttempt(2 * queuePollInterval).finish()
		client.requireReceived("epoch2 ok")
	})
}

func TestLongPrefillOutlastsTheDrainsOfSeveralWorkers(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(1, digest1)
		client := f.startRequest(&workerv1.Request{})
		current := f.receiveAttempt(0)
		for range 6 {
			f.advanceTime(traffic.StallThreshold + time.Second)
			f.addWorker(1, digest1)
			current.worker.drainVersion()
			current = f.receiveAttempt(time.Second)
		}
		current.finish()
		client.requireReceived("epoch1 ok")
	})
}

func TestDrainWaitsOnlyForResponsesThatProgress(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			source, timeout := f.addWorker(3, digest1), f.config.TokenTimeout
			if isRolledBack {
				f.commitEpoch(1, digest1, digest2, digest1)
				timeout = traffic.StallThreshold
			}
			_, progressing := f.openStream()
			progressing.sendOutput(openaiwire.OutputLiteral, nil)
			silentClient, silent := f.openStream()
			silent.sendOutput(openaiwire.OutputLiteral, nil)
			f.Start(&workerv1.Request{Body: []byte("unstreamed")}, &testClient{fixture: f})
			unstreamed := f.receiveAttempt(0)
			target := f.addWorker(3, digest1)
			source.drainVersion()
			for range timeout / time.Second {
				progressing.sendOutput(openaiwire.OutputLiteral, nil)
				f.requireNoAttempt(time.Second)
			}
			restarted := f.receiveAttempt(time.Second)
			require.Same(t, target, restarted.worker)
			require.Equal(t, unstreamed.request.Body, restarted.request.Body)
			silentClient.requireReceived("epoch1 a not_resumable")
			require.False(t, progressing.isCanceled())
		})
	}
}

func TestNewRequestsDoNotProlongAnAssignedDrain(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.addWorker(2, digest1).drainVersion()
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.ApplyDesiredState(&controlv1.DesiredState{Assignments: map[string]string{"worker1": "v2"}})
		f.startRequest(&workerv1.Request{})
		f.requireNoAttempt(time.Second)
	})
}

func TestRequestThatAPeerEvictsWaitsAtItsOwnRouter(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		remote := newFixture(t, "west")
		source := remote.addWorker(8, digest1)
		f.connectUpstream(core.RoleRouter, remote)
		client := f.startRequest(&workerv1.Request{})
		remote.receiveAttempt(time.Second)
		source.drainVersion()
		f.advanceTime(traffic.StallThreshold + 2*time.Second)
		f.addWorker(1, digest1)
		f.receiveAttempt(2 * queuePollInterval).finish()
		client.requireReceived("epoch1 ok")
	})
}

func TestUnansweredStreamFailsAtTheFirstTokenTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(2, digest1)
		client := f.startRequest(&workerv1.Request{})
		hung := f.receiveAttempt(0)
		f.Start(&workerv1.Request{Body: []byte("unstreamed")}, &testClient{fixture: f})
		unstreamed := f.receiveAttempt(0)
		f.advanceTime(f.config.FirstTokenTimeout)
		client.requireReceived("")
		f.advanceTime(sweepInterval)
		client.requireReceived("worker_failed")
		require.True(t, hung.isCanceled())
		require.False(t, unstreamed.isCanceled())
	})
}
