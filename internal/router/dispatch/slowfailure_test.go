package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// Each delivered attempt renews the budget, so starved workers can keep a request without a token for longer than any one timeout.
func TestRequestOnStarvedWorkersEndsWithAnError(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 8 {
			f.addWorker(4, digest1)
		}
		client, startedAt := f.startRequest(&workerv1.Request{}), time.Now()
		for range 4 {
			client.requireReceived("")
			current := f.receiveAttempt(0)
			f.advanceTime(9 * time.Second)
			current.sendEnd(&workerv1.End{ErrorCode: workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE})
		}
		client.requireReceived(string(CodeWorkerFailed))
		require.Equal(t, 36*time.Second, time.Since(startedAt))
	})
}
