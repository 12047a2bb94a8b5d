package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestRetriesOfSlowAttemptsBackOffUntilTheFirstContact(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		contact, attemptDuration, closeCount := newFirstContact(), slowAttemptDuration, 0
		measureWait := func() time.Duration {
			start := time.Now()
			contact.recordFailure(attemptDuration)
			require.NoError(t, contact.waitBeforeRetry(t.Context(), 2*time.Second, func() { closeCount++ }))
			return time.Since(start)
		}
		require.Equal(t, 2*time.Second, measureWait())
		time.Sleep(10 * time.Second)
		require.InEpsilon(t, 12*time.Second, measureWait(), 0.25)
		time.Sleep(time.Hour)
		require.InEpsilon(t, maxStartupDelay, measureWait(), 0.25)
		attemptDuration = time.Second
		require.Equal(t, 2*time.Second, measureWait(), "a prompt refusal is no overload")

		attemptDuration = slowAttemptDuration
		time.AfterFunc(time.Second, func() { contact.record(100) })
		require.InDelta(t, 1500*time.Millisecond, measureWait(), float64(500*time.Millisecond))
		require.Equal(t, 2*time.Second, measureWait())
		require.Equal(t, 4, closeCount)
	})
}
