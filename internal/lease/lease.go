package lease

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/lease/witness"
)

// The reasons for which Lease.Admit does not admit a request.
var (
	ErrNoLease = errors.New("the router holds no lease")
	ErrNoEpoch = errors.New("no version is committed")
	// ErrPaused is temporary. The caller queues the request until the Lease changes. A lapsed site lease also causes it.
	ErrPaused = errors.New("admission is paused for a cutover")
	// ErrPauseTimeout replaces ErrPaused if no leader ends an early activation in time, and the router cannot be extended.
	ErrPauseTimeout = errors.New("the router released its epoch for a cutover, and has no reply from the control group")
	// ErrWithdrawn ends the hold of a response for which Lease.IsWithdrawn is true.
	ErrWithdrawn = errors.New("the early activation of the response's epoch has ended without it")
	// ErrUnsealed replaces a held admission if nobody can tell in time when the epoch becomes visible.
	ErrUnsealed = errors.New("a cutover is committed, but neither this router nor the control group reaches a majority of the witnesses")
)

const (
	// unknownNotBefore is later than any clock reading, and can be subtracted from without overflow.
	unknownNotBefore = clock.Instant(math.MaxInt64 / 2)
	// unsealedHoldTimeout is how long after the previous epoch's end requests are held without a known notBefore.
	unsealedHoldTimeout = 3 * time.Second
)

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
	current Admission
	// lagging is replaced, never modified. Every other cohort is admitted at current.
	lagging []cohortGroup
	wave    waveID
	// moving is the cohorts of wave until it is active, and then empty.
	moving core.CohortSet
	phase  controlv1.CutoverPhase
	// granted comes from the control group, and extended from a quorum of witnesses.
	granted, extended deadlines
	// While needsSiteLease is set, granted is usable only until siteLease.
	needsSiteLease bool
	siteLease      clock.Deadline
	// notBefore is never earlier than the fence of wave, or than the end of its seal.
	notBefore clock.Instant
	// unsealedHold ends the wait for a notBefore. It has no duration until the first grant in wave.
	unsealedHold clock.Deadline

	releaseAttempt uint32
	// pause starts at the first acknowledgement of releaseAttempt, and has no duration until then. Each grant restarts it.
	pause        clock.Deadline
	pauseTimeout time.Duration
}

// deadlines are those of one source of leases.
type deadlines struct {
	// expiry is never later than the notBefore of any later wave.
	expiry clock.Deadline
	// previousExpiry is never later than the notBefore of the current wave.
	previousExpiry clock.Deadline
}

type cohortGroup struct {
	cohorts   core.CohortSet
	admission Admission
}

// waveID identifies a commit.
type waveID struct {
	epoch uint64
	index uint32
}

func getWaveID(desired *controlv1.DesiredState) waveID {
	return waveID{desired.GetEpoch(), desired.GetWaveIndex()}
}

// Admit returns the epoch for a request of cohort that has been read completely. The ErrPaused of an early activation comes with the
// held admission at the next epoch. The caller may start the request with it, but must start it again if IsWithdrawn.
func (l *Lease) Admit(now clock.Reading, cohort core.Cohort) (Admission, error) {
	switch {
	case l.GetRemaining(now) == 0:
		return Admission{}, ErrNoLease
	case l.current.Epoch == 0:
		return Admission{}, ErrNoEpoch
	case l.getUsableRemaining(now) == 0:
		return Admission{}, ErrPaused
	case !l.moving.Contains(cohort):
		return l.getActiveEpoch(cohort), nil
	case l.GetPauseDuration(now) == 0:
		if l.GetUnsealedTimeout(now) == 0 {
			return Admission{}, ErrUnsealed
		}
		admission := l.current
		admission.IsHeld = l.GetHoldDuration(now, cohort, admission.Epoch) > 0
		return admission, nil
	case !l.isReleasing():
		return l.getActiveEpoch(cohort), nil
	case l.pause.Duration > 0 && l.pause.HasPassed(now):
		return Admission{}, ErrPauseTimeout
	default:
		admission := l.current
		admission.IsHeld = true
		return admission, ErrPaused
	}
}

// IsWithdrawn reports whether the pause in which a request of cohort was started at epoch has ended without an activation.
func (l *Lease) IsWithdrawn(now clock.Reading, cohort core.Cohort, epoch core.Epoch) bool {
	admission, err := l.Admit(now, cohort)
	return err == nil && admission.Epoch < epoch || errors.Is(err, ErrPauseTimeout)
}

// ListAdmissions returns one result of Admit for each version that admits
// requests, or the error of any cohort that is refused. It omits paused cohorts.
func (l *Lease) ListAdmissions(now clock.Reading) ([]Admission, error) {
	var admissions []Admission
	for cohort := range core.Cohort(core.CohortCount) {
		switch admission, err := l.Admit(now, cohort); {
		case errors.Is(err, ErrPaused):
		case err != nil:
			return nil, err
		case !slices.ContainsFunc(admissions, func(listed Admission) bool { return listed.Digest == admission.Digest }):
			admissions = append(admissions, admission)
		}
	}
	return admissions, nil
}

// getActiveEpoch returns the highest epoch that the holder knows to be active for cohort.
func (l *Lease) getActiveEpoch(cohort core.Cohort) Admission {
	for _, group := range l.lagging {
		if group.cohorts.Contains(cohort) {
			return group.admission
		}
	}
	return l.current
}

// GetHoldDuration returns the time until a client of cohort may see a response that was
// admitted at epoch. A later Lease may shorten it.
func (l *Lease) GetHoldDuration(now clock.Reading, cohort core.Cohort, epoch core.Epoch) time.Duration {
	if epoch < l.current.Epoch || !l.moving.Contains(cohort) {
		return 0
	}
	return max(l.notBefore.Sub(now.Boot), 0)
}

// GetPauseDuration returns the time for which the previous epoch is usable. It bounds the pause of an early activation.
func (l *Lease) GetPauseDuration(now clock.Reading) time.Duration {
	return max(l.limitToSiteLease(now, l.granted.previousExpiry), l.extended.previousExpiry.GetRemaining(now))
}

// getUsableRemaining is GetRemaining, without the grants while their site lease has lapsed.
func (l *Lease) getUsableRemaining(now clock.Reading) time.Duration {
	if l.hasSiteLease(now) {
		return l.GetRemaining(now)
	}
	return l.extended.expiry.GetRemaining(now)
}

func (l *Lease) hasSiteLease(now clock.Reading) bool {
	return !l.needsSiteLease || !l.siteLease.HasPassed(now)
}

func (l *Lease) limitToSiteLease(now clock.Reading, granted clock.Deadline) time.Duration {
	if l.needsSiteLease {
		return min(granted.GetRemaining(now), l.siteLease.GetRemaining(now))
	}
	return granted.GetRemaining(now)
}

// getPreviousRemaining is GetPauseDuration if the site lease continues.
func (l *Lease) getPreviousRemaining(now clock.Reading) time.Duration {
	return max(l.granted.previousExpiry.GetRemaining(now), l.extended.previousExpiry.GetRemaining(now))
}

// GetUnsealedTimeout returns the time until a held request fails with ErrUnsealed. It is very long once notBefore is known.
func (l *Lease) GetUnsealedTimeout(now clock.Reading) time.Duration {
	if l.knowsNotBefore(now) {
		return witness.UnknownNotBefore
	}
	if l.unsealedHold.Duration == 0 {
		return l.GetRemaining(now)
	}
	return l.unsealedHold.GetRemaining(now)
}

func (l *Lease) knowsNotBefore(now clock.Reading) bool {
	return l.notBefore.Sub(now.Boot) < witness.UnknownNotBefore/2
}

// needsNotBefore reports whether the previous epoch ends within margin, and no leader has said when the new one is visible.
func (l *Lease) needsNotBefore(now clock.Reading, margin time.Duration) bool {
	return !l.moving.IsEmpty() && !l.knowsNotBefore(now) && l.getPreviousRemaining(now) < margin && l.GetRemaining(now) > 0
}

// GetRemaining returns the time until the lease expires. It ignores the site lease.
func (l *Lease) GetRemaining(now clock.Reading) time.Duration {
	return max(l.granted.expiry.GetRemaining(now), l.extended.expiry.GetRemaining(now))
}

// HasExtension reports whether an extension is in force, also one that the grants outlast.
func (l *Lease) HasExtension(now clock.Reading) bool { return l.extended.expiry.GetRemaining(now) > 0 }

// IsExtended reports whether the lease depends on the witnesses, because its extension outlasts its grants.
func (l *Lease) IsExtended(now clock.Reading) bool {
	return l.extended.expiry.GetRemaining(now) > l.granted.expiry.GetRemaining(now)
}

// IsPauseTimed reports whether the timeout of an attempt at early activation is running.
func (l *Lease) IsPauseTimed() bool { return l.isReleasing() && l.pause.Duration > 0 }

// ExtendPause postpones ErrPauseTimeout by duration.
func (l *Lease) ExtendPause(duration time.Duration) {
	if l.IsPauseTimed() {
		l.pause.Duration += duration
	}
}

// startPause starts the timeout of the current attempt at early activation, unless it is running.
func (l *Lease) startPause(now clock.Reading) {
	if l.pause.Duration == 0 {
		l.pause = clock.Deadline{Start: now, Duration: l.pauseTimeout}
	}
}

func (l *Lease) isReleasing() bool { return l.phase == controlv1.CutoverPhase_CUTOVER_PHASE_RELEASING }

// applyDesiredState requires that desired is newer than every state and grant applied so far.
func (l *Lease) applyDesiredState(desired *controlv1.DesiredState) {
	isNewWave := getWaveID(desired) != l.wave
	if isNewWave {
		// Every grant so far expires before the new fence, and every extension before the new seal ends.
		l.granted.previousExpiry, l.extended.previousExpiry = l.granted.expiry, l.extended.expiry
		l.notBefore, l.unsealedHold = unknownNotBefore, clock.Deadline{}
	}
	if isNewWave || desired.GetReleaseAttempt() != l.releaseAttempt {
		l.pause = clock.Deadline{}
	}
	l.current, l.lagging = newAdmission(desired.GetEpoch(), desired.GetCurrent()), nil
	for _, group := range controlapi.ListLaggingGroups(desired) {
		l.lagging = append(l.lagging, cohortGroup{core.DecodeCohortSet(group.GetCohorts()), newAdmission(group.GetEpoch(), group.GetVersion())})
	}
	l.wave, l.moving = getWaveID(desired), controlapi.GetMovingCohorts(desired)
	l.phase, l.releaseAttempt = desired.GetPhase(), desired.GetReleaseAttempt()
}

// applyGrant requires that grant was issued in the current wave.
func (l *Lease) applyGrant(sentAt, receivedAt clock.Reading, grant *controlv1.Grant) {
	l.granted.expiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
	l.granted.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetPreviousExpiry().AsDuration()})
	l.notBefore = min(l.notBefore, receivedAt.Boot.Add(grant.GetNotBefore().AsDuration()))
	if remaining := l.getPreviousRemaining(receivedAt); remaining > 0 || l.unsealedHold.Duration == 0 {
		l.unsealedHold = clock.Deadline{Start: receivedAt, Duration: remaining + unsealedHoldTimeout}
	}
	// A grant proves that the control group still commits, so it will end the pause.
	l.pauseTimeout, l.pause.Start = grant.GetPauseTimeout().AsDuration(), receivedAt
}

// applyExtension requires that a quorum voted for it in the current wave. It never extends the previous epoch.
func (l *Lease) applyExtension(now clock.Reading, expiry clock.Deadline, notBefore clock.Instant) {
	l.extended.expiry.Extend(now, expiry)
	l.notBefore = min(l.notBefore, notBefore)
}

// applyPreviousGrant requires that grant was issued in an earlier wave. It then
// precedes the commit of the current wave in the log, and expires before its fence.
func (l *Lease) applyPreviousGrant(sentAt, receivedAt clock.Reading, grant *controlv1.Grant) {
	l.granted.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
}

func (l *Lease) revoke() {
	l.granted, l.extended = deadlines{}, deadlines{}
}

func newAdmission(epoch uint64, version *controlv1.Version) Admission {
	return Admission{Epoch: core.Epoch(epoch), Version: core.VersionName(version.GetName()), Digest: controlapi.GetDigest(version)}
}
