package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestStalledEnginesCannotExhaustTheAttemptsOfARequest(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for range 6 {
			f.addWorker(4, digest1)
		}
		client := f.startRequest(&workerv1.Request{})
		current := f.receiveAttempt(0)
		for ; !current.request.KeepsQueuePosition; current = f.receiveAttempt(0) {
			f.advanceTime(3 * time.Second)
			current.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE})
		}
		// An attempt is left for a real failure.
		current.crashEngine(0)
		f.receiveAttempt(0).finish()
		client.requireReceived("epoch1 ok")
	})
}

func TestCopyWaitsForTheEndOfItsBodysStalls(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		worker, body := f.addWorker(4, digest1), []byte("sample")
		sendUpdates := func(kind workerv1.SuspectUpdate_Kind) {
			fingerprint := core.HashRequest(0, body).GetFingerprint(digest1)
			worker.receiver.HandleSuspects(&workerv1.SuspectUpdates{Updates: []*workerv1.SuspectUpdate{
				{Kind: kind, Fingerprint: fingerprint, CrashId: 1}, {Kind: kind, Fingerprint: fingerprint, CrashId: 2},
			}})
		}
		sendUpdates(workerv1.SuspectUpdate_KIND_STALLED)
		client := f.startRequest(&workerv1.Request{Body: body})
		for range 3 * trialWaitTimeout / core.SuspectRenewalInterval {
			f.requireNoAttempt(core.SuspectRenewalInterval)
			sendUpdates(workerv1.SuspectUpdate_KIND_STALLED)
		}
		client.requireReceived("")
		sendUpdates(workerv1.SuspectUpdate_KIND_RECOVERED)
		started := f.receiveAttempt(time.Second)
		require.Zero(t, started.request.CrashCount)
		started.finish()
		client.requireReceived("epoch1 ok")
	})
}
