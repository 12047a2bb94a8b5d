package worker

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
)

// maxCheckConcurrency bounds the checks of a release that run at once.
const maxCheckConcurrency = 8

// loader turns a staged version into an instance that may serve.
type loader struct {
	config  Config
	engine  engine.Engine
	stager  *stager
	desired *desiredState
}

// loadInstance returns a validated instance of a verified and fsynced version.
func (l *loader) loadInstance(ctx context.Context, digest core.Digest) (engine.Instance, error) {
	weights, err := l.stager.waitForManifest(ctx, digest)
	if err != nil {
		return nil, err
	}
	instance, err := l.engine.Load(ctx, weights)
	if err != nil {
		return nil, fmt.Errorf("load: %w", err)
	}
	// Validation comes first, so that it overlaps the last fsync.
	if err = l.validateInstance(ctx, instance, weights); err == nil {
		err = weights.WaitComplete(ctx)
	}
	if err != nil {
		instance.Close()
		return nil, err
	}
	return instance, nil
}

// validateInstance runs the probes and the release's checks. Checks gate only a
// rollout, so that one that fails by chance never takes a serving version away.
func (l *loader) validateInstance(ctx context.Context, instance engine.Instance, weights *store.Version) error {
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return err
	}
	isCandidate := l.desired.isCandidate(weights.Manifest().Digest())
	probeCtx, cancel := context.WithTimeout(ctx, l.config.Engine.ProbeTimeout)
	defer cancel()
	var probes errgroup.Group
	// A base model may have been committed before release files existed.
	if !settings.IsBaseModel && (isCandidate || settings.HasFile()) {
		probes.Go(func() error { return engine.ProbeChat(probeCtx, instance, l.config.Engine.ProbePrompt) })
	}
	if err := cmp.Or(engine.Probe(probeCtx, instance, l.config.Engine.ProbePrompt), probes.Wait()); err != nil || !isCandidate {
		return err
	}
	return engine.RunChecks(ctx, instance, settings.Checks, min(l.config.SlotCount, maxCheckConcurrency))
}

// isCandidate reports whether digest is the target of a rollout, and neither the
// current nor the previous version.
func (d *desiredState) isCandidate(digest core.Digest) bool {
	latest := d.getLatest()
	return digest == controlapi.GetDigest(latest.GetTarget()) &&
		digest != controlapi.GetDigest(latest.GetCurrent()) && digest != controlapi.GetDigest(latest.GetPrevious())
}
