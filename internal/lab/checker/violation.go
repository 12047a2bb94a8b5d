package checker

import (
	"fmt"
	"maps"
	"slices"
)

// Kind names one way to break a promise.
type Kind string

// The kinds of violation, in the order of their promises.
const (
	MissingLabel       Kind = "missing_label"
	MixedEpochs        Kind = "mixed_epochs"
	WrongTokens        Kind = "wrong_tokens"
	UnknownVersion     Kind = "unknown_version"
	AmbiguousEpoch     Kind = "ambiguous_epoch"
	EpochRegression    Kind = "epoch_regression"
	UnverifiedServing  Kind = "unverified_serving"
	LostEpoch          Kind = "lost_epoch"
	GateNotMet         Kind = "gate_not_met"
	ServedBeforeCommit Kind = "served_before_commit"
	SilentTruncation   Kind = "silent_truncation"
	MalformedResponse  Kind = "malformed_response"
	StalledRequest     Kind = "stalled_request"
	ServedWithoutLease Kind = "served_without_lease"
	// The last two concern residency, which is none of the numbered promises.
	LeftRegion       Kind = "left_region"
	UnrecordedRegion Kind = "unrecorded_region"
)

var promiseNumbers = map[Kind]int{
	MissingLabel: 1, MixedEpochs: 1, WrongTokens: 1, UnknownVersion: 1, AmbiguousEpoch: 1,
	EpochRegression:   2,
	UnverifiedServing: 3, LostEpoch: 3,
	GateNotMet: 4, ServedBeforeCommit: 4,
	SilentTruncation: 5, MalformedResponse: 5, StalledRequest: 5, ServedWithoutLease: 5,
}

// Promise returns the number of the promise that k breaks, or 0 for residency.
func (k Kind) Promise() int { return promiseNumbers[k] }

// DescribePromise names the promise that k breaks.
func (k Kind) DescribePromise() string {
	if k.Promise() == 0 {
		return "residency"
	}
	return fmt.Sprint("promise ", k.Promise())
}

const maxExampleCount = 5

// Finding counts the violations of one kind and describes the first few.
type Finding struct {
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Violations is empty if every check passed.
type Violations map[Kind]Finding

func (v Violations) add(kind Kind, format string, arguments ...any) {
	v.merge(Violations{kind: {Count: 1, Examples: []string{fmt.Sprintf(format, arguments...)}}})
}

func (v Violations) merge(other Violations) {
	for kind, added := range other {
		examples := slices.Concat(v[kind].Examples, added.Examples)
		v[kind] = Finding{Count: v[kind].Count + added.Count, Examples: examples[:min(len(examples), maxExampleCount)]}
	}
}

// Count returns the number of violations of all kinds.
func (v Violations) Count() int {
	total := 0
	for _, finding := range v {
		total += finding.Count
	}
	return total
}

// ListKinds returns the kinds that occurred, sorted.
func (v Violations) ListKinds() []Kind { return slices.Sorted(maps.Keys(v)) }
