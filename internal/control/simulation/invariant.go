package simulation

import "fmt"

// Invariant names a property that every run must have.
type Invariant string

const (
	// InvariantEpochOrder requires that no router can admit a request below an
	// epoch whose first byte any router can have sent to the same cohort.
	InvariantEpochOrder Invariant = "epoch order"
	// InvariantUniqueEpoch requires that an epoch which clients can see has one
	// version and is not committed again, across overrides and restores too.
	InvariantUniqueEpoch Invariant = "unique epoch"
	// InvariantRecoveredVersion requires that an override or a restore gives each cohort the version of its last wave.
	InvariantRecoveredVersion Invariant = "recovered version"
	// InvariantCommitGate requires that, within the report lifetime before a commit,
	// each site with a lease had 70% of its slots verified, and that such sites
	// hold half of the undrained slots.
	InvariantCommitGate Invariant = "commit gate"
	// InvariantAvailability requires that no wave moves more load to a version than its
	// loaded workers carry if that increases the fleet's excess load, that no entry takes a worker from a version that needs it,
	// unless the operator accepted either, and that at most two versions admit requests.
	InvariantAvailability Invariant = "availability"
	// InvariantLiveSet requires that a router with a grant is a live holder, and that the gate counts the site of one with an extension.
	InvariantLiveSet Invariant = "live set"
	// InvariantExtension requires that no state is extended one TTL after a later drain or
	// removal has succeeded, or beyond the extension limit.
	InvariantExtension Invariant = "extension"
	// InvariantCommands requires that a retried command has one result, that no aborted or
	// stage-only rollout commits, and that only a rollout which permits it withdraws a site.
	InvariantCommands Invariant = "commands"
	// InvariantLogAgreement requires that all members of a generation apply the same
	// sequence of entries, so that no committed entry is lost.
	InvariantLogAgreement Invariant = "log agreement"
	// InvariantSingleLeader requires that at most one process leads a term.
	InvariantSingleLeader Invariant = "single leader"
	// InvariantLocalProposal requires that an entry applies only at the position at
	// which a leader proposed it. Times in its decision hold on that leader's clock alone.
	InvariantLocalProposal Invariant = "local proposal"
	// InvariantExpiryGrace requires that a new leader proposes no expiry before
	// routers have had two renewal periods to find it.
	InvariantExpiryGrace Invariant = "expiry grace"
	// InvariantNoFailure requires that no node panics or stops with an error.
	InvariantNoFailure Invariant = "no failure"
	// InvariantLiveness requires that, after the faults, every control node becomes
	// ready and a rollout reaches every router.
	InvariantLiveness Invariant = "liveness"
)

// Violation is the error that ends a run.
type Violation struct {
	Invariant Invariant
	Detail    string
}

func (v Violation) Error() string { return fmt.Sprintf("violated %q: %s", v.Invariant, v.Detail) }

// reportViolation ends the run. It panics because checks run inside callbacks of the code under test.
func reportViolation(invariant Invariant, format string, arguments ...any) {
	panic(Violation{invariant, fmt.Sprintf(format, arguments...)})
}

func requireSuccess(err error) {
	if err != nil {
		reportViolation(InvariantNoFailure, "%v", err)
	}
}
