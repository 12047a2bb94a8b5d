package spill

import (
	"maps"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/routerv1"
)

// Purpose is the kind of attempt that a slot is for.
type Purpose uint8

const (
	// PurposeStart is a request of which the client has nothing. It needs a lease at the serving router.
	PurposeStart Purpose = iota
	// PurposeResumption is an interrupted response. It may use a version that is draining.
	PurposeResumption
	// PurposeMigration is a response that another attempt still serves.
	PurposeMigration
	// PurposeLowPriority is any attempt that may use only idle slots.
	PurposeLowPriority
	// PurposeLastResort selects the offer for a start that has no other slot. It may wait in a saturated engine.
	PurposeLastResort
)

// SpareSlots counts slots by version. A version with 0 is served, but full.
type SpareSlots map[core.Digest]int64

// Offer is what a site can serve for other sites.
type Offer struct {
	// The versions of Migration are among those of Resumption, and those of Idle, LastResort and Queues among those of Start.
	Start, Resumption, Migration, Idle, LastResort SpareSlots
	// Queues is empty unless requests may transfer.
	Queues map[core.Digest]QueueState
	// Relayed is the versions that only other sites can serve. A value is true if one of them is in Region.
	Relayed map[core.Digest]bool
	// IsAboutToStop means that the router will soon withdraw the offer.
	IsAboutToStop bool
	// Region is the one whose requests the router accepts.
	Region core.RegionName
}

// EncodeCapacity returns the message that carries the offer.
func (o Offer) EncodeCapacity() *routerv1.Capacity {
	capacity := &routerv1.Capacity{ClusterVersion: core.LatestClusterVersion, IsAboutToStop: o.IsAboutToStop, Region: string(o.Region)}
	for digest, slotCount := range o.Start {
		capacity.Versions = append(capacity.Versions, &routerv1.VersionCapacity{
			Digest: digest[:], SpareSlots: slotCount, IdleSlots: o.Idle[digest], LastResortSlots: o.LastResort[digest], Queue: o.Queues[digest].encodeQueue(),
		})
	}
	for digest, slotCount := range o.Resumption {
		capacity.ResumableVersions = append(capacity.ResumableVersions, &routerv1.VersionCapacity{Digest: digest[:], SpareSlots: slotCount, MigrationSlots: o.Migration[digest]})
	}
	for digest, isInRegion := range o.Relayed {
		capacity.RelayedDigests = append(capacity.RelayedDigests, digest[:])
		if isInRegion {
			capacity.RegionalRelayedDigests = append(capacity.RegionalRelayedDigests, digest[:])
		}
	}
	return capacity
}

// IsSimilar reports whether both offers have the same versions, with counts within a factor of 2.
func (o Offer) IsSimilar(other Offer) bool {
	return o.Start.isSimilar(other.Start) && o.Resumption.isSimilar(other.Resumption) && o.Migration.isSimilar(other.Migration) && o.Idle.isSimilar(other.Idle) &&
		o.LastResort.isSimilar(other.LastResort) && maps.Equal(o.Relayed, other.Relayed) && o.IsAboutToStop == other.IsAboutToStop && o.Region == other.Region
}

func (s SpareSlots) isSimilar(other SpareSlots) bool {
	return maps.EqualFunc(s, other, func(a, b int64) bool { return max(a, b) <= 2*min(a, b) })
}

// findOfferedVersion returns nil if capacity does not offer digest for purpose.
func findOfferedVersion(capacity *routerv1.Capacity, digest core.Digest, purpose Purpose) *routerv1.VersionCapacity {
	versions := capacity.GetVersions()
	if purpose == PurposeResumption || purpose == PurposeMigration {
		versions = capacity.GetResumableVersions()
	}
	for _, version := range versions {
		if slices.Equal(version.GetDigest(), digest[:]) {
			return version
		}
	}
	return nil
}

// findOfferedSlots is false unless capacity offers digest for purpose.
func findOfferedSlots(capacity *routerv1.Capacity, digest core.Digest, purpose Purpose) (slotCount int64, isOffered bool) {
	switch version := findOfferedVersion(capacity, digest, purpose); purpose {
	case PurposeLowPriority:
		return version.GetIdleSlots(), version != nil
	case PurposeLastResort:
		return version.GetLastResortSlots(), version != nil
	case PurposeMigration:
		return version.GetMigrationSlots(), version != nil
	default:
		return version.GetSpareSlots(), version != nil
	}
}
