package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayGrowsWithLoadAndPrefill(t *testing.T) {
	predict := func(utilization float64, loadDuration time.Duration, prefillShare float64) float64 {
		f := newTestFleet(6, 10, 32, loadDuration).withLoad(utilization)
		f.PrefillSlots, f.ColdPrefillSlots = prefillShare*1920, prefillShare*1920
		plan := f.computePlan()
		require.Equal(t, StallNone, plan.StallReason)
		return plan.Delay.Seconds()
	}
	require.InDelta(t, 0, predict(0.65, swapTime, 0), 0.2)
	require.InDelta(t, 2.3, predict(0.8, swapTime, 0), 0.5)
	require.InDelta(t, 11.5, predict(0.8, 15*time.Second, 0), 1.5)
	require.Greater(t, predict(0.8, swapTime, 0.45), predict(0.8, swapTime, 0)+1)
}

func TestMigrationsDelayTheFirstReloads(t *testing.T) {
	f := newTestFleet(6, 10, 32, swapTime).withLoad(0.65)
	require.InDelta(t, 4.6, f.computePlan().TimeLeft.Seconds(), 0.01)
	f.PrefillSlots, f.ColdPrefillSlots = 576, 576
	require.InDelta(t, 7.2, f.computePlan().TimeLeft.Seconds(), 0.5)
}

func TestStreamsThatCannotMigratePreventOneStep(t *testing.T) {
	f := newTestFleet(6, 10, 32, swapTime).withLoad(0.8)
	for index := range f.Workers {
		f.Workers[index].UnmovableStreamCount = 25
	}
	require.Equal(t, StallLoad, f.computePlan().StallReason)
}

func TestOneStepWaitsForTheFirstReloads(t *testing.T) {
	for name, test := range map[string]struct {
		readyCount    int
		states        [RoleCount]VersionState
		phaseDuration time.Duration
		expectedShare float64
	}{
		"the others are almost ready": {1, statesLoading, 3500 * time.Millisecond, 1},
		"none has passed its checks":  {0, statesLoading, 3500 * time.Millisecond, 0},
		"requests would only wait":    {1, statesLoading, 1500 * time.Millisecond, 0},
		"the others are long overdue": {1, statesLoading, time.Minute, 0},
	} {
		f := newTestFleet(6, 10, 32, swapTime).withLoad(0.65)
		f.withIncoming(test.readyCount, statesReady, 0).withIncoming(19-test.readyCount, test.states, test.phaseDuration)
		require.Zero(t, f.getWaveShare(), "%s, but most sites have not run the checks", name)
		for index := range f.Sites {
			f.Sites[index].HasLoadedIncoming = true
		}
		require.Equal(t, test.expectedShare, f.getWaveShare(), name)
	}
}

func TestOverdueReloadsAreNotExpectedSoon(t *testing.T) {
	for _, states := range [][RoleCount]VersionState{statesDraining, statesLoading} {
		predict := func(phaseDuration time.Duration) time.Duration {
			return newTestFleet(6, 10, 32, swapTime).withLoad(0.65).withIncoming(10, statesReady, 0).withIncoming(9, states, phaseDuration).computePlan().Delay
		}
		require.Greater(t, predict(time.Minute), predict(time.Second)+time.Second, states)
	}
}
