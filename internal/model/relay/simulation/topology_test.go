package simulation_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

// randomTopology draws the sites, the origins and the caps of a fleet.
type randomTopology struct{ *rand.Rand }

func (r randomTopology) drawSizes() []simulation.SiteSize {
	sizes := make([]simulation.SiteSize, 2+r.IntN(11))
	for index := range sizes {
		sizes[index].WorkerCount = 1 + r.IntN(6)
	}
	sizes[0].OriginCount = 1
	if r.IntN(5) == 0 {
		sizes[0].WorkerCount = 0
	}
	for range r.IntN(4) {
		sizes[r.IntN(min(len(sizes), 4))].OriginCount++
	}
	return sizes
}

// drawBandwidth returns a log-uniform multiple of floorBandwidth between low and high.
func (r randomTopology) drawBandwidth(low, high float64) units.Bandwidth {
	return floorBandwidth * units.Bandwidth(low*math.Pow(high/low, r.Float64()))
}

// drawCaps caps any combination of sites, links and origins, and describes it.
func (r randomTopology) drawCaps(fleet *simulation.Fleet) (description string) {
	capNodes(20*floorBandwidth, listOrigins(fleet)...)
	kinds := 1 + r.IntN(7)
	if kinds&1 != 0 {
		description += " sites"
		for _, site := range fleet.Sites {
			site.Ingress.Bandwidth = r.drawBandwidth(1, 4)
			site.Egress.Bandwidth = site.Ingress.Bandwidth
		}
	}
	if kinds&2 != 0 {
		description += " links"
		capLinks(fleet, func(int, int) units.Bandwidth { return r.drawBandwidth(0.3, 6) / units.Bandwidth(len(fleet.Sites)-1) })
	}
	if kinds&4 != 0 {
		description += " origins"
		for _, origin := range listOrigins(fleet) {
			capNodes(r.drawBandwidth(0.2, 2), origin)
		}
	}
	return description
}

func listOrigins(fleet *simulation.Fleet) (origins []*simulation.Node) {
	for _, site := range fleet.Sites {
		origins = append(origins, site.Origins...)
	}
	return origins
}

// measureRandomTopology returns the ratio of a rollout's time to its floor. In a
// quarter of the fleets with several origins, the fastest is lost midway.
func measureRandomTopology(t *testing.T, seed uint64) float64 {
	random := randomTopology{rand.New(rand.NewPCG(seed, 2))}
	sizes := random.drawSizes()
	fleet := simulation.NewFleet(sizes, restartModel, seed)
	description := random.drawCaps(fleet)
	const healthyFloor = time.Minute
	fleet.ScaleCaps(healthyFloor)
	fleet.StartRollout()
	fleet.RecordNetwork()
	if origins := listOrigins(fleet); len(origins) > 1 && random.IntN(4) == 0 {
		description += ", origin lost"
		fleet.RunFor(healthyFloor / 2)
		slices.MaxFunc(origins, func(a, b *simulation.Node) int { return cmp.Compare(a.Egress.Bandwidth, b.Egress.Bandwidth) }).Kill()
		fleet.RecordNetwork()
	}
	elapsed, err := fleet.RunUntilComplete(fleet.ListRunningWorkers(), time.Hour)
	require.NoError(t, err)
	ratio := elapsed.Seconds() / fleet.ComputeFloor().Seconds()
	t.Logf("%.3f x floor: seed %d, sizes %v, caps on%s", ratio, seed, sizes, description)
	require.GreaterOrEqual(t, ratio, 1.0)
	return ratio
}

func TestRandomTopologiesStayNearTheMinimumCut(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	ratios := make([]float64, 40**seedCount)
	t.Run("topologies", func(t *testing.T) {
		for seed := range ratios {
			t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
				t.Parallel()
				ratios[seed] = measureRandomTopology(t, uint64(seed))
			})
		}
	})
	slices.Sort(ratios)
	percentile95 := ratios[len(ratios)*95/100-1]
	t.Logf("median %.3f, p95 %.3f, maximum %.3f", ratios[len(ratios)/2], percentile95, ratios[len(ratios)-1])
	require.LessOrEqual(t, percentile95, 1.2)
}
