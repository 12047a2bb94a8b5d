package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func countIncoming(workers []Worker) int {
	return len(slices.DeleteFunc(slices.Clone(workers), func(worker Worker) bool { return worker.Assignment != Incoming }))
}

func TestStepThatQueuesAnywayPreloadsTheMarginToo(t *testing.T) {
	newFleet := func(utilization float64) *testFleet { return newTestFleet(4, 25, 100, swapTime).withLoad(utilization) }
	require.Len(t, newFleet(0.85).withRollback().listAssigned(), 16)
	require.Len(t, newFleet(0.85).listAssigned(), 12, "no worker has shown how long the release loads")
	require.Len(t, newFleet(0.6).withRollback().listAssigned(), 38, "no request would wait")
}

func TestDrainsOfTheSecondRoundStartWithTheCommitOfTheLastWave(t *testing.T) {
	const readyCount = 32
	plan := newTestFleet(4, 25, 100, swapTime).withLoad(0.65).withIncoming(readyCount, statesReady, 0).computePlan()
	require.False(t, plan.Wave.IsEmpty())
	require.Equal(t, readyCount+1, countIncoming(plan.Workers))
	require.Equal(t, 46, countIncoming(plan.WorkersAtCommit), "5,320 of the 6,500 streams are open after packingLead")

	for name, f := range map[string]*testFleet{
		"no wave":      newTestFleet(4, 25, 100, swapTime).withLoad(0.65).withIncoming(readyCount, statesLoading, time.Second),
		"restarts":     newTestFleet(4, 25, 100, restartTime).withLoad(0.4).withIncoming(50, statesReady, 0),
		"enough slots": newTestFleet(4, 25, 100, swapTime).withLoad(0).withIncoming(50, statesReady, 0),
	} {
		plan := f.computePlan()
		require.Equal(t, plan.Workers, plan.WorkersAtCommit, name)
	}
}
