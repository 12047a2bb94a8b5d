// Package swapcheck decides which worker checks that a swap of weights equals a fresh
// start, and judges the result. It is a pure function of the desired state and the
// workers' reports, so a new leader continues where the last one stopped.
//
// One check runs at a time. A scope's first check starts from random weights, and its
// verdict permits swaps. One worker then confirms each version before swapped engines serve it.
// A version that they serve without a confirmation gets an audit.
package swapcheck

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// deviationCount standard deviations of random arrivals must fit while a worker is out of service for minutes.
const deviationCount = 3

// Fleet is what the leader has measured.
type Fleet struct {
	Desired *controlv1.DesiredState
	// Workers are the running workers.
	Workers []Worker
	// ReadySlots is the slots that serve the current version, and StreamCount their load.
	ReadySlots, StreamCount float64
	// SlackShare is the share by which the slots should exceed the streams.
	SlackShare float64
	// IsRollingOut means that a rollout or a rollback is in progress.
	IsRollingOut bool
	// IsAuditDue means that none has been for a while.
	IsAuditDue bool
}

// Worker is one machine.
type Worker struct {
	Report *controlv1.WorkerReport
	// Slots is 0 for a drained worker, and in a site whose running routers are all drained.
	Slots float64
	// SiteWorkerCount includes the worker.
	SiteWorkerCount int
}

// holder is a worker's engine for one version.
type holder struct {
	Worker
	engine  *controlv1.EngineReport
	isReady bool
}

func (f Fleet) listHolders(digest []byte) (holders []holder) {
	for _, worker := range f.Workers {
		if version := controlapi.FindWorkerVersion(worker.Report, digest); version.GetEngine() != nil {
			holders = append(holders, holder{worker, version.GetEngine(), controlapi.IsReady(version)})
		}
	}
	return holders
}

// ComputeUpdate returns the next log entry, or nil.
func ComputeUpdate(fleet Fleet) *controlv1.UpdateSwaps {
	check := fleet.Desired.GetSwapCheck()
	if verdict := fleet.findNextVerdict(); verdict != nil {
		if check.GetId() == verdict.GetCheck().GetId() {
			check = nil
		}
		return &controlv1.UpdateSwaps{Check: check, Verdict: verdict}
	}
	// An audit yields, because its sample gets a verdict without the check.
	if check == nil || check.GetIsAudit() && !check.GetIsConfirmation() {
		if confirmation := fleet.selectConfirmation(); confirmation != nil {
			return &controlv1.UpdateSwaps{Check: confirmation}
		}
	}
	if check != nil {
		if fleet.canComplete(check) {
			return nil
		}
		return &controlv1.UpdateSwaps{}
	}
	digest := controlapi.GetIncomingVersion(fleet.Desired).GetDigest()
	holders := slices.DeleteFunc(fleet.listHolders(digest), func(found holder) bool { return fleet.awaitsVerdict(found, digest) })
	if selected := fleet.selectFirstCheck(holders, digest); selected != nil {
		return &controlv1.UpdateSwaps{Check: &controlv1.SwapCheck{Worker: selected.Report.GetName(), Digest: digest}}
	}
	if selected := fleet.selectAudit(holders, digest); selected != nil {
		return &controlv1.UpdateSwaps{Check: &controlv1.SwapCheck{Worker: selected.Report.GetName(), Digest: digest, IsAudit: true}}
	}
	return nil
}

func (f Fleet) listOpenSamples() (samples []*controlv1.SwapSample) {
	for _, worker := range f.Workers {
		if sample := worker.Report.GetSwapSample(); sample != nil && !controlapi.HasSwapVerdict(f.Desired, sample) {
			samples = append(samples, sample)
		}
	}
	return samples
}

// canComplete is false once check has no reason to keep its worker out of service.
func (f Fleet) canComplete(check *controlv1.SwapCheck) bool {
	holders := f.listHolders(check.GetDigest())
	index := slices.IndexFunc(holders, func(found holder) bool { return found.Report.GetName() == check.GetWorker() })
	if index < 0 {
		return false
	}
	checker := holders[index]
	switch hasSample := checker.Report.GetSwapSample().GetCheck().GetId() == check.GetId(); {
	case check.GetIsConfirmation():
		return f.canConfirm(checker, check.GetDigest())
	case check.GetIsAudit():
		return hasSample && !checker.isReady || checker.engine.GetSwapped() && (!f.IsRollingOut || findOutlier(holders) != nil)
	case hasSample:
		// A fresh engine that is ready would have caused a verdict.
		return slices.ContainsFunc(holders, func(other holder) bool { return isPeer(other, checker) && !other.isReady && !other.engine.GetSwapped() })
	default:
		return true
	}
}

func isPeer(other, checker holder) bool {
	return other.Report != checker.Report && controlapi.MatchesSwapScope(other.engine.GetScope(), checker.engine.GetScope())
}

// awaitsVerdict reports whether a worker of found's scope has a sample of the version with digest, and is starting an engine to
// compare it with. A sample of another version may never get its start.
func (f Fleet) awaitsVerdict(found holder, digest []byte) bool {
	return slices.ContainsFunc(f.Workers, func(worker Worker) bool {
		sample := worker.Report.GetSwapSample()
		return sample != nil && bytes.Equal(sample.GetCheck().GetDigest(), digest) && controlapi.MatchesSwapScope(sample.GetScope(), found.engine.GetScope()) &&
			!controlapi.HasSwapVerdict(f.Desired, sample) && !controlapi.IsReady(controlapi.FindWorkerVersion(worker.Report, digest))
	})
}

// selectFirstCheck prefers a worker that is starting an engine anyway. It needs a peer
// whose start it can be compared with, unless no client can be waiting for it.
func (f Fleet) selectFirstCheck(holders []holder, digest []byte) *holder {
	candidates := slices.DeleteFunc(slices.Clone(holders), func(found holder) bool {
		// A report can predate the verdict.
		return !found.engine.GetNeedsCheck() || !controlapi.NeedsSwapCheck(controlapi.FindSwapVerdict(f.Desired, found.engine.GetScope()), digest)
	})
	for _, candidate := range slices.Backward(candidates) {
		if candidate.engine.GetIsStarting() &&
			(f.Desired.GetEpoch() == 0 || slices.ContainsFunc(holders, func(other holder) bool { return isPeer(other, candidate) })) {
			return &candidate
		}
	}
	return f.selectSpareWorker(candidates)
}

func (f Fleet) selectAudit(holders []holder, digest []byte) *holder {
	unaudited := slices.DeleteFunc(holders, func(found holder) bool { return !f.needsAudit(found, digest) })
	if outlier := findOutlier(unaudited); outlier != nil || !f.IsAuditDue {
		return outlier
	}
	return f.selectSpareWorker(unaudited)
}

func (f Fleet) needsAudit(found holder, digest []byte) bool {
	return found.engine.GetSwapped() && f.isUnconfirmed(found, digest)
}

func (f Fleet) isUnconfirmed(found holder, digest []byte) bool {
	return controlapi.NeedsSwapConfirmation(controlapi.FindSwapVerdict(f.Desired, found.engine.GetScope()), digest)
}

// AwaitsAudit reports whether workers have swapped to the current version, and no fresh start has been compared with them.
func AwaitsAudit(fleet Fleet) bool {
	digest := fleet.Desired.GetCurrent().GetDigest()
	return slices.ContainsFunc(fleet.listHolders(digest), func(found holder) bool { return fleet.needsAudit(found, digest) })
}

// FindMismatch returns the reason of a mismatched verdict on an engine of the current version, or "".
func FindMismatch(fleet Fleet) string {
	for _, found := range fleet.listHolders(fleet.Desired.GetCurrent().GetDigest()) {
		if verdict := controlapi.FindSwapVerdict(fleet.Desired, found.engine.GetScope()); verdict.GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED {
			return verdict.GetReason()
		}
	}
	return ""
}

// selectSpareWorker returns a ready worker that the fleet can do without, from the largest site, or nil.
func (f Fleet) selectSpareWorker(candidates []holder) *holder {
	spareSlots := f.ReadySlots - (1+f.SlackShare)*f.StreamCount - deviationCount*math.Sqrt(f.StreamCount)
	candidates = slices.DeleteFunc(candidates, func(found holder) bool { return !found.isReady || f.IsRollingOut || found.Slots >= spareSlots })
	if len(candidates) == 0 {
		return nil
	}
	return new(slices.MinFunc(candidates, func(first, second holder) int {
		return cmp.Or(cmp.Compare(first.Slots, second.Slots), cmp.Compare(second.SiteWorkerCount, first.SiteWorkerCount))
	}))
}

// findOutlier returns a swapped engine with the rarest parameters, if those of its scope disagree.
func findOutlier(holders []holder) (outlier *holder) {
	type scopeKey struct{ profile, platform string }
	groups := map[scopeKey][]holder{}
	var keys []scopeKey
	for _, found := range holders {
		key := scopeKey{string(found.engine.GetScope().GetProfile()), found.engine.GetScope().GetPlatform()}
		if found.engine.GetSwapped() {
			keys, groups[key] = append(keys, key), append(groups[key], found)
		}
	}
	for _, key := range slices.Compact(keys) {
		counts := map[string]int{}
		for _, found := range groups[key] {
			counts[string(found.getParameterDigest())]++
		}
		if len(counts) > 1 {
			return new(slices.MinFunc(groups[key], func(first, second holder) int {
				return cmp.Or(cmp.Compare(counts[string(first.getParameterDigest())], counts[string(second.getParameterDigest())]),
					bytes.Compare(first.getParameterDigest(), second.getParameterDigest()))
			}))
		}
	}
	return nil
}

func (h holder) getParameterDigest() []byte { return h.engine.GetFingerprint().GetParameterDigest() }
