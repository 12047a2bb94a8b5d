package swapcheck

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// minMachineCount machines with one result rule out a fault of a single machine.
	minMachineCount = controlapi.MaxWitnessCount
	// minIrreproducibleCount starts with fingerprints of their own show that no swap can be confirmed.
	minIrreproducibleCount = 3
)

// rank is the strength of the evidence for a fingerprint.
type rank int

const (
	// rankNone has only swaps, which can all share one defect.
	rankNone rank = iota
	rankOneReference
	rankOneStart
	// rankOneMachine has a start and a swap on one machine.
	rankOneMachine
	// rankRepeated has won a tie of two machines, or was agreed before.
	rankRepeated
	// rankSwapped has an independent load, and a swap on another machine.
	rankSwapped
	// rankIndependent has independent loads on two machines.
	rankIndependent
	// rankStarted has fresh starts on two machines. It overrules any reference engines.
	rankStarted
)

// candidate is a fingerprint, and every vote for it. A machine whose loads vary votes for several.
type candidate struct {
	fingerprint *controlv1.Fingerprint
	// witnesses are those of controlv1.Consensus, and begin with the stored ones.
	witnesses []witness
	// loads are the reported ones.
	loads []workerLoad
	rank  rank
}

type witness struct {
	worker string
	kind   controlv1.LoadKind
}

// tally is the votes on one version in one scope.
type tally struct {
	*scopeView
	digest []byte
	row    *controlv1.VersionRecord
	// versionLoads includes failed loads, and those whose reports omit the fingerprint.
	versionLoads []workerLoad
	// candidates are sorted by descending rank, and begin with the accepted ones.
	candidates    []*candidate
	acceptedCount int
	isAgreed      bool
	// outlierCount is the number of machines whose latest start equals no other machine's load, and agreeingCount that of the
	// other machines. Both are 0 without a disagreement.
	outlierCount, agreeingCount int
}

func (s *scopeView) countVotes(digest []byte, hasQualifiedReference bool) *tally {
	t := &tally{scopeView: s, digest: digest, row: controlapi.FindVersionRecord(s.stored, digest), versionLoads: s.listLoads(digest)}
	for _, consensus := range t.row.GetAccepted() {
		stored := &candidate{fingerprint: consensus.GetFingerprint()}
		for _, listed := range consensus.GetWitnesses() {
			stored.witnesses = append(stored.witnesses, witness{listed.GetWorker(), listed.GetKind()})
		}
		if t.row.GetIsAgreed() {
			stored.rank = rankRepeated
		}
		t.candidates = append(t.candidates, stored)
	}
	// Swaps vote last, so that the fingerprint of an accepted candidate is that of an independent load.
	for _, isSwap := range []bool{false, true} {
		for _, load := range t.versionLoads {
			if (load.GetKind() == kindSwap) == isSwap && load.GetFingerprint() != nil && (load.GetKind() != kindReference || hasQualifiedReference) {
				t.addVote(load)
			}
		}
	}
	for _, found := range t.candidates {
		found.rank = max(found.rank, found.computeRank())
	}
	if len(t.candidates) > 1 {
		if winner := t.findTieWinner(); winner != nil {
			winner.rank = max(winner.rank, rankRepeated)
		}
		slices.SortStableFunc(t.candidates, func(first, second *candidate) int { return cmp.Compare(second.rank, first.rank) })
		t.countOutliers()
	}
	t.selectAccepted()
	return t
}

func (t *tally) addVote(load workerLoad) {
	index := slices.IndexFunc(t.candidates, func(found *candidate) bool {
		return controlapi.DescribeFingerprintDifference(found.fingerprint, load.GetFingerprint()) == ""
	})
	if index < 0 {
		index, t.candidates = len(t.candidates), append(t.candidates, &candidate{fingerprint: load.GetFingerprint()})
	}
	found, vote := t.candidates[index], witness{load.worker.getName(), load.GetKind()}
	found.loads = append(found.loads, load)
	if names := found.listMachines(vote.kind); len(names) < controlapi.MaxWitnessCount && !slices.Contains(names, vote.worker) {
		found.witnesses = append(found.witnesses, vote)
	}
}

// listMachines returns the sorted names of the workers that have voted with a load of one of kinds.
func (c *candidate) listMachines(kinds ...controlv1.LoadKind) (names []string) {
	for _, vote := range c.witnesses {
		if slices.Contains(kinds, vote.kind) {
			names = append(names, vote.worker)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c *candidate) hasVote(kind controlv1.LoadKind) bool {
	return slices.ContainsFunc(c.witnesses, func(vote witness) bool { return vote.kind == kind })
}

func (c *candidate) computeRank() rank {
	hasEnough := func(kinds ...controlv1.LoadKind) bool { return len(c.listMachines(kinds...)) >= minMachineCount }
	switch {
	case len(c.fingerprint.GetLogprobs()) == 0 || !c.hasVote(kindStart) && !c.hasVote(kindReference):
		return rankNone
	case hasEnough(kindStart):
		return rankStarted
	case hasEnough(kindStart, kindReference):
		return rankIndependent
	case hasEnough(kindStart, kindReference, kindSwap):
		return rankSwapped
	case c.hasVote(kindStart) && c.hasVote(kindSwap):
		return rankOneMachine
	case c.hasVote(kindStart):
		return rankOneStart
	default:
		return rankOneReference
	}
}

func selectLoads(loads []workerLoad, isSelected func(workerLoad) bool) (selected []workerLoad) {
	for _, load := range loads {
		if isSelected(load) {
			selected = append(selected, load)
		}
	}
	return selected
}

func selectKind(loads []workerLoad, kind controlv1.LoadKind) []workerLoad {
	return selectLoads(loads, func(load workerLoad) bool { return load.GetKind() == kind })
}

// findTieWinner returns the only fingerprint that a machine has repeated, once each of exactly two machines has started twice. Otherwise it returns
// nil: two machines that both repeat their own may lay out parameters differently, and two that both vary may have uninitialized padding.
func (t *tally) findTieWinner() *candidate {
	starts := selectKind(t.versionLoads, kindStart)
	if len(starts) != 4 || starts[0].worker != starts[1].worker || starts[2].worker != starts[3].worker {
		return nil
	}
	repeated := slices.DeleteFunc(slices.Clone(t.candidates), func(found *candidate) bool { return len(selectKind(found.loads, kindStart)) < 2 })
	if len(repeated) != 1 {
		return nil
	}
	return repeated[0]
}

func (t *tally) countOutliers() {
	isOutlier, latestStartIDs := map[*Worker]bool{}, map[*Worker]uint64{}
	for _, load := range t.versionLoads {
		if load.GetFingerprint() == nil && load.GetError() == "" {
			isOutlier[load.worker] = false
		}
		if load.GetKind() == kindStart {
			latestStartIDs[load.worker] = load.GetId()
		}
	}
	for _, found := range t.candidates {
		for _, load := range found.loads {
			if load.GetId() == latestStartIDs[load.worker] {
				isOutlier[load.worker] = found.rank < rankRepeated
			} else if found.rank >= rankRepeated && !isOutlier[load.worker] {
				isOutlier[load.worker] = false
			}
		}
	}
	for _, value := range isOutlier {
		if value {
			t.outlierCount++
		} else {
			t.agreeingCount++
		}
	}
}

// isIrreproducible reports whether several machines, and most, have starts of their own, as with uninitialized padding. A difference then proves no fault.
func (t *tally) isIrreproducible() bool { return t.outlierCount > max(t.agreeingCount, 1) }

func (t *tally) selectAccepted() {
	if len(t.candidates) == 0 || t.candidates[0].rank == rankNone {
		return
	}
	best, bestCount := t.candidates[0].rank, 1
	for bestCount < len(t.candidates) && t.candidates[bestCount].rank == best {
		bestCount++
	}
	t.acceptedCount = 1
	if best == rankStarted {
		// The platform names no CPU model, whose kernels may repack parameters, so neither group need be faulty.
		t.acceptedCount = bestCount
	}
	t.isAgreed = best >= rankRepeated && t.acceptedCount == bestCount && !t.isIrreproducible()
}

func (t *tally) listAccepted() []*candidate { return t.candidates[:t.acceptedCount] }

func (t *tally) hasAcceptedVote(kind controlv1.LoadKind) bool {
	return slices.ContainsFunc(t.listAccepted(), func(found *candidate) bool { return found.hasVote(kind) })
}

// listDissents returns the loads of kind whose fingerprints are not accepted.
func (t *tally) listDissents(kind controlv1.LoadKind) (loads []workerLoad) {
	for _, found := range t.candidates[t.acceptedCount:] {
		loads = append(loads, selectKind(found.loads, kind)...)
	}
	return loads
}

// newVersionRecord returns the row without its fresh starts.
func (t *tally) newVersionRecord() *controlv1.VersionRecord {
	version := &controlv1.VersionRecord{Digest: t.digest, IsAgreed: t.isAgreed, BanReason: cmp.Or(t.row.GetBanReason(), t.findVersionBan())}
	for _, found := range t.listAccepted() {
		consensus := &controlv1.Consensus{Fingerprint: found.fingerprint}
		for _, vote := range found.witnesses {
			consensus.Witnesses = append(consensus.Witnesses, &controlv1.Witness{Worker: vote.worker, Kind: vote.kind})
		}
		version.Accepted = append(version.Accepted, consensus)
	}
	return version
}

// findVersionBan returns a reason if the swap to the version has failed on two machines, or on the only one, and has succeeded on none.
func (t *tally) findVersionBan() string {
	failed := selectLoads(t.versionLoads, func(load workerLoad) bool { return load.GetError() != "" && load.GetKind() == kindSwap })
	if len(failed) < min(minMachineCount, t.workerCount) || t.hasAcceptedVote(kindSwap) {
		return ""
	}
	return fmt.Sprintf("the swap on %s failed: %.300s", failed[0].worker.getName(), failed[0].GetError())
}

// findScopeBan returns a reason if the votes show that swaps of the scope are wrong, or cannot be confirmed.
func (t *tally) findScopeBan() string {
	switch swaps := t.listDissents(kindSwap); {
	case t.acceptedCount == 0:
		return ""
	case t.acceptedCount > 1:
		return fmt.Sprintf("fresh starts on %s differ from those on %s in %s, so workers may answer differently", t.candidates[1].listMachines(kindStart)[0],
			t.candidates[0].listMachines(kindStart)[0], controlapi.DescribeFingerprintDifference(t.candidates[0].fingerprint, t.candidates[1].fingerprint))
	case t.isIrreproducible() && t.outlierCount >= minIrreproducibleCount:
		return fmt.Sprintf("fresh starts of one version on %d workers differ from all others, so no swap can be confirmed", t.outlierCount)
	case t.isAgreed && len(swaps) >= minMachineCount || t.workerCount == 1 && len(swaps) == 1 && slices.ContainsFunc(t.versionLoads, isServingStart):
		source := "a reference engine"
		if t.hasAcceptedVote(kindStart) {
			source = "a fresh start"
		}
		return fmt.Sprintf("a swap on %s differed from %s in %s", swaps[0].worker.getName(), source,
			controlapi.DescribeFingerprintDifference(t.candidates[0].fingerprint, swaps[0].GetFingerprint()))
	default:
		return ""
	}
}

// isServingStart is false for a start that its worker doubts, and repeats.
func isServingStart(load workerLoad) bool { return load.GetKind() == kindStart && load.isServing() }
