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
	// MissingLabel means that a header or a chunk has no epoch.
	MissingLabel Kind = "missing_label"
	// MixedEpochs means that the labels of one response disagree.
	MixedEpochs Kind = "mixed_epochs"
	// WrongTokens means that the text, also of a canceled or failed stream, is not what the version's original files give.
	WrongTokens Kind = "wrong_tokens"
	// UnknownVersion means that the checker has no weights for the version that a response names.
	UnknownVersion Kind = "unknown_version"
	// AmbiguousEpoch means that one epoch has two versions.
	AmbiguousEpoch Kind = "ambiguous_epoch"
	// EpochRegression means that a request that was sent after its client's first byte of an epoch got a lower one.
	EpochRegression Kind = "epoch_regression"
	// UnverifiedServing means that a site served a version before any of its workers logged its verification.
	UnverifiedServing Kind = "unverified_serving"
	// LostEpoch means that the final rollout history lacks an epoch that was committed or served.
	LostEpoch Kind = "lost_epoch"
	// GateNotMet means that by the workers' logs, under 70% of a live site's slots were ready at a commit and in the
	// 5 s before it. A site is live if the control group says so, or if clients saw it serve throughout.
	GateNotMet Kind = "gate_not_met"
	// ServedBeforeCommit means that an epoch was served before its commit.
	ServedBeforeCommit Kind = "served_before_commit"
	// SilentTruncation means that a short response looked like a success. A reset connection is an explicit error.
	SilentTruncation Kind = "silent_truncation"
	// MalformedResponse means that a response broke the client API.
	MalformedResponse Kind = "malformed_response"
	// StalledRequest means that a request neither finished nor failed, although its site's routers were running.
	StalledRequest Kind = "stalled_request"
	// ServedWithoutLease means that a site admitted a request over one lease TTL after it was cut off.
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
