package lease

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// WitnessCall is a request to another router. It may be lost, duplicated or reordered. Calls share their requests.
type WitnessCall struct {
	Recipient core.Member
	Request   *controlv1.CallWitnessRequest
}

// peerState is a holder's witness, and its open calls to other routers.
type peerState struct {
	// witness is nil until StartWitness.
	witness *witness.Witness
	// controlHeardAt is when the latest renewal was sent that the control group confirmed, or else the start.
	controlHeardAt clock.Reading

	// heardUntil is when each peer leaves SealReport.HeardSites and HeardWitnesses.
	heardUntil map[heardPeer]clock.Instant

	sequence uint64
	// rounds and polls are keyed by sequence. Every round is for roundBarrier.
	rounds       map[uint64]*witness.Round
	polls        map[uint64]*witness.Poll
	roundBarrier uint64
	// stateSource is the latest peer that had a newer state, whose log index was sourceIndex.
	stateSource core.Member
	sourceIndex uint64

	nextRound, nextPoll, nextFetch, nextSearch clock.Deadline
	searchCount                                int
}

type heardPeer struct {
	name core.NodeName
	site core.SiteName
}

// StartWitness must precede the first request. A holder without this call only uses grants.
func (h *Holder) StartWitness(now clock.Reading) {
	h.peers = peerState{
		witness: witness.New(now, h.name), heardUntil: map[heardPeer]clock.Instant{}, controlHeardAt: now,
		rounds: map[uint64]*witness.Round{}, polls: map[uint64]*witness.Poll{},
		nextSearch: clock.Deadline{Start: now, Duration: maxControlSilence},
	}
}

// updateWitness must precede each use of the witness or of a round. To the protocol, the delay is that of a message.
func (h *Holder) updateWitness(now clock.Reading) {
	peers := &h.peers
	peers.witness.AdoptState(now, h.desired)
	if h.isRecovering {
		peers.witness.RaiseBarrier(h.stateIndex)
	}
	if barrierIndex := h.desired.GetFencing().GetBarrierIndex(); barrierIndex != peers.roundBarrier {
		peers.roundBarrier, peers.nextRound = barrierIndex, clock.Deadline{}
		clear(peers.rounds)
	}
}

// newSealReport returns RenewRequest.Seal.
func (h *Holder) newSealReport(now clock.Reading) *controlv1.SealReport {
	if h.peers.witness == nil {
		return nil
	}
	h.updateWitness(now)
	report := h.peers.witness.NewSealReport(now)
	maps.DeleteFunc(h.peers.heardUntil, func(_ heardPeer, expiry clock.Instant) bool { return expiry <= now.Boot })
	for peer := range h.peers.heardUntil {
		report.HeardSites = append(report.HeardSites, string(peer.site))
		if witness.IsNamed(h.desired.GetFencing(), peer.name) {
			report.HeardWitnesses = append(report.HeardWitnesses, string(peer.name))
		}
	}
	slices.Sort(report.GetHeardSites())
	slices.Sort(report.GetHeardWitnesses())
	report.HeardSites = slices.Compact(report.GetHeardSites())
	return report
}

// confirmWitness follows a response of the control group whose state the holder has, or has passed.
func (h *Holder) confirmWitness(now clock.Reading, request pendingRequest, response *controlv1.RenewResponse) {
	if h.peers.witness == nil || h.isRecovering || response.GetGrant() == nil && !response.GetIsHistoryConfirmed() {
		return
	}
	h.updateWitness(now)
	h.peers.witness.ConfirmState(now, request.sentAt)
	h.outage.contact, h.outage.allowance = controlv1.ControlContact_CONTROL_CONTACT_CONFIRMED, clock.Deadline{}
	if request.sentAt.Boot > h.peers.controlHeardAt.Boot {
		h.peers.controlHeardAt = request.sentAt
	}
}

// ListWitnessCalls returns the calls that are due, which the caller must send. It can extend the lease.
func (h *Holder) ListWitnessCalls(now clock.Reading) []WitnessCall {
	h.updateWitness(now)
	maps.DeleteFunc(h.peers.rounds, func(_ uint64, round *witness.Round) bool { return round.GetExtension().HasPassed(now) })
	maps.DeleteFunc(h.peers.polls, func(_ uint64, poll *witness.Poll) bool { return poll.HasExpired(now) })
	return slices.Concat(h.startFetch(now), h.startSearch(now), h.startPoll(now), h.startExtensionRound(now))
}

// HandleWitnessRequest answers a router. sender's name and site must come from its certificate. The response shares the holder's state.
func (h *Holder) HandleWitnessRequest(now clock.Reading, sender core.Member, request *controlv1.CallWitnessRequest) *controlv1.CallWitnessResponse {
	h.updateWitness(now)
	sender.Address = request.GetAddress()
	h.observePeer(now, sender, request.GetStateIndex())
	response := &controlv1.CallWitnessResponse{Incarnation: request.GetIncarnation(), Sequence: request.GetSequence(), StateIndex: h.desired.GetLogIndex()}
	switch operation := request.GetOperation().(type) {
	case *controlv1.CallWitnessRequest_Extend:
		if vote := h.peers.witness.Vote(now, operation.Extend); vote != nil {
			response.Result = &controlv1.CallWitnessResponse_Vote{Vote: vote}
		}
	case *controlv1.CallWitnessRequest_Poll:
		if answer := h.peers.witness.AnswerPoll(now); answer != nil {
			response.Result = &controlv1.CallWitnessResponse_PollAnswer{PollAnswer: answer}
		}
	case *controlv1.CallWitnessRequest_FetchState:
		// Without witnesses, a state lacks the assignments of the sender's site.
		if h.desired.GetLogIndex() > request.GetStateIndex() && len(h.desired.GetFencing().GetWitnesses()) > 0 {
			response.Result = &controlv1.CallWitnessResponse_FetchedState{FetchedState: h.exportState(operation.FetchState.GetRegistryIndex())}
		}
	}
	return response
}

// HandleWitnessResponse applies the response to a call that was sent to recipient, and takes ownership of it.
func (h *Holder) HandleWitnessResponse(now clock.Reading, recipient core.Member, response *controlv1.CallWitnessResponse) {
	if response.GetIncarnation() != uint64(h.incarnation) {
		return
	}
	if fetched := response.GetFetchedState(); fetched != nil {
		h.importState(fetched)
	}
	h.updateWitness(now)
	h.observePeer(now, recipient, response.GetStateIndex())
	h.countVote(now, response.GetSequence(), recipient.Name, response.GetVote())
	if answer := response.GetPollAnswer(); answer != nil {
		// An answer counts in the earlier polls too, as a vote does in countVote.
		for _, poll := range listUpToSequence(h.peers.polls, response.GetSequence()) {
			h.peers.witness.HandlePollAnswer(now, poll, recipient.Name, answer)
		}
	}
}

// listUpToSequence returns the values of bySequence whose keys are at most lastSequence, oldest first.
func listUpToSequence[Value any](bySequence map[uint64]Value, lastSequence uint64) (values []Value) {
	for _, sequence := range slices.Sorted(maps.Keys(bySequence)) {
		if sequence <= lastSequence {
			values = append(values, bySequence[sequence])
		}
	}
	return values
}

func (h *Holder) newWitnessRequest() *controlv1.CallWitnessRequest {
	h.peers.sequence++
	address := controlapi.FindMember(h.desired.GetRegistry(), h.name).GetAddress()
	return &controlv1.CallWitnessRequest{Incarnation: uint64(h.incarnation), Sequence: h.peers.sequence, StateIndex: h.desired.GetLogIndex(), Address: address}
}

func (h *Holder) isWitness() bool {
	return slices.Contains(witness.ListVoters(h.desired.GetFencing()), h.name)
}

func (h *Holder) newCallsToWitnesses(request *controlv1.CallWitnessRequest) (calls []WitnessCall) {
	for _, name := range witness.ListVoters(h.desired.GetFencing()) {
		if member := controlapi.FindMember(h.desired.GetRegistry(), name); member != nil && name != h.name {
			calls = append(calls, WitnessCall{controlapi.DecodeMember(member), request})
		}
	}
	return calls
}

// startPoll returns the calls with which a restarted witness catches up from its peers, if they are due.
func (h *Holder) startPoll(now clock.Reading) []WitnessCall {
	if !h.peers.nextPoll.HasPassed(now) {
		return nil
	}
	poll := h.peers.witness.NewPoll(now)
	if poll == nil || !h.isWitness() {
		return nil
	}
	request := h.newWitnessRequest()
	request.Operation = &controlv1.CallWitnessRequest_Poll{Poll: &controlv1.PollRequest{}}
	h.peers.polls[request.GetSequence()], h.peers.nextPoll = poll, clock.Deadline{Start: now, Duration: h.interval}
	return h.newCallsToWitnesses(request)
}

// GetStatus requires StartWitness.
func (h *Holder) GetStatus(now clock.Reading) *controlv1.LeaseStatus {
	status := &controlv1.LeaseStatus{
		Remaining:      durationpb.New(h.lease.GetRemaining(now)),
		IsExtended:     h.lease.IsExtended(now),
		ControlSilence: durationpb.New(now.Boot.Sub(h.peers.controlHeardAt.Boot)),
		IsVoting:       h.isWitness() && h.peers.witness.IsVoting(now),
	}
	if status.GetIsVoting() {
		status.VotingShare = witness.GetShare(h.desired.GetFencing(), h.name)
	}
	if h.outage.allowance.Duration > 0 {
		status.ExtensionRemaining = durationpb.New(h.outage.allowance.GetRemaining(now))
	}
	if h.desired != nil {
		status.State = controlapi.CloneShallow(h.desired)
		status.State.Registry, status.State.Assignments, status.State.FleetAssignments, status.State.ReferenceTable = nil, nil, nil, nil
	}
	return status
}
