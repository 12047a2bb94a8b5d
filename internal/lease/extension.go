package lease

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

const (
	// maxControlSilence is how long a router without a lease, such as one that has just started, waits for the control group alone.
	maxControlSilence = 3 * time.Second
	// roundsPerExtension sets the interval at which a router that still has a lease repeats its request.
	roundsPerExtension = 20
)

// getExtensionLength returns 0 unless the state permits an extension of this router's lease.
func (h *Holder) getExtensionLength() time.Duration {
	registry, fencing := h.desired.GetRegistry(), h.desired.GetFencing()
	member := controlapi.FindMember(registry, h.name)
	isGrantable := member.GetRole() == string(core.RoleRouter) && !controlapi.IsDrained(registry, member) && !h.isWithdrawn() && !h.isRecovering && !h.isRelinquished
	if !isGrantable || len(fencing.GetWitnesses()) == 0 || slices.Contains(fencing.GetSuspendedSites(), string(h.site)) {
		return 0
	}
	return min(h.desired.GetTtlLimit().GetTtl().AsDuration(), witness.MaxExtension)
}

// shortenExtensions applies a lowered TTL limit to the current extension and to the open rounds.
// The leader lowers the limit once its own longer grants have expired, and does not know the extensions.
func (h *Holder) shortenExtensions() {
	limit, extended := h.desired.GetTtlLimit().GetTtl().AsDuration(), &h.lease.extended
	if limit == 0 {
		return
	}
	extended.expiry.Duration, extended.previousExpiry.Duration = min(extended.expiry.Duration, limit), min(extended.previousExpiry.Duration, limit)
	maps.DeleteFunc(h.peers.rounds, func(_ uint64, round *witness.Round) bool { return round.GetExtension().Duration > limit })
}

// needsExtension is false in a healthy fleet and through an election, because each promise delays the next early activation.
func (h *Holder) needsExtension(now clock.Reading, length time.Duration) bool {
	controlSilence := clock.Deadline{Start: h.peers.controlHeardAt, Duration: min(length/2, maxControlSilence)}
	return h.lease.getUsableRemaining(now) < length/2 && controlSilence.HasPassed(now) || h.lease.needsNotBefore(now, length/4)
}

// startExtensionRound returns the calls of a new round, if one is due.
func (h *Holder) startExtensionRound(now clock.Reading) []WitnessCall {
	length := h.getExtensionLength()
	if length == 0 || !h.peers.nextRound.HasPassed(now) || !h.needsExtension(now, length) {
		return nil
	}
	h.peers.nextRound = clock.Deadline{Start: now, Duration: h.interval}
	if h.lease.GetRemaining(now) > 0 {
		h.peers.nextRound.Duration = length / roundsPerExtension
	}
	extend := &controlv1.ExtendRequest{Barrier: controlapi.GetBarrierPosition(h.desired), Length: durationpb.New(length)}
	request := h.newWitnessRequest()
	request.Operation = &controlv1.CallWitnessRequest_Extend{Extend: extend}
	h.peers.rounds[request.GetSequence()] = witness.NewRound(now, length)
	if h.isWitness() {
		h.countVote(now, request.GetSequence(), h.name, h.peers.witness.Vote(now, extend))
	}
	return append(h.newCallsToWitnesses(request), h.newAnnouncements()...)
}

// countVote extends the lease once a round has a quorum. vote is nil for a refusal.
//
// Slow witnesses answer different rounds, because a keeper repeats no open call. So vote also counts in each earlier round that
// still lacks a quorum. Their requests are equal, and the protocol allows that of the earlier round to arrive this late.
func (h *Holder) countVote(now clock.Reading, sequence uint64, voter core.NodeName, vote *controlv1.Vote) {
	answered, fencing := h.peers.rounds[sequence], h.desired.GetFencing()
	if answered == nil || vote == nil || h.getExtensionLength() == 0 {
		return
	}
	for _, round := range listUpToSequence(h.peers.rounds, sequence) {
		if _, hadQuorum := round.GetNotBefore(now, fencing); round != answered && (hadQuorum || round.GetExtension().Duration != answered.GetExtension().Duration) {
			continue
		}
		round.AddVote(now, voter, vote)
		if notBefore, hasQuorum := round.GetNotBefore(now, fencing); hasQuorum {
			h.lease.applyExtension(now, round.GetExtension(), notBefore)
			h.observeQuorum(now, round)
		}
	}
}
