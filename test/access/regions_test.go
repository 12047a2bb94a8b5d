package access_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/lab/labtest"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/node/nodetest"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

func startRegionalFleet(t *testing.T) fleet {
	return startFleet(t, 1, func(layout *topology.Topology) {
		layout.Sites, layout.LeaseTTL = []topology.Site{{Name: "site1", Region: "eu"}, {Name: "site2", Region: "us"}}, 5*time.Second
	})
}

// waitForRegionalKey returns once the router at url has site1 serve secret, or refuses it with status 421.
func (f fleet) waitForRegionalKey(url, secret string, isAccepted bool) {
	f.t.Helper()
	f.waitUntil(func(collect *assert.CollectT) {
		if site, err := requestCompletion(url, secret); isAccepted {
			assert.NoError(collect, err)
			assert.Equal(collect, "site1", site)
		} else {
			assert.ErrorContains(collect, err, "status 421")
		}
	})
}

func TestRegionalKeyStaysRegionalAfterTheRestoreOfAnEarlierBackup(t *testing.T) {
	t.Parallel()
	f := startRegionalFleet(t)
	backup, routers := filepath.Join(t.TempDir(), "backup"), f.File.NodesWithRole(core.RoleRouter)
	f.run("quorum backup %s", backup)
	f.requireFailure("the fleet's regions: eu, us", "key create bank --region asia")
	secret := f.run("key create bank --region EU")
	requireRegions := func() {
		f.waitForRegionalKey(routers[0].URL, secret, true)
		f.waitForRegionalKey(routers[1].URL, secret, false)
		require.Regexp(t, `(?m)^bank .* eu$`, f.run("key list"))
		require.Regexp(t, `(?m)^site1 .* eu\n^site2 .* us$`, f.run("status"))
	}
	requireRegions()
	f.requireFailure("the last serving capacity of region eu", "site drain site1")
	f.waitUntilKeyIsStored(routers[0], apikey.RegionalPrefix+secret)

	f.killAndErase(f.File.NodesWithRole(core.RoleControl)[0])
	f.run("lab fault start control1")
	f.waitUntil(func(collect *assert.CollectT) { assert.NotContains(collect, f.run("quorum status"), "unreachable") })
	f.run("quorum restore %s", backup)
	requireRegions()
}

func TestJoinedRouterTakesItsRegionFromTheTokenOrTheFlag(t *testing.T) {
	t.Parallel()
	f := startRegionalFleet(t)
	addresses, directory, secret := nodetest.ReserveAddresses(t, 2), t.TempDir(), f.File.RegionalAPIKeys["eu"]
	stop := f.start("join --dir %s --name joined --token-file %s --address %s --client-listen %s --settings %s",
		directory, f.writeFile(f.run("node token --site site1 --role router")), addresses[0], addresses[1], f.writeFile("router: {withdrawal_delay: 0s}"))
	f.waitForRegionalKey("http://"+addresses[1], secret, true)

	stop()
	stop = f.start("join --dir %s --region us", directory)
	f.waitUntil(func(collect *assert.CollectT) {
		assert.Contains(collect, f.run("status"), "none (its routers have eu and us)")
	})
	provisioned := f.File.NodesWithRole(core.RoleRouter)[0]
	f.waitForRegionalKey(provisioned.URL, secret, false)

	stop()
	f.start("join --dir %s --region=", directory)
	f.waitForRegionalKey(provisioned.URL, secret, true)
	f.waitForRegionalKey("http://"+addresses[1], secret, false)
}

func TestQuarantineClearSendsNoFingerprintToAnotherRegion(t *testing.T) {
	t.Parallel()
	f := startRegionalFleet(t)
	weights, routers := f.generateWeights(), f.File.NodesWithRole(core.RoleRouter)
	require.NoError(t, os.WriteFile(filepath.Join(weights, fake.DefectFileName), []byte(fake.DefectCrash), 0o600))
	f.run("model push %s --name crashing", weights)
	f.run("rollout start crashing")
	for index, region := range []core.RegionName{"eu", "us"} {
		f.waitUntil(func(collect *assert.CollectT) {
			response, err := openStream(routers[index].URL, f.File.RegionalAPIKeys[region], 1+index)
			require.NoError(collect, err)
			require.NoError(collect, response.Body.Close())
			assert.EqualValues(collect, 1, labtest.ReadMetric(t, routers[index], "gulmora_router_quarantined_requests"))
		})
	}

	require.Contains(t, f.run("quarantine clear --all"), "cleared: 2")
	for _, router := range routers {
		require.Zero(t, labtest.ReadMetric(t, router, "gulmora_router_quarantined_requests"))
		var clearedCount int
		f.waitUntil(func(collect *assert.CollectT) {
			log, _ := os.ReadFile(f.LogPath(router.Name))
			clearedCount = strings.Count(string(log), "quarantine cleared")
			assert.NotZero(collect, clearedCount)
		})
		require.Equal(t, 1, clearedCount, router.Name)
	}
}
