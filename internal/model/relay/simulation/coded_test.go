package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

// The fleet of scenarios/performance/site-cap.yaml, whose plain floor is 112 s.
func TestCodedRolloutStaysNearItsWireFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const blockCount, blockBytes, siteBandwidth = 4273, 64 << 10, 20 * units.Mbit
	for name, getWireBytes := range map[string]func(block int) int{
		"plain":           func(int) int { return blockBytes },
		"heavy fine-tune": func(int) int { return blockBytes * 40 / 100 },
		"urgent fix":      func(int) int { return blockBytes * 7 / 100 },
		"resharded":       func(int) int { return 50 },
		"a few tensors replaced": func(block int) int {
			if block%1000 >= 900 {
				return blockBytes
			}
			return 50
		},
	} {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", name, seed), func(t *testing.T) {
				t.Parallel()
				coded := simulation.Model{BlockCount: blockCount, BlockBytes: blockBytes}
				for block := range blockCount {
					coded.WireBytes = append(coded.WireBytes, getWireBytes(block))
				}
				fleet := simulation.NewFleet(makeSizes(12, 5), coded, seed)
				capSites(fleet, siteBandwidth)
				fleet.StartRollout()
				fleet.RecordNetwork()
				elapsed, err := fleet.RunUntilComplete(fleet.ListRunningWorkers(), time.Hour)
				require.NoError(t, err)
				excess := elapsed - fleet.ComputeFloor()
				t.Logf("%s: %.2f s over the floor", name, excess.Seconds())
				require.LessOrEqual(t, excess, 5*time.Second)
			})
		}
	}
}
