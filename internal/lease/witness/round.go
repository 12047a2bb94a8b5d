package witness

import (
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// Round collects the votes for one request.
type Round struct {
	// extension also ends the round, before the poll of any witness that restarted after its vote.
	extension clock.Deadline
	votes     map[core.NodeName]receivedVote
	// fenceBound is the earliest of the voters'.
	fenceBound clock.Instant
}

type receivedVote struct {
	promiseEnd clock.Instant
	allowance  time.Duration
}

// NewRound takes a reading from before the request is sent. length must not exceed MaxExtension.
func NewRound(sentAt clock.Reading, length time.Duration) *Round {
	return &Round{clock.Deadline{Start: sentAt, Duration: length}, map[core.NodeName]receivedVote{}, math.MaxInt64}
}

// GetExtension returns the expiry that a quorum gives the lease.
func (r *Round) GetExtension() clock.Deadline { return r.extension }

// AddVote counts vote's durations from receivedAt. Their margin for clock rate also covers the caller's clock.
func (r *Round) AddVote(receivedAt clock.Reading, voter core.NodeName, vote *controlv1.Vote) {
	r.votes[voter] = receivedVote{receivedAt.Boot.Add(vote.GetEarlierPromise().AsDuration()), vote.GetAllowance().AsDuration()}
	r.fenceBound = min(r.fenceBound, receivedAt.Boot.Add(vote.GetFenceBound().AsDuration()))
}

// GetNotBefore returns when no router admits at a state before the round's barrier, and whether the round is open and has a quorum.
func (r *Round) GetNotBefore(now clock.Reading, fencing *controlv1.Fencing) (notBefore clock.Instant, hasQuorum bool) {
	sealEnd, hasQuorum := r.findQuorumBound(fencing, func(vote receivedVote) clock.Instant { return vote.promiseEnd })
	return max(sealEnd, r.fenceBound), hasQuorum && !r.extension.HasPassed(now)
}

// GetAllowance returns the longest time for which every member of some quorum of the voters still votes.
func (r *Round) GetAllowance(fencing *controlv1.Fencing) time.Duration {
	spent, _ := r.findQuorumBound(fencing, func(vote receivedVote) clock.Instant { return clock.Instant(math.MaxInt64 - vote.allowance) })
	return time.Duration(math.MaxInt64 - spent)
}

// findQuorumBound returns the lowest bound on getValue that holds for a whole quorum of the voters.
func (r *Round) findQuorumBound(fencing *controlv1.Fencing, getValue func(receivedVote) clock.Instant) (_ clock.Instant, hasQuorum bool) {
	return FindSealEnd(fencing, func(member *controlv1.WitnessMember) (clock.Instant, bool) {
		vote, hasVoted := r.votes[core.NodeName(member.GetName())]
		return getValue(vote), hasVoted && !member.GetIsRemoved()
	})
}
