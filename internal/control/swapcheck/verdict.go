package swapcheck

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// The tolerances bound the mean absolute difference of logprobs, which autotuned kernels can
	// cause. That of an engine that has served is wider, because its mismatch restarts the version's swapped engines.
	firstCheckTolerance = 0.01
	auditTolerance      = 0.05
	maxReferenceCount   = 4
)

// findNextVerdict returns nil if there is nothing to judge. Of concurrent confirmations, one that has not passed decides.
func (f Fleet) findNextVerdict() (next *controlv1.SwapVerdict) {
	for _, sample := range f.listOpenSamples() {
		if verdict := f.judgeSample(sample); verdict != nil && (next == nil || verdict.GetResult() > next.GetResult()) {
			next = verdict
		}
	}
	if next = cmp.Or(f.findLostMismatch(), next, f.judgeFreshStarts(), f.findOutdatedAgreements()); next != nil {
		next.Agreements = f.computeAgreements(next.GetScope())
		next.TieBreaks = f.computeTieBreaks(next)
	}
	return next
}

// findLostMismatch returns a mismatched verdict that only workers still have, or nil.
func (f Fleet) findLostMismatch() *controlv1.SwapVerdict {
	for _, worker := range f.Workers {
		for _, version := range worker.Report.GetVersions() {
			lost := version.GetEngine().GetLostMismatch()
			if lost != nil && controlapi.FindSwapVerdict(f.Desired, lost.GetScope()).GetResult() != controlv1.SwapVerdict_RESULT_MISMATCHED {
				// The ID of its check may belong to another history.
				return &controlv1.SwapVerdict{Scope: lost.GetScope(), Result: controlv1.SwapVerdict_RESULT_MISMATCHED, Reason: lost.GetReason(), References: lost.GetReferences()}
			}
		}
	}
	return nil
}

// judgeFreshStarts returns a mismatch if a fresh start differs from its version's reference, which then confirms nothing. Otherwise it returns nil.
func (f Fleet) judgeFreshStarts() *controlv1.SwapVerdict {
	for _, worker := range f.Workers {
		for _, version := range worker.Report.GetVersions() {
			parameterDigest := version.GetEngine().GetFingerprint().GetParameterDigest()
			if parameterDigest == nil || version.GetEngine().GetSwapped() {
				continue
			}
			earlier := controlapi.FindSwapVerdict(f.Desired, version.GetEngine().GetScope())
			if controlapi.PermitsSwaps(earlier) && proto.Equal(earlier.GetScope(), version.GetEngine().GetScope()) && controlapi.ContradictsSwap(earlier, version.GetDigest(), parameterDigest) {
				verdict := proto.CloneOf(earlier)
				verdict.Result = controlv1.SwapVerdict_RESULT_MISMATCHED
				verdict.Reason = fmt.Sprintf("a fresh start on %s has other parameters than an earlier start of the same version, so workers may answer differently", worker.Report.GetName())
				return verdict
			}
		}
	}
	return nil
}

// judgeSample returns nil until a fresh start of the sample's scope has reported its fingerprint.
func (f Fleet) judgeSample(sample *controlv1.SwapSample) *controlv1.SwapVerdict {
	digest, earlier := sample.GetCheck().GetDigest(), controlapi.FindSwapVerdict(f.Desired, sample.GetScope())
	verdict := &controlv1.SwapVerdict{Scope: sample.GetScope(), Check: sample.GetCheck(), Result: controlv1.SwapVerdict_RESULT_PASSED}
	if proto.Equal(earlier.GetScope(), sample.GetScope()) {
		verdict.References, verdict.SwapDuration = earlier.GetReferences(), earlier.GetSwapDuration()
	}
	verdict.SwapDuration = cmp.Or(sample.GetSwapDuration(), verdict.GetSwapDuration())
	if earlier.GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED {
		verdict.Result, verdict.Reason = earlier.GetResult(), earlier.GetReason()
		return verdict
	}
	if sample.GetIsFirstError() && !f.hasOtherError(sample) {
		return nil
	}
	if sample.GetError() != "" {
		verdict.Result, verdict.Reason = controlv1.SwapVerdict_RESULT_INCOMPLETE, fmt.Sprintf("the swap check on %s failed: %.300s", sample.GetCheck().GetWorker(), sample.GetError())
		return verdict
	}
	fresh := f.findFreshStart(sample)
	if fresh == nil {
		return nil
	}
	// Engines of the other confirmed versions keep serving after a mismatch.
	verdict.References = slices.DeleteFunc(slices.Clone(verdict.GetReferences()), func(reference *controlv1.SwapReference) bool { return bytes.Equal(reference.GetDigest(), digest) })
	if difference := describeDifference(sample, fresh); difference != "" {
		verdict.Result, verdict.Reason = controlv1.SwapVerdict_RESULT_MISMATCHED, fmt.Sprintf("a swap on %s differed from a fresh start in %s", sample.GetCheck().GetWorker(), difference)
		if hasServed(sample) {
			verdict.Reason += ", after it had served clients"
		}
		if bytes.Equal(sample.GetFingerprint().GetParameterDigest(), fresh.GetParameterDigest()) {
			return verdict // Equal parameters do not imply equal answers of this version.
		}
	}
	verdict.References = f.trimReferences(append(verdict.References, &controlv1.SwapReference{Digest: digest, ParameterDigest: fresh.GetParameterDigest()}))
	return verdict
}

// hasOtherError reports whether another worker of sample's scope has failed to sample the same version.
func (f Fleet) hasOtherError(sample *controlv1.SwapSample) bool {
	return slices.ContainsFunc(f.listOpenSamples(), func(other *controlv1.SwapSample) bool {
		return other != sample && other.GetError() != "" && proto.Equal(other.GetScope(), sample.GetScope()) && bytes.Equal(other.GetCheck().GetDigest(), sample.GetCheck().GetDigest())
	})
}

func hasServed(sample *controlv1.SwapSample) bool {
	return sample.GetCheck().GetIsAudit() && !sample.GetCheck().GetIsConfirmation()
}

// trimReferences deletes the oldest references above maxReferenceCount, except those of the versions that workers may hold.
func (f Fleet) trimReferences(references []*controlv1.SwapReference) []*controlv1.SwapReference {
	versions, excessCount := []*controlv1.Version{f.Desired.GetCurrent(), f.Desired.GetPrevious(), f.Desired.GetTarget()}, len(references)-maxReferenceCount
	return slices.DeleteFunc(references, func(reference *controlv1.SwapReference) bool {
		if excessCount <= 0 || slices.ContainsFunc(versions, func(version *controlv1.Version) bool { return bytes.Equal(version.GetDigest(), reference.GetDigest()) }) {
			return false
		}
		excessCount--
		return true
	})
}

func (f Fleet) findFreshStart(sample *controlv1.SwapSample) *controlv1.Fingerprint {
	for _, found := range f.listHolders(sample.GetCheck().GetDigest()) {
		if !found.engine.GetSwapped() && len(found.engine.GetFingerprint().GetLogprobs()) > 0 && proto.Equal(found.engine.GetScope(), sample.GetScope()) {
			return found.engine.GetFingerprint()
		}
	}
	return nil
}

// describeDifference returns "" if the sample equals fresh.
func describeDifference(sample *controlv1.SwapSample, fresh *controlv1.Fingerprint) string {
	swapped, tolerance := sample.GetFingerprint(), firstCheckTolerance
	if hasServed(sample) {
		tolerance = auditTolerance
	}
	switch distance := computeDistance(swapped.GetLogprobs(), fresh.GetLogprobs()); {
	case !bytes.Equal(swapped.GetParameterDigest(), fresh.GetParameterDigest()):
		return "its parameters"
	case !sample.GetCheck().GetIsAudit() && !bytes.Equal(swapped.GetDerivedDigest(), fresh.GetDerivedDigest()):
		return "a tensor that the engine derives from the weights"
	case !(distance <= tolerance):
		return fmt.Sprintf("its logprobs, by %.2g on average", distance)
	default:
		return ""
	}
}

func computeDistance(first, second []float32) float64 {
	if len(first) != len(second) {
		return math.Inf(1)
	}
	var sum float64
	for index := range first {
		sum += math.Abs(float64(first[index] - second[index]))
	}
	return sum / float64(len(first))
}
