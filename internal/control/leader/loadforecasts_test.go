package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/planner"
)

func TestLoadDurationOfAWorkerWithoutAForecastForTheIncomingVersion(t *testing.T) {
	const swapTime, restartTime = 4 * time.Second, time.Minute
	for name, test := range map[string]struct {
		state                  planner.VersionState
		forecast               loadForecast
		peerForecast, expected time.Duration
	}{
		"the version swaps":            {planner.StateVerified, loadForecast{sameProfile: swapTime, otherVersion: restartTime}, swapTime, swapTime},
		"the version needs a restart":  {planner.StateVerified, loadForecast{sameProfile: swapTime, otherVersion: swapTime}, restartTime, restartTime},
		"the worker cannot swap":       {planner.StateIncomplete, loadForecast{sameProfile: restartTime}, swapTime, restartTime},
		"no worker has a forecast":     {planner.StateVerified, loadForecast{sameProfile: swapTime}, 0, unknownLoadDuration},
		"it is ready during a restart": {planner.StateReady, loadForecast{sameProfile: swapTime, otherVersion: swapTime}, restartTime, swapTime},
	} {
		workers := make([]planner.Worker, 2)
		workers[0].States[planner.Incoming] = test.state
		setLoadDurations(workers, []loadForecast{test.forecast, {incoming: test.peerForecast}})
		require.Equal(t, test.expected, workers[0].LoadDuration, name)
	}
}
