package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// Clients wait for a sleep or a wake, so one that takes copyTimeoutFactor times the worker's longest sleep, and minCopyTimeout, has hung.
const (
	copyTimeoutFactor = 4
	minCopyTimeout    = 30 * time.Second
)

// getCopyTimeout returns the limit on a copy of sizeBytes of weights to or from host memory.
func (l *loader) getCopyTimeout(sizeBytes int64) time.Duration {
	longest := l.history.estimateLongestSleep(sizeBytes)
	if longest == 0 {
		return l.config.Engine.SwapTimeout
	}
	return min(max(copyTimeoutFactor*longest, minCopyTimeout), l.config.Engine.SwapTimeout)
}

// canSleep requires a fingerprint, without which a wake could not be checked.
func (p *engineProcess) canSleep() bool {
	_, isSleepable := p.instance.(engine.Sleepable)
	return isSleepable && p.inspection.NoSleepReason == "" && p.fingerprint != nil
}

// fingerprintForWakes takes the fingerprint of a started engine that can sleep but not swap. If that
// breaks the engine, the next one is not asked.
func (l *loader) fingerprintForWakes(ctx context.Context, process *engineProcess, weights *store.Version) (isUsable bool) {
	instance, isSleepable := process.instance.(engine.Sleepable)
	if !isSleepable || l.history.getNoSleepReason(process.inspection) != "" {
		return true
	}
	fingerprint, err := l.takeFingerprint(ctx, instance)
	if err == nil {
		process.fingerprint = fingerprint
		return true
	}
	if ctx.Err() == nil {
		l.logger.Warn("the engine cannot sleep", "error", err)
		l.history.updateRecord(process.inspection, func(record *engineRecord) { record.noSleepReason = controlapi.EncodeError(err) })
	}
	return l.probeStart(ctx, instance, weights) == nil
}

// sleepEngine ends the instance of process and its probes, and checks that the sleep has freed the device's memory.
func (l *loader) sleepEngine(ctx context.Context, process *engineProcess, sizeBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, l.getCopyTimeout(sizeBytes))
	defer cancel()
	startTime := time.Now()
	sleeper := process.instance.(engine.Sleepable).DetachSleeper()
	process.close()
	process.sleeper = sleeper
	devices, err := sleeper.Sleep(ctx)
	if err == nil {
		err = engine.CheckFreedMemory(devices)
	}
	if err != nil {
		return fmt.Errorf("sleep: %w", err)
	}
	duration := max(time.Since(startTime), time.Millisecond)
	l.history.recordSleep(duration, sizeBytes)
	l.logger.Info("engine asleep", "seconds", duration.Seconds())
	return nil
}

// wakeEngine checks that process computes what it did after its latest start or swap.
func (l *loader) wakeEngine(ctx context.Context, process *engineProcess, sizeBytes int64) error {
	copyCtx, cancel := context.WithTimeout(ctx, l.getCopyTimeout(sizeBytes))
	defer cancel()
	startTime := time.Now()
	instance, err := process.sleeper.Wake(copyCtx)
	if err == nil {
		process.instance, process.sleeper = instance, nil
		err = l.checkWake(ctx, instance, process.fingerprint)
	}
	if err != nil {
		return fmt.Errorf("wake: %w", err)
	}
	l.history.recordWake(time.Since(startTime))
	l.metrics.loads.WithLabelValues("wake").Inc()
	l.logger.Info("engine woke", "seconds", time.Since(startTime).Seconds())
	return nil
}

func (l *loader) checkWake(ctx context.Context, instance engine.Sleepable, expected *controlv1.Fingerprint) error {
	fingerprint, err := l.takeFingerprint(ctx, instance)
	if err != nil {
		return err
	}
	// An engine may have digests without logprobs, which must then be equal.
	if difference := controlapi.DescribeFingerprintDifference(expected, fingerprint); difference != "" && !proto.Equal(expected, fingerprint) {
		return errors.New("the engine differs from its state before the sleep in " + difference)
	}
	ctx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	return engine.Probe(ctx, instance, l.config.Engine.ProbePrompt)
}
