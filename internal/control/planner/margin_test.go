package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMarginSetsTheFirstReloads(t *testing.T) {
	withCanary := newTestFleet(10, 10, 100, swapTime).withClientIDs().withLoad(0.6)
	withCanary.CanaryShare = 0.01
	withPrefill := newTestFleet(10, 10, 100, swapTime).withLoad(0.2)
	withPrefill.PrefillSlots = 4500
	for name, test := range map[string]struct {
		fleet               *testFleet
		expectedWorkerCount int
	}{
		"swaps keep the minimum":              {newTestFleet(10, 10, 100, swapTime).withLoad(0.6), 38},
		"a canary keeps the slack":            {withCanary, 32},
		"restarts keep the slack":             {newTestFleet(10, 10, 100, restartTime).withClientIDs().withLoad(0.6), 32},
		"restarts keep a large site's slots":  {newTestFleet(4, 25, 100, restartTime).withClientIDs().withLoad(0.6), 26},
		"unless the others lack them":         {newTestFleet(2, 50, 100, restartTime).withClientIDs().withLoad(0.6), 32},
		"few streams vary more":               {newTestFleet(1, 100, 1, restartTime).withClientIDs().withLoad(0.5), 31},
		"but leave half of the idle slots":    {newTestFleet(1, 40, 1, restartTime).withClientIDs().withLoad(0.6), 8},
		"prefill needs more than the streams": {withPrefill, 40},
		"a light load divides equally":        {newTestFleet(10, 10, 100, swapTime).withLoad(0.2), 50},
		"the queue covers the first worker":   {newTestFleet(1, 3, 100, swapTime).withLoad(0.7), 1},
	} {
		require.Len(t, test.fleet.listAssigned(), test.expectedWorkerCount, name)
	}
}

func TestStreamLimitInvertsTheMargin(t *testing.T) {
	for _, loadDuration := range []time.Duration{swapTime, restartTime} {
		f := newTestFleet(4, 10, 20, loadDuration).withLoad(0.5)
		p := newPlanner(&f.Fleet, f.Policy)
		for _, margin := range []margin{p.margin, p.newFallbackMargin()} {
			for _, streamCount := range []float64{2, 10, 50, 400, 10_000} {
				require.InEpsilon(t, streamCount, margin.getStreamLimit(margin.getSlots(streamCount)), 1e-6)
			}
		}
	}
}

func TestDemandIgnoresDipsAndQueues(t *testing.T) {
	var load Load
	load.AddSample(newLoadSample(1000, false), time.Hour)
	require.InDelta(t, meanStreamSeconds, load.getMeanDuration(), 0.01)
	load.AddSample(newLoadSample(900, false), time.Second)
	require.InDelta(t, 1000, load.Demands[0].GetStreamCount(), 10)

	// 500 requests wait for a minute, so that as many more are open.
	queued := newLoadSample(1500, false)
	queued.QueuedCount = 500
	load.AddSample(queued, time.Minute)
	require.InDelta(t, 1000, load.Demands[0].GetStreamCount(), 10)
}
