package mincut

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// newNetwork returns 12 equal sites of 5 workers, with two origins in site0.
func newNetwork(site Site, linkBandwidth units.Bandwidth) (Network, []core.SiteName) {
	network := Network{Links: map[Link]units.Bandwidth{}}
	var names []core.SiteName
	for index := range 12 {
		site.Name, site.WorkerCount = core.SiteName(fmt.Sprint("site", index)), 5
		for _, peer := range names {
			network.Links[Link{peer, site.Name}], network.Links[Link{site.Name, peer}] = linkBandwidth, linkBandwidth
		}
		network.Sites, names = append(network.Sites, site), append(names, site.Name)
	}
	network.Sites[0].Origins = []units.Bandwidth{0, 0}
	return network, names
}

func TestMinimumCutOfEvenNetworks(t *testing.T) {
	for name, testCase := range map[string]struct {
		site           Site
		link, expected units.Bandwidth
	}{
		"no caps":             {Site{}, 0, 0},
		"site ingress":        {Site{Ingress: 100, Egress: 200}, 0, 100},
		"site egress":         {Site{Ingress: 200, Egress: 100}, 0, 100},
		"sum of eleven links": {Site{}, 100, 1100},
		"one machine":         {Site{WorkerBandwidth: 300}, 100, 300},
	} {
		network, names := newNetwork(testCase.site, testCase.link)
		require.Equal(t, testCase.expected, network.ComputeMinimumCut(names), name)
	}
}

func TestMinimumCutDependsOnRequiredSites(t *testing.T) {
	network, names := newNetwork(Site{}, 100)
	network.Links[Link{"site3", "site11"}] = 10
	require.Equal(t, units.Bandwidth(1010), network.ComputeMinimumCut(names))
	require.Equal(t, units.Bandwidth(1100), network.ComputeMinimumCut(names[:11]))
	network.Sites[11].Ingress = 40
	require.Equal(t, units.Bandwidth(1040), network.ComputeMinimumCut(names[:11]), "site11 relays at most its ingress")
}

func TestOriginsAddUpWithinAndAcrossSites(t *testing.T) {
	network, names := newNetwork(Site{}, 100)
	network.Sites[0].Origins = []units.Bandwidth{30, 30}
	require.Equal(t, units.Bandwidth(60), network.ComputeMinimumCut(names))
	network.Sites[5].Origins = []units.Bandwidth{10}
	require.Equal(t, units.Bandwidth(70), network.ComputeMinimumCut(names))
	network.Sites[0].Egress = 25
	require.Equal(t, units.Bandwidth(35), network.ComputeMinimumCut(names))
}

func TestTransferTimeAfterAnOriginIsLost(t *testing.T) {
	before, names := newNetwork(Site{}, 0)
	after, _ := newNetwork(Site{}, 0)
	phases := []Phase{{0, before}, {18 * time.Second, after}}
	require.Zero(t, ComputeTransferTime(phases, 120*units.MB, names), "no cap")

	before.Sites[0].Origins, before.Sites[2].Origins = []units.Bandwidth{30 * units.Mbit}, []units.Bandwidth{10 * units.Mbit}
	after.Sites[0].Origins = nil
	require.Equal(t, 24*time.Second, ComputeTransferTime(phases[:1], 120*units.MB, names))
	require.Zero(t, ComputeTransferTime(phases, 120*units.MB, names), "no origin remains")
	after.Sites[2].Origins = before.Sites[2].Origins
	require.Equal(t, 42*time.Second, ComputeTransferTime(phases, 120*units.MB, names))

	// The workers of site0 keep sending what they fetched before the loss.
	before.Sites[0].Egress, after.Sites[0].Egress = 10*units.Mbit, 10*units.Mbit
	require.Equal(t, 48*time.Second, ComputeTransferTime(phases, 120*units.MB, names))
}
