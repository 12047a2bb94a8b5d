package worker

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine/health"
)

const (
	// Failures within crashPeriod of an instance's first belong to the same crash.
	crashPeriod = 30 * time.Second
	// maxCanceledCount bounds crashState.canceled.
	maxCanceledCount = 256
	// Of several suspects, those without tokens learn of a crash after minEndDelay plus their age / endDelayDivisor,
	// and at most maxEndDelay. Resumptions then reach other engines first, followed by the likeliest causes.
	minEndDelay, maxEndDelay = 100 * time.Millisecond, 300 * time.Millisecond
	endDelayDivisor          = 50
)

// silenceMonitor is an instance that can hang.
type silenceMonitor interface{ GetSilence() health.Silence }

// crashState tells which requests may have crashed or hung an instance. Only the worker
// can, because it alone sees the requests of all routers. streamTable.mutex guards it.
type crashState struct {
	// monitor is nil for an instance that cannot hang.
	monitor silenceMonitor
	// trials is the requests of suspected bodies, at least until the end of their risk periods.
	trials []*crashCandidate
	// canceled is the requests whose clients have left since about the engine's last output, oldest first.
	// A client's timeout does not end a hang that its request has caused.
	canceled []*crashCandidate
	// These describe the latest crash or stall.
	crashID      uint64
	crashedAt    time.Time
	suspectCount int
	stallState
}

// crashCandidate is what attribution needs of one request.
type crashCandidate struct {
	hash                     core.RequestHash
	requestID, region        string
	startedAt, canceledAt    time.Time
	isStreamed, isResumption bool
	// earlierCrashCount is 0 unless the request is on trial. earlierCrashAge is its body's age at the latest of those crashes.
	earlierCrashCount uint32
	earlierCrashAge   time.Duration
	tokenCount        atomic.Int64
	// awaitsHealthCheck means that the engine has not received the request, which is then no suspect.
	awaitsHealthCheck bool
	// These describe the instance's latest crash or stall.
	isSuspected, isAmbiguous bool
	crashAge                 time.Duration
}

// newCrashCandidate hashes the body, so the caller should hold no lock.
func newCrashCandidate(request *workerv1.Request) *crashCandidate {
	candidate := &crashCandidate{
		hash: core.HashRequest(int32(request.GetEndpoint()), request.GetBody()), requestID: request.GetRequestId(), region: request.GetRegion(),
		startedAt: time.Now(), isStreamed: request.GetIsStreamed(), isResumption: request.GetIsResumption(),
		earlierCrashCount: request.GetCrashCount(), earlierCrashAge: time.Duration(request.GetCrashAgeMilliseconds()) * time.Millisecond,
	}
	if request.GetNeedsIsolation() {
		candidate.earlierCrashCount = max(candidate.earlierCrashCount, 1)
	}
	return candidate
}

func (c *crashCandidate) hasTokens() bool { return c.tokenCount.Load() > 0 }

func (c *crashCandidate) isTrial() bool { return c.earlierCrashCount > 0 }

// isNew reports whether the engine failed directly after the arrival of this request, which is not on trial.
func (c *crashCandidate) isNew() bool {
	return !c.isTrial() && !c.hasTokens() && c.crashAge <= isolationPeriod
}

// recordRequestEnd notes that the engine has ended a request, or that its client has canceled it.
func (c *crashState) recordRequestEnd(released *crashCandidate, isCanceled bool) {
	switch {
	case isCanceled && c.monitor != nil:
		c.dropEarlyCancellations()
		released.canceledAt = time.Now()
		if len(c.canceled) < maxCanceledCount {
			c.canceled = append(c.canceled, released)
		}
	case released.isTrial():
		c.trials = slices.DeleteFunc(c.trials, func(trial *crashCandidate) bool { return trial == released })
	}
}

// dropEarlyCancellations forgets the canceled requests that the engine has outlived.
func (c *crashState) dropEarlyCancellations() {
	earliest := c.monitor.GetSilence().LastOutputAt.Add(-isolationPeriod)
	c.canceled = slices.DeleteFunc(c.canceled, func(candidate *crashCandidate) bool { return candidate.canceledAt.Before(earliest) })
}

// selectSuspects starts a new crash, which happened at failedAt. Its suspects are all candidates, unless
// a trial has failed its engine at once for the second time. A wrong choice of the cause thus leaves the real one a suspect.
func (c *crashState) selectSuspects(candidates []*crashCandidate, failedAt time.Time) (suspects []*crashCandidate) {
	for _, candidate := range candidates {
		candidate.crashAge = max(failedAt.Sub(candidate.startedAt), 0)
	}
	cause := c.findCause(candidates)
	for _, candidate := range candidates {
		candidate.isAmbiguous = cause == nil || candidate.hash != cause.hash
		candidate.isSuspected = !candidate.isAmbiguous || cause == nil || !cause.hasFailedAtOnceTwice()
		if candidate.isSuspected {
			suspects = append(suspects, candidate)
		}
	}
	c.crashID, c.crashedAt, c.suspectCount = rand.Uint64()|1, time.Now(), len(suspects)
	return suspects
}

// findCause returns a candidate whose body is a likelier cause of the failure than every other, or nil.
func (c *crashState) findCause(candidates []*crashCandidate) *crashCandidate {
	if only := findOnlyBody(candidates); only != nil {
		return only
	}
	switch trial := findOnlyBody(c.listTrialsAtRisk(candidates)); {
	case trial != nil && c.isTrialConclusive(trial, candidates):
		return trial
	case slices.ContainsFunc(candidates, (*crashCandidate).isTrial):
		return nil
	default:
		return findOnlyBody(filterCandidates(candidates, (*crashCandidate).isNew))
	}
}

// findOnlyBody returns the first of candidates if all have the same body, and otherwise nil.
func findOnlyBody(candidates []*crashCandidate) *crashCandidate {
	if len(candidates) == 0 || slices.ContainsFunc(candidates, func(other *crashCandidate) bool { return other.hash != candidates[0].hash }) {
		return nil
	}
	return candidates[0]
}

func filterCandidates(candidates []*crashCandidate, isIncluded func(*crashCandidate) bool) []*crashCandidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *crashCandidate) bool { return !isIncluded(candidate) })
}

func (t *streamTable) listCandidatesLocked(instance *loadedInstance) (candidates []*crashCandidate) {
	for _, open := range t.open {
		if open.instance == instance {
			candidates = append(candidates, open.candidate)
		}
	}
	return candidates
}

// attributeCrashLocked completes end, the End of crashed, and returns the delay before it may be sent.
// The restart of a stalled engine is the same crash as its stall.
func (t *streamTable) attributeCrashLocked(crashed *stream, end *workerv1.End) (delay time.Duration) {
	state, candidate := &crashed.instance.crashState, crashed.candidate
	if len(state.stallSuspects) == 0 && time.Since(state.crashedAt) > crashPeriod {
		failedAt := time.Now()
		if state.reviewTimer != nil { // The engine hung while its slots explained the stall.
			failedAt = state.monitor.GetSilence().LastOutputAt
		}
		isSent := func(listed *crashCandidate) bool { return !listed.awaitsHealthCheck }
		state.selectSuspects(filterCandidates(t.listCandidatesLocked(crashed.instance), isSent), failedAt)
	}
	if !candidate.isSuspected {
		return 0
	}
	end.SuspectedCrashId, end.IsCrashAmbiguous, end.CrashAgeMilliseconds = state.crashID, candidate.isAmbiguous, uint32(candidate.crashAge.Milliseconds())
	if state.suspectCount == 1 || candidate.hasTokens() || candidate.isResumption {
		return 0
	}
	return min(minEndDelay+candidate.crashAge/endDelayDivisor, maxEndDelay)
}
