package access_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/control/consensus"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/node/launch"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

func TestRegistryFollowsAnEditedDescription(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	addresses, directory := nodetest.ReserveAddresses(t, 3), f.File.FleetDirectory
	description, err := provision.LoadDescription(directory)
	require.NoError(t, err)
	findNode := func(name core.NodeName) *provision.Node {
		return &description.Nodes[slices.IndexFunc(description.Nodes, func(entry provision.Node) bool { return entry.Name == name })]
	}
	description.Nodes = append(description.Nodes, provision.Node{Member: core.Member{Name: "listed", Role: core.RoleWorker, Site: "site2", Address: addresses[2], SlotCount: 3}})
	worker, origin, moved := findNode("site1-worker1"), findNode(f.File.NodesWithRole(core.RoleOrigin)[0].Name), findNode("site2-worker1")
	worker.Address, worker.Listen, worker.SlotCount = addresses[0], "", 7
	origin.Address, origin.Listen = addresses[1], ""
	moved.Site = "site3"
	path := filepath.Join(directory, "provisioned.yaml")
	require.NoError(t, yamlfile.Save(path, description))
	f.run("init %s --dir %s", path, directory)
	require.NotContains(t, f.run("node list"), addresses[0], "the worker has its old address until it restarts")

	for _, node := range []*provision.Node{worker, origin, moved} {
		f.run("lab fault kill %s", node.Name)
		f.run("lab fault start %s", node.Name)
	}
	f.start("worker --config %s", provision.GetConfigPath(directory, "listed"))
	f.waitForNode(`site1-worker1 .* ` + addresses[0] + ` +7 .*initial ready`)
	f.waitForNode(`origin .* ` + addresses[1])
	f.waitForNode(`site2-worker1 +worker +site3`)
	f.waitForNode(`listed .*initial ready`)
	f.waitUntil(func(collect *assert.CollectT) {
		site, err := requestCompletion(f.File.NodesWithRole(core.RoleRouter)[0].URL, f.File.APIKey)
		assert.NoError(collect, err)
		assert.Equal(collect, "site1", site)
	})
}

func TestDrainNeedsConfirmationForTheLastCapacityAndCanWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// A resumable stream would leave the drained worker at once.
	f := startFleet(t, 1, withSetting(core.RoleWorker, "engine.fake.resumable", false))
	for _, command := range []string{"node drain site1-worker1 site2-worker1", "node drain site1-router1 site2-worker1", "node remove site1-router1 site2-router1"} {
		f.requireFailure("--accept-outage", "%s", command)
	}
	f.requireFailure(`"unknown" is not registered`, "node remove site1-worker1 unknown")
	require.Regexp(t, `site1-worker1 .* running `, f.run("node list"))

	stream, err := openStream(f.File.NodesWithRole(core.RoleRouter)[0].URL, f.File.APIKey, 4000)
	require.NoError(t, err)
	defer stream.Body.Close()
	require.Equal(t, "site1", stream.Header.Get("Gulmora-Site"))
	f.requireFailure("site1-worker1 has 1 open streams", "node drain site1-worker1 --timeout 1s")
	f.requireFailure("site1-router1 has 1 open streams", "node drain site1-router1 --timeout 1s")
	require.NoError(t, stream.Body.Close())
	f.run("node drain site1-worker1 site1-router1 --wait")
	f.run("node undrain site1-worker1 site1-router1")

	f.run("lab fault kill site1-worker1")
	f.waitForNode(`site1-worker1 .* unreachable`)
	f.requireFailure("--accept-outage", "site drain site2")
	f.run("node drain site1-worker1 --wait")
	f.run("site drain site2 --accept-outage")
	require.Regexp(t, `operator +drain_site +accept_outage=true name=site2`, f.run("audit"))
	f.run("site drain site1")

	f.run("site remove site2 --cluster %s", f.issueCredential("alice", "admin"))
	f.run("site remove site2")
	require.NoDirExists(t, provision.GetNodeDirectory(f.File.FleetDirectory, "site2-worker1"))
}

func TestDrainWaitOutlastsARoutersLease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1, func(layout *topology.Topology) { layout.LeaseTTL = 10 * time.Second })
	f.run("node drain site1-router1 --wait")
	_, err := requestCompletion(f.File.NodesWithRole(core.RoleRouter)[0].URL, f.File.APIKey)
	require.ErrorContains(t, err, "status 503")
}

func TestDrainWaitOutlastsTheLeaseOfAnUnreachableRouter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1, func(layout *topology.Topology) { layout.LeaseTTL = 10 * time.Second })
	f.waitForKey(f.File.APIKey, true)
	f.run("lab fault kill site1-router1")
	f.run("node drain site1-router1 --wait")
	require.Contains(t, f.run("status --json"), `"live": false`)
}

func TestDrainWaitForAWorkerOutlastsTheLeaseOfACutOffRouter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1, func(layout *topology.Topology) { layout.LeaseTTL = 10 * time.Second })
	f.waitForKey(f.File.APIKey, true)
	f.run("lab fault partition site2")
	f.run("node drain site2-worker1 --wait")
	_, err := requestCompletion(f.File.NodesWithRole(core.RoleRouter)[1].URL, f.File.APIKey)
	require.ErrorContains(t, err, "status 503")
}

func TestDrainWaitForAWorkerSkipsADeadRouterWithoutALease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1, func(layout *topology.Topology) { layout.LeaseTTL = 10 * time.Second })
	f.waitForKey(f.File.APIKey, true)
	f.run("lab fault kill site2-router1")
	f.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, f.run("status --json"), `"live": false`) })
	// The command now either skips the router, or waits for a TTL that exceeds its timeout.
	control := f.File.NodesWithRole(core.RoleControl)[0]
	configPath := provision.GetConfigPath(f.File.FleetDirectory, control.Name)
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte(strings.Replace(string(config), "lease_ttl: 10s", "lease_ttl: 10m", 1)), 0o600))
	f.run("lab fault kill %s", control.Name)
	f.run("lab fault start %s", control.Name)
	f.waitUntil(func(collect *assert.CollectT) {
		output, _ := f.NewCommand(t.Context(), "status").Output() // It fails until there is a leader.
		assert.Contains(collect, string(output), "nodes site2-router1 have stored lease_ttl 10m")
	})
	f.run("node drain site2-worker1 --timeout 3m")
	f.run("node drain site2-router1 --timeout 3m")
}

func TestWaitFollowsTheRegistry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	f.requireFailure("is not registered", "node wait unknown --timeout 1s")
	token, directory, addresses := f.createToken("1h"), t.TempDir(), nodetest.ReserveAddresses(t, 2)
	wait := f.NewCommand(t.Context(), "node", "wait", "joined", "--timeout", "1m")
	require.NoError(t, wait.Start())
	// The command first finds no entry, and then one with an address at which the worker never runs.
	time.Sleep(time.Second)
	f.run("join --no-start --token-file %s --name joined --address %s --dir %s", token.path, addresses[0], directory)
	time.Sleep(2 * time.Second)
	configPath := filepath.Join(directory, provision.ConfigFile)
	config, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte(strings.ReplaceAll(string(config), addresses[0], addresses[1])), 0o600))
	f.start("worker --config %s", configPath)
	require.NoError(t, wait.Wait())
}

func TestWaitForADrainedRouterEndsOnceItRuns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	f.run("site drain site2")
	f.run("lab fault kill site2-router1")
	f.requireFailure("is not ready", "node wait site2-router1 --timeout 2s")
	f.run("lab fault start site2-router1")
	f.run("node wait site2-router1 --timeout 5m")
}

func TestRepeatedAddKeepsTheEarlierFlags(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	address, directory := nodetest.ReserveAddresses(t, 1)[0], t.TempDir()
	f.run("node add added --role origin --site site1 --address %s --data-dir %s", address, directory)
	f.run("node add added --role origin --site site1 --address %s --admin-listen 127.0.0.1:0", address)
	config, err := launch.LoadConfig(provision.GetConfigPath(f.File.FleetDirectory, "added"))
	require.NoError(t, err)
	require.Equal(t, directory, config.Node.DataDir)
	require.Equal(t, "127.0.0.1:0", config.Node.AdminListen)
}

func TestRemovalOfANodeThatARecoveryMayStillRegisterFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	backup := filepath.Join(t.TempDir(), "backup")
	f.run("quorum backup %s", backup)
	f.run("node add added --role worker --slots 1 --site site1 --address %s", nodetest.ReserveAddresses(t, 1)[0])
	for _, router := range f.File.NodesWithRole(core.RoleRouter) {
		f.run("lab fault kill %s", router.Name)
	}
	control := f.File.NodesWithRole(core.RoleControl)[0]
	f.killAndErase(control)
	f.run("lab fault start %s", control.Name)
	f.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, f.run("quorum status"), "joining") })
	f.run("quorum restore %s", backup)
	f.requireFailure("is not registered", "node remove added")
}

func TestRemovedNodeStaysOutAlthoughItWasNeverRegistered(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	f.run("site drain site2")
	for site, removal := range map[core.SiteName]string{"site1": "node remove unstarted-site1", "site2": "site remove site2", "site3": "site remove site3"} {
		entry := provision.Node{DataDir: t.TempDir()}
		entry.Member = core.Member{Name: core.NodeName("unstarted-" + site), Role: core.RoleOrigin, Site: site, Address: nodetest.ReserveAddresses(t, 1)[0]}
		clusterPath := filepath.Join(filepath.Dir(f.File.FleetDirectory), clusterfile.Name)
		require.NoError(t, provision.UpdateNodes(f.File.FleetDirectory, clusterPath, func(nodes []provision.Node) []provision.Node { return append(nodes, entry) }))
		machineDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(machineDirectory, os.DirFS(provision.GetNodeDirectory(f.File.FleetDirectory, entry.Name))))
		f.run("%s", removal)

		origin := f.NewCommand(t.Context(), "origin", "--config", filepath.Join(machineDirectory, provision.ConfigFile))
		logFile, err := os.Create(filepath.Join(machineDirectory, "log"))
		require.NoError(t, err)
		origin.Stderr = logFile
		require.NoError(t, origin.Start())
		f.waitUntil(func(collect *assert.CollectT) {
			log, _ := os.ReadFile(logFile.Name())
			assert.Contains(collect, string(log), "was removed", removal)
		})
		require.NoError(t, origin.Process.Kill())
		require.Error(t, origin.Wait())
		require.NoError(t, logFile.Close())
		require.NotContains(t, f.run("node list"), entry.Name)
	}
}

func TestRemovalOfTheLastReadyOriginNeedsConfirmation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	origins := f.File.NodesWithRole(core.RoleOrigin)
	f.run("node add unstarted --role origin --site site1 --address %s", nodetest.ReserveAddresses(t, 1)[0])
	f.run("node wait %s", origins[1].Name)
	f.run("node remove %s", origins[0].Name)
	f.requireFailure("last origin that is ready", "node remove %s", origins[1].Name)
	f.run("node remove %s --accept-outage", origins[1].Name)
}

func TestEphemeralWorkerReturnsAlthoughItsConfiguredControlNodesAreGone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	directory, addresses := t.TempDir(), nodetest.ReserveAddresses(t, 2)
	stop := f.start("join --ephemeral --token-file %s --name spot --address %s --dir %s", f.createToken("1h").path, addresses[0], directory)
	f.waitForNode(`spot .* ready`)
	stop()
	require.NotContains(t, f.run("node list"), "spot")

	path, control := filepath.Join(directory, "config.yaml"), f.File.MembersWithRole(core.RoleControl)[0]
	config, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(config), control.Address)
	config = []byte(strings.NewReplacer(control.Address, addresses[1], "name: "+string(control.Name), "name: replaced").Replace(string(config)))
	require.NoError(t, os.WriteFile(path, config, 0o600))
	f.start("worker --config %s", path)
	f.waitForNode(`spot .* ready`)
}

func TestRemovalOfAControlNodeReturnsOnlyOnceItHasNoVote(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 3)
	controls := f.File.NodesWithRole(core.RoleControl)
	// The two remaining voters have no majority until the killed one starts.
	f.run("lab fault kill %s", controls[0].Name)
	removal := f.NewCommand(t.Context(), "node", "remove", string(controls[1].Name), "--accept-outage")
	require.NoError(t, removal.Start())
	ended := make(chan error, 1)
	go func() { ended <- removal.Wait() }()
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("node list"), controls[1].Name) })
	time.Sleep(2 * time.Second)
	require.Empty(t, ended)

	f.run("lab fault start %s", controls[0].Name)
	require.NoError(t, <-ended)
	// Only the absence of a leader is retried, and not a wrong count of members.
	for hasLeader, deadline := false, time.Now().Add(time.Minute); !hasLeader; {
		require.True(t, time.Now().Before(deadline), "no control node leads")
		var statuses []consensus.NodeStatus
		require.NoError(t, json.Unmarshal([]byte(f.run("quorum status --json")), &statuses))
		for _, status := range statuses {
			if status.IsLeader {
				require.Len(t, status.Members, 2)
				hasLeader = true
			}
		}
	}
}
