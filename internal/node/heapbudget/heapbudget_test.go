package heapbudget

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHeapGoalStaysWithinBudgetUntilLiveHeapExceedsIt(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	Enforce(TransferBudget)
	for _, step := range []struct{ liveBytes, minGoal, maxGoal uint64 }{
		{150e6, 170e6, uint64(TransferBudget)},
		{300e6, 315e6, 345e6},
		{150e6, 170e6, uint64(TransferBudget)},
	} {
		live := make([]byte, step.liveBytes)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			runtime.GC()
			goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
			metrics.Read(goal)
			assert.Greater(t, goal[0].Value.Uint64(), step.minGoal)
			assert.Less(t, goal[0].Value.Uint64(), step.maxGoal)
		}, time.Minute, 10*time.Millisecond)
		runtime.KeepAlive(live)
	}
}
