package leader

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/control/history"
	"github.com/gulmora/gulmora/internal/control/state"
	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	// batchInterval is how long renewals wait for others, unless another entry is
	// proposed. It keeps the disks and links idle for the entries of a cutover.
	batchInterval = 200 * time.Millisecond
	// expiryGracePeriod lets routers find a new leader before it expires anybody.
	expiryGracePeriod = 2 * lease.RenewalInterval
	// failoverAllowance lets a new leader cancel an early activation before routers refuse the queued requests.
	failoverAllowance = 2 * time.Second
)

type queuedRenewal struct {
	request    *controlv1.RenewRequest
	receivedAt clock.Reading
	reply      func(*controlv1.RenewResponse, error)
}

// Renew queues a router's renewal, and calls reply exactly once. It replies with
// a grant only after the renewal has committed, so a deposed leader grants nothing.
func (c *Coordinator) Renew(request *controlv1.RenewRequest, reply func(*controlv1.RenewResponse, error)) {
	c.recordServedGroup(request)
	c.recordSiteIndexes(request)
	if err := c.checkAcceptsRequests(); err != nil {
		reply(nil, err)
		return
	}
	if err := core.CheckBinarySupported(core.NodeName(request.GetRenewal().GetRouter()), request.GetRenewal().GetClusterVersion()); err != nil {
		reply(nil, RejectionError{err})
		return
	}
	if err := c.checkRecoveryRequester(); err != nil {
		reply(nil, err) // The router then tries the other control nodes.
		return
	}
	queued := queuedRenewal{request, c.options.Clock.Now(), reply}
	c.leader.discountStarvation(queued.receivedAt.Boot)
	c.leader.discardDivergentCapacity(request)
	c.leader.queuedRenewals = append(c.leader.queuedRenewals, queued)
	c.leader.updateRouterView(queued)
	if isFleetRecord := c.leader.records.AddRenewal(request); isFleetRecord && history.CheckPosition(c.state, request) == nil {
		c.restoreAccess(request)
		c.leader.queueBlocks(request, queued.receivedAt.Boot)
	}
}

func (s step) proposeRenewals() {
	if len(s.queuedRenewals) == 0 {
		return
	}
	renewals := s.queuedRenewals
	s.queuedRenewals, s.lastBatchAt = nil, s.now
	ttl := s.getLeaseTTL()
	batch := &controlv1.RenewLeases{Ttl: durationpb.New(ttl), EarlierGrantLifetime: s.getEarlierGrantLifetime()}
	for _, renewal := range renewals {
		batch.Renewals = append(batch.Renewals, s.omitUnusedCapacity(renewal.request.GetRenewal()))
	}
	s.appendToLog(proposal{
		entry:    &controlv1.Entry{Operation: &controlv1.Entry_RenewLeases{RenewLeases: batch}},
		onFailed: func(err error) { failRenewals(renewals, err) },
		onApplied: func(outcome outcome) {
			now := s.readClock()
			longestRoundTrip, blockRequests := durationpb.New(s.getLongestRoundTrip(now)), s.listBlockRequests(now)
			for _, renewal := range renewals {
				response := s.newRenewResponse(renewal, outcome.index, ttl)
				response.LongestRoundTrip = longestRoundTrip
				response.BlockRequests = blockRequests[controlapi.FindMember(s.getRegistry(), renewal.request.GetRenewal().GetRouter()).GetSite()]
				renewal.reply(response, nil)
			}
		},
	})
}

// omitUnusedCapacity halves the size of a renewal whose report cannot pass the gate.
func (l *leader) omitUnusedCapacity(renewal *controlv1.Renewal) *controlv1.Renewal {
	capacity := renewal.GetCapacity()
	if l.state.GetIncomingRollout() != nil && controlapi.MeetsGate(capacity.GetVerifiedSlots(), capacity.GetRunningSlots()) {
		return renewal
	}
	logged := proto.CloneOf(renewal)
	logged.Capacity = nil
	return logged
}

func failRenewals(renewals []queuedRenewal, err error) {
	for _, renewal := range renewals {
		renewal.reply(nil, err)
	}
}

// newRenewResponse requires that the entry at index, which logged queued, is the last one applied.
func (l *leader) newRenewResponse(queued queuedRenewal, index uint64, ttl time.Duration) *controlv1.RenewResponse {
	renewal, now := queued.request.GetRenewal(), l.readClock()
	site := controlapi.FindMember(l.getRegistry(), renewal.GetRouter()).GetSite()
	response := &controlv1.RenewResponse{
		Incarnation:    renewal.GetIncarnation(),
		Sequence:       renewal.GetSequence(),
		LogIndex:       index,
		ProcessingTime: durationpb.New(now.Sub(queued.receivedAt.Boot)),
	}
	if stateIndex := queued.request.GetStateIndex(); !l.state.IsRecovering() && l.state.GetDesiredState().GetLogIndex() == stateIndex {
		response.DesiredState = &controlv1.DesiredState{LogIndex: stateIndex}
	} else {
		response.DesiredState = l.getSiteState(core.SiteName(site), queued.request.GetRegistryIndex())
	}
	if view := l.routers[renewal.GetRouter()]; view != nil {
		l.assignReporter(view, response, now)
	}
	if requester := l.leadership.Requester; l.state.IsRecovering() {
		response.RecoveryRequester = &controlv1.Credential{Name: string(requester.Name), Generation: requester.CredentialGeneration}
	}
	if err := l.checkRouterHistory(queued.request); errors.Is(err, history.ErrUnconfirmed) {
		response.Refusal = fmt.Sprintf("router %s %v", renewal.GetRouter(), err)
	} else if err != nil {
		response.Refusal = fmt.Sprintf("router %s %v: %s", renewal.GetRouter(), err, divergenceRemedy)
	} else if err := l.state.CheckGrant(renewal); err != nil {
		response.Refusal, response.IsHistoryConfirmed = err.Error(), !l.state.IsRecovering()
	} else {
		response.Grant, response.IsHistoryConfirmed = l.newGrant(queued.receivedAt, ttl), true
	}
	return response
}

// newGrant measures expiries from receivedAt, which is after the holder sent
// its request, and not-before from now, which is before it receives the response.
func (l *leader) newGrant(receivedAt clock.Reading, ttl time.Duration) *controlv1.Grant {
	grant := &controlv1.Grant{Expiry: durationpb.New(l.config.toLowerBound(ttl))}
	grant.PauseTimeout = durationpb.New(l.config.EarlyReleaseTimeout + failoverAllowance)
	desired := l.state.GetDesiredState()
	if !controlapi.IsWavePending(desired) {
		return grant
	}
	fenceTime, isExact := l.getFence()
	grant.NotBefore = durationpb.New(witness.UnknownNotBefore)
	if sealEnd, isSealed := l.getSealEnd(l.waveBarrierIndex); isSealed {
		grant.NotBefore = durationpb.New(l.config.toUpperBound(max(fenceTime, sealEnd).Sub(l.readClock())))
	}
	// Routers may finish the wave without this leader, so a late seal does not prolong the previous epoch.
	if isExact && desired.GetPhase() != controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING {
		grant.PreviousExpiry = durationpb.New(l.config.toLowerBound(min(l.fence.GetRemaining(receivedAt), ttl)))
	}
	return grant
}

// proposeExpiries needs no margin for clock rate, because each grant's expiry already has one.
func (s step) proposeExpiries() {
	if s.now.Sub(s.electedAt) < expiryGracePeriod || isPending(s.leader, (*controlv1.Entry).GetExpireLease) {
		return
	}
	for _, holder := range s.state.ListHolders() {
		key := getHolderKey(holder)
		if s.now.Sub(s.grantAppendedAt[key]) < holder.GetTtl().AsDuration() {
			continue
		}
		expiry := &controlv1.ExpireLease{Router: key.router, Incarnation: key.incarnation, GrantIndex: holder.GetGrantIndex()}
		s.propose(proposal{
			entry: &controlv1.Entry{Operation: &controlv1.Entry_ExpireLease{ExpireLease: expiry}},
			onApplied: func(outcome outcome) {
				if outcome.rejection == nil && state.IsLive(holder) {
					s.options.Logger.Warn("lease expired", "router", key.router, "site", holder.GetSite())
				}
			},
		})
	}
}
