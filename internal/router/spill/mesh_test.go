package spill_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/router/spill"
)

func listRouters(counts ...int) (routers []core.Member) {
	for siteIndex, count := range counts {
		for index := range count {
			routers = append(routers, core.Member{Name: core.NodeName(fmt.Sprintf("%d-%d", siteIndex, index)), Site: core.SiteName(fmt.Sprint(siteIndex))})
		}
	}
	return routers
}

func isAlwaysAvailable(core.Member) bool { return true }

func TestEveryRouterHasLinksFromTwoRoutersOfEachOtherSite(t *testing.T) {
	for sourceCount := 1; sourceCount <= 12; sourceCount++ {
		for targetCount := 1; targetCount <= 12; targetCount++ {
			routers, inboundCounts, linkCount := listRouters(sourceCount, targetCount), map[core.Member]int{}, 0
			for _, source := range routers[:sourceCount] {
				peers := spill.ListPeers(routers, source.Name, source.Site, isAlwaysAvailable)
				require.GreaterOrEqual(t, len(peers), min(targetCount, 2))
				for _, peer := range peers {
					inboundCounts[peer]++
					linkCount++
				}
			}
			require.Len(t, inboundCounts, targetCount)
			for _, target := range routers[sourceCount:] {
				require.GreaterOrEqual(t, inboundCounts[target], min(sourceCount, 2), "%d to %d", sourceCount, targetCount)
				require.InDelta(t, float64(linkCount)/float64(targetCount), inboundCounts[target], 1)
			}
			require.LessOrEqual(t, linkCount, 2*max(sourceCount, targetCount)+sourceCount)
		}
	}
}

func TestUnavailablePeersAreReplacedAndStayListed(t *testing.T) {
	routers := listRouters(10, 10)
	isAvailable := func(router core.Member) bool { return router.Name != "1-9" && router.Name != "1-1" }
	require.Equal(t, []core.Member{routers[19], routers[10], routers[11], routers[12]}, spill.ListPeers(routers, "0-9", "0", isAvailable))
	require.Len(t, spill.ListPeers(routers, "0-9", "0", func(core.Member) bool { return false }), 10)
}

func TestUnregisteredRouterHasPeers(t *testing.T) {
	require.Len(t, spill.ListPeers(listRouters(3), "new", "other", isAlwaysAvailable), 3)
}
