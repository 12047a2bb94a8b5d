package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	verdictPollInterval = 20 * time.Millisecond
	// A worker waits for a verdict as long as its check took, plus verdictTimeout.
	verdictTimeout = time.Minute
)

// checkSwap starts an engine with random weights, swaps it to weights, and reports its
// fingerprint. Whatever a swap leaves stale then differs from a fresh start, whichever
// tensors a later release changes. It returns nil unless the verdict lets the engine serve.
func (l *loader) checkSwap(ctx context.Context, weights *store.Version, prepared *preparation, check *controlv1.SwapCheck) *loadedEngine {
	startTime := time.Now()
	l.logger.Info("swap check started", "digest", weights.Manifest().Digest())
	sample := &controlv1.SwapSample{Check: check}
	loaded, err := l.swapFromRandomWeights(ctx, weights, prepared)
	if err == nil {
		sample.Fingerprint, err = l.takeFingerprint(ctx, loaded)
	}
	if ctx.Err() == nil {
		sample.Scope, sample.SwapDuration = l.history.getScope(prepared.Inspection), encodeDuration(l.history.getRecord(prepared.Inspection).swapDuration)
		if err != nil {
			sample.Error = encodeError(err)
		}
		l.history.completeCheck(check, sample)
		l.changed.Notify()
	}
	if err == nil {
		err = l.waitForVerdict(ctx, sample, time.Since(startTime)+verdictTimeout)
	}
	if err == nil {
		return loaded
	}
	l.logger.Warn("the swap check has not passed, so the engine restarts", "digest", weights.Manifest().Digest(), "error", err)
	if loaded != nil {
		loaded.Close()
	}
	return nil
}

// swapFromRandomWeights may return an engine with an error.
func (l *loader) swapFromRandomWeights(ctx context.Context, weights *store.Version, prepared *preparation) (*loadedEngine, error) {
	startTime := time.Now()
	random, err := l.engine.LoadRandom(ctx, weights)
	if err != nil {
		return nil, fmt.Errorf("start with random weights: %w", err)
	}
	l.recordStart(time.Since(startTime))
	started := &loadedEngine{Instance: random, engineState: engineState{inspection: prepared.Inspection}}
	if err := l.recordPlatform(ctx, started); err != nil {
		return started, err
	}
	// Its request also creates whatever the engine derives from the weights on first use.
	before, err := l.takeFingerprint(ctx, started)
	if err != nil {
		return started, err
	}
	loaded, err := l.swapEngine(ctx, weights, prepared, random.Detach())
	if err == nil && bytes.Equal(before.GetParameterDigest(), loaded.fingerprint.GetParameterDigest()) {
		err = errors.New("the engine did not start with random weights: its command must pass further arguments on")
	}
	return loaded, err
}

func (l *loader) waitForVerdict(ctx context.Context, sample *controlv1.SwapSample, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for l.desired.getLatest().GetSwapCheck().GetId() == sample.GetCheck().GetId() {
		if err := backoff.Sleep(ctx, verdictPollInterval); err != nil {
			return fmt.Errorf("wait for the verdict: %w", err)
		}
	}
	switch verdict := controlapi.FindSwapVerdict(l.desired.getLatest(), sample.GetScope()); {
	case verdict.GetCheck().GetId() != sample.GetCheck().GetId():
		return errors.New("no other worker has a fresh start to compare")
	case !controlapi.PermitsSwaps(verdict):
		return errors.New(verdict.GetReason())
	default:
		return nil
	}
}

// auditSwap reports the fingerprint of a drained engine, which the worker's next start must equal.
func (l *loader) auditSwap(ctx context.Context, loaded *loadedEngine, check *controlv1.SwapCheck) {
	fingerprint, err := l.takeFingerprint(ctx, loaded)
	if err != nil {
		l.logger.Warn("the audit of a swap failed", "error", err)
		l.history.completeCheck(check, nil)
		return
	}
	fingerprint.DerivedDigest = nil
	l.history.completeCheck(check, &controlv1.SwapSample{Check: check, Scope: l.history.getScope(loaded.inspection), Fingerprint: fingerprint})
}

// describeStart records what a freshly started engine can tell about swaps, and its fingerprint.
// After an error the engine may have crashed.
func (l *loader) describeStart(ctx context.Context, started *loadedEngine) error {
	if started.inspection.NoSwapReason != "" || l.history.getRecord(started.inspection).crashReason != "" {
		return nil
	}
	err := l.recordPlatform(ctx, started)
	if err == nil {
		started.fingerprint, err = l.takeFingerprint(ctx, started)
	}
	if err != nil && ctx.Err() == nil {
		l.logger.Warn("the engine cannot swap", "error", err)
	}
	return err
}

func (l *loader) recordPlatform(ctx context.Context, started *loadedEngine) error {
	queryCtx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	platform, err := started.getSwappable().GetPlatform(queryCtx)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	l.history.updateRecord(started.inspection, func(record *engineRecord) {
		record.platform, record.noSwapReason = platform, ""
		if err != nil {
			record.noSwapReason = encodeError(err)
		}
	})
	return err
}

// takeFingerprint may return the digests with an error.
func (l *loader) takeFingerprint(ctx context.Context, loaded *loadedEngine) (*controlv1.Fingerprint, error) {
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.SwapTimeout)
	defer cancel()
	fingerprint, err := loaded.getSwappable().TakeFingerprint(ctx)
	if err != nil {
		return fingerprint, fmt.Errorf("take the engine's fingerprint: %w", err)
	}
	return fingerprint, nil
}

// getSwappable requires an inspection without a NoSwapReason.
func (e *loadedEngine) getSwappable() engine.Swappable { return e.Instance.(engine.Swappable) }
