package dispatch

import (
	"errors"
	"sync/atomic"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

var errOutsideRegion = errors.New("the upstream is outside the request's region")

// atomicRegion is safe for concurrent use. The zero value is no region.
type atomicRegion struct {
	name atomic.Pointer[core.RegionName]
}

func (r *atomicRegion) getRegion() core.RegionName {
	if name := r.name.Load(); name != nil {
		return *name
	}
	return ""
}

func (r *atomicRegion) setRegion(region core.RegionName) (hasChanged bool) {
	if hasChanged = region != r.getRegion(); hasChanged {
		r.name.Store(new(region))
	}
	return hasChanged
}

// mayReceive decides whether anything of a request that is restricted to region goes to u. A peer must have announced
// the region on this connection. A worker is in this router's site, but must mark its reports of a stall with the region,
// and withhold regional updates from routers that ignore it.
func (u *upstream) mayReceive(region core.RegionName) bool {
	return region.Permits(u.peerRegion.getRegion()) || !u.isPeer() && u.acceptsWindows.Load()
}

// startRequest is the only way in which a request leaves the router.
func (u *upstream) startRequest(assigned *attempt, request *workerv1.Request) error {
	if !u.mayReceive(core.RegionName(request.GetRegion())) {
		return errOutsideRegion
	}
	return u.client.Start(assigned.id, request)
}

// sendSuspects is the only way in which an update leaves the router.
func (u *upstream) sendSuspects(updates *workerv1.SuspectUpdates) {
	u.client.SendSuspects(updates, u.mayReceive)
}

// mayReceive is that of the peer's first link.
func (p *peer) mayReceive(region core.RegionName) bool {
	return p.path.ListLinks()[0].Connection.mayReceive(region)
}

func (s *Stream) getRegion() core.RegionName { return core.RegionName(s.request.GetRegion()) }

// CheckRegion returns nil if the router accepts a request that is restricted to region.
func (s *services) CheckRegion(region core.RegionName) *Failure {
	switch accepted := s.scheduler.region.getRegion(); {
	case region.Permits(accepted):
		return nil
	case accepted == "":
		return newFailure(CodeWrongRegion, "the API key is restricted to region %s, and this router of site %s has no region: send the request to a router in %[1]s", region, s.site)
	default:
		return newFailure(CodeWrongRegion, "the API key is restricted to region %s, and this router of site %s is in region %s: send the request to a router in %[1]s", region, s.site, accepted)
	}
}

// restrictFailure adds the region of a request that got no slot, because other regions may have had one.
func restrictFailure(failure *Failure, region core.RegionName) *Failure {
	if region == "" {
		return failure
	}
	return newFailure(failure.Code, "%s in region %s, to which the API key is restricted", failure.Message, region)
}
