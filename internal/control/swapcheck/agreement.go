package swapcheck

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// minAgreementCount workers that load equal parameters rule out a fault of one machine.
const minAgreementCount = 2

// findOutdatedAgreements returns a copy of a verdict whose agreements or tie-breaks are outdated, or nil.
func (f Fleet) findOutdatedAgreements() *controlv1.SwapVerdict {
	isEqual := func(first, second *controlv1.SwapReference) bool { return proto.Equal(first, second) }
	for _, verdict := range f.Desired.GetSwapVerdicts() {
		// The agreements of versions that have left the desired state are not worth a log entry.
		stored := slices.DeleteFunc(slices.Clone(verdict.GetAgreements()), func(agreement *controlv1.SwapReference) bool {
			return !slices.Contains(f.listVersionDigests(), string(agreement.GetDigest()))
		})
		if !slices.EqualFunc(stored, f.computeAgreements(verdict.GetScope()), isEqual) || !slices.EqualFunc(verdict.GetTieBreaks(), f.computeTieBreaks(verdict), isEqual) {
			return proto.CloneOf(verdict)
		}
	}
	return nil
}

// listVersionDigests returns the sorted digests of the versions that workers may hold.
func (f Fleet) listVersionDigests() (digests []string) {
	for _, version := range []*controlv1.Version{f.Desired.GetCurrent(), f.Desired.GetPrevious(), f.Desired.GetTarget()} {
		if version != nil {
			digests = append(digests, string(version.GetDigest()))
		}
	}
	slices.Sort(digests)
	return slices.Compact(digests)
}

// computeAgreements returns the sorted agreements of scope. One outlasts its workers. A version has none while several workers, and most,
// have parameters of their own: its loads are then not reproducible, as with uninitialized padding, so a difference proves no fault.
func (f Fleet) computeAgreements(scope *controlv1.SwapScope) (agreements []*controlv1.SwapReference) {
	verdict := controlapi.FindSwapVerdict(f.Desired, scope)
	if !proto.Equal(verdict.GetScope(), scope) {
		verdict = nil
	}
	for _, digest := range f.listVersionDigests() {
		agreed := controlapi.ListAgreedParameters(verdict, []byte(digest))
		loads, workerCounts := f.listLoads(scope, []byte(digest), controlapi.FindSwapReference(verdict, []byte(digest))), map[string]int{}
		for _, load := range loads {
			workerCounts[string(load.getParameterDigest())]++
		}
		if winner := findTieWinner(loads); winner != nil && len(agreed) == 0 {
			agreed = []string{string(winner.getParameterDigest())}
		}
		var agreeingCount, outlierCount int
		for parameterDigest, count := range workerCounts {
			if count >= minAgreementCount || slices.Contains(agreed, parameterDigest) {
				agreed, agreeingCount = append(agreed, parameterDigest), agreeingCount+count
			} else {
				outlierCount++
			}
		}
		if outlierCount > max(agreeingCount, 1) {
			continue
		}
		slices.Sort(agreed)
		for _, parameterDigest := range slices.Compact(agreed) {
			agreements = append(agreements, &controlv1.SwapReference{Digest: []byte(digest), ParameterDigest: []byte(parameterDigest)})
		}
	}
	return agreements
}

// listLoads returns each worker of scope that has loaded the version with digest, sorted by parameter digest.
// A swapped engine counts only if it equals reference, because all swaps can share one defect.
func (f Fleet) listLoads(scope *controlv1.SwapScope, digest, reference []byte) (loads []holder) {
	for _, worker := range f.Workers {
		version := controlapi.FindWorkerVersion(worker.Report, digest)
		engine := version.GetEngine()
		if engine.GetFingerprint() == nil {
			engine = version.GetRejectedLoad()
		}
		parameterDigest := engine.GetFingerprint().GetParameterDigest()
		if parameterDigest != nil && proto.Equal(engine.GetScope(), scope) && (!engine.GetSwapped() || bytes.Equal(parameterDigest, reference)) {
			loads = append(loads, holder{worker, engine, controlapi.IsReady(version)})
		}
	}
	slices.SortFunc(loads, func(first, second holder) int {
		return bytes.Compare(first.getParameterDigest(), second.getParameterDigest())
	})
	return loads
}
