package controlapi

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// MaxWitnessCount is the number of machines that a Consensus lists for each kind of load. Two machines do not share a random fault.
const MaxWitnessCount = 2

// MaxScopeCount bounds the reference table. Workers report the loads and the ban of a dropped scope again.
const MaxScopeCount = 16

// Judgment is what a worker does with an engine that has loaded a version.
type Judgment int

const (
	// JudgmentWait keeps the engine without serving, until the reference table changes.
	JudgmentWait Judgment = iota
	// JudgmentServe lets the engine serve.
	JudgmentServe
	// JudgmentRestart drains the engine, and replaces it with a fresh start. It is no failure.
	JudgmentRestart
	// JudgmentReject stops the engine at once, because its answers are wrong.
	JudgmentReject
)

// JudgeLoad is the predicate of the reference table. A worker evaluates it before the engine of load serves,
// and again for each desired state. load is a start or a swap, and ownLoads is the worker's WorkerReport.loads, all with their
// fingerprints. reason explains a restart or a rejection.
func JudgeLoad[Name ~string](
	desired *controlv1.DesiredState, worker Name, load *controlv1.EngineLoad, ownLoads []*controlv1.EngineLoad, isServing bool,
) (_ Judgment, reason string) {
	record := FindScopeRecord(desired, load.GetScope())
	version := FindVersionRecord(record, load.GetDigest())
	isAccepted := FindConsensus(version, load.GetFingerprint()) != nil
	switch refusal := GetSwapRefusal(desired, load.GetScope(), load.GetDigest()); {
	case !isAccepted && version.GetIsAgreed() && len(version.GetAccepted()) > 0:
		return JudgmentReject, "the engine differs from other loads of the same files in " +
			DescribeFingerprintDifference(version.GetAccepted()[0].GetFingerprint(), load.GetFingerprint())
	case slices.ContainsFunc(version.GetFreshStarts(), func(start *controlv1.FreshStart) bool {
		return start.GetWorker() == string(worker) && start.GetLoadId() == load.GetId()
	}):
		return JudgmentRestart, "a fresh start must confirm the version"
	case !isServing && !version.GetIsAgreed() && isDoubtfulStart(version, load, ownLoads):
		return JudgmentRestart, "the start differs from an earlier load of the same files, so a second start decides"
	case isServing || load.GetKind() == controlv1.LoadKind_LOAD_KIND_START || isAccepted && !NeedsRandomSwap(record, version, load):
		return JudgmentServe, ""
	case refusal != "":
		return JudgmentRestart, refusal
	default:
		return JudgmentWait, ""
	}
}

// NeedsRandomSwap reports whether load equals version only within the tolerance of logprobs, in a scope in which no swap from random
// weights has passed. After a small release, stale state moves the logprobs no more than rounding does.
func NeedsRandomSwap(record *controlv1.ScopeRecord, version *controlv1.VersionRecord, load *controlv1.EngineLoad) bool {
	if record.GetHasPassedRandomSwap() {
		return false
	}
	consensus := FindConsensus(version, load.GetFingerprint())
	return consensus != nil && !slices.Equal(consensus.GetFingerprint().GetLogprobs(), load.GetFingerprint().GetLogprobs())
}

// isDoubtfulStart reports whether load is the worker's first start of its version, and differs
// from a reference engine's load, or in its parameters from the worker's own swap. Either may be the faulty one.
func isDoubtfulStart(version *controlv1.VersionRecord, load *controlv1.EngineLoad, ownLoads []*controlv1.EngineLoad) bool {
	isContradicted := FindConsensus(version, load.GetFingerprint()) == nil && slices.ContainsFunc(version.GetAccepted(), func(consensus *controlv1.Consensus) bool {
		return CountWitnesses(consensus, controlv1.LoadKind_LOAD_KIND_REFERENCE) > 0
	})
	for _, earlier := range ownLoads {
		switch {
		case earlier.GetId() >= load.GetId() || !bytes.Equal(earlier.GetDigest(), load.GetDigest()) || !IsSameScope(earlier.GetScope(), load.GetScope()):
		case earlier.GetKind() == controlv1.LoadKind_LOAD_KIND_START:
			return false
		case earlier.GetFingerprint() != nil && !bytes.Equal(earlier.GetFingerprint().GetParameterDigest(), load.GetFingerprint().GetParameterDigest()):
			isContradicted = true
		}
	}
	return isContradicted && load.GetKind() == controlv1.LoadKind_LOAD_KIND_START
}

// GetSwapRefusal returns why no engine of scope may begin a swap to the version with digest, or "".
// With a nil digest, it applies to a future version. A leader below cluster version 6 keeps no table, so it permits no swap.
func GetSwapRefusal(desired *controlv1.DesiredState, scope *controlv1.SwapScope, digest []byte) string {
	record := FindScopeRecord(desired, scope)
	if record == nil {
		return "the control group has no record of this engine yet"
	}
	return cmp.Or(record.GetBanReason(), FindVersionRecord(record, digest).GetBanReason())
}

// FindScopeRecord returns the record of exactly scope, or nil.
func FindScopeRecord(desired *controlv1.DesiredState, scope *controlv1.SwapScope) *controlv1.ScopeRecord {
	for _, record := range desired.GetReferenceTable() {
		if IsSameScope(record.GetScope(), scope) {
			return record
		}
	}
	return nil
}

// IsSameScope reports whether engines of the two scopes are comparable.
func IsSameScope(first, second *controlv1.SwapScope) bool {
	return bytes.Equal(first.GetProfile(), second.GetProfile()) && first.GetPlatform() == second.GetPlatform()
}

// FindVersionRecord returns record's row for the version with digest, or nil.
func FindVersionRecord(record *controlv1.ScopeRecord, digest []byte) *controlv1.VersionRecord {
	for _, version := range record.GetVersions() {
		if bytes.Equal(version.GetDigest(), digest) {
			return version
		}
	}
	return nil
}

// FindConsensus returns the accepted entry of version that fingerprint equals, or nil.
func FindConsensus(version *controlv1.VersionRecord, fingerprint *controlv1.Fingerprint) *controlv1.Consensus {
	for _, consensus := range version.GetAccepted() {
		if fingerprint != nil && DescribeFingerprintDifference(consensus.GetFingerprint(), fingerprint) == "" {
			return consensus
		}
	}
	return nil
}

// CountWitnesses returns the number of machines in consensus with a load of kind.
func CountWitnesses(consensus *controlv1.Consensus, kind controlv1.LoadKind) (count int) {
	for _, witness := range consensus.GetWitnesses() {
		if witness.GetKind() == kind {
			count++
		}
	}
	return count
}

// FindLoad returns worker's earliest reported load of kind for the version with digest, or nil.
func FindLoad(worker *controlv1.WorkerReport, digest []byte, kind controlv1.LoadKind) *controlv1.EngineLoad {
	for _, load := range worker.GetLoads() {
		if load.GetKind() == kind && bytes.Equal(load.GetDigest(), digest) {
			return load
		}
	}
	return nil
}

// HasConfirmedSwap reports whether a swap to version has equaled an independent load.
func HasConfirmedSwap(version *controlv1.VersionRecord) bool {
	return slices.ContainsFunc(version.GetAccepted(), func(consensus *controlv1.Consensus) bool {
		return CountWitnesses(consensus, controlv1.LoadKind_LOAD_KIND_SWAP) > 0
	})
}

// EncodeLoadReport returns load as an element of WorkerReport.loads. It omits a fingerprint that tells
// the leader nothing new, because the reports of a whole site share each lease renewal.
func EncodeLoadReport(desired *controlv1.DesiredState, load *controlv1.EngineLoad) *controlv1.EngineLoad {
	record := FindScopeRecord(desired, load.GetScope())
	version := FindVersionRecord(record, load.GetDigest())
	if !version.GetIsAgreed() || NeedsRandomSwap(record, version, load) || CountWitnesses(FindConsensus(version, load.GetFingerprint()), load.GetKind()) < MaxWitnessCount {
		return load
	}
	reported := proto.CloneOf(load)
	reported.Fingerprint = nil
	return reported
}

// IsReference reports whether worker must run a reference engine in place of serving.
func IsReference[Name ~string](desired *controlv1.DesiredState, worker Name) bool {
	return FindMember(desired.GetRegistry(), string(worker)).GetReference()
}

// ListReferenceVersions returns the versions that a reference engine loads once each, most urgent first. Some may be nil or equal.
// The current version precedes the target until a reference of scope has equaled a fresh start.
func ListReferenceVersions(desired *controlv1.DesiredState, scope *controlv1.SwapScope) []*controlv1.Version {
	if !FindScopeRecord(desired, scope).GetHasQualifiedReference() {
		return []*controlv1.Version{desired.GetCurrent(), desired.GetTarget(), desired.GetPrevious()}
	}
	return []*controlv1.Version{desired.GetTarget(), desired.GetCurrent(), desired.GetPrevious()}
}
