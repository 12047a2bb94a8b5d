package access_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/statefile"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/provision"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// requireNeverServed sends both keys to a router that is starting, until it serves the valid one.
func (f fleet) requireNeverServed(router clusterfile.Node, revokedSecret, validSecret string) {
	f.waitUntil(func(collect *assert.CollectT) {
		_, err := requestCompletion(router.URL, validSecret)
		if !assert.NoError(collect, err) {
			assert.NotContains(f.t, err.Error(), "status 401")
		}
		_, err = requestCompletion(router.URL, revokedSecret)
		assert.Error(f.t, err, "%s served a revoked key", router.Name)
	})
}

// waitUntilKeyIsStored returns once secret is on router's disk. A router accepts a key before that.
func (f fleet) waitUntilKeyIsStored(router clusterfile.Node, secret string) {
	digest := sha256.Sum256([]byte(strings.TrimSpace(secret)))
	f.waitUntil(func(collect *assert.CollectT) {
		stored, err := statefile.Read[[]byte](filepath.Join(router.DataDir, "access.json"), 1)
		require.NoError(collect, err)
		assert.Contains(collect, string(stored), string(digest[:]))
	})
}

func (f fleet) killAndErase(node clusterfile.Node) {
	f.run("lab fault kill %s", node.Name)
	require.NoError(f.t, os.RemoveAll(node.DataDir))
}

func TestConcurrentKeyCommandsReachEveryRouter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 1)
	secrets := make([][]byte, 10)
	var commands errgroup.Group
	commands.Go(f.NewCommand(t.Context(), "key", "revoke", "default").Run)
	for index := range secrets {
		commands.Go(func() (err error) {
			secrets[index], err = f.NewCommand(t.Context(), "key", "create", fmt.Sprint("key-", index)).Output()
			return err
		})
	}
	require.NoError(t, commands.Wait())
	for _, secret := range secrets {
		require.Regexp(t, `^gm-\w+\n$`, string(secret))
		f.waitForKey(string(secret), true)
	}
	f.waitForKey(f.File.APIKey, false)
	f.requireFailure("same name", "key create key-0")
	f.run("key create web --client-ids --rate 5 --priority LOW --max-streams 7")
	require.Regexp(t, `web +\w+ +5 +true +low +7`, f.run("key list"))

	router := f.File.NodesWithRole(core.RoleRouter)[0]
	f.killAndErase(router)
	oldKeyFile := provision.GetKeyFilePath(provision.GetNodeDirectory(f.File.FleetDirectory, router.Name))
	require.NoError(t, apikey.Save(oldKeyFile, apikey.Key{Name: "default", SHA256: sha256.Sum256([]byte(f.File.APIKey))}))
	f.run("key import %s", oldKeyFile)
	f.run("lab fault start %s", router.Name)
	f.requireNeverServed(router, f.File.APIKey, string(secrets[0]))
}

func TestRestoreKeepsLaterKeysAndRevocations(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 3, func(layout *topology.Topology) { layout.LeaseTTL = 5 * time.Second })
	alice, bob, backup := f.issueCredential("alice", "admin"), f.issueCredential("bob", "admin"), filepath.Join(t.TempDir(), "backup")
	f.run("quorum backup %s", backup)
	f.run("key revoke default")
	f.run("certificate revoke bob")
	secret := f.run("key create default")
	f.waitForKey(secret, true)

	routers := f.File.NodesWithRole(core.RoleRouter)
	f.waitUntilKeyIsStored(routers[1], secret)
	erased := append(f.File.NodesWithRole(core.RoleControl), routers[0])
	for _, node := range erased {
		f.killAndErase(node)
	}
	f.run("lab fault kill %s", routers[1].Name)
	for _, node := range append(erased, routers[1]) {
		f.run("lab fault start %s", node.Name)
	}
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("quorum status"), "unreachable") })
	f.run("quorum restore %s --cluster %s", backup, alice)
	for _, router := range routers {
		f.requireNeverServed(router, f.File.APIKey, secret)
	}
	f.requireFailure("revoked", "key list --cluster %s", bob)
	require.Regexp(t, `(?s)alice +restore_backup.*site2-router1 +restore_access`, f.run("audit"))
}

func TestRevocationsThatOnlyWorkersKnowOutlastARestore(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	f := startFleet(t, 3, func(layout *topology.Topology) { layout.LeaseTTL = 5 * time.Second })
	bob, secret, backup := f.issueCredential("bob", "admin"), f.run("key create web"), filepath.Join(t.TempDir(), "backup")
	f.run("quorum backup %s", backup)
	f.run("certificate revoke bob")
	f.run("key revoke default")
	f.waitUntil(func(collect *assert.CollectT) {
		digests, _ := statefile.Read[[][]byte](filepath.Join(f.File.NodesWithRole(core.RoleWorker)[0].DataDir, "revoked-keys.json"), 1)
		assert.Len(collect, digests, 1)
	})

	routers, controls := f.File.NodesWithRole(core.RoleRouter), f.File.NodesWithRole(core.RoleControl)
	for _, node := range slices.Concat(controls, routers) {
		f.killAndErase(node)
	}
	for _, node := range slices.Concat(controls[1:], routers) {
		f.run("lab fault start %s", node.Name)
	}
	f.waitUntil(func(collect *assert.CollectT) {
		assert.Equal(collect, 2, strings.Count(f.run("quorum status"), "joining"))
	})
	f.run("quorum restore %s", backup)
	for _, router := range routers {
		f.requireNeverServed(router, f.File.APIKey, secret)
	}
	f.requireFailure("revoked", "key list --cluster %s", bob)
	f.run("key revoke default")
	f.run("certificate revoke bob")
}
