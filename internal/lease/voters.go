package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/sitelease"
)

const (
	voteInterval = sitelease.Duration / 4
	// voterCount lets a site lease survive the loss of one worker. A smaller site has one voter.
	voterCount = 3
)

// VoterCall is a request to a worker of the router's site. It may be lost, duplicated or reordered. Calls share their requests.
type VoterCall struct {
	Recipient core.Member
	Request   *controlv1.CallVoterRequest
	caller    core.Incarnation
	sentAt    clock.Reading
}

// voterState is a holder's site lease.
type voterState struct {
	// grantIndex is the highest grant whose deadlines the lease has, and granted is its voters.
	grantIndex uint64
	granted    []string
	// longestTTL is the length of the longest grant so far. Every vote in votes was for at least that.
	longestTTL time.Duration
	// proposed is Renewal.Voters. It is replaced, never modified. Each change keeps the leader from blocking this router for a TTL.
	proposed []string
	votes    map[string]workerVote

	nextRound clock.Deadline
	// candidateCount is how many times a worker was asked to become a voter.
	candidateCount uint64
}

type workerVote struct {
	expiry clock.Deadline
	// hasFailed means that a later request got no vote.
	hasFailed bool
}

// recordGrant must precede each use of the grant that the entry at logIndex made for request.
func (h *Holder) recordGrant(now clock.Reading, request pendingRequest, logIndex uint64, grant *controlv1.Grant) {
	voters := &h.voters
	if ttl := grant.GetExpiry().AsDuration(); ttl > voters.longestTTL || h.lease.granted.expiry.HasPassed(now) {
		voters.longestTTL, voters.votes, voters.nextRound = ttl, map[string]workerVote{}, clock.Deadline{}
	}
	if logIndex > voters.grantIndex {
		voters.grantIndex, voters.granted = logIndex, request.voters
		if !h.lease.hasSiteLease(now) {
			voters.nextRound = clock.Deadline{} // Voters that have blocked an earlier grant vote for this one.
		}
	}
	h.updateSiteLease(now)
}

func (h *Holder) updateSiteLease(now clock.Reading) {
	var expiries []clock.Deadline
	for _, worker := range h.voters.granted {
		expiries = append(expiries, h.voters.votes[worker].expiry)
	}
	if h.lease.needsSiteLease = len(expiries) > 0; h.lease.needsSiteLease {
		slices.SortFunc(expiries, func(first, second clock.Deadline) int {
			return cmp.Compare(second.GetRemaining(now), first.GetRemaining(now))
		})
		h.lease.siteLease = expiries[len(expiries)/2]
	}
}

// ListVoterCalls returns the calls that are due, which the caller must send. A holder without this call needs no site lease.
func (h *Holder) ListVoterCalls(now clock.Reading) []VoterCall {
	return append(h.startVoteRound(now), h.startBlockRound(now)...)
}

// HandleVoterResponse applies the answer to call. isAgreed is also false if the call has failed.
func (h *Holder) HandleVoterResponse(now clock.Reading, call VoterCall, isAgreed bool) {
	worker := string(call.Recipient.Name)
	switch {
	case call.caller != h.incarnation:
	case call.Request.GetIsBlock():
		if isAgreed {
			h.countBlockVote(call.Request, worker)
		}
	case call.Request.GetTtl().AsDuration() >= h.voters.longestTTL:
		vote := h.voters.votes[worker]
		if call.sentAt.Boot >= vote.expiry.Start.Boot {
			vote.hasFailed = !isAgreed
		}
		if isAgreed {
			vote.expiry.Extend(now, clock.Deadline{Start: call.sentAt, Duration: sitelease.Duration})
		}
		h.voters.votes[worker] = vote
		h.updateSiteLease(now)
	}
}

// startVoteRound asks the present and the proposed voters, and further workers while too few of them answer.
func (h *Holder) startVoteRound(now clock.Reading) []VoterCall {
	voters := &h.voters
	if h.desired.GetClusterVersion() < core.ClusterVersion6 || h.lease.granted.expiry.HasPassed(now) {
		voters.proposed = nil
		return nil
	}
	responsive := h.updateProposedVoters(now)
	if !voters.nextRound.HasPassed(now) {
		return nil
	}
	voters.nextRound = clock.Deadline{Start: now, Duration: voteInterval}
	maps.DeleteFunc(voters.votes, func(_ string, vote workerVote) bool { return vote.expiry.HasPassed(now) })
	workers := slices.Concat(voters.granted, voters.proposed)
	if missingCount := h.getVoterCount() - len(responsive); missingCount > 0 {
		workers = append(workers, responsive...)
		for range missingCount {
			// The routers of a site begin at different workers.
			voters.candidateCount++
			workers = append(workers, h.siteWorkers[(xxhash.Sum64String(string(h.name))+voters.candidateCount)%uint64(len(h.siteWorkers))])
		}
	}
	slices.Sort(workers)
	return h.newVoterCalls(now, slices.Compact(workers), &controlv1.CallVoterRequest{
		Router: string(h.name), Incarnation: uint64(h.incarnation), GrantIndex: voters.grantIndex,
		Ttl: durationpb.New(voters.longestTTL), ClockRateRatio: h.desired.GetFencing().GetClockRateRatio(),
	})
}

func (h *Holder) getVoterCount() int {
	if len(h.siteWorkers) < voterCount {
		return min(len(h.siteWorkers), 1)
	}
	return voterCount
}

// updateProposedVoters returns the sorted workers whose votes leave time for a renewal with other voters.
// It names only workers that have voted, so one of an earlier release is never a voter.
func (h *Holder) updateProposedVoters(now clock.Reading) (responsive []string) {
	for worker, vote := range h.voters.votes {
		if !vote.hasFailed && vote.expiry.GetRemaining(now) > sitelease.Duration/2 {
			responsive = append(responsive, worker)
		}
	}
	slices.Sort(responsive)
	proposed, expectedCount := h.voters.proposed, h.getVoterCount()
	remainingCount := len(slices.DeleteFunc(slices.Clone(proposed), func(worker string) bool { return !slices.Contains(responsive, worker) }))
	if remainingCount < expectedCount && len(responsive) >= expectedCount {
		h.voters.proposed = responsive[:expectedCount]
	} else if 2*remainingCount <= len(proposed) {
		h.voters.proposed = nil
	}
	if len(proposed) > 0 && 2*remainingCount <= len(proposed) {
		h.RequestRenewal()
	}
	return responsive
}

func (h *Holder) newVoterCalls(now clock.Reading, workers []string, request *controlv1.CallVoterRequest) (calls []VoterCall) {
	for _, worker := range workers {
		if member := controlapi.FindMember(h.desired.GetRegistry(), worker); member != nil {
			calls = append(calls, VoterCall{controlapi.DecodeMember(member), request, h.incarnation, now})
		}
	}
	return calls
}
