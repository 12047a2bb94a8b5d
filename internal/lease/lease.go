package lease

import (
	"errors"
	"math"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

// The reasons for which Lease.Admit does not admit a request.
var (
	ErrNoLease = errors.New("the router holds no lease")
	ErrNoEpoch = errors.New("no version is committed")
	// ErrPaused is temporary. The caller queues the request until the Lease changes.
	ErrPaused = errors.New("admission is paused for a cutover")
)

// unknownNotBefore is later than any clock reading, and can be subtracted from without overflow.
const unknownNotBefore = clock.Instant(math.MaxInt64 / 2)

// Admission is the epoch at which a request is served.
type Admission struct {
	Epoch   core.Epoch
	Version core.VersionName
	Digest  core.Digest
	// IsHeld means that clients may not see Epoch yet. See Lease.GetHoldDuration.
	IsHeld bool
}

// Lease is what a router may admit. It is a value: a copy is safe for
// concurrent use. The zero value admits nothing.
type Lease struct {
	current, previous Admission
	phase             controlv1.CutoverPhase
	// expiry is never later than the fence of any epoch above current.
	expiry clock.Deadline
	// previousExpiry is never later than the fence of current.
	previousExpiry clock.Deadline
	// notBefore is never earlier than the fence of current.
	notBefore clock.Instant
}

// Admit returns the epoch for a request that has been read completely.
func (l *Lease) Admit(now clock.Reading) (Admission, error) {
	switch {
	case l.expiry.HasPassed(now):
		return Admission{}, ErrNoLease
	case l.current.Epoch == 0:
		return Admission{}, ErrNoEpoch
	case l.isActive() || l.previousExpiry.HasPassed(now):
		admission := l.current
		admission.IsHeld = l.GetHoldDuration(now, admission.Epoch) > 0
		return admission, nil
	case l.isReleasing():
		return Admission{}, ErrPaused
	default:
		return l.previous, nil
	}
}

// GetHoldDuration returns the time until a client may see a response that was
// admitted at epoch. A later Lease may shorten it.
func (l *Lease) GetHoldDuration(now clock.Reading, epoch core.Epoch) time.Duration {
	if epoch < l.current.Epoch || l.isActive() {
		return 0
	}
	return max(l.notBefore.Sub(now.Boot), 0)
}

// GetPauseDuration returns the longest time for which Admit can keep returning ErrPaused.
func (l *Lease) GetPauseDuration(now clock.Reading) time.Duration {
	return l.previousExpiry.GetRemaining(now)
}

// GetRemaining returns the time until the lease expires.
func (l *Lease) GetRemaining(now clock.Reading) time.Duration {
	return l.expiry.GetRemaining(now)
}

// isActive reports whether no router can admit below the current epoch.
func (l *Lease) isActive() bool {
	return l.phase == controlv1.CutoverPhase_CUTOVER_PHASE_ACTIVE || l.previous.Epoch == 0
}

func (l *Lease) isReleasing() bool { return l.phase == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING }

// applyDesiredState requires that desired is newer than every state and grant applied so far.
func (l *Lease) applyDesiredState(desired *controlv1.DesiredState) {
	if core.Epoch(desired.GetEpoch()) != l.current.Epoch {
		// Every grant so far precedes the new commit, so it expires before the new fence.
		l.previousExpiry = l.expiry
		l.notBefore = unknownNotBefore
	}
	l.current = newAdmission(desired.GetEpoch(), desired.GetCurrent())
	l.previous = newAdmission(desired.GetPreviousEpoch(), desired.GetPrevious())
	l.phase = desired.GetPhase()
}

// applyGrant requires that grant was issued at the current epoch.
func (l *Lease) applyGrant(sentAt, receivedAt clock.Reading, grant *controlv1.Grant) {
	l.expiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
	l.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetPreviousExpiry().AsDuration()})
	l.notBefore = min(l.notBefore, receivedAt.Boot.Add(grant.GetNotBefore().AsDuration()))
}

// applyPreviousGrant requires that grant was issued at the previous epoch. It then
// precedes the commit of the current epoch in the log, and expires before its fence.
func (l *Lease) applyPreviousGrant(sentAt, receivedAt clock.Reading, grant *controlv1.Grant) {
	l.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
}

func (l *Lease) revoke() {
	l.expiry, l.previousExpiry = clock.Deadline{}, clock.Deadline{}
}

func newAdmission(epoch uint64, version *controlv1.Version) Admission {
	return Admission{Epoch: core.Epoch(epoch), Version: core.VersionName(version.GetName()), Digest: controlapi.GetDigest(version)}
}
