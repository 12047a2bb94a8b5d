package cutover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

// newRegionalOptions returns four sites of the main job, of which two are alone in their regions.
func newRegionalOptions() fleetOptions {
	options := newMainJobOptions(4)
	options.regions = []core.RegionName{"eu", "eu", "us", "ap"}
	return options
}

func (f *fleet) createRegionalKeys() {
	f.regionalSecrets = map[core.SiteName]string{}
	for index, region := range f.regions {
		secret, key := apikey.Generate(string(f.sites[index]))
		key.Region, f.regionalSecrets[f.sites[index]] = region, secret
		_, err := f.operator.Execute(f.t.Context(), &controlv1.Command{Operation: &controlv1.Command_ImportKeys{ImportKeys: &controlv1.ImportKeys{Keys: apikey.EncodeKeys(key)}}})
		require.NoError(f.t, err)
	}
}

func TestRollbackAt65PercentRefusesNoRegionalRequest(t *testing.T) {
	slowtest.SkipIfShort(t)
	nodetest.RunInMemory(t, func(t *testing.T, nodes *nodetest.Fleet) {
		options := fleetOptions{
			siteCount: 3, workerCount: 3, routerCount: 1, slotCount: 20, controlCount: 1, regions: []core.RegionName{"eu", "eu", "us"},
			tokenInterval: 200 * time.Millisecond, prefillRate: 30_000, requestRate: 29, meanOutputTokenCount: 20,
		}
		result := startFleet(t, nodes, options).measureRollback(time.Minute)
		require.Empty(t, result.errors)
	})
}
