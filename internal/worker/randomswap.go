package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// isRandomSwapOrdered reports whether the reference table asks this worker for a swap from random weights before its start of weights.
func (l *loader) isRandomSwapOrdered(weights *store.Version) bool {
	digest := weights.Manifest().Digest()
	return slices.ContainsFunc(l.desired.getLatest().GetReferenceTable(), func(record *controlv1.ScopeRecord) bool {
		return slices.ContainsFunc(controlapi.FindVersionRecord(record, digest[:]).GetFreshStarts(), func(start *controlv1.FreshStart) bool {
			return start.GetWorker() == string(l.name) && start.GetNeedsRandomSwap()
		})
	})
}

// startAfterRandomSwap is startEngine, after a process with random weights has swapped to weights and exited.
func (l *loader) startAfterRandomSwap(ctx context.Context, process *engineProcess, weights *store.Version, prepared *preparation) lifecycle.Result {
	if prepared == nil { // The worker has restarted, so the order is outdated.
		return l.startEngine(ctx, process, weights)
	}
	var random engineProcess
	var swapped *controlv1.Fingerprint
	err := l.startReference(ctx, &random, weights, prepared).Err
	if err == nil {
		swapped, err = l.swapFromRandomWeights(ctx, &random, weights, prepared)
	}
	if err == nil && bytes.Equal(swapped.GetParameterDigest(), random.randomParameters) {
		err = errNotRandom
	}
	random.close()
	result := l.startEngine(ctx, process, weights)
	if err == nil {
		result.RandomSwap, err = compareRandomSwap(result.Fingerprint, swapped)
	}
	if err != nil {
		result.RandomSwap = &controlv1.RandomSwap{Error: controlapi.EncodeError(err)}
	}
	return result
}

// swapFromRandomWeights returns the fingerprint of a swap to weights. process is a reference that has loaded no version.
func (l *loader) swapFromRandomWeights(ctx context.Context, process *engineProcess, weights *store.Version, prepared *preparation) (swapped *controlv1.Fingerprint, err error) {
	err = l.readVerifiedFiles(ctx, weights, prepared.locked, func(ctx context.Context, _ *store.Snapshot) error {
		return process.reference.SwapVersion(ctx, weights)
	})
	if err == nil {
		swapped, err = l.takeFingerprint(ctx, process.reference)
	}
	if swapped != nil {
		// Stale state can make the logprobs NaN. The fingerprint then has none, which is a difference.
		return swapped, nil
	}
	return nil, fmt.Errorf("swap from random weights: %w", err)
}

func compareRandomSwap(independent, swapped *controlv1.Fingerprint) (*controlv1.RandomSwap, error) {
	// One corrupt read must not ban the scope, and every later comparison checks the parameters exactly.
	if !bytes.Equal(independent.GetParameterDigest(), swapped.GetParameterDigest()) {
		return nil, errors.New("its parameters differ from those of its swap to the same version")
	}
	return &controlv1.RandomSwap{Difference: controlapi.DescribeFingerprintDifference(independent, swapped)}, nil
}
