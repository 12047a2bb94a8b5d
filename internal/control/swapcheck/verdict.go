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
	// cause. An audit's is wider, because its mismatch restarts every swapped engine.
	firstCheckTolerance = 0.01
	auditTolerance      = 0.05
	maxReferenceCount   = 4
)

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
	if sample.GetError() != "" {
		verdict.Result, verdict.Reason = controlv1.SwapVerdict_RESULT_INCOMPLETE, fmt.Sprintf("the swap check on %s failed: %.300s", sample.GetCheck().GetWorker(), sample.GetError())
		return verdict
	}
	fresh := f.findFreshStart(sample)
	if fresh == nil {
		return nil
	}
	references := slices.DeleteFunc(slices.Clone(verdict.GetReferences()), func(reference *controlv1.SwapReference) bool { return bytes.Equal(reference.GetDigest(), digest) })
	references = append(references, &controlv1.SwapReference{Digest: digest, ParameterDigest: fresh.GetParameterDigest()})
	verdict.References = references[max(len(references)-maxReferenceCount, 0):]
	if difference := describeDifference(sample, fresh); difference != "" {
		verdict.Result, verdict.Reason = controlv1.SwapVerdict_RESULT_MISMATCHED, fmt.Sprintf("a swap on %s differed from a fresh start in %s", sample.GetCheck().GetWorker(), difference)
		if sample.GetCheck().GetIsAudit() {
			verdict.Reason += ", after it had served clients"
		}
		if bytes.Equal(sample.GetFingerprint().GetParameterDigest(), fresh.GetParameterDigest()) {
			verdict.References = nil // Equal parameters do not imply equal answers in this scope.
		}
	}
	return verdict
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
	if sample.GetCheck().GetIsAudit() {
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
