package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// ListKeyRegions returns the distinct regions of the API keys, sorted.
func (s *State) ListKeyRegions() (regions []string) {
	for _, key := range s.GetAccess().GetApiKeys().GetKeys() {
		if controlapi.HasRegion(key) {
			regions = insertSorted(regions, key.GetRegion())
		}
	}
	return regions
}

// checkKeyRegions refuses a new key whose region has no site, or would be ignored by a router with a lease.
// The leader has checked the routers too, but one may have got a lease since. From then on CheckGrant refuses such a router.
func (s *State) checkKeyRegions(keys []*controlv1.ApiKey) error {
	if !slices.ContainsFunc(keys, controlapi.HasRegion) {
		return nil
	}
	var regions []string
	for _, site := range s.sites {
		if region := site.Regions.GetRegion(); region != "" {
			regions = insertSorted(regions, string(region))
		}
	}
	for _, key := range keys {
		if controlapi.HasRegion(key) && !slices.Contains(regions, key.GetRegion()) {
			return fmt.Errorf("key %q: no site has the region %q (the fleet's regions: %s): set region on a site, and restart its routers",
				key.GetName(), key.GetRegion(), cmp.Or(strings.Join(regions, ", "), "none"))
		}
	}
	if routers := s.ListOutdatedHolders(core.ClusterVersion6); len(routers) > 0 {
		return fmt.Errorf("a key with a region requires cluster version 6 on every router that holds a lease: upgrade %s", strings.Join(routers, ", "))
	}
	return nil
}
