package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease"
)

func TestShortPromptsOvertakeOnlyToAWorkerThatPrefillLimits(t *testing.T) {
	const longCount, shortCount = 10, 20
	for name, test := range map[string]struct {
		slotCount       uint32
		shortDelay      time.Duration
		expectsOvertake bool
	}{
		"spare slots":     {slotCount: 64, expectsOvertake: true},
		"scarce slots":    {slotCount: 3},
		"a later arrival": {slotCount: 64, shortDelay: maxOvertakeDuration + time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.addEngine(test.slotCount, digest1)
				f.calibratePrefill()
				f.assignDrains()
				var lastLong, lastShort *testClient
				for range longCount {
					lastLong = f.startPrompt("", 3*testPromptSize, 10)
				}
				time.Sleep(test.shortDelay)
				for range shortCount {
					lastShort = f.startPrompt("", testPromptSize/10, 10)
				}
				f.advanceTime(time.Minute)
				lastLong.requireConsistent(10)
				lastShort.requireConsistent(10)
				require.Equal(t, test.expectsOvertake, lastShort.firstTokenAt.Before(lastLong.firstTokenAt))
			})
		})
	}
}

func TestPausedRequestsStartWithTheShortestPrompt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addWorker(8, digest1)
		f.admissions.Store(core.SelectCohort(0), lease.ErrPaused)
		for _, promptSize := range []int{3000, 1000, 2000} {
			f.startPrompt("", promptSize, 10)
		}
		f.advanceTime(300 * time.Millisecond)
		f.admissions.Clear()
		for _, expectedSize := range []int{1000, 2000, 3000} {
			require.InDelta(t, expectedSize, len(f.receiveAttempt(queuePollInterval).request.GetBody()), 100)
		}
	})
}
