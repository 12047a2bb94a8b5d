package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

var (
	errNotRandom      = errors.New("the engine did not start with random weights: its command must pass further arguments on")
	errSwapParameters = errors.New("its parameters differ from those of its swap to the same version")
)

// startReference starts a reference engine for the profile of template.
func (l *loader) startReference(ctx context.Context, process *engineProcess, template *store.Version, prepared *preparation) lifecycle.Result {
	startTime := time.Now()
	reference, err := l.engine.StartReference(ctx, template)
	if err != nil {
		return lifecycle.Result{Err: fmt.Errorf("start the reference: %w", err)}
	}
	process.reference, process.inspection = reference, prepared.Inspection
	// The fingerprint's request also creates whatever the engine derives from the weights on first use. Random weights may have no logprobs.
	scope, fingerprint, err := l.describeProcess(ctx, reference, prepared.Inspection)
	if scope == nil {
		return lifecycle.Result{Err: fmt.Errorf("start the reference: %w", err)}
	}
	process.scope, process.randomParameters, process.hasRandomWeights = scope, fingerprint.GetParameterDigest(), true
	l.logger.Info("reference started", "seconds", time.Since(startTime).Seconds())
	return lifecycle.Result{Scope: scope}
}

// loadReference returns the fingerprint of an ordinary load of weights.
func (l *loader) loadReference(ctx context.Context, process *engineProcess, weights *store.Version, prepared *preparation) lifecycle.Result {
	startTime := time.Now()
	swapped, err := l.swapFromRandomWeights(ctx, process, weights, prepared)
	if err != nil {
		return lifecycle.Result{Err: fmt.Errorf("swap the reference from random weights: %w", err)}
	}
	process.hasRandomWeights = false
	var fingerprint *controlv1.Fingerprint
	err = l.readVerifiedFiles(ctx, weights, prepared.locked, func(ctx context.Context, _ *store.Snapshot) error {
		return process.reference.LoadVersion(ctx, weights)
	})
	if err == nil {
		fingerprint, err = l.takeFingerprint(ctx, process.reference)
	}
	if err == nil && bytes.Equal(fingerprint.GetParameterDigest(), process.randomParameters) {
		err = errNotRandom
	}
	// One corrupt read must not ban the scope, and every later comparison checks the parameters exactly.
	if err == nil && swapped != nil && !bytes.Equal(fingerprint.GetParameterDigest(), swapped.GetParameterDigest()) {
		err = errSwapParameters
	}
	if err != nil {
		return lifecycle.Result{Err: fmt.Errorf("load into the reference: %w", err)}
	}
	l.metrics.loads.WithLabelValues("reference").Inc()
	l.logger.Info("reference loaded", "digest", weights.Manifest().Digest(), "seconds", time.Since(startTime).Seconds())
	if swapped == nil {
		return lifecycle.Result{Fingerprint: fingerprint}
	}
	return lifecycle.Result{Fingerprint: fingerprint, SwapDifference: controlapi.DescribeFingerprintDifference(fingerprint, swapped)}
}

// swapFromRandomWeights returns the fingerprint of a swap to weights, in which any stale state is far from its correct value.
// It returns nil if the reference has loaded a version, or if its scope has a qualified reference: that one
// has done this swap, and a release may be waiting for the load.
func (l *loader) swapFromRandomWeights(ctx context.Context, process *engineProcess, weights *store.Version, prepared *preparation) (swapped *controlv1.Fingerprint, err error) {
	if process.hasRandomWeights && !controlapi.FindScopeRecord(l.desired.getLatest(), process.scope).GetHasQualifiedReference() {
		err = l.readVerifiedFiles(ctx, weights, prepared.locked, func(ctx context.Context, _ *store.Snapshot) error {
			return process.reference.SwapVersion(ctx, weights)
		})
		if err == nil {
			swapped, err = l.takeFingerprint(ctx, process.reference)
		}
	}
	if swapped != nil {
		// Stale state can make the logprobs NaN. The fingerprint then has none, which is a difference.
		return swapped, nil
	}
	return nil, err
}
