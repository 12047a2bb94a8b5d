package simulation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

func requireCompletion(t *testing.T, fleet *simulation.Fleet, workers []*simulation.Node, timeout time.Duration) time.Duration {
	t.Helper()
	elapsed, err := fleet.RunUntilComplete(workers, timeout)
	require.NoError(t, err)
	t.Logf("%s completed after %s", t.Name(), elapsed.Round(time.Millisecond))
	return elapsed
}

func TestLateSiteCatchesUpAtItsOwnCap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := rolloutCase{sizes: makeSizes(6, 5), prepare: func(fleet *simulation.Fleet) { setSiteCut(fleet, 5, true) }}.startRollout(1)
	fleet.RunFor(floor * 12 / 10)
	require.Zero(t, fleet.Sites[5].Workers[0].Blocks.Count())

	setSiteCut(fleet, 5, false)
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor*12/10+floor*107/100)
	require.LessOrEqual(t, countCopies(fleet, model).maxIntoSite, 1.05)
}

// When the origins return, all peers must not turn to them at once.
func TestSitesEqualizeWithoutOriginSiteAndResumeWithOneCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := rolloutCase{sizes: makeSizes(6, 12)}.startRollout(2)
	fleet.RunFor(floor / 2)
	setSiteCut(fleet, 0, true)
	fleet.RunFor(floor / 2)
	expected := fleet.Sites[1].Workers[0].Blocks
	require.InDelta(t, model.BlockCount/2, expected.Count(), float64(model.BlockCount/20))
	for _, site := range fleet.Sites[1:] {
		for _, worker := range site.Workers {
			require.True(t, expected.Equal(worker.Blocks), "blocks of %s", worker.Member.Name)
		}
	}

	setSiteCut(fleet, 0, false)
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor*160/100)
	require.LessOrEqual(t, float64(fleet.Sites[0].Egress.ByteCount)/model.GetTotalBytes(), 1.05)
	require.LessOrEqual(t, countCopies(fleet, model).outOfOrigins, 1.05)
}

func TestUnchangedBlocksAreNotTransferred(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := rolloutCase{prepare: func(fleet *simulation.Fleet) {
		for _, worker := range fleet.ListRunningWorkers() {
			worker.Blocks.SetAll().FlipRange(4000, 4000+uint(model.BlockCount/10))
		}
	}}.startRollout(3)
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor/10*125/100+3*time.Second)
	require.LessOrEqual(t, countCopies(fleet, model).maxIntoSite, 0.105)
}

// On a path where a block takes longer than the initial timeouts, failovers and
// reconnections once added load until no block arrived at all.
func TestVerySlowLinksDoNotCollapse(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	small := simulation.Model{BlockCount: 512, BlockBytes: 32 << 10}
	const slowFloor = 10 * time.Minute
	fleet := simulation.NewFleet(makeSizes(12, 5), small, 4)
	capSites(fleet, units.Bandwidth(small.GetTotalBytes()/slowFloor.Seconds()))
	fleet.StartRollout()
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), 3*slowFloor)
}

func TestOwnerThatOnlyUploadsSlowlyIsBypassed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := rolloutCase{sizes: makeSizes(4, 5)}.startRollout(6)
	fleet.RunFor(floor / 2)
	fleet.Sites[3].Workers[0].Egress.Bandwidth = floorBandwidth / 10
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor*107/100)
	require.LessOrEqual(t, countCopies(fleet, model).maxIntoSite, 1.05)
}

// At 800 blocks a second, many blocks are still spreading while the next are requested.
func TestFastMachinesAreKeptBusy(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := rolloutCase{sizes: makeSizes(1, 32), prepare: func(fleet *simulation.Fleet) {
		capNodes(10*floorBandwidth, fleet.Sites[0].Workers...)
	}}.startRollout(1)
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor/10*125/100+time.Second)
}

func TestPeerDegreeIsBoundedInLargeSites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	fleet := simulation.NewFleet(makeSizes(4, 200), simulation.Model{BlockCount: 256, BlockBytes: 1 << 20}, 5)
	capSites(fleet, 200*units.Mbit)
	fleet.StartRollout()
	requireCompletion(t, fleet, fleet.ListRunningWorkers(), floor)
	for _, worker := range fleet.ListRunningWorkers() {
		// 7 ring neighbors, 15 in the relay group, 2 origins and 3 other sites.
		require.LessOrEqual(t, worker.MaxSourceCount, 27, worker.Member.Name)
	}
}

// runRandomFaults injects random faults into a random fleet, removes them, and
// returns the time at which every worker has the model.
func runRandomFaults(t *testing.T, seed uint64) time.Duration {
	random := rand.New(rand.NewPCG(seed, 1))
	sizes := make([]simulation.SiteSize, 2+random.IntN(4))
	for index := range sizes {
		sizes[index].WorkerCount = min(index, 1) + random.IntN(14)
	}
	if seed%4 == 0 {
		// Relay workers offload their local uploads only in a large site.
		sizes[seed/4%2].WorkerCount += 48
	}
	sizes[0].OriginCount++
	sizes[random.IntN(2)].OriginCount++
	fleet := simulation.NewFleet(sizes, simulation.Model{BlockCount: 1 + random.IntN(1000), BlockBytes: 16 << 10}, seed)
	capSites(fleet, 4*units.Mbit)
	fleet.StartRollout()

	undoByNode := map[*simulation.Node]func(){}
	nodes := slices.Concat(fleet.ListRunningWorkers(), fleet.Sites[0].Origins, fleet.Sites[1].Origins)
	for range 60 {
		node := nodes[random.IntN(len(nodes))]
		if undo := undoByNode[node]; undo != nil {
			undo()
			delete(undoByNode, node)
		} else {
			undoByNode[node] = injectRandomFault(random, fleet, node)
		}
		fleet.RunFor(time.Duration(random.Int64N(int64(time.Second))))
	}
	for _, node := range nodes {
		if undo := undoByNode[node]; undo != nil {
			undo()
		}
	}
	// The faults last at most 60 s, and the whole model takes at most 33 s.
	return requireCompletion(t, fleet, fleet.ListRunningWorkers(), 100*time.Second)
}

func injectRandomFault(random *rand.Rand, fleet *simulation.Fleet, node *simulation.Node) (undo func()) {
	var flag *bool
	switch random.IntN(5) {
	case 0:
		node.Kill()
		return node.Start
	case 1:
		capNodes(units.Mbit/10, node)
		return func() { capNodes(0, node) }
	case 2:
		flag = &node.IsFrozen
	case 3:
		flag = &node.IsDiskFull
	default:
		flag = &fleet.Sites[random.IntN(len(fleet.Sites))].Links[random.IntN(len(fleet.Sites))].IsCut
	}
	*flag = true
	return func() { *flag = false }
}

func TestTransferCompletesAfterRandomFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range 40 * *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	require.Equal(t, runRandomFaults(t, 7), runRandomFaults(t, 7))
}
