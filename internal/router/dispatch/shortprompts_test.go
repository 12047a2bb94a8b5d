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
		f.addEngine(8, digest1)
		f.admissions.Store(core.SelectCohort(0), lease.ErrPaused)
		long, short := f.startPrompt("", 5*testPromptSize, 10), f.startPrompt("", testPromptSize, 10)
		f.advanceTime(300 * time.Millisecond)
		f.admissions.Clear()
		f.advanceTime(time.Minute)
		long.requireConsistent(10)
		short.requireConsistent(10)
		require.Less(t, short.firstTokenAt, long.firstTokenAt)
	})
}
