package controlapi

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// MatchesSwapScope reports whether two scopes may be the same. An unknown platform matches any.
func MatchesSwapScope(first, second *controlv1.SwapScope) bool {
	return bytes.Equal(first.GetProfile(), second.GetProfile()) &&
		(first.GetPlatform() == second.GetPlatform() || first.GetPlatform() == "" || second.GetPlatform() == "")
}

// FindSwapVerdict returns the latest verdict on scope, or nil. One on scope's own platform has precedence.
func FindSwapVerdict(desired *controlv1.DesiredState, scope *controlv1.SwapScope) (found *controlv1.SwapVerdict) {
	for _, verdict := range slices.Backward(desired.GetSwapVerdicts()) {
		if MatchesSwapScope(verdict.GetScope(), scope) && (found == nil || verdict.GetScope().GetPlatform() == scope.GetPlatform()) {
			found = verdict
		}
	}
	return found
}

// PermitsSwaps reports whether verdict, which may be nil, has passed.
func PermitsSwaps(verdict *controlv1.SwapVerdict) bool {
	return verdict.GetResult() == controlv1.SwapVerdict_RESULT_PASSED
}

// NeedsSwapCheck reports whether an engine of verdict's scope that holds the version with digest should be checked.
func NeedsSwapCheck(verdict *controlv1.SwapVerdict, digest []byte) bool {
	return verdict == nil || verdict.GetResult() == controlv1.SwapVerdict_RESULT_INCOMPLETE && !bytes.Equal(verdict.GetCheck().GetDigest(), digest)
}

// NeedsSwapConfirmation reports whether verdict permits swaps, but no fresh start has confirmed the version with digest.
func NeedsSwapConfirmation(verdict *controlv1.SwapVerdict, digest []byte) bool {
	return PermitsSwaps(verdict) && FindSwapReference(verdict, digest) == nil
}

// HasSwapVerdict reports whether desired has the verdict on sample. Concurrent confirmations of a version share one verdict.
func HasSwapVerdict(desired *controlv1.DesiredState, sample *controlv1.SwapSample) bool {
	if sample.GetCheck().GetIsConfirmation() {
		return !NeedsSwapConfirmation(FindSwapVerdict(desired, sample.GetScope()), sample.GetCheck().GetDigest())
	}
	return slices.ContainsFunc(desired.GetSwapVerdicts(), func(verdict *controlv1.SwapVerdict) bool {
		return verdict.GetCheck().GetId() == sample.GetCheck().GetId()
	})
}

// FindSwapReference returns the parameter digest of a fresh start of the version with digest, or nil.
func FindSwapReference(verdict *controlv1.SwapVerdict, digest []byte) []byte {
	for _, reference := range verdict.GetReferences() {
		if bytes.Equal(reference.GetDigest(), digest) {
			return reference.GetParameterDigest()
		}
	}
	return nil
}

// ContradictsSwap reports whether an engine that has swapped to the version with digest must stop. After
// a mismatch, only an engine whose parameters are known to equal a fresh start's keeps serving.
func ContradictsSwap(verdict *controlv1.SwapVerdict, digest, parameterDigest []byte) bool {
	if reference := FindSwapReference(verdict, digest); reference != nil {
		return !bytes.Equal(reference, parameterDigest)
	}
	return verdict.GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED
}

// IsParameterOutlier reports whether an engine of scope must not serve the version with digest, because other loads of
// it agree on other parameters than parameterDigest. Two workers take precedence over the two loads of a passed check.
func IsParameterOutlier(desired *controlv1.DesiredState, scope *controlv1.SwapScope, digest, parameterDigest []byte) bool {
	verdict := FindSwapVerdict(desired, scope)
	if parameterDigest == nil || !proto.Equal(verdict.GetScope(), scope) {
		return false
	}
	expected := ListAgreedParameters(verdict, digest)
	if reference := FindSwapReference(verdict, digest); len(expected) == 0 && reference != nil && PermitsSwaps(verdict) {
		expected = []string{string(reference)}
	}
	return len(expected) > 0 && !slices.Contains(expected, string(parameterDigest))
}

// HasTieBreak reports whether an engine of scope that holds the version with digest should load it again, because of parameterDigest.
func HasTieBreak(desired *controlv1.DesiredState, scope *controlv1.SwapScope, digest, parameterDigest []byte) bool {
	verdict := FindSwapVerdict(desired, scope)
	return proto.Equal(verdict.GetScope(), scope) && slices.ContainsFunc(verdict.GetTieBreaks(), func(tieBreak *controlv1.SwapReference) bool {
		return bytes.Equal(tieBreak.GetDigest(), digest) && bytes.Equal(tieBreak.GetParameterDigest(), parameterDigest)
	})
}

// ListAgreedParameters returns the parameter digests of verdict's agreements on the version with digest.
func ListAgreedParameters(verdict *controlv1.SwapVerdict, digest []byte) (parameterDigests []string) {
	for _, agreement := range verdict.GetAgreements() {
		if bytes.Equal(agreement.GetDigest(), digest) {
			parameterDigests = append(parameterDigests, string(agreement.GetParameterDigest()))
		}
	}
	return parameterDigests
}
