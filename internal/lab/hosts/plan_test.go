package hosts

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// describeLayout gives each site one host for its control nodes and origins, one for its routers, and workerHostCount for its workers.
func describeLayout(siteCount, workerHostCount int, siteRoles string) string {
	layout := "format_version: 1\ndirectory: /state\nhosts:\n  - {address: operator.invalid, roles: [Operator, links]}\n"
	for site := 1; site <= siteCount; site++ {
		layout += fmt.Sprintf("  - {address: first%d.invalid, site: site%[1]d, roles: [%s]}\n", site, siteRoles)
		for host := range workerHostCount {
			layout += fmt.Sprintf("  - {address: worker%d-%d.invalid, site: site%[1]d, roles: [worker]}\n", site, host)
		}
	}
	return layout
}

const allRoles = "control, origin, router"

func TestThirtySitesFitOnNinetyHosts(t *testing.T) {
	scenarioPath := writeFile(t, "format_version: 1\nname: large\ntopology: {site_count: 30, workers: 200, routers: 10}")
	plan, err := readPlan(t.TempDir(), scenarioPath, writeFile(t, describeLayout(30, 2, allRoles)))
	require.NoError(t, err)
	addresses, workerCounts := map[string]bool{}, map[string]int{}
	for _, node := range plan.nodes {
		addresses[node.getPeerAddress()] = true
		require.Equal(t, node.Site, node.host.Site)
		require.Less(t, max(node.firstPort+nodePortCount, node.linkPort), 16384)
		if node.Role == core.RoleWorker {
			workerCounts[node.host.Address]++
		}
	}
	require.Len(t, addresses, 30*210+5+2)
	require.Equal(t, 100, workerCounts["worker30-1.invalid"])
}

func TestEveryHostDerivesTheSameFullSizeTimeline(t *testing.T) {
	readFullSize := func() *Plan {
		plan, err := readPlan(t.TempDir(), "../../../scenarios/hosts/full-size.yaml", writeFile(t, describeLayout(12, 6, allRoles)))
		require.NoError(t, err)
		return plan
	}
	schedule := readFullSize().schedule
	require.Equal(t, schedule, readFullSize().schedule)
	restarts := slices.DeleteFunc(slices.Clone(schedule.actions), func(a action) bool { return a.step.Name != "restarts" })
	require.Len(t, restarts, 11)
	require.Equal(t, 325*time.Second, restarts[10].from)
	require.Equal(t, []core.SiteName{"site8", "site1"}, schedule.expandSites([]core.SiteName{"site-loss", "site1"}))
	changes := schedule.listRateChanges("site1")
	require.Equal(t, 480*time.Second, changes[2].offset)
	require.InDelta(t, 0.93/0.65, changes[2].factor, 0.001)
	require.Equal(t, rateChange{870 * time.Second, 1}, changes[len(changes)-1])
}

func TestInvalidPlansAreRefused(t *testing.T) {
	const upgrade = "timeline:\n  - {name: upgrade, at: 1s, rollout: {version: v2}}\n"
	for expected, input := range map[string]struct{ scenario, layout string }{
		`"upgrade.end" has no fixed time`: {scenario: upgrade + "  - {name: undo, at: upgrade.end, rollback: {}}"},
		"must be start, end or proposed":  {scenario: upgrade + "windows: [{name: late, from: upgrade.active}]"},
		"proposed requires the target":    {scenario: upgrade + "  - {name: loss, at: upgrade.proposed, fault: {kind: crash}}"},
		"part of a cycle":                 {scenario: "timeline: [{name: endless, until: endless.end}]"},
		"expected a later end":            {scenario: "timeline: [{name: reversed, at: 2s, until: 1s}]"},
		"fault kind must be":              {scenario: "timeline: [{name: full, fault: {kind: full_disk}}]"},
		"a node, a site or leader":        {scenario: "timeline: [{name: loss, targets: [followers], fault: {kind: crash}}]"},
		"clients of its own":              {scenario: "traffic: {clients: {retries: 1}}"},
		"node origin1 has no host":        {layout: describeLayout(3, 1, "control, router")},
		"gets no node":                    {layout: describeLayout(3, 5, allRoles)},
		"an address of its own":           {layout: describeLayout(3, 1, allRoles) + "  - {address: first1.invalid, site: site1, roles: [worker]}"},
		"one without a port":              {layout: describeLayout(3, 1, allRoles) + "  - {address: 'other.invalid:7400', site: site1, roles: [worker]}"},
		"with the role operator":          {layout: describeLayout(3, 1, allRoles+", operator")},
	} {
		if input.layout == "" {
			input.layout = describeLayout(3, 1, allRoles)
		}
		_, err := readPlan(t.TempDir(), writeFile(t, "format_version: 1\nname: invalid\n"+input.scenario), writeFile(t, input.layout))
		require.ErrorContains(t, err, expected)
	}
}
