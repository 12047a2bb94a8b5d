package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSiteTriesAsSoonAsItHasTheFiles(t *testing.T) {
	newFleet := func() *testFleet {
		f := newTestFleet(4, 5, 100, swapTime).withLoad(0.65)
		f.IsBlocked = true
		for index := range f.Workers[10:] {
			f.Workers[10+index].States[Incoming] = StateIncomplete
		}
		return f
	}
	require.Equal(t, []int{4, 9}, newFleet().listAssigned())
	stalled := newFleet()
	stalled.ShouldWithdraw = true
	require.Len(t, stalled.listAssigned(), 1)
}

func TestBriefShortageReplacesAFurtherTurn(t *testing.T) {
	require.Len(t, newTestFleet(12, 5, 100, swapTime).withLoad(0.81).listAssigned(), 12)
	require.Less(t, len(newTestFleet(12, 5, 100, swapTime).withLoad(0.88).listAssigned()), 12)
}

func TestSiteBelowItsShareStillTries(t *testing.T) {
	f := newTestFleet(4, 5, 100, swapTime).withLoad(0.65).withIncoming(4, statesReady, 0)
	for index := range f.Workers[:2] {
		f.Workers[index].Assignment, f.Workers[index].States, f.Workers[index].LoadDuration = Incoming, statesLoading, restartTime
	}
	f.Workers[5].Assignment, f.Workers[5].States, f.Sites[1].HasLoadedIncoming = Outgoing, f.Workers[6].States, true
	require.Contains(t, f.listAssigned(), 4)
}

func TestRollbackSwapsAWorkerOfASiteWhoseShareIsStarting(t *testing.T) {
	const workersPerSite, startingCount = 30, 12
	f := newTestFleet(4, workersPerSite, 100, swapTime).withRollback().withLoad(0.65)
	for index := range startingCount {
		f.Workers[index].States[Outgoing], f.Workers[index].LoadDuration = StateVerified, 3*time.Minute
	}
	require.True(t, slices.ContainsFunc(f.listAssigned(), func(index int) bool { return index >= startingCount && index < workersPerSite }))
}
