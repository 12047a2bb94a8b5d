package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlyActivationIsSuspendedAfterTwoElectionsInterruptIt(t *testing.T) {
	f := newFleet(t, true)
	electionCount := 0
	f.beforeStep = func() {
		if f.IsFailoverUrgent() {
			electionCount++
			f.failOver()
		}
	}
	for _, version := range []string{"v2", "v3"} {
		f.execute(`start_rollout {version: "` + version + `"}`)
		f.runUntilState("active")
	}
	require.Equal(t, 2, electionCount)

	f.beforeStep = nil
	f.runFor(time.Minute)
	f.execute(startV2)
	require.Less(t, f.runUntilState("active"), time.Second)
}
