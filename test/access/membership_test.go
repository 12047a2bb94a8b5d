package access_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
)

func TestRegistryFollowsAnEditedDescription(t *testing.T) {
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
