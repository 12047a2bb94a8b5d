package worker

import (
	"bytes"
	"context"
	"errors"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

var errParameterOutlier = errors.New("the engine's parameters differ from those of other loads of the same files: check this machine's memory, and the environment that the engine inherits")

// startComparedEngine is startEngine, but fails if other loads of weights agree on other parameters. If the
// start differs from the swap that it is to confirm, either may be the faulty one, so a second start decides.
func (l *loader) startComparedEngine(ctx context.Context, weights *store.Version) (*loadedEngine, error) {
	digest := weights.Manifest().Digest()
	started, err := l.startEngine(ctx, weights)
	if err != nil {
		return nil, err
	}
	sampled := l.history.findConfirmationSample(digest).GetFingerprint()
	if sampled != nil && started.fingerprint != nil && !bytes.Equal(sampled.GetParameterDigest(), started.fingerprint.GetParameterDigest()) && ctx.Err() == nil {
		l.logger.Warn("the engine's parameters differ from those of its swap, so it starts again", "digest", digest)
		started.Close()
		if started, err = l.startEngine(ctx, weights); err != nil {
			return nil, err
		}
	}
	if !l.history.isOutlier(l.desired.getLatest(), started.engineState, digest) {
		l.history.forgetRejectedLoad(digest)
		started.earlierParameterDigest = l.history.getTiedLoad(digest)
		return started, nil
	}
	started.Close()
	l.history.recordRejectedLoad(digest, started.inspection, started.fingerprint.GetParameterDigest())
	return nil, errParameterOutlier
}

// isOutlier reports whether an engine with state must not serve the version with digest, because of its parameters.
func (h *loadHistory) isOutlier(desired *controlv1.DesiredState, state engineState, digest core.Digest) bool {
	return state.fingerprint != nil && controlapi.IsParameterOutlier(desired, h.getScope(state.inspection), digest[:], state.fingerprint.GetParameterDigest())
}

// beginTieBreak reports whether the engine with state must stop for a tie-break on the version with digest, and then records its parameters.
// That is true once for each version, so loads that are not reproducible cause no loop of restarts.
func (h *loadHistory) beginTieBreak(desired *controlv1.DesiredState, state engineState, digest core.Digest) bool {
	parameterDigest := state.fingerprint.GetParameterDigest()
	if parameterDigest == nil || h.getTiedLoad(digest) != nil || !controlapi.HasTieBreak(desired, h.getScope(state.inspection), digest[:], parameterDigest) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tiedLoads == nil {
		h.tiedLoads = map[core.Digest][]byte{}
	}
	h.tiedLoads[digest] = parameterDigest
	return true
}

func (h *loadHistory) getTiedLoad(digest core.Digest) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.tiedLoads[digest]
}

func (h *loadHistory) recordRejectedLoad(digest core.Digest, inspection engine.Inspection, parameterDigest []byte) {
	rejected := &controlv1.EngineReport{Scope: h.getScope(inspection), Fingerprint: &controlv1.Fingerprint{ParameterDigest: parameterDigest}}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.rejectedLoads == nil {
		h.rejectedLoads = map[core.Digest]*controlv1.EngineReport{}
	}
	h.rejectedLoads[digest] = rejected
}

func (h *loadHistory) forgetRejectedLoad(digest core.Digest) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.rejectedLoads, digest)
}

func (h *loadHistory) getRejectedLoad(digest core.Digest) *controlv1.EngineReport {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.rejectedLoads[digest]
}
