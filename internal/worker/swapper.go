package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

var (
	errSwapContradicted = errors.New("the swapped engine is not known to equal a fresh start")
	errSwapsForbidden   = errors.New("the latest verdict on the profile forbids swaps")
)

// swapEngine takes ownership of process, and swaps it to weights. Only the worker's
// shutdown interrupts the swap, because that would cost a start. After an error the
// engine is closed, unless both results are set: it is then intact, but must not serve weights.
func (l *loader) swapEngine(ctx context.Context, weights *store.Version, prepared *preparation, process engine.Process) (*loadedEngine, error) {
	startTime, digest := time.Now(), weights.Manifest().Digest()
	swapped, parameterDigest, err := l.swapVerifiedFiles(weights, prepared.locked, process)
	if verdict := l.history.findVerdict(l.desired.getLatest(), prepared.Inspection); err == nil && controlapi.ContradictsSwap(verdict, digest[:], parameterDigest) {
		if err = errSwapContradicted; controlapi.PermitsSwaps(verdict) {
			// A swap to this version has equaled a start, so the fault may be that of the machine that confirmed it.
			l.history.recordRejectedLoad(digest, prepared.Inspection, parameterDigest)
		}
	}
	if err != nil {
		process.Close()
		return nil, fmt.Errorf("swap: %w", err)
	}
	loaded := &loadedEngine{Instance: swapped, engineState: engineState{
		inspection: prepared.Inspection, isSwapped: true, fingerprint: &controlv1.Fingerprint{ParameterDigest: parameterDigest},
	}}
	if l.history.isOutlier(l.desired.getLatest(), loaded.engineState, digest) {
		loaded.Close()
		return nil, fmt.Errorf("swap: %w", errParameterOutlier)
	}
	if err := l.validateInstance(ctx, loaded, weights); err != nil {
		// A release that fails its own checks casts no doubt on the engine, which can swap back.
		if _, isWrongAnswer := errors.AsType[engine.WrongAnswerError](err); ctx.Err() != nil || isWrongAnswer && l.needsChecks(digest) {
			return loaded, err
		}
		loaded.Close()
		return nil, err
	}
	duration := time.Since(startTime)
	l.history.updateRecord(prepared.Inspection, func(record *engineRecord) { record.swapDuration = duration - loaded.checkDuration })
	l.metrics.loads.WithLabelValues("swap").Inc()
	l.logger.Info("engine swapped", "digest", digest, "seconds", duration.Seconds())
	return loaded, nil
}

// swapVerifiedFiles hashes the files after the swap, unless they are locked and were hashed before.
func (l *loader) swapVerifiedFiles(weights *store.Version, locked *lockedFiles, process engine.Process) (_ engine.Swappable, parameterDigest []byte, err error) {
	ctx, cancel := context.WithTimeout(l.lifetime, l.config.Engine.SwapTimeout)
	defer cancel()
	var files *store.Snapshot
	wasLocked := locked.isIntact()
	if wasLocked {
		files = locked.snapshot
	} else if files, err = weights.PrepareLoad(ctx); err != nil {
		return nil, nil, err
	}
	swapped, parameterDigest, err := process.Swap(ctx, weights, files)
	if !wasLocked || !locked.isIntact() {
		err = errors.Join(err, files.Verify(ctx))
	}
	return swapped, parameterDigest, errors.Join(err, files.CheckLoaded())
}
