package simulation_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/relay/simulation"
)

var seedCount = flag.Uint64("seeds", 1, "number of seeds for each simulated case")

// Every case sets its caps so that the minimum cut carries the model in floor.
const floor = 100 * time.Second

var (
	model = simulation.Model{BlockCount: 8192, BlockBytes: 32 << 10}
	// floorBandwidth carries model in floor.
	floorBandwidth = units.Bandwidth(model.GetTotalBytes() / floor.Seconds())
)

// makeSizes returns equal sites, with two origins in the first.
func makeSizes(siteCount, workerCount int) []simulation.SiteSize {
	sizes := slices.Repeat([]simulation.SiteSize{{WorkerCount: workerCount}}, siteCount)
	sizes[0].OriginCount = 2
	return sizes
}

func capSites(fleet *simulation.Fleet, bandwidth units.Bandwidth) {
	for _, site := range fleet.Sites {
		site.Ingress.Bandwidth, site.Egress.Bandwidth = bandwidth, bandwidth
	}
}

func capLinks(fleet *simulation.Fleet, getBandwidth func(from, to int) units.Bandwidth) {
	for from, site := range fleet.Sites {
		for to := range site.Links {
			site.Links[to].Bandwidth = getBandwidth(from, to)
		}
	}
}

func capNodes(bandwidth units.Bandwidth, nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Ingress.Bandwidth, node.Egress.Bandwidth = bandwidth, bandwidth
	}
}

// capUnevenLinks gives every site the same set of link speeds in each direction,
// so that the minimum cut is their sum.
func capUnevenLinks(fleet *simulation.Fleet) {
	weights := []units.Bandwidth{0, 2, 0.5, 1, 1.5, 0.1, 1, 0.7, 1.3, 0.9, 1.4, 0.6}
	capLinks(fleet, func(from, to int) units.Bandwidth { return floorBandwidth * weights[(to-from+12)%12] / 11 })
}

func killNodes(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func setSiteCut(fleet *simulation.Fleet, index int, isCut bool) {
	for other, site := range fleet.Sites {
		if other != index {
			site.Links[index].IsCut, fleet.Sites[index].Links[other].IsCut = isCut, isCut
		}
	}
}

// listHealthyWorkers leaves out the workers that cannot keep up with floor.
func listHealthyWorkers(fleet *simulation.Fleet) []*simulation.Node {
	return slices.DeleteFunc(fleet.ListRunningWorkers(), func(node *simulation.Node) bool {
		return node.IsDiskFull || node.Ingress.Bandwidth != 0 && node.Ingress.Bandwidth < floorBandwidth
	})
}

// copyCounts is traffic in units of the model's size.
type copyCounts struct {
	maxIntoSite, outOfOrigins, maxOutOfWorker float64
}

func countCopies(fleet *simulation.Fleet, model simulation.Model) copyCounts {
	var counts copyCounts
	for _, site := range fleet.Sites {
		counts.maxIntoSite = max(counts.maxIntoSite, float64(site.Ingress.ByteCount)/model.GetTotalBytes())
		for _, origin := range site.Origins {
			counts.outOfOrigins += float64(origin.Egress.ByteCount) / model.GetTotalBytes()
		}
		for _, worker := range site.Workers {
			counts.maxOutOfWorker = max(counts.maxOutOfWorker, float64(worker.Egress.ByteCount)/model.GetTotalBytes())
		}
	}
	return counts
}

type rolloutCase struct {
	name string
	// sizes defaults to 12 sites of 5 workers.
	sizes []simulation.SiteSize
	// prepare runs before the rollout, when every site is capped at floorBandwidth.
	prepare func(*simulation.Fleet)
	// injectFaults runs from the start of the rollout.
	injectFaults func(*simulation.Fleet)
	maxRatio     float64
	// extraOriginCopyCount is the number of further copies that the origins must send.
	extraOriginCopyCount float64
}

var rolloutCases = []rolloutCase{
	{name: "site caps", maxRatio: 1.07},
	{name: "two sites", sizes: makeSizes(2, 3), maxRatio: 1.07},
	{
		name:     "uneven site sizes and no worker beside the origins",
		sizes:    []simulation.SiteSize{{OriginCount: 2}, {WorkerCount: 1}, {WorkerCount: 2}, {WorkerCount: 7}, {WorkerCount: 40}},
		maxRatio: 1.07,
	},
	{
		name:                 "origins in two sites",
		sizes:                slices.Concat(makeSizes(4, 4), makeSizes(4, 4)),
		extraOriginCopyCount: 1,
		maxRatio:             1.07,
	},
	{
		name:     "an empty origin in a second site",
		sizes:    append(makeSizes(3, 4), simulation.SiteSize{WorkerCount: 4, OriginCount: 1}),
		maxRatio: 1.07,
		prepare:  func(fleet *simulation.Fleet) { fleet.Sites[3].Origins[0].Blocks.ClearAll() },
	},
	{name: "machines of uneven speed", sizes: makeSizes(6, 16), maxRatio: 1.07, prepare: func(fleet *simulation.Fleet) {
		for index, worker := range fleet.ListRunningWorkers() {
			capNodes(floorBandwidth*units.Bandwidth(2+index*7%5), worker)
		}
	}},
	{name: "pair caps", maxRatio: 1.1, prepare: func(fleet *simulation.Fleet) {
		capSites(fleet, 0)
		capLinks(fleet, func(int, int) units.Bandwidth { return floorBandwidth / 11 })
	}},
	{name: "machine caps", sizes: makeSizes(1, 24), maxRatio: 1.07, prepare: func(fleet *simulation.Fleet) {
		capNodes(floorBandwidth, fleet.Sites[0].Workers...)
		capNodes(floorBandwidth/2, fleet.Sites[0].Origins...)
	}},
	{name: "machine caps with slow and frozen workers", sizes: makeSizes(1, 24), maxRatio: 1.1, prepare: func(fleet *simulation.Fleet) {
		workers := fleet.Sites[0].Workers
		capNodes(floorBandwidth, workers...)
		capNodes(floorBandwidth/2, fleet.Sites[0].Origins...)
		capNodes(floorBandwidth/10, workers[1], workers[10], workers[19])
		workers[2].IsFrozen, workers[15].IsFrozen = true, true
	}},
	{name: "origin caps", maxRatio: 1.07, prepare: func(fleet *simulation.Fleet) {
		capSites(fleet, 2*floorBandwidth)
		capNodes(floorBandwidth/2, fleet.Sites[0].Origins...)
	}},
	{name: "pair caps just below the operator cap", maxRatio: 1.1, prepare: func(fleet *simulation.Fleet) {
		capLinks(fleet, func(int, int) units.Bandwidth { return floorBandwidth / 11 })
		fleet.SiteBandwidthLimit = floorBandwidth * 1.05
	}},
	{name: "operator cap", maxRatio: 1.07, prepare: func(fleet *simulation.Fleet) {
		capSites(fleet, 3*floorBandwidth)
		fleet.SiteBandwidthLimit = floorBandwidth
	}},
	{name: "uneven links with slow and frozen owners", maxRatio: 1.2, prepare: func(fleet *simulation.Fleet) {
		capSites(fleet, 0)
		capUnevenLinks(fleet)
		capNodes(floorBandwidth/10, fleet.Sites[0].Workers[1], fleet.Sites[3].Workers[0])
		fleet.Sites[5].Workers[0].IsFrozen = true
	}, injectFaults: func(fleet *simulation.Fleet) {
		fleet.RunFor(floor / 2)
		fleet.Sites[0].Workers[0].IsFrozen = true
	}},
	{name: "restarts, a cut link and a lost site", maxRatio: 1.15, injectFaults: func(fleet *simulation.Fleet) {
		fleet.RunFor(floor / 5)
		fleet.Sites[0].Links[2].IsCut, fleet.Sites[2].Links[0].IsCut = true, true
		fleet.RunFor(floor / 5)
		setSiteCut(fleet, 11, true)
		fleet.RunFor(floor / 10)
		killNodes(fleet.Sites[11].Workers...)
		for index, site := range fleet.Sites[:6] {
			site.Workers[index%4].Kill()
			fleet.RunFor(5 * time.Second)
			site.Workers[index%4].Start()
		}
	}},
	{name: "a sender and a relay become slow", maxRatio: 1.15, injectFaults: func(fleet *simulation.Fleet) {
		fleet.RunFor(floor / 5)
		capNodes(floorBandwidth/20, fleet.Sites[0].Workers[0], fleet.Sites[4].Workers[2])
	}},
	{name: "an owner becomes slow near the end", maxRatio: 1.15, injectFaults: func(fleet *simulation.Fleet) {
		fleet.RunFor(floor * 97 / 100)
		capNodes(floorBandwidth/20, fleet.Sites[3].Workers[0])
	}},
	{name: "full disk on an owner", sizes: makeSizes(4, 5), maxRatio: 1.07, prepare: func(fleet *simulation.Fleet) {
		fleet.Sites[0].Workers[0].IsDiskFull, fleet.Sites[1].Workers[0].IsDiskFull = true, true
	}},
	{name: "whole relay groups lost", sizes: makeSizes(3, 16), maxRatio: 1.15, extraOriginCopyCount: 1, injectFaults: func(fleet *simulation.Fleet) {
		fleet.RunFor(floor / 3)
		killNodes(slices.Concat(fleet.Sites[0].Workers[:10], fleet.Sites[1].Workers[:8])...)
	}},
}

// Simulated time does not depend on the machine, so these ratios are reproducible.
func TestRolloutStaysNearFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, testCase := range rolloutCases {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", testCase.name, seed), func(t *testing.T) {
				t.Parallel()
				fleet := testCase.startRollout(seed)
				elapsed, err := fleet.RunUntilComplete(listHealthyWorkers(fleet), 15*floor)
				require.NoError(t, err)
				ratio, copies := elapsed.Seconds()/floor.Seconds(), countCopies(fleet, model)
				t.Logf("%s: %.3f x floor, copies %+.3v", testCase.name, ratio, copies)
				require.GreaterOrEqual(t, ratio, 1.0)
				require.LessOrEqual(t, ratio, testCase.maxRatio)
				require.LessOrEqual(t, copies.maxIntoSite, 1.05)
				require.LessOrEqual(t, copies.outOfOrigins, 1.2+testCase.extraOriginCopyCount)
			})
		}
	}
}

func (c rolloutCase) startRollout(seed uint64) *simulation.Fleet {
	if c.sizes == nil {
		c.sizes = makeSizes(12, 5)
	}
	fleet := simulation.NewFleet(c.sizes, model, seed)
	capSites(fleet, floorBandwidth)
	if c.prepare != nil {
		c.prepare(fleet)
	}
	fleet.StartRollout()
	if c.injectFaults != nil {
		c.injectFaults(fleet)
	}
	return fleet
}
