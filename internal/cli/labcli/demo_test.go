package labcli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/leader"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// The sum has every wait that the scenario sets, as if none overlapped, no transfer were coded and no engine swapped.
func TestDemoScheduleFitsInTwoMinutes(t *testing.T) {
	// processingTime is what the demo may spend outside its schedule: on the start of its nodes, the last streams and the checker.
	const processingTime = 25 * time.Second
	plan, err := scenario.Parse(demoScenario)
	require.NoError(t, err)
	largestSize := plan.Model.Size
	for _, version := range plan.Model.Versions {
		largestSize = max(largestSize, version.Size)
	}
	require.Positive(t, plan.Topology.Network.SiteBandwidth)
	loadTime, defaults := plan.Model.LoadDelay, leader.DefaultConfig()
	if plan.Model.SwapDelay != nil {
		loadTime = max(loadTime, *plan.Model.SwapDelay)
	}
	stagingTime := time.Duration(float64(largestSize)/float64(plan.Topology.Network.SiteBandwidth)*float64(time.Second)) + loadTime

	total := stagingTime + plan.Cooldown
	for _, step := range plan.Timeline {
		total += step.At.Offset + step.Duration
		if step.Until != nil {
			total += step.Until.Offset
		}
		switch {
		case step.Fault != nil:
			total += defaults.LeaseTTL
		case step.CatchUp != nil:
			total += stagingTime
		case step.Rollback != nil:
			total += loadTime
		case step.Rollout != nil && step.Expect != nil && step.Expect.Outcome == report.OutcomeRolledBack:
			total += stagingTime + loadTime // The first samples end its bake.
		case step.Rollout != nil && step.Rollout.Bake != nil:
			total += stagingTime + *step.Rollout.Bake
		case step.Rollout != nil:
			total += stagingTime
		default:
			t.Errorf("the duration of step %s is unknown", step.Name)
		}
	}
	require.Less(t, total+processingTime, 2*time.Minute)
}
