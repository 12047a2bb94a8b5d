package access_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/provision"
)

// copyDialer returns a dialer with the present files of the provisioned node called name.
func (f fleet) copyDialer(name core.NodeName) *transport.Dialer {
	directory := f.t.TempDir()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(filepath.Join(provision.GetNodeDirectory(f.File.FleetDirectory, name), "tls"))))
	credentials, err := pki.Load(pki.FilesIn(directory))
	require.NoError(f.t, err)
	dialer, err := transport.NewDialer(credentials, transport.NetworkConfig{})
	require.NoError(f.t, err)
	f.t.Cleanup(dialer.Close)
	return dialer
}

// checkHealthOfAll calls every node that the lab started, other than excluded. expectedError is empty for success.
func (f fleet) checkHealthOfAll(dialer *transport.Dialer, excluded core.NodeName, expectedError string) {
	f.t.Helper()
	for _, node := range f.File.Nodes {
		if node.Name == excluded {
			continue
		}
		f.waitUntil(func(collect *assert.CollectT) {
			client, baseURL := dialer.HTTPClient(node.Member)
			if _, err := transport.FetchBody(f.t.Context(), client, baseURL+"/healthz"); expectedError == "" {
				assert.NoError(collect, err, node.Name)
			} else {
				assert.ErrorContains(collect, err, expectedError, node.Name)
			}
		})
	}
}

// A control node's certificate is the one that every role admits.
func TestRemovedNodeIsRefusedEverywhereAlsoAfterItsNameReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 3)
	removed := f.File.MembersWithRole(core.RoleControl)[2]
	earlier := f.copyDialer(removed.Name)
	f.checkHealthOfAll(earlier, removed.Name, "")
	f.run("node remove %s --accept-outage", removed.Name)
	f.checkHealthOfAll(earlier, removed.Name, "is revoked")
	require.NotContains(t, f.run("certificate list"), removed.Name)

	f.run("node add %s --role control --site %s --address %s", removed.Name, removed.Site, nodetest.ReserveAddresses(t, 1)[0])
	f.run("certificate renew")
	f.checkHealthOfAll(f.copyDialer(removed.Name), removed.Name, "")
	f.checkHealthOfAll(earlier, removed.Name, "is revoked")
}

// The router is the workers' only source of the registry, and keeps running.
func TestWorkersRefuseTheRemovedOnlyRouterOfTheirSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	f.run("node remove site1-router1")
	f.waitUntil(func(collect *assert.CollectT) {
		log, _ := os.ReadFile(f.LogPath("site1-worker1"))
		assert.Contains(collect, string(log), "the certificate of router site1-router1 is revoked")
	})
}

func TestRemovedWorkerJoinsAgainWithANewKeyAndServes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	token, directory, address := f.createToken("1h"), t.TempDir(), nodetest.ReserveAddresses(t, 1)[0]
	const join = "join --token-file %s --name joined --address %s --dir %s"
	f.run(join+" --no-start", token.path, address, directory)
	keyPath := pki.FilesIn(filepath.Join(directory, "tls")).Key
	earlierKey, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	f.run("node remove joined")
	require.NoError(t, os.Remove(filepath.Join(directory, provision.ConfigFile)), "a directory with this file is not joined again")

	f.run(join+" --no-start", token.path, address, directory)
	key, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	require.NotEqual(t, earlierKey, key)
	// The second start uses the certificate that the first has renewed.
	for range 2 {
		stop := f.start("worker --config %s", filepath.Join(directory, provision.ConfigFile))
		f.waitForNode(`joined .*initial ready`)
		stop()
	}
}
