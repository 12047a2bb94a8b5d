package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

const (
	restartDowntime = 3 * time.Second
	rehashDuration  = 25 * time.Second
	// healthyDuration bounds a rollout on newSingleCoreFleet without faults.
	healthyDuration = floor * 104 / 100
)

var restartModel = simulation.Model{BlockCount: model.BlockCount / 2, BlockBytes: 2 * model.BlockBytes}

// newSingleCoreFleet returns 4 sites with a cap on each pair, whose workers can
// receive and forward 1.6 times the floor's rate.
func newSingleCoreFleet(seed uint64) *simulation.Fleet {
	fleet := simulation.NewFleet(makeSizes(4, 12), restartModel, seed)
	capLinks(fleet, func(int, int) units.Bandwidth { return floorBandwidth / 3 })
	for _, worker := range fleet.ListRunningWorkers() {
		worker.Processor.Bandwidth = 3.2 * floorBandwidth
	}
	return fleet
}

// restartWorkers restarts workers in turn. Each then spends half of its processor
// on loading versions into its engine.
func restartWorkers(fleet *simulation.Fleet, workers []*simulation.Node) {
	for _, worker := range workers {
		worker.Kill()
		fleet.RunFor(restartDowntime)
		worker.RehashDuration, worker.Processor.Bandwidth = rehashDuration, 1.6*floorBandwidth
		worker.Start()
	}
}

func listWorkersExcept(fleet *simulation.Fleet, excluded []*simulation.Node) []*simulation.Node {
	return slices.DeleteFunc(fleet.ListRunningWorkers(), func(worker *simulation.Node) bool { return slices.Contains(excluded, worker) })
}

func requireSingleExport(t *testing.T, fleet *simulation.Fleet) {
	t.Helper()
	require.LessOrEqual(t, float64(fleet.Sites[0].Egress.ByteCount)/restartModel.GetTotalBytes(), 1.04)
}

func TestRestartOfRelayWorkersCostsAboutOneSecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	type role struct {
		name      string
		siteIndex int
		ranks     []int
	}
	type timing struct {
		name string
		run  func(*simulation.Fleet, []*simulation.Node)
	}
	roles := []role{{"sender", 0, []int{0}}, {"sender and backup", 0, []int{0, 4}}, {"owner and backup", 1, []int{0, 4}}, {"contact and backup", 1, []int{2, 6}}}
	timings := []timing{
		{"before", func(fleet *simulation.Fleet, workers []*simulation.Node) {
			restartWorkers(fleet, workers)
			fleet.StartRollout()
		}},
		{"during", func(fleet *simulation.Fleet, workers []*simulation.Node) {
			fleet.StartRollout()
			fleet.RunFor(floor / 10)
			restartWorkers(fleet, workers)
		}},
	}
	for _, role := range roles {
		for _, timing := range timings {
			for seed := range *seedCount {
				t.Run(fmt.Sprintf("%s/%s/seed=%d", role.name, timing.name, seed), func(t *testing.T) {
					t.Parallel()
					fleet := newSingleCoreFleet(seed)
					var restarted []*simulation.Node
					for _, rank := range role.ranks {
						restarted = append(restarted, fleet.Sites[role.siteIndex].Workers[rank])
					}
					timing.run(fleet, restarted)
					requireCompletion(t, fleet, listWorkersExcept(fleet, restarted), healthyDuration+time.Second)
					requireSingleExport(t, fleet)
					requireCompletion(t, fleet, restarted, floor*125/100)
				})
			}
		}
	}
}

// The lost site takes a third of the minimum cut with it, until its first worker has rehashed.
func TestReturningSiteCatchesUpWithoutSlowingOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const downtime, shortestRehash = 15 * time.Second, 15 * time.Second
	fleet := newSingleCoreFleet(1)
	returning := fleet.Sites[3].Workers
	fleet.StartRollout()
	fleet.RunFor(floor / 5)
	setSiteCut(fleet, 3, true)
	fleet.RunFor(downtime)
	killNodes(returning...)
	setSiteCut(fleet, 3, false)
	for index, worker := range returning {
		worker.RehashDuration = shortestRehash + time.Duration((7*index+11)%16)*time.Second
		worker.Start()
	}
	requireCompletion(t, fleet, listWorkersExcept(fleet, returning), healthyDuration+(downtime+shortestRehash)/3+time.Second)
	requireSingleExport(t, fleet)
	requireCompletion(t, fleet, returning, healthyDuration+downtime+shortestRehash+3*time.Second)
	require.LessOrEqual(t, countCopies(fleet, restartModel).maxIntoSite, 1.05)
}

func TestCutLinkOfOriginSiteCostsOnlyItsBandwidth(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := newSingleCoreFleet(1)
	fleet.StartRollout()
	fleet.RunFor(floor / 2)
	fleet.Sites[0].Links[2].IsCut, fleet.Sites[2].Links[0].IsCut = true, true
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor/2+(healthyDuration-floor/2)*3/2)
	requireSingleExport(t, fleet)
}

func TestOriginSiteFetchesLittleAheadOfOtherSites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := newSingleCoreFleet(1)
	fleet.StartRollout()
	require.Greater(t, requireCompletion(t, fleet, fleet.Sites[0].Workers, floor), floor*85/100)
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), healthyDuration)
}

// Unpaced, the origins' site takes about two thirds of floor. The other sites take 20 times floor.
func TestSlowSitesDelayOriginSiteByABoundedFactor(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := newSingleCoreFleet(1)
	capSites(fleet, floorBandwidth/20)
	fleet.StartRollout()
	requireCompletion(t, fleet, fleet.Sites[0].Workers, floor*130/100)
}
