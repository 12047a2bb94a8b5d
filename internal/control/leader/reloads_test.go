package leader_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core/slowtest"
)

func TestNextLeaderKnowsThatLoadsExceedTheirForecasts(t *testing.T) {
	slowtest.SkipIfShort(t)
	const loadTime, extraLoadTime = 4 * time.Second, 40 * time.Second
	for _, electionOffset := range []time.Duration{-2 * time.Second, 4 * time.Second, 31 * time.Second} {
		t.Run(fmt.Sprint(electionOffset), func(t *testing.T) {
			t.Parallel()
			f := newLoadedFleet(t, loadOptions{workerCounts: []int{10, 10}, slotCount: 32, utilization: 0.7, loadTime: loadTime, meanDuration: 3 * time.Second, measuresLoads: true})
			for _, worker := range f.workers {
				worker.extraLoadTime = extraLoadTime
			}
			f.execute(startV2)
			f.runFor(loadTime + extraLoadTime + electionOffset)
			f.electLeader()
			f.runUntilState("active")
			f.runFor(time.Minute)
			f.delayLimit = 3 * time.Second
			f.requireNoQueueing()
		})
	}
}
