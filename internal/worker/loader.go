package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// loader runs the operations of engines. Each leaves in its engineProcess whatever the caller must close, also after an error.
type loader struct {
	name    core.NodeName
	config  Config
	engine  engine.Engine
	stager  *stager
	desired *desiredState
	history *loadHistory
	checks  *releaseChecks
	metrics *metrics
	logger  *slog.Logger
}

func (l *loader) runOperation(ctx context.Context, action lifecycle.Action, process *engineProcess, weights *store.Version, prepared *preparation) (result lifecycle.Result) {
	defer weights.PinDirectory()()
	defer func() { result.CanSleep = process.canSleep() }()
	switch action {
	case lifecycle.ActionSleep:
		return lifecycle.Result{Err: l.sleepEngine(ctx, process, weights.Manifest().TotalBytes())}
	case lifecycle.ActionWake:
		return lifecycle.Result{Err: l.wakeEngine(ctx, process, weights.Manifest().TotalBytes())}
	case lifecycle.ActionSwap:
		return l.swapEngine(ctx, process, weights, prepared)
	case lifecycle.ActionStartReference:
		return l.startReference(ctx, process, weights, prepared)
	case lifecycle.ActionLoadReference:
		return l.loadReference(ctx, process, weights, prepared)
	default:
		if l.isRandomSwapOrdered(weights) {
			return l.startAfterRandomSwap(ctx, process, weights, prepared)
		}
		return l.startEngine(ctx, process, weights)
	}
}

// startEngine starts a new process with a verified version, and validates it.
func (l *loader) startEngine(ctx context.Context, process *engineProcess, weights *store.Version) lifecycle.Result {
	getDuration, digest := startLoadTimer(ctx, weights), weights.Manifest().Digest()
	instance, err := l.engine.Load(ctx, weights)
	if err != nil {
		if ctx.Err() == nil {
			weights.RequestScrub()
		}
		return lifecycle.Result{Err: fmt.Errorf("load: %w", err)}
	}
	process.instance = instance
	// The probes and the checks come first, so that they overlap the last fsync.
	if err := l.probeStart(ctx, instance, weights); err != nil {
		return lifecycle.Result{Err: err}
	}
	checkDuration, result := l.checks.runChecks(ctx, instance, weights)
	if result.Err != nil && result.Fault == lifecycle.FaultEngine {
		return result
	}
	if err = weights.WaitComplete(ctx); err == nil {
		process.inspection, err = l.engine.Inspect(weights)
	}
	if err != nil {
		return lifecycle.Result{Err: err}
	}
	duration := getDuration()
	l.history.recordStart(max(duration-checkDuration, time.Millisecond))
	l.metrics.loads.WithLabelValues("start").Inc()
	l.logger.Info("engine started", "digest", digest, "seconds", duration.Seconds())
	if process.inspection.NoSwapReason != "" || l.history.getRecord(process.inspection).crashReason != "" {
		if l.fingerprintForWakes(ctx, process, weights) || ctx.Err() != nil {
			return result
		}
		process.close()
		return l.startEngine(ctx, process, weights)
	}
	process.scope, result.Fingerprint, err = l.describeProcess(ctx, instance.(engine.Swappable), process.inspection)
	if result.Scope = process.scope; err == nil || ctx.Err() != nil {
		process.fingerprint = result.Fingerprint
		return result
	}
	l.logger.Warn("a call for swaps has failed", "digest", digest, "error", err)
	if l.probeStart(ctx, instance, weights) == nil && l.fingerprintForWakes(ctx, process, weights) || ctx.Err() != nil {
		return result
	}
	l.logger.Error("the engine has failed during a call for swaps, so it restarts without them", "digest", digest)
	l.history.updateRecord(process.inspection, func(record *engineRecord) { record.crashReason = controlapi.EncodeError(err) })
	process.close()
	return l.startEngine(ctx, process, weights)
}

// startLoadTimer measures a load without its wait for the transfer. getDuration waits until weights are complete, or ctx ends.
func startLoadTimer(ctx context.Context, weights *store.Version) (getDuration func() time.Duration) {
	startTime := make(chan time.Time, 1)
	go func() {
		if !weights.IsReadable() {
			_ = weights.WaitComplete(ctx) // The load fails too.
		}
		startTime <- time.Now()
	}()
	return func() time.Duration { return max(time.Since(<-startTime), time.Millisecond) }
}

func (l *loader) probeStart(ctx context.Context, instance engine.Instance, weights *store.Version) error {
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	var chatProbe errgroup.Group
	chatProbe.Go(func() error { return l.probeTemplate(ctx, instance, weights) })
	return cmp.Or(engine.Probe(ctx, instance, l.config.Engine.ProbePrompt), chatProbe.Wait())
}

// probeTemplate sends a chat, unless weights are those of a base model.
func (l *loader) probeTemplate(ctx context.Context, instance engine.Instance, weights *store.Version) error {
	settings, err := engine.ReadRelease(weights)
	// A base model may have been committed before release files existed.
	if err != nil || settings.IsBaseModel || !l.desired.isCandidate(weights.Manifest().Digest()) && !settings.HasFile() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	return engine.ProbeChat(ctx, instance, l.config.Engine.ProbePrompt)
}

// describeProcess returns the scope and the fingerprint of a new process, or neither. If only the logprobs fail, it
// returns both with the error. After any error the process may have crashed.
func (l *loader) describeProcess(ctx context.Context, process engine.Fingerprinter, inspection engine.Inspection) (*controlv1.SwapScope, *controlv1.Fingerprint, error) {
	queryCtx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	platform, err := process.GetPlatform(queryCtx)
	if ctx.Err() == nil {
		l.history.updateRecord(inspection, func(record *engineRecord) { record.noSwapReason = controlapi.EncodeError(err) })
	}
	if err != nil {
		return nil, nil, err
	}
	fingerprint, err := l.takeFingerprint(ctx, process)
	if fingerprint == nil {
		return nil, nil, cmp.Or(err, errors.New("the engine has no fingerprint"))
	}
	profile := inspection.Profile.Digest()
	if !process.CanSwapDefaults() {
		profile = inspection.Profile.FullDigest()
	}
	return &controlv1.SwapScope{Profile: profile[:], Platform: platform}, fingerprint, err
}

// fingerprintSource is an engine.Fingerprinter or an engine.Sleepable.
type fingerprintSource interface {
	TakeFingerprint(ctx context.Context) (*controlv1.Fingerprint, error)
}

// takeFingerprint may return the digests with an error.
func (l *loader) takeFingerprint(ctx context.Context, process fingerprintSource) (*controlv1.Fingerprint, error) {
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.SwapTimeout)
	defer cancel()
	fingerprint, err := process.TakeFingerprint(ctx)
	if err != nil {
		return fingerprint, fmt.Errorf("take the engine's fingerprint: %w", err)
	}
	return fingerprint, nil
}
