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
	// isolationPeriod is how long a request that needs isolation keeps the next one waiting, unless it
	// has output earlier. An engine that can hang must also have had some output after that period.
	isolationPeriod = time.Second
	// Failures within crashPeriod of an instance's first belong to the same crash.
	crashPeriod = 30 * time.Second
	// maxCanceledCount bounds crashState.canceled.
	maxCanceledCount = 256
)

// silenceMonitor is an instance that can hang.
type silenceMonitor interface{ GetSilence() health.Silence }

// crashState tells which requests may have crashed or hung an instance. Only the worker
// can, because it alone sees the requests of all routers. streamTable.mutex guards it.
type crashState struct {
	// monitor is nil for an instance that cannot hang.
	monitor silenceMonitor
	// isolated is the latest request that needed isolation, until the engine ends it.
	isolated *crashCandidate
	// canceled is the requests whose clients have left since about the engine's last output, oldest first.
	// A client's timeout does not end a hang that its request has caused.
	canceled  []*crashCandidate
	crashID   uint64
	crashedAt time.Time
	// stallSuspects is not empty while crashID identifies a stall that has not ended.
	stallSuspects []*crashCandidate
}

// crashCandidate is what attribution needs of one request.
type crashCandidate struct {
	hash                  core.RequestHash
	requestID             string
	startedAt, canceledAt time.Time
	isTrial               bool
	hasTokens             atomic.Bool
	isSuspected           bool
}

// newCrashCandidate hashes the body, so the caller should hold no lock.
func newCrashCandidate(request *workerv1.Request) *crashCandidate {
	return &crashCandidate{
		hash: core.HashRequest(int32(request.GetEndpoint()), request.GetBody()), requestID: request.GetRequestId(),
		startedAt: time.Now(), isTrial: request.GetNeedsIsolation(),
	}
}

func (c *crashState) isIsolating() bool {
	if c.isolated == nil || c.isolated.hasTokens.Load() {
		return false
	}
	endsAt := c.isolated.startedAt.Add(isolationPeriod)
	if isInPeriod := time.Now().Before(endsAt); isInPeriod || c.monitor == nil {
		return isInPeriod
	}
	// An engine without requests or a probe is silent for a good reason.
	silence := c.monitor.GetSilence()
	return silence.LastOutputAt.Before(endsAt) && (c.isolated.canceledAt.IsZero() || !silence.ProbeStartedAt.IsZero())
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
	case c.isolated == released:
		c.isolated = nil
	}
}

// dropEarlyCancellations forgets the canceled requests that the engine has outlived.
func (c *crashState) dropEarlyCancellations() {
	earliest := c.monitor.GetSilence().LastOutputAt.Add(-isolationPeriod)
	c.canceled = slices.DeleteFunc(c.canceled, func(candidate *crashCandidate) bool { return candidate.canceledAt.Before(earliest) })
}

// selectSuspects starts a new crash. Its suspects are the request in isolation if there is one, and otherwise all candidates.
func (c *crashState) selectSuspects(candidates []*crashCandidate) (suspects []*crashCandidate) {
	c.crashID, c.crashedAt = rand.Uint64()|1, time.Now()
	isIsolating := c.isIsolating()
	for _, candidate := range candidates {
		candidate.isSuspected = !isIsolating || candidate == c.isolated
		if candidate.isSuspected {
			suspects = append(suspects, candidate)
		}
	}
	return suspects
}

func (t *streamTable) listCandidatesLocked(instance *loadedInstance) (candidates []*crashCandidate) {
	for _, open := range t.open {
		if open.instance == instance {
			candidates = append(candidates, open.candidate)
		}
	}
	return candidates
}

// attributeCrashLocked sets the suspected_crash_id of end, the End of crashed. The restart of a
// stalled engine is the same crash as its stall.
func (t *streamTable) attributeCrashLocked(crashed *stream, end *workerv1.End) {
	state := &crashed.instance.crashState
	if len(state.stallSuspects) == 0 && time.Since(state.crashedAt) > crashPeriod {
		state.selectSuspects(t.listCandidatesLocked(crashed.instance))
	}
	if crashed.candidate.isSuspected {
		end.SuspectedCrashId = state.crashID
	}
}

// attributeStall returns what routers must learn when the engine of digest stalls or recovers. The
// candidates are the requests that the engine had received before the probe that it does not answer.
func (t *streamTable) attributeStall(digest core.Digest, isStalled bool) *workerv1.SuspectUpdates {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	instance := t.instances[digest]
	if instance == nil || instance.monitor == nil {
		return nil
	}
	if !isStalled {
		updates := instance.encodeStall(workerv1.SuspectUpdate_KIND_RECOVERED, digest)
		instance.stallSuspects, instance.crashedAt = nil, time.Time{}
		return updates
	}
	instance.dropEarlyCancellations()
	probeStartedAt := instance.monitor.GetSilence().ProbeStartedAt
	candidates := slices.Concat(t.listCandidatesLocked(instance), instance.canceled)
	candidates = slices.DeleteFunc(candidates, func(candidate *crashCandidate) bool { return candidate.startedAt.After(probeStartedAt) })
	if len(candidates) > 0 {
		instance.stallSuspects = instance.selectSuspects(candidates)
	}
	return instance.encodeStall(workerv1.SuspectUpdate_KIND_STALLED, digest)
}

func (c *crashState) encodeStall(kind workerv1.SuspectUpdate_Kind, digest core.Digest) *workerv1.SuspectUpdates {
	updates := &workerv1.SuspectUpdates{}
	for _, suspect := range c.stallSuspects {
		updates.Updates = append(updates.Updates, &workerv1.SuspectUpdate{
			Kind: kind, Fingerprint: suspect.hash.GetFingerprint(digest), CrashId: c.crashID, RequestId: suspect.requestID,
			WasStreaming: suspect.hasTokens.Load() && !suspect.isTrial,
		})
	}
	return updates
}
