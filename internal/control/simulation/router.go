package simulation

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
)

const routerPollInterval = 200 * time.Millisecond

// router stands in for keeper.Keeper and for clients that send a
// request at every instant.
type router struct {
	*machine
	recordDisk
	site *site
	// isVirtual routers freeze; the wall clocks of the others step backward. No
	// lease survives both at once.
	isVirtual bool
	// hiddenWorker is missing from reports before hiddenUntil.
	hiddenWorker *worker
	hiddenUntil  time.Duration
	// Calls to voters fail before workersHiddenUntil.
	workersHiddenUntil time.Duration
	// delaysRelease holds back the acknowledgements of one attempt at early activation.
	delaysRelease bool

	holder *lease.Holder // Nil while the process is down.
	// heldAdmissions has one request for each cohort and epoch whose first byte is held.
	heldAdmissions [clientCohortCount][]lease.Admission
	probeCount     int
}

func (r *router) start() {
	r.holder = lease.NewHolder(r.Name, r.Site, r.incarnation, r.record)
	r.holder.StartWitness(r.Now())
	r.handlePoll()
}

func (r *router) discardState() {
	r.holder = nil
	clear(r.heldAdmissions[:])
}

func (r *router) handlePoll() {
	r.setTimer(routerPollInterval, r.handlePoll)
	r.holder.ObserveReport(r.sampleReport())
	r.publishLease()
}

func (r *router) sampleReport() *controlv1.SiteReport {
	cohortStreamCount := uint32(r.world.parameters.siteStreamCount / len(r.site.routers) / clientCohortCount)
	// The streams are short and no request queues, so a wave needs all of its slots at once.
	report := &controlv1.SiteReport{Load: &controlv1.LoadReport{
		CohortStreamCounts:  slices.Repeat([]uint32{cohortStreamCount}, clientCohortCount),
		YoungerStreamCounts: slices.Repeat([]uint32{cohortStreamCount * clientCohortCount}, controlapi.AgeLimitCount),
	}}
	for _, reported := range r.site.workers {
		if r.isConnectedTo(reported) {
			report.Workers = append(report.Workers, reported.report)
		}
	}
	return report
}

func (r *router) renewIfDue() {
	if r.holder.IsRenewalDue(r.Now()) {
		r.sendRenewal()
	}
}

func (r *router) sendRenewal() {
	request := r.holder.NewRequest(r.Now(), r.sampleReport())
	r.holder.CompressReport(r.Now(), request)
	request.PersistedTtlLimitIndex = r.record.GetTtlLimit().GetLogIndex()
	r.site.renewedAt = r.world.now
	if r.delaysRelease && request.GetRenewal().GetReleasedBelowEpoch() != 0 {
		r.sendInNextAttempt(request)
		return
	}
	r.sendRequest(request)
}

// sendInNextAttempt delivers a release during an attempt of which the router does not learn.
func (r *router) sendInNextAttempt(request *controlv1.RenewRequest) {
	r.world.waitUntil(stepTimeout, func() bool {
		leader := r.world.findLeader()
		return leader != nil && leader.application.GetState().GetDesiredState().GetReleaseAttempt() > request.GetRenewal().GetReleaseAttempt()
	}, func() {
		r.delaysRelease = false
		r.world.network.blockLinks(stepTimeout, func(_, recipient *machine) bool { return recipient == r.machine })
		r.sendRequest(request)
	})
}

func (r *router) sendRequest(request *controlv1.RenewRequest) {
	r.world.callLeader(r.machine, func(server *controlNode) {
		server.application.Renew(request, func(response *controlv1.RenewResponse, err error) {
			if err == nil {
				r.world.checker.renewalAnsweredAt = r.world.now
				r.world.network.sendMessage(server.machine, r.machine, func() { r.handleResponse(proto.CloneOf(response)) })
			}
		})
	})
}

func (r *router) handleResponse(response *controlv1.RenewResponse) {
	r.holder.HandleResponse(r.Now(), response)
	r.publishLease()
}

func (r *router) handleDesiredState(desired *controlv1.DesiredState) {
	r.holder.HandleDesiredState(desired)
	r.publishLease()
}

func (r *router) publishLease() {
	r.sendWitnessCalls()
	r.sendVoterCalls()
	r.saveRecord(r.holder.GetEpochRecord())
	r.site.desired = controlapi.MergeDesiredState(r.site.desired, r.holder.GetSiteState(r.Now()))
	r.probeLease()
	r.renewIfDue()
}

// probeLease admits a request and sends each first byte that is not held. It
// repeats at the next instant at which either result can rise, so the checker
// learns the earliest moment at which any client can see an epoch.
func (r *router) probeLease() {
	current, now := r.holder.GetLease(), r.Now()
	r.probeCount++
	var holdDuration time.Duration
	for cohort := range core.Cohort(clientCohortCount) {
		admissions := r.heldAdmissions[cohort]
		admission, isAdmitted := r.world.checker.checkAdmission(r, cohort)
		if isAdmitted && (len(admissions) == 0 || admissions[len(admissions)-1].Epoch != admission.Epoch) {
			admissions = append(admissions, admission)
		}
		r.heldAdmissions[cohort] = admissions[:0]
		for _, admission := range admissions {
			if duration := current.GetHoldDuration(now, cohort, admission.Epoch); duration > 0 {
				r.heldAdmissions[cohort], holdDuration = append(r.heldAdmissions[cohort], admission), duration
			} else {
				r.world.checker.checkFirstByte(r, cohort, admission)
			}
		}
	}
	r.scheduleProbe(holdDuration)
	r.scheduleProbe(current.GetPauseDuration(now))
}

// scheduleProbe calls probeLease after delay, unless another call comes first.
func (r *router) scheduleProbe(delay time.Duration) {
	if probeCount := r.probeCount; delay > 0 && delay < convergenceTimeout {
		r.setTimer(delay, func() {
			if r.probeCount == probeCount {
				r.probeLease()
			}
		})
	}
}

func (r *router) hasLease() bool {
	return r.holder != nil && r.holder.GetLease().GetRemaining(r.Now()) > 0
}
