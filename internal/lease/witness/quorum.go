package witness

import (
	"cmp"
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

// sumWeights returns the weight of the members of set that match.
func sumWeights(set []*controlv1.WitnessMember, matches func(*controlv1.WitnessMember) bool) (matchingWeight, totalWeight uint32) {
	for _, member := range set {
		if totalWeight += getWeight(member); matches(member) {
			matchingWeight += getWeight(member)
		}
	}
	return matchingWeight, totalWeight
}

func getWeight(member *controlv1.WitnessMember) uint32 { return max(member.GetWeight(), 1) }

// GetShare returns the part of the current set's weight that the witness called name has.
func GetShare(fencing *controlv1.Fencing, name core.NodeName) float64 {
	weight, totalWeight := sumWeights(fencing.GetWitnesses(), func(member *controlv1.WitnessMember) bool { return member.GetName() == string(name) })
	return float64(weight) / float64(max(totalWeight, 1))
}

// HasQuorum reports whether the witnesses that match are a quorum. It is true without witnesses.
func HasQuorum(fencing *controlv1.Fencing, matches func(*controlv1.WitnessMember) bool) bool {
	_, hasQuorum := FindSealEnd(fencing, func(member *controlv1.WitnessMember) (clock.Instant, bool) { return 0, matches(member) })
	return hasQuorum
}

// FindSealEnd returns the earliest instant at which the promises of one quorum, which has over half of each set's weight, have
// ended. It returns false if the witnesses that have replied are no quorum. Without witnesses, it returns 0 and true.
func FindSealEnd(fencing *controlv1.Fencing, getPromiseEnd func(*controlv1.WitnessMember) (end clock.Instant, hasReplied bool)) (clock.Instant, bool) {
	type promise struct {
		end    clock.Instant
		weight uint32
	}
	var sealEnd clock.Instant
	for _, set := range listSets(fencing) {
		var promises []promise
		repliedWeight, totalWeight := sumWeights(set, func(member *controlv1.WitnessMember) bool {
			end, hasReplied := getPromiseEnd(member)
			if hasReplied {
				promises = append(promises, promise{end, getWeight(member)})
			}
			return hasReplied
		})
		majority := totalWeight/2 + 1
		if repliedWeight < majority {
			return 0, false
		}
		slices.SortFunc(promises, func(first, second promise) int { return cmp.Compare(first.end, second.end) })
		for weight := uint32(0); weight < majority; promises = promises[1:] {
			sealEnd, weight = max(sealEnd, promises[0].end), weight+promises[0].weight
		}
	}
	return sealEnd, true
}

// intersectsQuorums reports whether there are witnesses, and those that have answered have at least half of each set's weight.
func intersectsQuorums(fencing *controlv1.Fencing, answered map[core.NodeName]bool) bool {
	sets := listSets(fencing)
	return len(sets) > 0 && !slices.ContainsFunc(sets, func(set []*controlv1.WitnessMember) bool {
		answeredWeight, totalWeight := sumWeights(set, func(member *controlv1.WitnessMember) bool {
			return answered[core.NodeName(member.GetName())] && !member.GetIsRemoved()
		})
		return 2*answeredWeight < totalWeight
	})
}
