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
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// swapEngine overwrites the weights of process, and validates it.
func (l *loader) swapEngine(ctx context.Context, process *engineProcess, weights *store.Version, prepared *preparation) lifecycle.Result {
	startTime := time.Now()
	fingerprint, err := l.replaceWeights(ctx, process, weights, prepared.locked)
	if err != nil {
		if ctx.Err() == nil {
			l.metrics.failedSwaps.Inc()
		}
		return lifecycle.Result{Fingerprint: fingerprint, Err: fmt.Errorf("swap: %w", err)}
	}
	duration := time.Since(startTime)
	l.history.updateRecord(prepared.Inspection, func(record *engineRecord) { record.swapDuration = duration })
	l.metrics.loads.WithLabelValues("swap").Inc()
	l.logger.Info("engine swapped", "digest", weights.Manifest().Digest(), "seconds", duration.Seconds())
	keepsDefaults := process.inspection.Profile.HasSameDefaults(prepared.Profile)
	process.inspection, process.fingerprint = prepared.Inspection, fingerprint
	result := l.validateSwap(ctx, process.instance, weights, keepsDefaults)
	result.Fingerprint, result.Duration = fingerprint, duration
	return result
}

// validateSwap returns only Err and Fault. A template that rejects every chat is the release's fault.
func (l *loader) validateSwap(ctx context.Context, instance engine.Instance, weights *store.Version, keepsDefaults bool) lifecycle.Result {
	if !keepsDefaults {
		if err := l.probeTemplate(ctx, instance, weights); errors.As(err, new(engine.WrongAnswerError)) {
			return lifecycle.Result{Err: err, Fault: lifecycle.FaultRelease}
		} else if err != nil {
			return lifecycle.Result{Err: err}
		}
	}
	_, result := l.checks.runChecks(ctx, instance, weights)
	return result
}

// replaceWeights returns a fingerprint with an error only if the reference table rejects it.
func (l *loader) replaceWeights(ctx context.Context, process *engineProcess, weights *store.Version, locked *lockedFiles) (*controlv1.Fingerprint, error) {
	detached := process.detachInstance()
	var swapped engine.Swappable
	err := l.readVerifiedFiles(ctx, weights, locked, func(ctx context.Context, files *store.Snapshot) (err error) {
		swapped, err = detached.Swap(ctx, weights, files)
		return err
	})
	if swapped == nil {
		detached.Close()
		return nil, err
	}
	if process.instance = swapped; err != nil {
		return nil, err
	}
	fingerprint, err := l.takeFingerprint(ctx, swapped)
	if err != nil {
		return nil, err
	}
	// The answers of an engine that is known to be wrong must not count against the release.
	digest := weights.Manifest().Digest()
	load := &controlv1.EngineLoad{Digest: digest[:], Scope: process.scope, Kind: controlv1.LoadKind_LOAD_KIND_SWAP, Fingerprint: fingerprint}
	if judgment, reason := controlapi.JudgeLoad(l.desired.getLatest(), l.name, load, nil, false); judgment == controlapi.JudgmentReject {
		return fingerprint, errors.New(reason)
	}
	// A swap keeps the tokenizer, so the probe needs no text.
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	if err := engine.ProbeOneStep(ctx, swapped); err != nil {
		return nil, err
	}
	return fingerprint, nil
}

// readVerifiedFiles calls read, and then hashes the files, unless they are locked and were hashed before.
func (l *loader) readVerifiedFiles(ctx context.Context, weights *store.Version, locked *lockedFiles, read func(context.Context, *store.Snapshot) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.SwapTimeout)
	defer cancel()
	var files *store.Snapshot
	wasLocked := locked.isIntact()
	if wasLocked {
		files = locked.snapshot
	} else if files, err = weights.PrepareLoad(ctx); err != nil {
		return err
	}
	err = read(ctx, files)
	if !wasLocked || !locked.isIntact() {
		err = errors.Join(err, files.Verify(ctx))
	}
	return errors.Join(err, files.CheckLoaded())
}
