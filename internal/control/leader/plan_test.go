package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRollbackAfterEveryLeaseHasLapsedWaitsForLoadedWorkers(t *testing.T) {
	// The sites return at each step of a plan's lifetime.
	for stepCount := range time.Duration(5) {
		f := newLoadedFleet(t, newLoadOptions(0.28, 1))
		f.runRollout(startV2)
		f.requireSettled("v2")
		f.beforeStep, f.stepInterval = nil, stepInterval
		setPartitioned := func(isPartitioned bool) {
			for _, s := range f.sites {
				s.isPartitioned = isPartitioned
			}
		}
		setPartitioned(true)
		f.runFor(15 * time.Second)
		f.execute(undo)
		f.runFor(time.Second + stepCount*stepInterval)
		setPartitioned(false)
		f.runFor(time.Second)
		require.Equal(t, "v2", f.GetState().GetDesiredState().GetCurrent().GetName(), "no worker has loaded v1")
	}
}
