package lease

import (
	"maps"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	// outageThreshold is the silence of the control group, at a router and at a quorum of witnesses, that exceeds an election.
	outageThreshold = 5 * time.Second
	// waveConfirmationTimeout covers the renewal that follows a new wave. A returning leader pushes its wave before it confirms one.
	waveConfirmationTimeout = 2 * time.Second
)

// outageState lets a site move its workers while no leader does. A worker refuses any other digest
// than the admitted one, so an error here costs capacity and never a promise.
type outageState struct {
	contact controlv1.ControlContact
	// allowance is when the latest quorum stops voting. It has no duration after a response of the control group.
	allowance clock.Deadline
	// finishedWave is the latest wave whose cohorts this site has moved its workers for.
	finishedWave waveID
	// latestWave is left to a leader until waveConfirmation has passed.
	latestWave       waveID
	waveConfirmation clock.Deadline

	// siteState is the result of GetSiteState for input.
	siteState *controlv1.DesiredState
	input     siteStateInput
}

type siteStateInput struct {
	desired        *controlv1.DesiredState
	contact        controlv1.ControlContact
	isWaveFinished bool
}

// observeQuorum follows each vote of a round that has a quorum. A router that alone has lost the control group still follows the leader.
func (h *Holder) observeQuorum(now clock.Reading, round *witness.Round) {
	fencing := h.desired.GetFencing()
	allowance := round.GetAllowance(fencing)
	h.outage.allowance = clock.Deadline{Start: now, Duration: allowance}
	if min(fencing.GetExtensionLimit().AsDuration()-allowance, now.Boot.Sub(h.peers.controlHeardAt.Boot)) >= outageThreshold {
		h.outage.contact = controlv1.ControlContact_CONTROL_CONTACT_LOST
	} else if h.outage.contact == controlv1.ControlContact_CONTROL_CONTACT_LOST {
		h.outage.contact = controlv1.ControlContact_CONTROL_CONTACT_CONFIRMED
	}
}

// GetSiteState returns the state that the router and its workers act on, or nil. A change replaces the message.
//
// It differs from GetDesiredState during an outage of the control group: a worker whose version has no cohort left,
// or none yet, is assigned the current one. A returning leader does not move a worker back to a version that a wave has left.
func (h *Holder) GetSiteState(now clock.Reading) *controlv1.DesiredState {
	if h.outage.latestWave != h.lease.wave {
		h.outage.latestWave, h.outage.waveConfirmation = h.lease.wave, clock.Deadline{Start: now, Duration: waveConfirmationTimeout}
	}
	if h.desired.GetEpoch() == 0 || h.outage.contact == controlv1.ControlContact_CONTROL_CONTACT_UNSPECIFIED || h.desired.GetFencing() == nil {
		return h.desired
	}
	isLost := h.outage.contact == controlv1.ControlContact_CONTROL_CONTACT_LOST
	if isLost && h.outage.waveConfirmation.HasPassed(now) && (h.lease.moving.IsEmpty() || h.lease.isReleasing() || h.lease.getPreviousRemaining(now) == 0) {
		h.outage.finishedWave = h.lease.wave
	}
	if input := (siteStateInput{h.desired, h.outage.contact, h.outage.finishedWave == h.lease.wave}); input != h.outage.input {
		h.outage.input, h.outage.siteState = input, controlapi.CloneShallow(h.desired)
		h.outage.siteState.ControlContact = input.contact
		if isLost || input.isWaveFinished {
			h.outage.siteState.Assignments = h.reassignIdleWorkers(isLost, input.isWaveFinished)
		}
	}
	return h.outage.siteState
}

// reassignIdleWorkers returns the site's assignments. It leaves the target's workers to the leader unless isLost.
func (h *Holder) reassignIdleWorkers(isLost, isWaveFinished bool) map[string]string {
	isNeeded := map[string]bool{h.desired.GetTarget().GetName(): !isLost}
	isNeeded[h.desired.GetCurrent().GetName()] = true
	for _, group := range controlapi.ListLaggingGroups(h.desired) {
		if !isWaveFinished || !core.DecodeCohortSet(group.GetCohorts()).Subtract(h.lease.moving).IsEmpty() {
			isNeeded[group.GetVersion().GetName()] = true
		}
	}
	assignments := map[string]string{}
	maps.Copy(assignments, h.desired.GetAssignments())
	for _, worker := range h.siteWorkers {
		if !isNeeded[controlapi.GetResidentVersion(h.desired, worker).GetName()] {
			assignments[worker] = h.desired.GetCurrent().GetName()
		}
	}
	return assignments
}
