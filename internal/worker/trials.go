package worker

import (
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// A trial is the attempt of a body that routers suspect. Its risk period is the time in which it would
// repeat its earlier crash. A crash counts against a trial alone if it lies in no other's risk period.
const (
	// After one crash at age A, the risk period is from A/4 - isolationPeriod/4 to 2A + isolationPeriod.
	// After more, and for a resumption, it is the whole attempt.
	isolationPeriod = time.Second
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

// hasRepeatedCrashAge reports whether the engine failed at about the same age of the request as the earlier one.
func (c *crashCandidate) hasRepeatedCrashAge() bool {
	return !c.isResumption && (c.crashAge-c.earlierCrashAge).Abs() <= isolationPeriod/2+c.earlierCrashAge/5
}

// takesPrecedence reports whether the trial's body was in so many crashes that no other body counts beside it.
func (c *crashCandidate) takesPrecedence() bool {
	return c.earlierCrashCount >= core.ExclusiveTrialCrashCount
}

// addTrial ignores a request that is not on trial.
func (c *crashState) addTrial(started *crashCandidate) {
	if started.isTrial() {
		c.trials = append(slices.DeleteFunc(c.trials, c.hasRiskEnded), started)
	}
}

// hasRiskEnded requires of an engine that can hang that it has had some output after the risk period.
func (c *crashState) hasRiskEnded(trial *crashCandidate) bool {
	hasCrashedAtStart := trial.isResumption || trial.earlierCrashCount == 1 && trial.earlierCrashAge <= isolationPeriod
	if hasCrashedAtStart && trial.tokenCount.Load() >= core.ClearingTokenCount {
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

// canIsolate reports whether the risk period of added would overlap no other.
func (c *crashState) canIsolate(added *crashCandidate) bool {
	_, endsAt := added.getRiskPeriod()
	return !slices.ContainsFunc(c.trials, func(trial *crashCandidate) bool {
		otherStartsAt, _ := trial.getRiskPeriod()
		return !c.hasRiskEnded(trial) && otherStartsAt.Before(endsAt) && (trial.takesPrecedence() || !added.takesPrecedence())
	})
}

// listTrialsAtRisk returns the candidates whose risk period includes the present.
func (c *crashState) listTrialsAtRisk(candidates []*crashCandidate) []*crashCandidate {
	trials := filterCandidates(candidates, func(candidate *crashCandidate) bool {
		startsAt, _ := candidate.getRiskPeriod()
		return candidate.isTrial() && !time.Now().Before(startsAt) && !c.hasRiskEnded(candidate)
	})
	if preceding := filterCandidates(trials, (*crashCandidate).takesPrecedence); len(preceding) > 0 {
		return preceding
	}
	return trials
}
