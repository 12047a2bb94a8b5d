package witness

import (
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// listSets returns the witness sets that are not empty.
func listSets(fencing *controlv1.Fencing) [][]*controlv1.WitnessMember {
	sets := [][]*controlv1.WitnessMember{fencing.GetWitnesses(), fencing.GetPreviousWitnesses()}
	return slices.DeleteFunc(sets, func(set []*controlv1.WitnessMember) bool { return len(set) == 0 })
}

// ListVoters returns the sorted names of the witnesses of both sets that are not removed.
func ListVoters(fencing *controlv1.Fencing) []core.NodeName {
	var names []core.NodeName
	for _, member := range slices.Concat(listSets(fencing)...) {
		if !member.GetIsRemoved() {
			names = append(names, core.NodeName(member.GetName()))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsNamed reports whether either set has an entry called name, even a removed one.
func IsNamed(fencing *controlv1.Fencing, name core.NodeName) bool {
	return slices.ContainsFunc(slices.Concat(listSets(fencing)...), func(member *controlv1.WitnessMember) bool { return member.GetName() == string(name) })
}

// FindSealEnd returns the earliest instant at which the promises of one quorum, which is a majority of each set, have
// ended. It returns false if the witnesses that have replied are no quorum. Without witnesses, it returns 0 and true.
func FindSealEnd(fencing *controlv1.Fencing, getPromiseEnd func(*controlv1.WitnessMember) (end clock.Instant, hasReplied bool)) (clock.Instant, bool) {
	var sealEnd clock.Instant
	for _, set := range listSets(fencing) {
		var ends []clock.Instant
		for _, member := range set {
			if end, hasReplied := getPromiseEnd(member); hasReplied {
				ends = append(ends, end)
			}
		}
		majority := len(set)/2 + 1
		if len(ends) < majority {
			return 0, false
		}
		slices.Sort(ends)
		sealEnd = max(sealEnd, ends[majority-1])
	}
	return sealEnd, true
}

// intersectsQuorums reports whether there are witnesses, and those that have answered are at least half of each set.
func intersectsQuorums(fencing *controlv1.Fencing, answered map[core.NodeName]bool) bool {
	sets := listSets(fencing)
	return len(sets) > 0 && !slices.ContainsFunc(sets, func(set []*controlv1.WitnessMember) bool {
		answerCount := 0
		for _, member := range set {
			if answered[core.NodeName(member.GetName())] && !member.GetIsRemoved() {
				answerCount++
			}
		}
		return 2*answerCount < len(set)
	})
}

// Round collects the votes for one request.
type Round struct {
	// extension also ends the round, before the poll of any witness that restarted after its vote.
	extension   clock.Deadline
	promiseEnds map[core.NodeName]clock.Instant
	// fenceBound is the earliest of the voters'.
	fenceBound clock.Instant
}

// NewRound takes a reading from before the request is sent. length must not exceed MaxExtension.
func NewRound(sentAt clock.Reading, length time.Duration) *Round {
	return &Round{clock.Deadline{Start: sentAt, Duration: length}, map[core.NodeName]clock.Instant{}, math.MaxInt64}
}

// GetExtension returns the expiry that a quorum gives the lease.
func (r *Round) GetExtension() clock.Deadline { return r.extension }

// AddVote counts vote's durations from receivedAt. Their margin for clock rate also covers the caller's clock.
func (r *Round) AddVote(receivedAt clock.Reading, voter core.NodeName, vote *controlv1.Vote) {
	r.promiseEnds[voter] = receivedAt.Boot.Add(vote.GetEarlierPromise().AsDuration())
	r.fenceBound = min(r.fenceBound, receivedAt.Boot.Add(vote.GetFenceBound().AsDuration()))
}

// GetNotBefore returns when no router admits at a state before the round's barrier, and whether the round is open and has a quorum.
func (r *Round) GetNotBefore(now clock.Reading, fencing *controlv1.Fencing) (notBefore clock.Instant, hasQuorum bool) {
	sealEnd, hasQuorum := FindSealEnd(fencing, func(member *controlv1.WitnessMember) (clock.Instant, bool) {
		end, hasVoted := r.promiseEnds[core.NodeName(member.GetName())]
		return end, hasVoted && !member.GetIsRemoved()
	})
	return max(sealEnd, r.fenceBound), hasQuorum && !r.extension.HasPassed(now)
}
