package controlapi

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// HasRegion reports whether a key or a member has a region.
func HasRegion[Message interface{ GetRegion() string }](message Message) bool {
	return message.GetRegion() != ""
}

// SiteRegions is the distinct regions of one site's routers, sorted. Routers without a region do not count.
type SiteRegions []string

// Add returns r with the region of member.
func (r SiteRegions) Add(member *controlv1.Member) SiteRegions {
	if index, found := slices.BinarySearch(r, member.GetRegion()); !found && HasRegion(member) {
		return slices.Insert(r, index, member.GetRegion())
	}
	return r
}

// GetRegion returns the site's region. A site whose routers disagree has none.
func (r SiteRegions) GetRegion() core.RegionName {
	if len(r) != 1 {
		return ""
	}
	return core.RegionName(r[0])
}

// GetAcceptedRegion returns the region whose requests router accepts: that of its configuration,
// unless another router of its site is registered with a different one.
func GetAcceptedRegion(registry *controlv1.Registry, router core.Member) core.RegionName {
	if router.Region == "" || slices.ContainsFunc(registry.GetMembers(), func(other *controlv1.Member) bool {
		return HasRegion(other) && other.GetRegion() != string(router.Region) && other.GetSite() == string(router.Site) && other.GetName() != string(router.Name)
	}) {
		return ""
	}
	return router.Region
}
