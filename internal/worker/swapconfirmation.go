package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	// selectionTimeout bounds the wait for the leader to select the worker that confirms a version. A leader of cluster version 4 selects none.
	selectionTimeout = 5 * time.Second
	// confirmationIDFlag separates the IDs of confirmations from log indexes.
	confirmationIDFlag = 1 << 63
)

var errConfirmationRestart = errors.New("the worker confirms that the swap equals a fresh start")

// waitForConfirmation returns once the target with digest needs no confirmation, this worker should
// confirm it, or ctx ends. A worker that holds one version never waits: its assignment is the leader's selection.
func (l *loader) waitForConfirmation(ctx context.Context, inspection engine.Inspection, digest core.Digest) {
	ctx, cancel := context.WithTimeout(ctx, 2*l.history.getStartDuration()+verdictTimeout)
	defer cancel()
	for selectedAt := time.Now(); time.Since(selectedAt) < selectionTimeout; {
		desired := l.desired.getLatest()
		isReplacingCurrent := !l.config.canHold(2, desired.GetCurrent().GetSizeBytes()+desired.GetTarget().GetSizeBytes())
		if isReplacingCurrent || digest != controlapi.GetDigest(desired.GetTarget()) || !l.history.needsConfirmation(desired, inspection, digest) {
			return
		}
		if check := desired.GetSwapCheck(); check.GetIsConfirmation() && bytes.Equal(check.GetDigest(), digest[:]) && proto.Equal(check.GetScope(), l.history.getScope(inspection)) {
			if check.GetWorker() == string(l.name) {
				return
			}
			selectedAt = time.Now()
		}
		if err := backoff.Sleep(ctx, verdictPollInterval); err != nil {
			return
		}
	}
}

// sampleUnconfirmedSwap swaps process to weights, reports its fingerprint, which the worker's next start must
// equal, and stops it. It always returns an error. Its results are otherwise those of swapEngine.
func (l *loader) sampleUnconfirmedSwap(ctx context.Context, weights *store.Version, prepared *preparation, process engine.Process) (*loadedEngine, error) {
	digest := weights.Manifest().Digest()
	l.logger.Info("swap confirmation started", "digest", digest)
	loaded, err := l.swapEngine(ctx, weights, prepared, process)
	sample := &controlv1.SwapSample{
		Check: &controlv1.SwapCheck{Id: rand.Uint64() | confirmationIDFlag, Worker: string(l.name), Digest: digest[:], IsAudit: true, IsConfirmation: true},
		Scope: l.history.getScope(prepared.Inspection),
	}
	switch {
	case err == nil:
		if sample.Fingerprint, err = l.takeFingerprint(l.lifetime, loaded); err == nil && ctx.Err() != nil {
			return loaded, ctx.Err()
		}
		loaded.Close()
	case loaded != nil:
		return loaded, err
	}
	if err == nil {
		sample.Fingerprint.DerivedDigest = nil
	} else {
		sample.Error, sample.IsFirstError = encodeError(err), l.history.findConfirmationSample(digest).GetError() == ""
	}
	if ctx.Err() == nil {
		l.history.setSample(sample)
	}
	return nil, cmp.Or(err, errConfirmationRestart)
}

// isUnconfirmedStart reports whether loaded has started on the version with digest, which is neither confirmed nor committed. It must
// not swap: what it derived from that version could stay stale in a confirmed one, and would pass a later confirmation of its own.
func (l *loader) isUnconfirmedStart(loaded *loadedEngine, digest core.Digest) bool {
	desired := l.desired.getLatest()
	return !loaded.isSwapped && l.history.needsConfirmation(desired, loaded.inspection, digest) &&
		digest != controlapi.GetDigest(desired.GetCurrent()) && digest != controlapi.GetDigest(desired.GetPrevious())
}

// endIncomparableConfirmation turns the sample of the version with digest into an error if the leader
// cannot compare it with started. The rollout would otherwise wait for its verdict without end.
func (l *loader) endIncomparableConfirmation(started *loadedEngine, digest core.Digest) {
	sample := l.history.findConfirmationSample(digest)
	if sample == nil || sample.GetError() != "" {
		return
	}
	failed := &controlv1.SwapSample{Check: sample.GetCheck(), Scope: sample.GetScope()}
	switch {
	case len(started.fingerprint.GetLogprobs()) == 0:
		failed.Error = "the restarted engine has no fingerprint"
	case !proto.Equal(l.history.getScope(started.inspection), sample.GetScope()):
		failed.Error = "the restarted engine has another build or device"
	default:
		return
	}
	l.history.setSample(failed)
}
