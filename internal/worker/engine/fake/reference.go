package fake

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// defaultReferenceLoadDelay is an ordinary load of 140 GB from host memory.
const defaultReferenceLoadDelay = 15 * time.Second

func (c Config) getReferenceLoadDelay() time.Duration {
	if c.ReferenceLoadDelay != nil {
		return *c.ReferenceLoadDelay
	}
	return min(defaultReferenceLoadDelay, c.LoadDelay)
}

// StartReference implements engine.Engine.
func (e *Engine) StartReference(ctx context.Context, _ *store.Version) (engine.Reference, error) {
	random, err := e.newInstance([sha256.Size]byte{}, "")
	if err != nil {
		return nil, err
	}
	device, err := e.claimDevice()
	if err != nil {
		return nil, err
	}
	if err := backoff.Sleep(ctx, e.config.LoadDelay); err != nil {
		device.release()
		return nil, err
	}
	return &reference{random, device}, nil
}

type reference struct {
	*instance
	// claim outlasts each instance.
	claim *deviceClaim
}

// Close implements engine.Reference.
func (r *reference) Close() { r.claim.release() }

// LoadVersion reads the files during the reference load delay.
func (r *reference) LoadVersion(ctx context.Context, weights *store.Version) error {
	endTime := time.Now().Add(r.engine.config.getReferenceLoadDelay())
	loaded, err := r.engine.readInstance(ctx, weights)
	if err != nil {
		return err
	}
	r.instance = loaded
	return backoff.Sleep(ctx, time.Until(endTime))
}

// SwapVersion implements engine.Reference.
func (r *reference) SwapVersion(ctx context.Context, weights *store.Version) error {
	swapped, err := r.Detach().Swap(ctx, weights, nil)
	if err == nil {
		r.instance = swapped.(*instance)
	}
	return err
}

// Failed implements engine.Reference. The fake engine fails only on requests.
func (*reference) Failed() <-chan error { return nil }
