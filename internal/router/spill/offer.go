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
)

// SpareSlots counts slots by version. A version with 0 is served, but full.
type SpareSlots map[core.Digest]int64

// Offer is what a site can serve for other sites.
type Offer struct {
	Start, Resumption, Migration, Idle SpareSlots
	// Queues is empty unless requests may transfer.
	Queues map[core.Digest]QueueState
}

// EncodeCapacity returns the message that carries the offer.
func (o Offer) EncodeCapacity() *routerv1.Capacity {
	return &routerv1.Capacity{
		Versions: o.Start.encodeVersions(), ResumableVersions: o.Resumption.encodeVersions(), IdleVersions: o.Idle.encodeVersions(),
		MigrationVersions: o.Migration.encodeVersions(), Queues: encodeQueues(o.Queues), ClusterVersion: core.LatestClusterVersion,
	}
}

// IsSimilar reports whether both offers have the same versions, with counts within a factor of 2.
func (o Offer) IsSimilar(other Offer) bool {
	return o.Start.isSimilar(other.Start) && o.Resumption.isSimilar(other.Resumption) && o.Migration.isSimilar(other.Migration) && o.Idle.isSimilar(other.Idle)
}

func (s SpareSlots) isSimilar(other SpareSlots) bool {
	return maps.EqualFunc(s, other, func(a, b int64) bool { return max(a, b) <= 2*min(a, b) })
}

func (s SpareSlots) encodeVersions() []*routerv1.VersionCapacity {
	versions := make([]*routerv1.VersionCapacity, 0, len(s))
	for digest, slotCount := range s {
		versions = append(versions, &routerv1.VersionCapacity{Digest: digest[:], SpareSlots: slotCount})
	}
	return versions
}

func findOfferedVersion(capacity *routerv1.Capacity, digest core.Digest, purpose Purpose) *routerv1.VersionCapacity {
	versions := capacity.GetVersions()
	switch purpose {
	case PurposeResumption:
		versions = capacity.GetResumableVersions()
	case PurposeMigration:
		if capacity.GetClusterVersion() >= core.ClusterVersion4 {
			versions = capacity.GetMigrationVersions()
		}
	case PurposeLowPriority:
		versions = capacity.GetIdleVersions()
	}
	for _, version := range versions {
		if slices.Equal(version.GetDigest(), digest[:]) {
			return version
		}
	}
	return nil
}
