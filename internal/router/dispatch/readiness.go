package dispatch

import (
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease"
)

// CheckReadiness returns the reason for which a new request would be refused, or nil.
// Overload is no such reason: it affects all routers at once, and a load balancer
// would withdraw the whole fleet.
func (d *Dispatcher) CheckReadiness() error {
	admissions, err := d.lease.ListAdmissions()
	switch {
	case d.isDraining.Load():
		return failureShuttingDown
	case err != nil:
		return convertLeaseError(err)
	case len(admissions) == 0:
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	canServe := func(admission lease.Admission) bool {
		return d.hasUpstreamLocked(admission.Digest)
	}
	if !slices.ContainsFunc(admissions, canServe) {
		return failureNoCapacity
	}
	return nil
}

// hasUpstreamLocked reports whether any upstream, full or not, can serve digest.
func (d *Dispatcher) hasUpstreamLocked(digest core.Digest) bool {
	return slices.ContainsFunc(d.workers, func(candidate *worker) bool {
		return candidate.isReady(digest) || candidate.isDrainingVersion(digest)
	}) || slices.ContainsFunc(d.peers, func(candidate *peer) bool {
		_, isReady := candidate.getSpareSlots(digest, false)
		return isReady
	})
}
