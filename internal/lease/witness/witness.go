// Package witness lets a majority of sites extend a router's lease without the control group, and lets
// the leader seal a state against that. It has no I/O and reads no clock.
//
// An extension and a seal share a witness, which either refused the extension or reported its promise. So once a
// seal's promises have ended, no router has an extension for an older state. journal/witness-leases.md has the rules.
package witness

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const (
	// MaxExtension is the longest extension and the longest round. A witness with an empty disk must know it.
	MaxExtension = 10 * time.Second
	// UnknownNotBefore is Grant.NotBefore while no quorum has sealed the wave. A router of cluster version 5 reads an absent field as 0.
	UnknownNotBefore = 100 * 365 * 24 * time.Hour
)

// Witness is the votes of one router process. It stores nothing, so every disk is one case. It is not safe for concurrent use.
//
// Promises use only the boot clock, because a step of the wall clock must not end them.
type Witness struct {
	name      core.NodeName
	startedAt clock.Instant
	// hasNoAssumedPromise means that no promise of an earlier process can matter.
	hasNoAssumedPromise bool
	// isReady means that barrierIndex covers every seal that counted an earlier process.
	isReady bool
	state   *controlv1.DesiredState
	// barrierIndex never falls. It is above the state's during a recovery.
	barrierIndex uint64
	// promise outlasts every extension that this process has voted for. earlierPromise is its value when barrierIndex last rose.
	promise, earlierPromise clock.Instant
	// fenceBound is never earlier than the fence of the state's wave.
	fenceBound clock.Instant
	allowance  clock.Deadline
}

// New returns a witness that is not ready. No earlier process with its key may run after now.
func New(now clock.Reading, name core.NodeName) *Witness {
	return &Witness{name: name, startedAt: now.Boot}
}

// IsVoting reports whether the witness votes for requests at its barrier.
func (w *Witness) IsVoting(now clock.Reading) bool { return w.isReady && !w.allowance.HasPassed(now) }

// getAllowance returns the time for which the witness still votes.
func (w *Witness) getAllowance(now clock.Reading) time.Duration { return w.allowance.GetRemaining(now) }

// AdoptState takes a committed state that continues the previous one. Repeating a call has no effect.
func (w *Witness) AdoptState(now clock.Reading, desired *controlv1.DesiredState) {
	previous := w.state
	w.state = desired
	if desired.GetEpoch() != previous.GetEpoch() || desired.GetWaveIndex() != previous.GetWaveIndex() {
		w.fenceBound = now.Boot.Add(w.toUpperBound(desired.GetFencing().GetFenceDelay().AsDuration()))
	}
	// A recovery is a barrier even if the recovered state has no witnesses.
	w.RaiseBarrier(max(desired.GetFencing().GetBarrierIndex(), desired.GetLineage().GetRecoveryIndex()))
}

// RaiseBarrier ends the votes for states before logIndex.
func (w *Witness) RaiseBarrier(logIndex uint64) {
	if logIndex > w.barrierIndex {
		w.barrierIndex, w.earlierPromise = logIndex, w.promise
	}
}

// ConfirmState makes the witness ready. It must have adopted the state in the response to a renewal
// that this process sent at requestedAt, or a later one.
func (w *Witness) ConfirmState(now, requestedAt clock.Reading) {
	w.isReady = true
	// A router leaves both sets only after a seal has outlasted its votes.
	w.hasNoAssumedPromise = w.hasNoAssumedPromise || !IsNamed(w.state.GetFencing(), w.name)
	w.allowance.Extend(now, clock.Deadline{Start: requestedAt, Duration: w.state.GetFencing().GetExtensionLimit().AsDuration()})
}

// Vote returns nil unless the witness promises to outlast the requested extension.
func (w *Witness) Vote(now clock.Reading, request *controlv1.ExtendRequest) *controlv1.Vote {
	length, barrier := request.GetLength().AsDuration(), request.GetBarrier()
	hasSameBarrier := barrier.GetLogIndex() == w.barrierIndex && controlapi.IsAncestor(barrier, w.state)
	if !w.IsVoting(now) || !hasSameBarrier || length > MaxExtension {
		return nil
	}
	w.promise = max(w.promise, now.Boot.Add(w.toUpperBound(length)))
	return &controlv1.Vote{EarlierPromise: w.getEarlierPromise(now), FenceBound: encodeRemaining(now, w.fenceBound), Allowance: durationpb.New(w.getAllowance(now))}
}

// NewSealReport returns the witness's reply to the leader's seal.
func (w *Witness) NewSealReport(now clock.Reading) *controlv1.SealReport {
	promise := encodeRemaining(now, max(w.promise, w.getAssumedPromise()))
	return &controlv1.SealReport{IsReady: w.isReady, BarrierIndex: w.barrierIndex, EarlierPromise: w.getEarlierPromise(now), Promise: promise}
}

func (w *Witness) getEarlierPromise(now clock.Reading) *durationpb.Duration {
	return encodeRemaining(now, max(w.earlierPromise, w.getAssumedPromise()))
}

// getAssumedPromise outlasts every extension and every round that an earlier process took part in.
func (w *Witness) getAssumedPromise() clock.Instant {
	if w.hasNoAssumedPromise {
		return 0
	}
	return w.startedAt.Add(w.toUpperBound(MaxExtension))
}

func (w *Witness) toUpperBound(duration time.Duration) time.Duration {
	return clock.ToUpperBound(duration, w.state.GetFencing().GetClockRateRatio())
}

func encodeRemaining(now clock.Reading, end clock.Instant) *durationpb.Duration {
	if end <= now.Boot {
		return nil
	}
	return durationpb.New(end.Sub(now.Boot))
}
