package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// A trial is the attempt of a body that routers suspect. Its risk period is the time in which it would
// repeat its earlier crash. A crash has a trial as its cause only if it lies in no other's risk period, and isTrialConclusive.
const (
	// After one crash at age A, the risk period is from A/4 - isolationPeriod/4 to 2A + isolationPeriod.
	// After more, and for a resumption, it is the whole attempt.
	isolationPeriod = time.Second
	// A failure repeats one at age A if their ages differ by at most A/10 plus a tolerance. The time of a stall is less exact.
	crashAgeTolerance, stallAgeTolerance = 250 * time.Millisecond, 600 * time.Millisecond
	// An ordinary request is as likely a cause as a trial if it is at most twice as old, plus arrivalTolerance.
	arrivalTolerance = 100 * time.Millisecond
	// unlimitedRiskDuration exceeds the duration of any attempt.
	unlimitedRiskDuration = 365 * 24 * time.Hour
)

func (c *crashCandidate) getRiskPeriod() (startsAt, endsAt time.Time) {
	startsAt, endsAt = c.startedAt, c.startedAt.Add(unlimitedRiskDuration)
	if c.earlierCrashCount == 1 && !c.isResumption {
		startsAt, endsAt = c.startedAt.Add((c.earlierCrashAge-isolationPeriod)/4), c.startedAt.Add(2*c.earlierCrashAge+isolationPeriod)
	}
	if canceledEnd := c.canceledAt.Add(isolationPeriod); !c.canceledAt.IsZero() && canceledEnd.Before(endsAt) {
		endsAt = canceledEnd
	}
	return startsAt, endsAt
}

// hasPassedItsCrash reports whether the trial has had enough tokens after the position of its earlier crash.
func (c *crashCandidate) hasPassedItsCrash() bool {
	hasCrashedAtStart := c.isResumption || c.earlierCrashCount == 1 && c.earlierCrashAge <= isolationPeriod
	return hasCrashedAtStart && c.tokenCount.Load() >= core.ClearingTokenCount
}

// isOpenTrial is also true outside the risk period, because a body may crash engines at varying times.
func (c *crashCandidate) isOpenTrial() bool { return c.isTrial() && !c.hasPassedItsCrash() }

func (c *crashCandidate) hasFailedAtOnceTwice() bool {
	return c.isTrial() && !c.isResumption && max(c.crashAge, c.earlierCrashAge) <= isolationPeriod
}

// isExclusive reports whether the trial's body was in so many crashes that it shares its engine with no other trial.
func (c *crashCandidate) isExclusive() bool {
	return c.earlierCrashCount >= core.ExclusiveTrialCrashCount
}

// isTrialConclusive reports whether the failure counts against trial, which alone among candidates is in its risk period.
// A second one must repeat the age of the first, and have no other likely cause. A third must only repeat the age.
func (c *crashState) isTrialConclusive(trial *crashCandidate, candidates []*crashCandidate) bool {
	isStall, tolerance := c.reviewTimer != nil, crashAgeTolerance
	if isStall {
		tolerance = stallAgeTolerance
	}
	hasRepeatedAge := !trial.isResumption && (trial.crashAge-trial.earlierCrashAge).Abs() <= tolerance+trial.earlierCrashAge/10
	hasOtherCause := slices.ContainsFunc(candidates, func(other *crashCandidate) bool {
		switch startsAt, _ := other.getRiskPeriod(); {
		case other.hash == trial.hash:
			return false
		case other.isOpenTrial():
			return !trial.hasFailedAtOnceTwice() || !time.Now().Before(startsAt)
		default: // Requests keep arriving at an engine that hangs.
			return !isStall && !other.hasTokens() && other.crashAge <= 2*trial.crashAge+arrivalTolerance
		}
	})
	return trial.isExclusive() || hasRepeatedAge && trial.earlierCrashCount > 1 || (hasRepeatedAge || trial.isResumption) && !hasOtherCause
}

// addTrial ignores a request that is not on trial.
func (c *crashState) addTrial(started *crashCandidate) {
	if started.isTrial() {
		c.trials = append(slices.DeleteFunc(c.trials, c.hasRiskEnded), started)
	}
}

// healthChecker is an instance whose engine can die before the worker learns of it.
type healthChecker interface {
	CheckHealth(ctx context.Context) error
}

// startTrialIfHealthy refuses trial if its engine has already failed. A body is otherwise blamed for a second
// crash whenever engines die together. A check that times out proves nothing, because the engine may be busy.
func (t *streamTable) startTrialIfHealthy(ctx context.Context, checker healthChecker, trial *stream, request *workerv1.Request) {
	err := checker.CheckHealth(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch instance, candidate := trial.instance, trial.candidate; {
	case t.open[trial.streamKey] != trial:
	case err != nil && !errors.Is(err, context.DeadlineExceeded):
		t.releaseLocked(trial, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the engine failed a health check: "+err.Error()))
		trial.Flush()
	default:
		candidate.awaitsHealthCheck, candidate.startedAt = false, time.Now()
		if !slices.Contains(instance.trials, candidate) { // The check has outlasted the risk period.
			instance.addTrial(candidate)
		}
		instance.StartStream(ctx, request, trial)
	}
}

// hasRiskEnded requires of an engine that can hang that it has had some output after the risk period.
func (c *crashState) hasRiskEnded(trial *crashCandidate) bool {
	if trial.hasPassedItsCrash() {
		return true
	}
	_, endsAt := trial.getRiskPeriod()
	if hasEnded := !time.Now().Before(endsAt); !hasEnded || c.monitor == nil {
		return hasEnded
	}
	// An engine without requests or a probe is silent for a good reason.
	silence := c.monitor.GetSilence()
	return !silence.LastOutputAt.Before(endsAt) || !trial.canceledAt.IsZero() && silence.ProbeStartedAt.IsZero()
}

// canStartTrialLocked reports whether added would share instance with no exclusive trial, and,
// if it needsIsolation, whether its risk period would overlap no other.
func (t *streamTable) canStartTrialLocked(instance *loadedInstance, added *crashCandidate, needsIsolation bool) bool {
	if added.isExclusive() && slices.ContainsFunc(t.listCandidatesLocked(instance), (*crashCandidate).isOpenTrial) {
		return false
	}
	_, endsAt := added.getRiskPeriod()
	return !slices.ContainsFunc(instance.trials, func(trial *crashCandidate) bool {
		otherStartsAt, _ := trial.getRiskPeriod()
		return !instance.hasRiskEnded(trial) && (trial.isExclusive() || needsIsolation && otherStartsAt.Before(endsAt))
	})
}

// listTrialsAtRisk returns the candidates whose risk period includes the present.
func (c *crashState) listTrialsAtRisk(candidates []*crashCandidate) []*crashCandidate {
	return filterCandidates(candidates, func(candidate *crashCandidate) bool {
		startsAt, _ := candidate.getRiskPeriod()
		return candidate.isTrial() && !time.Now().Before(startsAt) && !c.hasRiskEnded(candidate)
	})
}
