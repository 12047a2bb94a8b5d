package worker

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// loadHistory is what the worker has learned from its engines. It decides between a
// swap and a start, and predicts their durations.
type loadHistory struct {
	// servesUnconfirmedSwaps is that of EngineConfig.
	servesUnconfirmedSwaps bool
	mismatches             *swapMismatches

	mutex         sync.Mutex
	startDuration time.Duration
	// engines is keyed by the profile's digest.
	engines map[core.Digest]engineRecord
	// sample is the result of the check with completedCheckID. It is nil if that had none, or has its verdict.
	sample           *controlv1.SwapSample
	completedCheckID uint64
	// rejectedLoads has the rejected_load of controlv1.WorkerVersion, by the version's digest.
	rejectedLoads map[core.Digest]*controlv1.EngineReport
	// tiedLoads has the parameter digest of each engine that has stopped for a tie-break, by the version's digest.
	tiedLoads map[core.Digest][]byte
}

type engineRecord struct {
	platform string
	// noSwapReason is what only a running engine could tell.
	noSwapReason string
	// crashReason is the error of a call for swaps that has broken an engine, or "". No engine gets such a call again.
	crashReason  string
	swapDuration time.Duration
}

func (h *loadHistory) getRecord(inspection engine.Inspection) engineRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.engines[inspection.Profile.Digest()]
}

func (h *loadHistory) updateRecord(inspection engine.Inspection, change func(*engineRecord)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.engines == nil {
		h.engines = map[core.Digest]engineRecord{}
	}
	record := h.engines[inspection.Profile.Digest()]
	change(&record)
	h.engines[inspection.Profile.Digest()] = record
}

func (h *loadHistory) recordStart(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startDuration = duration
}

func (h *loadHistory) getStartDuration() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.startDuration
}

// getNoSwapReason returns why no verdict lets an engine of inspection swap, or "".
func (h *loadHistory) getNoSwapReason(inspection engine.Inspection) string {
	record := h.getRecord(inspection)
	return cmp.Or(inspection.NoSwapReason, record.crashReason, record.noSwapReason)
}

func (h *loadHistory) getScope(inspection engine.Inspection) *controlv1.SwapScope {
	digest := inspection.Profile.Digest()
	return &controlv1.SwapScope{Profile: digest[:], Platform: h.getRecord(inspection).platform}
}

func (h *loadHistory) findVerdict(desired *controlv1.DesiredState, inspection engine.Inspection) *controlv1.SwapVerdict {
	return cmp.Or(h.findLostMismatch(desired, inspection), controlapi.FindSwapVerdict(desired, h.getScope(inspection)))
}

// findLostMismatch returns the stored mismatch of inspection's scope if desired lacks it, or nil.
func (h *loadHistory) findLostMismatch(desired *controlv1.DesiredState, inspection engine.Inspection) *controlv1.SwapVerdict {
	scope := h.getScope(inspection)
	if controlapi.FindSwapVerdict(desired, scope).GetResult() == controlv1.SwapVerdict_RESULT_MISMATCHED {
		return nil
	}
	return h.mismatches.findVerdict(scope)
}

// forecastLoad returns how an engine that holds source changes to target.
func (h *loadHistory) forecastLoad(desired *controlv1.DesiredState, source, target engine.Inspection) *controlv1.LoadForecast {
	verdict := h.findVerdict(desired, target)
	switch reason := cmp.Or(h.getNoSwapReason(target), source.Profile.DescribeDifference(target.Profile)); {
	case reason != "":
		return h.forecastStart(reason)
	case verdict == nil:
		return h.forecastStart("no check has compared a swap of this profile with a fresh start yet")
	case !controlapi.PermitsSwaps(verdict):
		return h.forecastStart(verdict.GetReason())
	default:
		return &controlv1.LoadForecast{Swaps: true, Duration: encodeDuration(cmp.Or(h.getRecord(target).swapDuration, verdict.GetSwapDuration().AsDuration()))}
	}
}

// needsConfirmation reports whether an engine of inspection may swap to the version with digest, but must not serve it yet.
func (h *loadHistory) needsConfirmation(desired *controlv1.DesiredState, inspection engine.Inspection, digest core.Digest) bool {
	return !h.servesUnconfirmedSwaps && controlapi.NeedsSwapConfirmation(h.findVerdict(desired, inspection), digest[:])
}

func (h *loadHistory) forecastStart(reason string) *controlv1.LoadForecast {
	return &controlv1.LoadForecast{RestartReason: reason, Duration: encodeDuration(h.getStartDuration())}
}

// encodeDuration returns nil for 0, which is unknown.
func encodeDuration(duration time.Duration) *durationpb.Duration {
	if duration == 0 {
		return nil
	}
	return durationpb.New(duration.Round(time.Millisecond))
}

// completeCheck ends the worker's part of check. sample may be nil.
func (h *loadHistory) completeCheck(check *controlv1.SwapCheck, sample *controlv1.SwapSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.completedCheckID, h.sample = check.GetId(), sample
}

func (h *loadHistory) setSample(sample *controlv1.SwapSample) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sample = sample
}

// findPendingCheck returns the first check or audit that the worker with name must still do, or nil.
func (h *loadHistory) findPendingCheck(desired *controlv1.DesiredState, name core.NodeName) *controlv1.SwapCheck {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if check := desired.GetSwapCheck(); check.GetWorker() == string(name) && check.GetId() != h.completedCheckID && !check.GetIsConfirmation() {
		return check
	}
	return nil
}

// getSample returns the sample that awaits a verdict, or nil.
func (h *loadHistory) getSample() *controlv1.SwapSample {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.sample
}

// findConfirmationSample returns the sample that awaits a verdict if it confirms the version with digest, or nil.
func (h *loadHistory) findConfirmationSample(digest core.Digest) *controlv1.SwapSample {
	if sample := h.getSample(); sample.GetCheck().GetIsConfirmation() && bytes.Equal(sample.GetCheck().GetDigest(), digest[:]) {
		return sample
	}
	return nil
}

// dropOutdatedSample forgets a sample that has its verdict, or whose version no engine will start.
func (h *loadHistory) dropOutdatedSample(desired *controlv1.DesiredState) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sample != nil && (controlapi.HasSwapVerdict(desired, h.sample) || findVersionSize(desired, core.Digest(h.sample.GetCheck().GetDigest())) == 0) {
		h.sample = nil
	}
}
