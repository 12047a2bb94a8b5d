package access_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/consensusv1/consensusv1connect"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
	"github.com/gulmora/gulmora/internal/gen/originv1/originv1connect"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// isForbidden reports whether node refuses path to the credential of clusterPath.
func isForbidden(t require.TestingT, clusterPath string, node clusterfile.Node, path string) bool {
	cluster, err := clusterfile.Load(clusterPath)
	require.NoError(t, err)
	dialer, err := cluster.NewDialer()
	require.NoError(t, err)
	defer dialer.Close()
	client, baseURL := dialer.HTTPClient(node.Member)
	response, err := client.Get(baseURL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusForbidden
}

func TestRolesLimitEveryOperatorCall(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	viewer, releaser, weights := f.issueCredential("vera", "viewer"), f.issueCredential("ci", "Releaser"), f.generateWeights()
	for _, command := range []string{"status", "node list", "model list", "rollout status", "rollout history", "quorum status", "key list", "certificate list", "audit"} {
		require.NotContains(t, f.run("%s --cluster %s", command, viewer), "not permitted")
	}
	releaserCommands := []string{"model push " + weights + " --name v2", "rollout start v2 --stage-only", "rollout abort", "rollout start v2", "rollout undo"}
	adminCommands := []string{
		"model remove v2", "node drain site1-worker1", "node remove site1-worker1 site1-router1", "site drain site1", "key create web", "key revoke default",
		"certificate revoke operator", "quorum backup " + filepath.Join(t.TempDir(), "backup"),
	}
	for _, command := range slices.Concat(releaserCommands, adminCommands) {
		f.requireFailure("not permitted", "%s --cluster %s", command, viewer)
	}
	for _, command := range adminCommands {
		f.requireFailure("not permitted", "%s --cluster %s", command, releaser)
	}
	for _, command := range releaserCommands {
		f.run("%s --cluster %s", command, releaser)
	}
	control, origin := f.File.NodesWithRole(core.RoleControl)[0], f.File.NodesWithRole(core.RoleOrigin)[0]
	require.True(t, isForbidden(t, viewer, origin, originv1connect.OriginServiceDiscardCopyProcedure))
	for _, path := range []string{
		"/debug/pprof/", consensusv1connect.QuorumServiceOverrideProcedure, controlv1connect.NodeServiceRenewProcedure, controlv1connect.NodeServiceRegisterProcedure,
	} {
		require.True(t, isForbidden(t, releaser, control, path), path)
	}
	require.Regexp(t, `(?s)Z +ci +register_version .*start_rollout +version=v2.*abort_rollout.*start_rollout.*undo_rollout`, f.run("audit --actor ci --since 1h"))
	require.NotContains(t, f.run("audit --actor vera"), "vera")
	f.requireFailure("another role", "certificate operator ci %s --role viewer", t.TempDir())
}

func TestDefaultRoleIsViewerOutsideTheFleetDirectory(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	directory := t.TempDir()
	f.run("certificate operator alice %s", directory)
	f.run("status --cluster %s", filepath.Join(directory, clusterfile.Name))
	f.requireFailure("not permitted", "key create web --cluster %s", filepath.Join(directory, clusterfile.Name))

	f.issueCredential("bob", "admin")
	f.requireFailure("pass --role admin", "certificate operator bob %s", t.TempDir())

	f.run("certificate operator operator-2 %s/operator/", f.File.FleetDirectory)
	f.run("certificate revoke operator")
	require.Regexp(t, `operator-2 +admin`, f.run("certificate list"))

	link, target := filepath.Join(f.File.FleetDirectory, "operator"), filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, errors.Join(os.Rename(link, target), os.Symlink(target, link)))
	f.run("certificate operator operator-3 %s", target)
	require.Regexp(t, `operator-3 +admin`, f.run("certificate list"))
}

func TestRevokedCredentialIsRefusedByEveryNode(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	revoked := f.issueCredential("alice", "admin")
	f.requireFailure("another admin credential", "certificate revoke alice --cluster %s", revoked)
	f.requireFailure("cannot be revoked alone", "certificate revoke site1-worker1")
	f.run("certificate revoke alice")
	f.requireFailure("is revoked", "key create web --cluster %s", revoked)
	require.Regexp(t, `alice +\(revoked\)`, f.run("certificate list"))

	reissued := f.issueCredential("alice", "viewer")
	for _, node := range f.File.Nodes {
		f.waitUntil(func(collect *assert.CollectT) {
			assert.True(collect, isForbidden(collect, revoked, node, "/metrics"), node.Name)
		})
		require.False(t, isForbidden(t, reissued, node, "/metrics"), node.Name)
	}

	// A control node that restarts without a quorum knows only its own disk.
	controls := f.File.NodesWithRole(core.RoleControl)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.FileExists(collect, filepath.Join(controls[0].DataDir, "revocations.json"))
	})
	for _, control := range controls {
		f.run("lab fault kill %s", control.Name)
	}
	f.run("lab fault start %s", controls[0].Name)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.True(collect, isForbidden(collect, revoked, controls[0], consensusv1connect.QuorumServiceOverrideProcedure))
	})
}
