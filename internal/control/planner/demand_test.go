package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostSlotsConsumeThePreferredMargin(t *testing.T) {
	const streamCount = 39_000
	for name, test := range map[string]struct {
		workerCount                         int
		registeredSlots, expectedSpareSlots float64
	}{
		"all workers run":          {120, 60_000, 5250},
		"two workers are down":     {118, 60_000, 4250},
		"a site is lost":           {110, 60_000, 1950},
		"the lost site is drained": {110, 55_000, 4000},
	} {
		fleet := &Fleet{Sites: make([]Site, test.workerCount/10+1), RegisteredSlots: test.registeredSlots}
		for index := range test.workerCount {
			fleet.Workers = append(fleet.Workers, Worker{SiteIndex: index / 10, Slots: 500})
		}
		require.InDelta(t, test.expectedSpareSlots, newPreferredMargin(fleet, streamCount, 0.15).getSlots(streamCount)-streamCount, 1, name)
	}
}
