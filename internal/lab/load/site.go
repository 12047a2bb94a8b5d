package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core"
)

// site is the clients' view of one site.
type site struct {
	name       core.SiteName
	region     core.RegionName
	index      int
	routers    []*endpoint
	baseRate   float64
	rateFactor atomic.Pointer[float64]
	// selectionCount drives round-robin selection among routers.
	selectionCount atomic.Uint64
	// highestLocalEpoch is the highest epoch of a token from the site's own workers.
	highestLocalEpoch atomic.Uint64
}

// selectRouter returns the next router that is not withdrawn, if there is one.
func (s *site) selectRouter() *endpoint {
	firstIndex := int(s.selectionCount.Add(1) % uint64(len(s.routers)))
	for offset := range s.routers {
		if router := s.routers[(firstIndex+offset)%len(s.routers)]; !router.isWithdrawn.Load() {
			return router
		}
	}
	return s.routers[firstIndex]
}

func (s *site) isWithdrawn() bool {
	return !slices.ContainsFunc(s.routers, func(router *endpoint) bool { return !router.isWithdrawn.Load() })
}

func (s *site) observeLocalEpoch(epoch core.Epoch) {
	for {
		highest := s.highestLocalEpoch.Load()
		isRecorded := uint64(epoch) <= highest || s.highestLocalEpoch.CompareAndSwap(highest, uint64(epoch))
		if isRecorded {
			return
		}
	}
}

type siteList []*site

func newSiteList(config Config, target Target) (siteList, error) {
	if len(target.Routers) == 0 {
		return nil, errors.New("the target has no router")
	}
	var sites siteList
	for _, router := range target.Routers {
		parsed, err := newEndpoint(router.URL, target.TLS, config.Clients.UsesHTTP2)
		if err != nil {
			return nil, fmt.Errorf("router of %s: %w", router.Site, err)
		}
		parsed.name = router.Name
		owner, err := sites.find(router.Site)
		if err != nil {
			owner = &site{name: router.Site, region: router.Region, index: len(sites)}
			owner.rateFactor.Store(new(1.0))
			sites = append(sites, owner)
		}
		owner.routers = append(owner.routers, parsed)
	}
	if config.RegionalFraction > 0 {
		if err := sites.checkRegionalKeys(target); err != nil {
			return nil, fmt.Errorf("regional_fraction is %v, but %w", config.RegionalFraction, err)
		}
	}
	for _, name := range config.listSites() {
		if _, err := sites.find(name); err != nil {
			return nil, err
		}
	}
	for _, home := range sites {
		rate, isListed := config.SiteRates[home.name]
		if !isListed {
			rate = config.Rate / float64(len(sites)-len(config.SiteRates))
		}
		home.baseRate = rate
	}
	return sites, nil
}

func (l siteList) checkRegionalKeys(target Target) error {
	hasRegion := false
	for _, listed := range l {
		if listed.region != "" && target.RegionalKeys[listed.region] == "" {
			return fmt.Errorf("regional_api_keys in the cluster file has no key for region %s", listed.region)
		}
		hasRegion = hasRegion || listed.region != ""
	}
	if !hasRegion {
		return errors.New("no site has a region")
	}
	return nil
}

// selectRegion returns the sites that accept a key of region.
func (l siteList) selectRegion(region core.RegionName) siteList {
	return slices.DeleteFunc(slices.Clone(l), func(candidate *site) bool { return !region.Permits(candidate.region) })
}

func (l siteList) find(name core.SiteName) (*site, error) {
	for _, candidate := range l {
		if candidate.name == name {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("the target has no router in site %q", name)
}

// selectAlternative returns a site that is neither excluded nor withdrawn:
// preferred if that qualifies, otherwise a random one. If no site qualifies it
// returns excluded[0].
func (l siteList) selectAlternative(excluded []*site, preferred core.SiteName) *site {
	candidates := slices.DeleteFunc(slices.Clone(l), func(candidate *site) bool {
		return slices.Contains(excluded, candidate) || candidate.isWithdrawn()
	})
	if len(candidates) == 0 {
		return excluded[0]
	}
	if found, err := candidates.find(preferred); err == nil {
		return found
	}
	return candidates[rand.IntN(len(candidates))]
}

func (l siteList) closeConnections() {
	for _, owner := range l {
		for _, router := range owner.routers {
			router.closeConnections()
		}
	}
}
