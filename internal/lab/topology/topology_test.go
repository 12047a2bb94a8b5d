package topology

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
)

func parseTopology(content string) (Topology, error) {
	parsed := Default()
	err := yamlfile.Decode([]byte(content), &parsed)
	return parsed, err
}

func TestDefaultRoundTripsSpanTheRange(t *testing.T) {
	for _, siteCount := range []int{3, 4, 5, 12} {
		fleet := Default()
		fleet.SiteCount = siteCount
		var roundTrips []time.Duration
		for _, link := range fleet.Links() {
			roundTrips = append(roundTrips, link.RoundTrip)
		}
		require.Len(t, roundTrips, siteCount*(siteCount-1))
		require.Equal(t, 80*time.Millisecond, slices.Min(roundTrips))
		require.Equal(t, 250*time.Millisecond, slices.Max(roundTrips))
	}
}

func TestUnevenSites(t *testing.T) {
	fleet, err := parseTopology(`
routers: 1
sites:
  - {name: oslo, worker_slots: [69, 31], machine_bandwidth: 1Gbit}
  - {name: lima, workers: 1, slots: 8}
control_sites: [lima]
origin_sites: [oslo]
network:
  origin_bandwidth: 5Mbit
  link_bandwidth: 100Mbit
  round_trips: {oslo: {lima: 210ms}}
  link_bandwidths: {lima: {oslo: 10Mbit}}`)
	require.NoError(t, err)
	require.Equal(t, []Node{
		{"control1", core.RoleControl, "lima", 0, 0},
		{"origin1", core.RoleOrigin, "oslo", 0, 5 * units.Mbit},
		{"oslo-router1", core.RoleRouter, "oslo", 0, units.Gbit},
		{"oslo-worker1", core.RoleWorker, "oslo", 69, units.Gbit},
		{"oslo-worker2", core.RoleWorker, "oslo", 31, units.Gbit},
		{"lima-router1", core.RoleRouter, "lima", 0, 0},
		{"lima-worker1", core.RoleWorker, "lima", 8, 0},
	}, fleet.Nodes())
	require.Equal(t, []Link{
		{"oslo", "lima", 210 * time.Millisecond, 100 * units.Mbit},
		{"lima", "oslo", 210 * time.Millisecond, 10 * units.Mbit},
	}, fleet.Links())
}

func TestInvalidTopologyNamesTheField(t *testing.T) {
	for content, expected := range map[string]string{
		"site_count: 0":                                                    "site_count is 0",
		"workers: 1000000000":                                              "workers is 1000000000",
		"{site_count: 64, workers: 200}":                                   "node count is",
		"sites: [{name: a}, {name: a}]":                                    `named "a"`,
		"sites: [{name: control1}]":                                        `named "control1"`,
		"sites: [{name: ../a}]":                                            `name "../a"`,
		"sites: [{name: a, worker_slots: [0]}]":                            "sites[0].worker_slots is 0",
		"origin_sites: [mars]":                                             `origin_sites: site "mars"`,
		"settings: {wroker: {}}":                                           `key "wroker"`,
		"network: {min_round_trip: 1s}":                                    "network.max_round_trip is 250ms",
		"network: {round_trips: {site1: {x: 1s}}}":                         `network.round_trips: site "x"`,
		"network: {round_trips: {site1: {site2: 1s}, site2: {site1: 2s}}}": "reverse entry is 2s",
	} {
		_, err := parseTopology(content)
		require.ErrorContains(t, err, expected, content)
	}
}

func TestSettingsMergeNestedKeys(t *testing.T) {
	fleet, err := parseTopology("settings: {worker: {engine: {a: 1.10, b: 2}}, router: {c: 3}}")
	require.NoError(t, err)
	require.NoError(t, yamlfile.Decode([]byte("settings: {worker: {engine: {b: 4}}}"), &fleet))
	content, err := yamlfile.Encode(fleet.Settings)
	require.NoError(t, err)
	require.Equal(t, "router:\n  c: 3\nworker:\n  engine:\n    a: 1.10\n    b: 4\n", string(content))
}
