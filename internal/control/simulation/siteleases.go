package simulation

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lease/sitelease"
)

// siteDelay is the usual delay of a message within a site.
const siteDelay = 500 * time.Microsecond

// workerVoter is the production voter of a modelled worker.
type workerVoter struct {
	*sitelease.Voter
	// machine is only a clock.
	machine *machine
	// startedAt is the worker's downUntil when Voter was created.
	startedAt time.Duration
}

// getVoter requires that the worker runs. It starts a new process after each time that the worker was down.
func (w *worker) getVoter() *workerVoter {
	if w.voter.Voter == nil || w.voter.startedAt != w.downUntil {
		w.voter.Voter, w.voter.startedAt = sitelease.NewVoter(w.voter.machine.Now()), w.downUntil
	}
	return &w.voter
}

func (r *router) sendVoterCalls() {
	w, incarnation := r.world, r.incarnation
	for _, call := range r.holder.ListVoterCalls(r.Now()) {
		recipient := r.site.workers[slices.IndexFunc(r.site.workers, func(member *worker) bool { return member.Name == call.Recipient.Name })]
		w.runAfter(w.drawSiteDelay(), func() {
			isAgreed := false
			if r.reachesWorker(recipient) {
				voter := recipient.getVoter()
				isAgreed = voter.HandleRequest(voter.machine.Now(), call.Request)
			}
			w.runAfter(w.drawSiteDelay(), func() {
				r.runInProcess(incarnation, func() {
					r.holder.HandleVoterResponse(r.Now(), call, isAgreed)
					r.probeLease()
					r.renewIfDue()
				})
			})
		})
	}
}

func (w *world) drawSiteDelay() time.Duration {
	if isDelayed := w.drawBoolean(w.parameters.messageFaultRate); isDelayed {
		return w.drawFaultLength()
	}
	return siteDelay
}

func (r *router) reachesWorker(member *worker) bool {
	return member.isRunning(r.world.now) && r.world.now >= r.workersHiddenUntil && (member != r.hiddenWorker || r.world.now >= r.hiddenUntil)
}

// admitsRequests reports whether the router admits a request of any cohort now.
func (r *router) admitsRequests() bool {
	for cohort := range core.Cohort(clientCohortCount) {
		if _, isAdmitted := r.world.checker.checkAdmission(r, cohort); isAdmitted {
			return true
		}
	}
	return false
}

// isBlocked reports whether replicated takes the router's process for one that uses none of its grants.
func (r *router) isBlocked(replicated *state.State) bool {
	return replicated.FindHolder(string(r.Name), uint64(r.incarnation)).GetIsBlocked()
}

// silenceRouter cuts the target off from the control group, and for a part of that time from its workers, which may restart after they have blocked it.
func (f fault) silenceRouter() bool {
	silenced, length := f.getRouter(), f.drawUniform(3*time.Second, 15*time.Second)
	f.network.blockLinks(length, func(sender, recipient *machine) bool { return sender == f.target || recipient == f.target })
	silenced.workersHiddenUntil = max(silenced.workersHiddenUntil, f.now+f.drawUniform(0, length))
	f.runAfter(f.drawUniform(0, length), func() {
		for _, member := range silenced.site.workers {
			if isRestarted := f.drawBoolean(0.3); isRestarted {
				member.downUntil = max(member.downUntil, f.now+time.Millisecond)
			}
		}
	})
	return true
}
