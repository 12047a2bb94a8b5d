package swapcheck

import (
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// gateTimeout exceeds the time that a healthy transfer spends one worker short of the gate.
	gateTimeout = 3 * time.Second
	// gateLoadTimeout replaces it while the reference has not loaded the incoming version, which it should confirm first.
	gateLoadTimeout = 30 * time.Second
)

// gateKey identifies a reference worker and an incoming version.
type gateKey struct{ worker, digest string }

// isNeededBySite reports whether the site of reference has no other worker, or blocks a rollout for lack of it:
// with one dead worker, a site of four has 75% of its slots, but only 67% beside a reference.
func (j *Job) isNeededBySite(fleet Fleet, reference Worker) bool {
	site, digest := reference.Member.GetSite(), controlapi.GetIncomingVersion(fleet.Desired).GetDigest()
	if reference.Slots == 0 || !controlapi.HasCompleteCopy(controlapi.FindWorkerVersion(reference.Report, digest)) {
		return false
	}
	registeredSlots, ownSlots := controlapi.SumRegisteredSlots(fleet.Desired.GetRegistry(), core.SiteName(site)), reference.Member.GetSlots()
	if registeredSlots == 0 {
		return true
	}
	usableSlots := fleet.sumUsableSlots(site, digest)
	if controlapi.MeetsGate(usableSlots, registeredSlots) || !controlapi.MeetsGate(usableSlots+ownSlots, registeredSlots+ownSlots) {
		return false
	}
	timeout := gateLoadTimeout
	if controlapi.FindLoad(reference.Report, digest, kindReference) != nil {
		timeout = gateTimeout
	}
	return j.gateBlocks.renew(gateKey{reference.getName(), string(digest)}, j.now) >= timeout && fleet.IsRollingOut
}

// sumUsableSlots returns the slots of site that count toward the gate for the version with digest, or will once their engines have loaded it.
func (f Fleet) sumUsableSlots(site string, digest []byte) (slots int64) {
	for _, worker := range f.Workers {
		if worker.Member.GetSite() != site || worker.Slots == 0 {
			continue
		}
		version := controlapi.FindWorkerVersion(worker.Report, digest)
		if controlapi.CountsTowardGate(worker.Report, digest) || controlapi.HasCompleteCopy(version) && version.GetState() != controlv1.VersionState_VERSION_STATE_FAILED {
			slots += controlapi.GetGateSlots(worker.Member)
		}
	}
	return slots
}
