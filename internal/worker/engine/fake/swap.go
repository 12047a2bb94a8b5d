package fake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/model/store"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/profile"
)

// settingsExtensions are those of the files that a real engine reads only at its start. All other files are weights.
var settingsExtensions = []string{".json", ".jinja", ".txt", ".model", ".tiktoken", ".yaml", ".py"}

// Inspect implements engine.Engine.
func (e *Engine) Inspect(weights *store.Version) (engine.Inspection, error) {
	settings, err := engine.ReadRelease(weights)
	if err != nil {
		return engine.Inspection{}, err
	}
	if _, err := readDefect(weights); err != nil {
		return engine.Inspection{}, fmt.Errorf("%s: %w", DefectFileName, err)
	}
	var inspection engine.Inspection
	if !e.config.CanSleep() {
		inspection.NoSleepReason = "the fake engine has no sleep_delay"
	}
	if e.config.SwapDelay == nil {
		inspection.NoSwapReason = "the fake engine has no swap_delay"
		return inspection, nil
	}
	inspection.Profile, err = profile.Compute(weights, profile.Options{
		Command: append([]string{settings.Engine, fmt.Sprint(settings.IsBaseModel)}, settings.Arguments...), IgnoredPaths: []string{DefectFileName},
		IsOpaqueWeights: func(file string) bool { return !slices.Contains(settingsExtensions, path.Ext(file)) }, SwapsDefaults: true,
	})
	return inspection, err
}

func (*instance) GetPlatform(context.Context) (string, error) { return "fake", nil }

func (i *instance) CanSwapDefaults() bool { return i.defect != DefectFixedTemplate }

// TakeFingerprint has the IDs of an empty prompt's tokens in place of logprobs.
func (i *instance) TakeFingerprint(context.Context) (*controlv1.Fingerprint, error) {
	const tokenCount = 4
	fingerprint, tokens := &controlv1.Fingerprint{ParameterDigest: i.parameterDigest[:]}, seed(sha256.Sum256(i.weightsDigest[:]))
	for index := range uint32(tokenCount) {
		_, tokenID := tokens.appendToken(nil, index)
		fingerprint.Logprobs = append(fingerprint.Logprobs, -float32(tokenID))
	}
	return fingerprint, nil
}

// Detach has no request to end: each has its own seed, and its caller's context.
func (i *instance) Detach() engine.Process { return process{i.engine, i.device.Swap(nil)} }

type process struct {
	engine *Engine
	device *deviceClaim
}

func (p process) Close() { p.device.release() }

// Swap reads the files during the swap delay.
func (p process) Swap(ctx context.Context, weights *store.Version, _ *store.Snapshot) (engine.Swappable, error) {
	endTime := time.Now().Add(*p.engine.config.SwapDelay)
	swapped, err := p.engine.readInstance(ctx, weights)
	if err != nil {
		return nil, err
	}
	if swapped.defect == DefectStaleSwap {
		swapped.weightsDigest = sha256.Sum256(swapped.weightsDigest[:])
	}
	swapped.device.Store(p.device)
	return swapped, backoff.Sleep(ctx, time.Until(endTime))
}
