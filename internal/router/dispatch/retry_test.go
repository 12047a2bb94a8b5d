package dispatch

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/lease"
)

func (a *testAttempt) sendServerError() {
	a.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, Status: http.StatusInternalServerError, Body: []byte("{}")})
}

func TestEngineErrorKeepsTheLabelAndTheHoldOfItsAttempt(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.addWorker(1, digest1)
			f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 1, Digest: digest1, IsHeld: isHeld})
			client, failing := f.startUnstreamed(0)
			f.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 2, Digest: digest2, IsHeld: !isHeld})
			failing.sendServerError()
			if isHeld {
				client.requireReceived("")
				close(f.visible)
			}
			client.requireReceived("epoch1 engine_error")
		})
	}
}

func TestSpilledRequestGetsTheRetryThatItsPeerHasNoSlotFor(t *testing.T) {
	for _, failAttempt := range []func(*testAttempt){(*testAttempt).sendServerError, func(lost *testAttempt) { lost.worker.disconnect() }} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			remote := newFixture(t, "west")
			remote.addWorker(8, digest1)
			f.connectUpstream(core.RoleRouter, remote)
			client := f.startRequest(&workerv1.Request{})
			spilled := remote.receiveAttempt(time.Second)
			f.advanceTime(2 * time.Second)
			f.addWorker(1, digest1)
			failAttempt(spilled)
			f.receiveAttempt(time.Second).finish()
			client.requireReceived("epoch1 ok")
		})
	}
}

func TestBodyThatWaitsForMemoryDelaysNoOtherRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(8, digest1)
		largeBody := make([]byte, 2<<20)
		f.startRequest(&workerv1.Request{Body: largeBody, KeyHash: 1})
		f.receiveAttempt(0).sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_NO_MEMORY})
		f.requireNoAttempt(memoryRetryInterval / 2)
		for _, other := range []*workerv1.Request{{KeyHash: 2}, {KeyHash: 1}, {KeyHash: 2, Body: largeBody}} {
			client := f.startRequest(other)
			f.receiveAttempt(0).finish()
			client.requireReceived("epoch1 ok")
		}
		require.EqualValues(t, 1, f.receiveAttempt(memoryRetryInterval).request.KeyHash)
	})
}

func TestResumptionDoesNotPostponeTheKeepAlive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.addWorker(1, digest1)
		}
		client, current := f.openStream()
		for expectedCount := range 2 {
			current.worker.disconnect()
			current = f.receiveAttempt(0)
			f.advanceTime(keepAliveInterval * 2 / 3)
			client.stream.mutex.Lock()
			keepAliveCount := client.keepAliveCount
			client.stream.mutex.Unlock()
			require.Equal(t, expectedCount, keepAliveCount)
		}
	})
}

func TestRequestReachesItsVersionThroughAThirdSite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		relay, serving := newFixture(t, "north"), newFixture(t, "west")
		f.addWorker(8, digest2)
		relay.addWorker(8, digest2)
		serving.addWorker(8, digest1)
		serving.admissions.Store(core.DefaultCohort, lease.Admission{Epoch: 3, Digest: digest1})
		relay.connectUpstream(core.RoleRouter, serving)
		f.connectUpstream(core.RoleRouter, relay)
		client := f.startRequest(&workerv1.Request{})
		relayed := serving.receiveAttempt(time.Second)
		require.False(t, relayed.request.MayRelay)
		relayed.sendTokens("a")
		relayed.finish()
		f.advanceTime(time.Second)
		client.requireReceived("epoch3 a ok")
	})
}
