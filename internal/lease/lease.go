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
)

// The reasons for which Lease.Admit does not admit a request.
var (
	ErrNoLease = errors.New("the router holds no lease")
	ErrNoEpoch = errors.New("no version is committed")
	// ErrPaused is temporary. The caller queues the request until the Lease changes.
	ErrPaused = errors.New("admission is paused for a cutover")
	// ErrPauseTimeout replaces ErrPaused if no leader ends an early activation in time.
	ErrPauseTimeout = errors.New("the router released its epoch for a cutover, and has no reply from the control group")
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
	current Admission
	// lagging is replaced, never modified. Every other cohort is admitted at current.
	lagging []cohortGroup
	wave    waveID
	// moving is the cohorts of wave until it is active, and then empty.
	moving core.CohortSet
	phase  controlv1.CutoverPhase
	// expiry is never later than the fence of any later wave.
	expiry clock.Deadline
	// previousExpiry is never later than the fence of wave.
	previousExpiry clock.Deadline
	// notBefore is never earlier than the fence of wave.
	notBefore clock.Instant

	releaseAttempt uint32
	// pause starts at the first acknowledgement of releaseAttempt, and has no duration until then. Each grant restarts it.
	pause        clock.Deadline
	pauseTimeout time.Duration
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

// Admit returns the epoch for a request of cohort that has been read completely.
func (l *Lease) Admit(now clock.Reading, cohort core.Cohort) (Admission, error) {
	switch {
	case l.expiry.HasPassed(now):
		return Admission{}, ErrNoLease
	case l.current.Epoch == 0:
		return Admission{}, ErrNoEpoch
	case !l.moving.Contains(cohort):
		return l.getActiveEpoch(cohort), nil
	case l.previousExpiry.HasPassed(now):
		admission := l.current
		admission.IsHeld = l.GetHoldDuration(now, cohort, admission.Epoch) > 0
		return admission, nil
	case !l.isReleasing():
		return l.getActiveEpoch(cohort), nil
	case l.pause.Duration > 0 && l.pause.HasPassed(now):
		return Admission{}, ErrPauseTimeout
	default:
		return Admission{}, ErrPaused
	}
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

// GetPauseDuration returns the longest time for which Admit can keep returning ErrPaused.
func (l *Lease) GetPauseDuration(now clock.Reading) time.Duration {
	return l.previousExpiry.GetRemaining(now)
}

// GetRemaining returns the time until the lease expires.
func (l *Lease) GetRemaining(now clock.Reading) time.Duration {
	return l.expiry.GetRemaining(now)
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
		// Every grant so far precedes the new commit, so it expires before the new fence.
		l.previousExpiry = l.expiry
		l.notBefore = unknownNotBefore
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
	l.expiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
	l.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetPreviousExpiry().AsDuration()})
	l.notBefore = min(l.notBefore, receivedAt.Boot.Add(grant.GetNotBefore().AsDuration()))
	// A grant proves that the control group still commits, so it will end the pause.
	l.pauseTimeout, l.pause.Start = grant.GetPauseTimeout().AsDuration(), receivedAt
}

// applyPreviousGrant requires that grant was issued in an earlier wave. It then
// precedes the commit of the current wave in the log, and expires before its fence.
func (l *Lease) applyPreviousGrant(sentAt, receivedAt clock.Reading, grant *controlv1.Grant) {
	l.previousExpiry.Extend(receivedAt, clock.Deadline{Start: sentAt, Duration: grant.GetExpiry().AsDuration()})
}

func (l *Lease) revoke() {
	l.expiry, l.previousExpiry = clock.Deadline{}, clock.Deadline{}
}

func newAdmission(epoch uint64, version *controlv1.Version) Admission {
	return Admission{Epoch: core.Epoch(epoch), Version: core.VersionName(version.GetName()), Digest: controlapi.GetDigest(version)}
}
