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

var errNotRandom = errors.New("the engine did not start with random weights: its command must pass further arguments on")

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
	var swapped, fingerprint *controlv1.Fingerprint
	var err error
	// In a qualified scope another reference has done this swap, and a release may be waiting for the load.
	if process.hasRandomWeights && !controlapi.FindScopeRecord(l.desired.getLatest(), process.scope).GetHasQualifiedReference() {
		if swapped, err = l.swapFromRandomWeights(ctx, process, weights, prepared); err != nil {
			return lifecycle.Result{Err: err}
		}
	}
	process.hasRandomWeights = false
	err = l.readVerifiedFiles(ctx, weights, prepared.locked, func(ctx context.Context, _ *store.Snapshot) error {
		return process.reference.LoadVersion(ctx, weights)
	})
	if err == nil {
		fingerprint, err = l.takeFingerprint(ctx, process.reference)
	}
	if err == nil && bytes.Equal(fingerprint.GetParameterDigest(), process.randomParameters) {
		err = errNotRandom
	}
	result := lifecycle.Result{Fingerprint: fingerprint}
	if err == nil && swapped != nil {
		result.RandomSwap, err = compareRandomSwap(fingerprint, swapped)
	}
	if err != nil {
		return lifecycle.Result{Err: fmt.Errorf("load into the reference: %w", err)}
	}
	l.metrics.loads.WithLabelValues("reference").Inc()
	l.logger.Info("reference loaded", "digest", weights.Manifest().Digest(), "seconds", time.Since(startTime).Seconds())
	return result
}
