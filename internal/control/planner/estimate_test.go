package planner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateOfALargeFleetCountsAllOfItsSlots(t *testing.T) {
	for utilization, roundCount := range map[float64]int{0.4: 1, 0.55: 2, 0.7: 3} {
		f := newTestFleet(30, 200, 100, restartTime).withSleep().withLoad(utilization)
		estimate := EstimateCutover(&f.Fleet, f.Policy)
		require.False(t, estimate.IsStalled)
		require.Equal(t, roundCount, estimate.Preparation.RoundCount)
		require.InEpsilon(t, float64(roundCount)*(restartTime+switchTime).Seconds(), estimate.Duration.Seconds(), 0.1)
	}
}

// BenchmarkPreparation measures the first plan, which selects a third of the workers, and an estimate.
func BenchmarkPreparation(b *testing.B) {
	for _, size := range [][2]int{{12, 60}, {30, 200}} {
		f := newTestFleet(size[0], size[1], 100, restartTime).withSleep().withLoad(0.65)
		b.Run(fmt.Sprint("plan/", size[0], "x", size[1]), func(b *testing.B) {
			for b.Loop() {
				f.computePlan()
			}
		})
		b.Run(fmt.Sprint("estimate/", size[0], "x", size[1]), func(b *testing.B) {
			for b.Loop() {
				EstimateCutover(&f.Fleet, f.Policy)
			}
		})
	}
}
