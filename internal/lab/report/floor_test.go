package report

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// newNetwork returns 12 equal sites of 5 workers, with two origins in site0.
func newNetwork(site SiteCapacity, linkBandwidth units.Bandwidth) (Network, []core.SiteName) {
	network := Network{Links: map[Link]units.Bandwidth{}}
	var names []core.SiteName
	for index := range 12 {
		site.Name, site.WorkerCount = core.SiteName(fmt.Sprint("site", index)), 5
		for _, peer := range names {
			network.Links[Link{peer, site.Name}], network.Links[Link{site.Name, peer}] = linkBandwidth, linkBandwidth
		}
		network.Sites, names = append(network.Sites, site), append(names, site.Name)
	}
	network.Sites[0].OriginCount = 2
	return network, names
}

func TestMinimumCutOfEvenNetworks(t *testing.T) {
	for name, testCase := range map[string]struct {
		site           SiteCapacity
		link, expected units.Bandwidth
	}{
		"no caps":             {SiteCapacity{}, 0, 0},
		"site ingress":        {SiteCapacity{Ingress: 100, Egress: 200}, 0, 100},
		"site egress":         {SiteCapacity{Ingress: 200, Egress: 100}, 0, 100},
		"sum of eleven links": {SiteCapacity{}, 100, 1100},
		"one machine":         {SiteCapacity{WorkerBandwidth: 300}, 100, 300},
		"two origins":         {SiteCapacity{OriginBandwidth: 30}, 100, 60},
	} {
		network, names := newNetwork(testCase.site, testCase.link)
		require.Equal(t, testCase.expected, network.ComputeMinimumCut(names), name)
	}
}

func TestMinimumCutDependsOnRequiredSites(t *testing.T) {
	network, names := newNetwork(SiteCapacity{}, 100)
	network.Links[Link{"site3", "site11"}] = 10
	require.Equal(t, units.Bandwidth(1010), network.ComputeMinimumCut(names))
	require.Equal(t, units.Bandwidth(1100), network.ComputeMinimumCut(names[:11]))
	network.Sites[11].Ingress = 40
	require.Equal(t, units.Bandwidth(1040), network.ComputeMinimumCut(names[:11]), "site11 relays at most its ingress")
}
