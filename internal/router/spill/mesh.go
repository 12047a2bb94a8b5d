package spill

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// redundancy is the number of routers of each other site that a router has links to, and has links from. One can fail without a delay.
const redundancy = 2

// ListPeers returns the routers of other sites to which the router with name keeps links. routers is in the same order at every router.
//
// Each site's routers form a ring. The routers of another site begin at evenly spaced positions, so that all of them get
// the same share, and each takes the next routers until enough are available. The unavailable ones that it has passed are in the
// result too, so that it notices their return.
func ListPeers(routers []core.Member, name core.NodeName, site core.SiteName, isAvailable func(core.Member) bool) (peers []core.Member) {
	rings := map[core.SiteName][]core.Member{}
	for _, router := range routers {
		rings[router.Site] = append(rings[router.Site], router)
	}
	ownCount := max(len(rings[site]), 1)
	ownIndex := max(slices.IndexFunc(rings[site], func(router core.Member) bool { return router.Name == name }), 0)
	delete(rings, site)
	for _, ring := range rings {
		missingCount := max(redundancy, (redundancy*len(ring)+ownCount-1)/ownCount)
		for offset := 0; offset < len(ring) && missingCount > 0; offset++ {
			router := ring[(ownIndex*len(ring)/ownCount+offset)%len(ring)]
			if peers = append(peers, router); isAvailable(router) {
				missingCount--
			}
		}
	}
	return peers
}
