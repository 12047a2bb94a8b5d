package lifecycle

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// State is the phase of one engine.
type State string

// The states.
const (
	StateStarting State = "starting"
	StateSwapping State = "swapping"
	// StateConfirming holds a version whose checks have ended, and waits for the reference table.
	StateConfirming State = "confirming"
	StateServing    State = "serving"
	// StateDraining still accepts streams, because routers learn of a drain later.
	StateDraining State = "draining"
	// StateIdle is a running process that cannot serve before a swap.
	StateIdle State = "idle"
	// StateFallingAsleep and StateAsleep hold a validated version, which needs only a wake to serve. The engine gets no request.
	StateFallingAsleep     State = "falling asleep"
	StateAsleep            State = "asleep"
	StateWaking            State = "waking"
	StateStopping          State = "stopping"
	StateStartingReference State = "starting reference"
	StateReference         State = "reference"
	StateLoadingReference  State = "loading reference"
)

// EngineID identifies an engine within one Machine. It is above 0.
type EngineID int

// Engine is one process, from the beginning of its start until its exit.
type Engine struct {
	ID    EngineID
	State State
	// Since is when the engine entered State.
	Since time.Time
	// Version is what the engine holds or loads, or last did. It occupies SizeBytes of device memory unless hasFreedDevice.
	Version   core.Digest
	SizeBytes int64
	// Scope is nil until the start has ended, and for an engine that cannot swap. It never changes afterward.
	Scope *controlv1.SwapScope
	// Load is the start or the swap that has put Version in the engine. It is nil during either, and
	// for an engine without a Scope.
	Load *controlv1.EngineLoad
	// CanSleep is that of the latest start or swap.
	CanSleep bool
	// HasHostCopy means that the engine has begun a sleep. It keeps SizeBytes of host memory after a wake too.
	HasHostCopy bool
	// isStandby means that the engine sleeps beside a reference, and serves again after the role, by a wake and perhaps a swap.
	isStandby bool
	// hasFreedDevice lasts from the end of a sleep until the beginning of a wake, or the exit.
	hasFreedDevice bool
	// isValidated means that the latest start or swap has passed its checks, and that no stall ended its service. wasOffered means that it has served.
	isValidated, wasOffered bool
	// profiles has those that Scope may have at the end of the start. For a serving engine it is empty until its version is prepared.
	profiles []core.Digest
	// wrongAnswer is the failed check of the latest load, or nil. It keeps a confirming engine from serving.
	wrongAnswer error
	// wasCommitted means that the version has been the current or the previous one during the start, so that its start is known to end.
	wasCommitted bool
}

// AcceptsStreams reports whether the caller offers the engine to requests.
func (e Engine) AcceptsStreams() bool { return e.isIn(StateServing, StateDraining) }

// IsLoaded reports whether the engine can serve its Version without another load.
func (e Engine) IsLoaded() bool { return e.AcceptsStreams() || e.State == StateConfirming }

// IsBound reports whether the engine has loaded its Version for clients, or is doing so. A version has at most one such engine.
func (e Engine) IsBound() bool {
	return e.IsLoaded() || e.isIn(StateStarting, StateSwapping, StateWaking)
}

// IsSleeper reports whether the engine is falling asleep or asleep. A version has at most one such engine, and then no bound one.
func (e Engine) IsSleeper() bool { return e.isIn(StateFallingAsleep, StateAsleep) }

// IsReference reports whether the engine is a reference that has not been stopped.
func (e Engine) IsReference() bool {
	return e.isIn(StateStartingReference, StateReference, StateLoadingReference)
}

func (e Engine) isIn(states ...State) bool { return slices.Contains(states, e.State) }

// Action is the kind of an Effect.
type Action string

// The actions. Each of the first six ends with one HandleResult, unless an ActionStop comes first.
const (
	// ActionStart and ActionSwap also validate the engine and take its fingerprint.
	ActionStart Action = "start"
	ActionSwap  Action = "swap"
	// ActionSleep also checks the freed memory. ActionWake also compares the fingerprint with the earlier one, and probes the engine.
	ActionSleep Action = "sleep"
	ActionWake  Action = "wake"
	// ActionStartReference uses only the profile of its Version.
	ActionStartReference Action = "start reference"
	ActionLoadReference  Action = "load reference"
	// ActionOffer lets requests reach the engine.
	ActionOffer Action = "offer"
	// ActionWithdraw ends the offer if the engine has no streams. Otherwise the next Reconcile repeats it.
	ActionWithdraw Action = "withdraw"
	// ActionStop ends the offer, the streams, the operation in progress and the process. It ends with HandleExit.
	ActionStop Action = "stop"
)

// Effect is an operation that the caller must perform.
type Effect struct {
	Action  Action
	Engine  EngineID
	Version core.Digest
	// Cause is why an ActionStop stops an engine that is faulty or must restart, or nil.
	Cause error
	// IsFailure means that Cause delays the next load. HasCrashed means that it came from HandleCrash.
	IsFailure, HasCrashed bool
}

// Result is the outcome of a start, a swap or a reference's operation. That of a sleep or a wake has only Err.
type Result struct {
	// Scope is that of a started engine or reference. It is nil if the engine cannot swap.
	Scope *controlv1.SwapScope
	// Fingerprint is nil if none was taken. It may accompany Err.
	Fingerprint *controlv1.Fingerprint
	// RandomSwap is controlv1.EngineLoad.random_swap.
	RandomSwap *controlv1.RandomSwap
	// Duration is that of a swap, without the release's checks.
	Duration time.Duration
	// CanSleep means that the engine supports ActionSleep with its present version.
	CanSleep bool
	Err      error
	Fault    Fault
}

// Fault says what the Err of a Result concerns.
type Fault int

const (
	// FaultEngine makes the process unusable.
	FaultEngine Fault = iota
	// FaultRelease is a wrong answer to one of the release's checks. The process can still swap.
	FaultRelease
	// FaultNone means that the caller canceled the checks. The process can still swap.
	FaultNone
)
