package worker

import (
	"context"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/controlapi"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/conformance"
	"github.com/gulmora/gulmora/internal/worker/lifecycle"
)

// runEngineSteps has one engine that is not asleep at any time, so it needs device memory for one model.
func (c *engineChecker) runEngineSteps(ctx context.Context) {
	var first engineProcess
	defer first.close()
	if !c.runStep(ctx, "start", func() (string, error) { return "", c.runAction(ctx, lifecycle.ActionStart, &first) }) || !c.checkResponses(ctx, first.instance) {
		return
	}
	started := first.fingerprint
	canSwap := c.runStep(ctx, "swap", func() (string, error) { return c.checkSwap(ctx, &first) })
	if first.instance != nil {
		c.checkSleep(ctx, &first)
	}
	first.close()
	if canSwap {
		c.checkReference(ctx, started)
	}
}

// runAction closes process after an error.
func (c *engineChecker) runAction(ctx context.Context, action lifecycle.Action, process *engineProcess) error {
	err := c.runOperation(ctx, action, process, c.weights, c.prepared).Err
	if err != nil {
		process.close()
	}
	return err
}

// checkResponses reports whether instance still answers afterward.
func (c *engineChecker) checkResponses(ctx context.Context, instance engine.Instance) bool {
	settings, _ := engine.ReadRelease(c.weights) // The start has read it.
	probeCtx, cancel := context.WithTimeout(ctx, c.config.Engine.ProbeTimeout)
	defer cancel()
	end, err := engine.RunProbe(probeCtx, instance, c.config.Engine.ProbePrompt)
	servesOnlyEmbeddings := err == nil && end.ErrorCode == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED && end.CompletionTokenCount == 0
	for _, step := range []struct {
		name     string
		check    func(context.Context, engine.Instance, workerv1.Endpoint) (string, error)
		endpoint workerv1.Endpoint
	}{
		{"completion_usage", conformance.CheckUsage, workerv1.Endpoint_ENDPOINT_COMPLETIONS},
		{"chat_usage", conformance.CheckUsage, workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS},
		{"completion_resumption", conformance.CheckResumption, workerv1.Endpoint_ENDPOINT_COMPLETIONS},
		{"chat_resumption", conformance.CheckResumption, workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS},
	} {
		var stepError error
		c.runStep(ctx, step.name, func() (remark string, _ error) {
			if servesOnlyEmbeddings || settings.IsBaseModel && step.endpoint == workerv1.Endpoint_ENDPOINT_CHAT_COMPLETIONS {
				return "", conformance.UnsupportedError{Reason: "the model does not serve this endpoint"}
			}
			ctx, cancel := context.WithTimeout(ctx, c.config.Engine.SwapTimeout)
			defer cancel()
			remark, stepError = step.check(ctx, instance, step.endpoint)
			return remark, stepError
		})
		if errors.Is(stepError, conformance.ErrEngineLost) {
			return false
		}
	}
	return true
}

// checkSwap overwrites the weights with themselves. That proves the mechanism and gives its duration, but only checkReference finds stale state.
func (c *engineChecker) checkSwap(ctx context.Context, process *engineProcess) (remark string, _ error) {
	if reason := c.history.getRecord(process.inspection).crashReason; reason != "" {
		return "", errors.New(reason)
	}
	if reason := c.history.getNoSwapReason(process.inspection); reason != "" {
		return "", conformance.UnsupportedError{Reason: reason}
	}
	started := process.fingerprint
	if err := c.runAction(ctx, lifecycle.ActionSwap, process); err != nil {
		return "", err
	}
	return c.prepared.lockProblem, compareWithStart(started, process.fingerprint)
}

// checkSleep has the steps of a preparation and its rollback, in which each engine must fit beside the other's sleeper.
func (c *engineChecker) checkSleep(ctx context.Context, first *engineProcess) {
	if !c.runStep(ctx, "sleep", func() (string, error) {
		if reason := first.inspection.NoSleepReason; reason != "" {
			return "", conformance.UnsupportedError{Reason: reason}
		}
		return "", c.sleepProcess(ctx, first)
	}) {
		return
	}
	var second engineProcess
	defer second.close()
	if c.runStep(ctx, "start_beside_sleeper", func() (string, error) { return "", c.runAction(ctx, lifecycle.ActionStart, &second) }) {
		c.runStep(ctx, "second_sleep", func() (string, error) { return "", c.sleepProcess(ctx, &second) })
	}
	c.runStep(ctx, "wake", func() (string, error) { return "", c.runAction(ctx, lifecycle.ActionWake, first) })
}

func (c *engineChecker) sleepProcess(ctx context.Context, process *engineProcess) error {
	if !process.canSleep() {
		process.close()
		return fmt.Errorf("a wake could not be checked: %s", c.history.getNoSleepReason(process.inspection))
	}
	return c.runAction(ctx, lifecycle.ActionSleep, process)
}

// checkReference swaps from random weights, where whatever a swap leaves stale is far from its correct value.
func (c *engineChecker) checkReference(ctx context.Context, started *controlv1.Fingerprint) {
	var process engineProcess
	defer process.close()
	if !c.runStep(ctx, "reference_start", func() (string, error) { return "", c.runAction(ctx, lifecycle.ActionStartReference, &process) }) {
		return
	}
	var swapError error
	c.runStep(ctx, "swap_from_random_weights", func() (string, error) {
		var swapped *controlv1.Fingerprint
		if swapped, swapError = c.swapFromRandomWeights(ctx, &process, c.weights, c.prepared); swapError != nil {
			return "", swapError
		}
		return "", compareWithStart(started, swapped)
	})
	if process.hasRandomWeights = false; swapError != nil {
		return
	}
	c.runStep(ctx, "reference_load", func() (string, error) {
		result := c.runOperation(ctx, lifecycle.ActionLoadReference, &process, c.weights, c.prepared)
		if result.Err != nil {
			return "", result.Err
		}
		return "", compareWithStart(started, result.Fingerprint)
	})
}

func compareWithStart(started, other *controlv1.Fingerprint) error {
	if difference := controlapi.DescribeFingerprintDifference(started, other); difference != "" {
		return errors.New("the engine differs from a fresh start in " + difference)
	}
	return nil
}
