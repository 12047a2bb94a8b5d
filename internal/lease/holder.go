package lease

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// RenewalInterval is the time between renewals, unless that would give
	// fewer than minRenewalsPerTTL.
	RenewalInterval   = time.Second
	minRenewalsPerTTL = 4
	// renewalGapPerWorker separates the renewals that a site's changing capacity causes, so that they do not grow with its size.
	renewalGapPerWorker = 500 * time.Microsecond
	// maxPendingRequests is how many later requests make a response too old to use.
	maxPendingRequests = 256
)

// Holder builds one router incarnation's renewals and applies the responses.
// It is not safe for concurrent use.
type Holder struct {
	name        core.NodeName
	site        core.SiteName
	incarnation core.Incarnation

	lease   Lease
	desired *controlv1.DesiredState
	// siteWorkers, which is sorted, siteRouters and registeredSlots are derived from desired's registry.
	siteWorkers     []string
	siteRouters     []core.Member
	registeredSlots int64
	record          *controlv1.EpochRecord
	// States with a lower log index than stateIndex are ignored.
	stateIndex uint64
	// seenIndex is the highest log index of any message.
	seenIndex    uint64
	isRecovering bool
	// divergence is why the latest state or grant was refused, or nil.
	divergence   error
	hasHeldLease bool
	// isRelinquished never becomes false again.
	isRelinquished bool
	// surrenderIndex is the log index of the latest state that withdrew this site. No grant of an earlier entry is used.
	surrenderIndex uint64

	sequence            uint64
	pendingRequests     map[uint64]pendingRequest // By sequence.
	interval            time.Duration
	nextRenewal         clock.Deadline
	reportedCapacity    *controlv1.SiteCapacity
	reportedWorkerCount int
	reports             reportEncoder
	peers               peerState
	outage              outageState
	voters              voterState
	blocks              blockState
}

// pendingRequest is a renewal that has no response yet.
type pendingRequest struct {
	sentAt clock.Reading
	// wave is that of the holder's state at sentAt. A response omits it if the state is unchanged.
	wave waveID
	// logIndex is that of the holder's position at sentAt.
	logIndex uint64
	voters   []string
}

// NewHolder returns a Holder without a lease. record is what an earlier
// incarnation persisted, or nil.
func NewHolder(name core.NodeName, site core.SiteName, incarnation core.Incarnation, record *controlv1.EpochRecord) *Holder {
	return &Holder{
		name:            name,
		site:            site,
		incarnation:     incarnation,
		record:          record,
		pendingRequests: map[uint64]pendingRequest{},
		interval:        RenewalInterval,
	}
}

// GetLease returns a copy of the lease.
func (h *Holder) GetLease() *Lease { return new(h.lease) }

// GetDesiredState returns the newest desired state, with its registry, or nil.
func (h *Holder) GetDesiredState() *controlv1.DesiredState { return h.desired }

// GetEpochRecord returns what the router must persist, or nil. A change replaces the message.
func (h *Holder) GetEpochRecord() *controlv1.EpochRecord { return h.record }

// HasHeldLease reports whether this incarnation has received a grant.
func (h *Holder) HasHeldLease() bool { return h.hasHeldLease }

// GetDivergence returns why the control group does not continue this router's history, or nil.
func (h *Holder) GetDivergence() error { return h.divergence }

// IsRenewalDue is true at each interval, and at once after a change of the
// desired state or a forward step of the wall clock.
func (h *Holder) IsRenewalDue(now clock.Reading) bool { return h.nextRenewal.HasPassed(now) }

// RequestRenewal makes a renewal due.
func (h *Holder) RequestRenewal() { h.nextRenewal = clock.Deadline{} }

// RestartPause keeps requests queued for another pause timeout, because the control group is slow but running.
func (h *Holder) RestartPause(now clock.Reading) { h.lease.pause.Start = now }

// ExtendPause keeps requests queued for longer, because the router itself could not run for duration.
func (h *Holder) ExtendPause(duration time.Duration) { h.lease.ExtendPause(duration) }

// ObserveReport makes a renewal due if report could change the gate's decision, or end the wait for the first lease.
func (h *Holder) ObserveReport(report *controlv1.SiteReport) {
	if !h.hasHeldLease && h.hasWorkerMajority(len(report.GetWorkers())) && !h.hasWorkerMajority(h.reportedWorkerCount) {
		h.RequestRenewal()
	}
	capacity := controlapi.SumCapacity(h.desired, h.site, report.GetWorkers())
	permits, permitted := h.permitsCommit(capacity), h.permitsCommit(h.reportedCapacity)
	hasFallen := capacity.GetVerifiedSlots() < h.reportedCapacity.GetVerifiedSlots() || capacity.GetReadySlots() < h.reportedCapacity.GetReadySlots()
	switch {
	case proto.Equal(capacity, h.reportedCapacity) || !permits && !permitted:
	case h.reports.omitsWorkers && !hasFallen:
		// The gate takes the best report of a site, so it learns of a rise from the reporter.
	case permits != permitted:
		h.RequestRenewal()
	default:
		h.nextRenewal.Duration = min(h.nextRenewal.Duration, time.Duration(len(h.siteWorkers))*renewalGapPerWorker)
	}
}

func (h *Holder) hasWorkerMajority(workerCount int) bool {
	return controlapi.HasWorkerMajority(h.desired.GetRegistry(), string(h.site), workerCount)
}

// permitsCommit reports whether a wave is expected and capacity passes this site's gate.
func (h *Holder) permitsCommit(capacity *controlv1.SiteCapacity) bool {
	return (h.desired.GetTarget() != nil || controlapi.AreCohortsSplit(h.desired)) &&
		controlapi.MeetsGate(capacity.GetVerifiedSlots(), h.registeredSlots)
}

// Relinquish ends the lease permanently. The next request tells the control group.
func (h *Holder) Relinquish() {
	h.isRelinquished = true
	h.lease.revoke()
}

// NewRequest returns the next renewal. The caller must have sampled report
// after its last call of HandleResponse or HandleDesiredState.
func (h *Holder) NewRequest(now clock.Reading, report *controlv1.SiteReport) *controlv1.RenewRequest {
	h.sequence++
	position := controlapi.GetPosition(h.record, h.desired)
	h.pendingRequests[h.sequence] = pendingRequest{sentAt: now, wave: getWaveID(h.desired), logIndex: position.GetLogIndex(), voters: h.voters.proposed}
	delete(h.pendingRequests, h.sequence-maxPendingRequests)
	h.nextRenewal = clock.Deadline{Start: now, Duration: h.interval}
	h.reportedCapacity = controlapi.SumCapacity(h.desired, h.site, report.GetWorkers())
	if h.permitsCommit(h.reportedCapacity) || len(h.desired.GetAssignments()) > 0 && h.desired.GetTarget() == nil {
		// If the leader fails just after it proposes the commit, the hold at the fence grows by the age of the last grant.
		// A worker's reload waits for a load report. While this site still fetches the target, no commit or reload of
		// the target depends on its reports, and they compete with the transfer for the link of the leader's site.
		h.nextRenewal.Duration /= 2
	}
	renewal := &controlv1.Renewal{
		Router:         string(h.name),
		Incarnation:    uint64(h.incarnation),
		Sequence:       h.sequence,
		SeenIndex:      h.seenIndex,
		Capacity:       h.reportedCapacity,
		Relinquished:   h.isRelinquished,
		ClusterVersion: core.LatestClusterVersion,
		Voters:         h.voters.proposed,
	}
	if h.isWithdrawn() {
		renewal.SurrenderIndex = h.surrenderIndex
	}
	if h.lease.isReleasing() {
		renewal.ReleasedBelowEpoch, renewal.ReleaseAttempt = h.desired.GetEpoch(), h.desired.GetReleaseAttempt()
		renewal.ReleasedWaveIndex = h.desired.GetWaveIndex()
		// With witnesses, the wave ends at its fence even if no leader returns, so queued requests need no timeout.
		if h.getExtensionLength() == 0 {
			h.lease.startPause(now)
		}
	}
	request := &controlv1.RenewRequest{Renewal: renewal, Report: report, RegistryIndex: h.desired.GetRegistry().GetLogIndex(), StateIndex: h.desired.GetLogIndex(), Position: position}
	request.NeedsFirstLease, h.reportedWorkerCount = !h.hasHeldLease, len(report.GetWorkers())
	request.Seal, request.BlockVotes = h.newSealReport(now), h.blocks.listVotes()
	if h.isRecovering {
		request.OpenRecoveryIndex = h.stateIndex
		renewal.EpochRecord = controlapi.CopyEpochRecord(h.record)
		renewal.EpochRecord.Registry, renewal.EpochRecord.Serving = nil, nil // They are too large for a renewal.
		request.RecordedServing = h.record.GetServing()
		request.RecordedRegistry, request.HasHeldLease = h.record.GetRegistry(), h.hasHeldLease
	}
	return request
}

// HandleResponse applies the response to a renewal, and takes ownership of it.
func (h *Holder) HandleResponse(now clock.Reading, response *controlv1.RenewResponse) {
	request, isPending := h.pendingRequests[response.GetSequence()]
	if !isPending || response.GetIncarnation() != uint64(h.incarnation) {
		return
	}
	delete(h.pendingRequests, response.GetSequence())
	h.handleReportResponse(response)
	h.blocks.replaceRequests(now, response)
	h.seenIndex = max(h.seenIndex, response.GetLogIndex())
	if response.GetDesiredState() == nil {
		h.enterRecovery(response.GetLogIndex())
		return
	}
	switch logIndex := response.GetDesiredState().GetLogIndex(); {
	case logIndex < request.logIndex:
		// The renewal committed after every entry that this router had seen.
		h.divergence = controlapi.ErrOlderState
		return
	case logIndex < h.stateIndex:
		h.confirmWitness(now, request, response)
		h.handleReorderedResponse(request, now, response)
		return
	}
	h.HandleDesiredState(response.GetDesiredState())
	isAccepted := h.desired.GetLogIndex() == response.GetDesiredState().GetLogIndex()
	if isAccepted {
		h.confirmWitness(now, request, response)
	}
	if grant := response.GetGrant(); grant != nil && isAccepted && !h.isRelinquished {
		h.divergence = nil
		h.recordGrant(now, request, response.GetLogIndex(), grant)
		h.lease.applyGrant(request.sentAt, now, grant)
		h.hasHeldLease = true
		h.interval = min(RenewalInterval, grant.GetExpiry().AsDuration()/minRenewalsPerTTL)
	}
}

// handleReorderedResponse uses the grant of a response that arrived after a newer
// state. That is common, because the leader appends queued renewals just before
// any other entry. Only the leader that proposed a commit extends the previous
// epoch, so after its failure each discarded grant would lengthen the hold at the fence.
func (h *Holder) handleReorderedResponse(request pendingRequest, now clock.Reading, response *controlv1.RenewResponse) {
	if response.GetGrant() == nil || h.isRelinquished || h.isRecovering || response.GetLogIndex() < h.surrenderIndex {
		return
	}
	h.recordGrant(now, request, response.GetLogIndex(), response.GetGrant())
	switch wave := cmp.Or(getWaveID(response.GetDesiredState()), request.wave); {
	case wave == getWaveID(h.desired):
		h.lease.applyGrant(request.sentAt, now, response.GetGrant())
	case wave.epoch == h.desired.GetEpoch(), wave.epoch == h.desired.GetPreviousEpoch():
		h.lease.applyPreviousGrant(request.sentAt, now, response.GetGrant())
	default:
		return
	}
	h.hasHeldLease = true
}

// HandleDesiredState applies a state from any control node, and takes ownership of it.
// It ignores a state that does not continue the router's history.
func (h *Holder) HandleDesiredState(desired *controlv1.DesiredState) {
	if desired.GetLogIndex() <= h.stateIndex {
		return
	}
	if err := controlapi.CheckContinuity(controlapi.GetPosition(h.record, h.desired), desired); err != nil {
		if !errors.Is(err, controlapi.ErrOlderState) {
			h.divergence = err
		}
		return
	}
	previous := h.desired
	h.desired, h.divergence = controlapi.MergeDesiredState(h.desired, desired), nil
	h.shortenExtensions()
	if registry := h.desired.GetRegistry(); registry != previous.GetRegistry() {
		h.readRegistry(registry)
	}
	h.stateIndex = desired.GetLogIndex()
	h.seenIndex = max(h.seenIndex, h.stateIndex)
	h.isRecovering = false
	h.lease.applyDesiredState(desired)
	if h.isWithdrawn() {
		h.surrenderIndex = h.stateIndex
		h.lease.revoke()
	}
	h.record = controlapi.AdvanceRecordedRegistry(controlapi.AdvanceEpochRecord(h.record, desired, h.name), h.desired)
	if !h.reports.omitsWorkers || !differsOnlyInAssignments(previous, h.desired) {
		h.RequestRenewal()
	}
}

func (h *Holder) readRegistry(registry *controlv1.Registry) {
	h.siteWorkers, h.siteRouters, h.registeredSlots = nil, nil, controlapi.SumRegisteredSlots(registry, h.site)
	for _, member := range registry.GetMembers() {
		switch {
		case member.GetSite() != string(h.site):
		case member.GetRole() == string(core.RoleWorker):
			h.siteWorkers = append(h.siteWorkers, member.GetName())
		case member.GetRole() == string(core.RoleRouter):
			h.siteRouters = append(h.siteRouters, controlapi.DecodeMember(member))
		}
	}
}

// differsOnlyInAssignments reports whether current changes nothing that a lease or the gate depends on.
func differsOnlyInAssignments(previous, current *controlv1.DesiredState) bool {
	before, after := previous.ProtoReflect(), current.ProtoReflect()
	fields := after.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); field.Name() {
		case "log_index", "assignments", "fleet_assignments", "registry":
		default:
			if !before.Get(field).Equal(after.Get(field)) {
				return false
			}
		}
	}
	return previous.GetRegistry() == current.GetRegistry()
}

// isWithdrawn reports whether a rollout waits for the end of this site's leases.
func (h *Holder) isWithdrawn() bool {
	return slices.Contains(h.desired.GetWithdrawnSites(), string(h.site))
}

// enterRecovery drops the lease of the lost log, and ignores that log's messages from now on.
func (h *Holder) enterRecovery(logIndex uint64) {
	if logIndex <= h.stateIndex {
		return
	}
	h.stateIndex = logIndex
	h.lease.revoke()
	if !h.isRecovering {
		h.isRecovering = true
		h.RequestRenewal()
	}
}
