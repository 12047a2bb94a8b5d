package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

func TestInterruptedStreamPrecedesRequestsThatLeftABacklog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		local := f.addWorker(1, digest1)
		client, _ := f.openStream()
		full := f.addPeerLink("west", 0, 2)
		f.startRequest(&workerv1.Request{})
		f.receiveAttempt(0)
		f.startRequest(&workerv1.Request{})
		withdrawn := f.receiveAttempt(0)
		full.hasBacklog.Store(true)
		f.requireNoAttempt(backlogTimeout + 2*sweepInterval)
		require.True(t, withdrawn.isCanceled())

		local.disconnect()
		f.addWorker(1, digest1)
		next := f.receiveAttempt(2 * queuePollInterval)
		next.sendTokens("b")
		f.advanceTime(f.config.ResumeTimeout + sweepInterval)
		client.requireReceived("epoch1 a b")
	})
}
