package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/core/wakeup"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/release"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

const (
	// maxCheckConcurrency bounds the checks of a release that run at once.
	maxCheckConcurrency = 8
	commitPollInterval  = 100 * time.Millisecond
)

// loader turns a staged version into an instance that may serve.
type loader struct {
	name         core.NodeName
	config       Config
	engine       engine.Engine
	stager       *stager
	desired      *desiredState
	history      *loadHistory
	checkResults *checkResults
	site         core.SiteName
	metrics      *metrics
	logger       *slog.Logger
	changed      wakeup.Signal
	// lifetime ends when the worker stops.
	lifetime context.Context
	// checkedDigests has the versions whose checks are running, as keys.
	checkedDigests sync.Map
}

// engineState describes the running engine of a resident.
type engineState struct {
	inspection engine.Inspection
	isSwapped  bool
	// fingerprint is that of controlv1.EngineReport.
	fingerprint *controlv1.Fingerprint
	// earlierParameterDigest is that of controlv1.EngineReport.
	earlierParameterDigest []byte
}

type loadedEngine struct {
	engine.Instance
	engineState
	// checkDuration is no part of a forecast, because loads after the commit have no checks.
	checkDuration time.Duration
}

// startEngine returns a validated instance of a verified and fsynced version, in a new process.
func (l *loader) startEngine(ctx context.Context, weights *store.Version) (*loadedEngine, error) {
	getDuration := startLoadTimer(ctx, weights)
	instance, err := l.engine.Load(ctx, weights)
	if err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	started, digest := &loadedEngine{Instance: instance}, weights.Manifest().Digest()
	// Validation comes first, so that it overlaps the last fsync.
	if err = l.validateInstance(ctx, started, weights); err == nil {
		err = weights.WaitComplete(ctx)
	}
	if err == nil {
		started.inspection, err = l.engine.Inspect(weights)
	}
	if err != nil {
		instance.Close()
		return nil, err
	}
	duration := getDuration()
	l.recordStart(max(duration-started.checkDuration, time.Millisecond))
	l.logger.Info("engine started", "digest", digest, "seconds", duration.Seconds())
	if err := l.describeStart(ctx, started); err != nil && l.probeInstance(ctx, started, false) != nil && ctx.Err() == nil {
		l.logger.Error("the engine has failed during a call for swaps, so it restarts without them", "digest", digest)
		l.history.updateRecord(started.inspection, func(record *engineRecord) { record.crashReason = encodeError(err) })
		instance.Close()
		return l.startEngine(ctx, weights)
	}
	return started, nil
}

func (l *loader) recordStart(duration time.Duration) {
	l.history.recordStart(duration)
	l.metrics.loads.WithLabelValues("start").Inc()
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

// validateInstance runs the probes, and the release's checks if needsChecks.
func (l *loader) validateInstance(ctx context.Context, instance *loadedEngine, weights *store.Version) error {
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return err
	}
	digest := weights.Manifest().Digest()
	needsChecks := l.needsChecks(digest)
	// A base model may have been committed before release files existed.
	needsChatProbe := !settings.IsBaseModel && (l.desired.isCandidate(digest) || settings.HasFile())
	if err := l.probeInstance(ctx, instance, needsChatProbe); err != nil {
		return err
	}
	if !needsChecks {
		l.acceptVersion(digest)
		return nil
	}
	startTime := time.Now()
	err = l.runChecks(ctx, instance, digest, settings.Checks)
	if instance.checkDuration = time.Since(startTime); errors.Is(err, errChecksNotNeeded) {
		l.acceptVersion(digest)
		return nil
	}
	if _, isWrongAnswer := errors.AsType[engine.WrongAnswerError](err); isWrongAnswer || err == nil {
		if err := l.checkResults.recordResult(digest, !isWrongAnswer); err != nil {
			l.logger.Warn("cannot store the result of the checks", "digest", digest, "error", err)
		}
	}
	return err
}

// acceptVersion records a load that needed no checks, so that the version needs none once a later commit lists this site as untried.
func (l *loader) acceptVersion(digest core.Digest) {
	if l.checkResults.accepted.contains(digest) {
		return
	}
	if err := l.checkResults.accepted.setMember(digest, true); err != nil {
		l.logger.Warn("cannot store that the version needs no checks", "digest", digest, "error", err)
	}
}

var errChecksNotNeeded = errors.New("another worker of the site has passed the checks, and the version is committed")

// runChecks returns errChecksNotNeeded as soon as a commit ends the need for them, because clients then wait for this worker.
func (l *loader) runChecks(ctx context.Context, instance engine.Instance, digest core.Digest, checks []release.Check) error {
	if len(checks) == 0 {
		return nil
	}
	l.checkedDigests.Store(digest, true)
	defer l.checkedDigests.Delete(digest)
	l.changed.Notify()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for backoff.Sleep(ctx, commitPollInterval) == nil {
			if digest == controlapi.GetDigest(l.desired.getLatest().GetCurrent()) && !l.needsChecks(digest) {
				cancel(errChecksNotNeeded)
			}
		}
	}()
	err := engine.RunChecks(ctx, instance, checks, min(l.config.SlotCount, maxCheckConcurrency))
	if _, isWrongAnswer := errors.AsType[engine.WrongAnswerError](err); err != nil && !isWrongAnswer && errors.Is(context.Cause(ctx), errChecksNotNeeded) {
		return errChecksNotNeeded
	}
	return err
}

// needsChecks is true for a committed version only after a wrong answer, or if no worker of this site had passed
// them at the commit, as in a site that was added later. They would otherwise lengthen every reload that the clients wait for.
func (l *loader) needsChecks(digest core.Digest) bool {
	desired := l.desired.getLatest()
	accepted, current := &l.checkResults.accepted, controlapi.GetDigest(desired.GetCurrent())
	// A worker that has accepted the current version loads the previous one without checks, so that an outdated one cannot stop a rollback.
	isUntried := slices.Contains(desired.GetUntriedSites(), string(l.site)) && !accepted.contains(current) &&
		(digest == current || digest == controlapi.GetDigest(desired.GetPrevious()))
	return l.desired.isCandidate(digest) || l.checkResults.failed.contains(digest) || isUntried && !accepted.contains(digest)
}

// probeInstance needs neither text nor a chat after a swap, which keeps the tokenizer and the template.
func (l *loader) probeInstance(ctx context.Context, instance *loadedEngine, needsChatProbe bool) error {
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	if instance.isSwapped {
		return engine.ProbeOneStep(ctx, instance)
	}
	var chatProbe errgroup.Group
	if needsChatProbe {
		chatProbe.Go(func() error { return engine.ProbeChat(ctx, instance, l.config.Engine.ProbePrompt) })
	}
	return cmp.Or(engine.Probe(ctx, instance, l.config.Engine.ProbePrompt), chatProbe.Wait())
}

// isCandidate reports whether digest is the target of a rollout, and neither the
// current nor the previous version.
func (d *desiredState) isCandidate(digest core.Digest) bool {
	latest := d.getLatest()
	return digest == controlapi.GetDigest(latest.GetTarget()) &&
		digest != controlapi.GetDigest(latest.GetCurrent()) && digest != controlapi.GetDigest(latest.GetPrevious())
}
