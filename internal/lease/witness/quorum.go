package witness

import (
	"slices"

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
