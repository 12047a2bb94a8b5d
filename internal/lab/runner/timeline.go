package runner

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// action starts the effect of a step. It returns the function that ends the
// effect, or nil if the effect is already complete.
type action func(context.Context, scenario.Step) (undo func(context.Context) error, err error)

// timeline schedules steps by their triggers.
type timeline struct {
	events      *eventLog
	startAction action
	cooldown    time.Duration
}

// runSteps executes all steps concurrently. It returns on the first error, or
// one cooldown after every step has either ended or, if it has no end of its
// own, started.
func (t timeline) runSteps(ctx context.Context, steps []scenario.Step) error {
	group, ctx := errgroup.WithContext(ctx)
	untilFinish, finish := context.WithCancel(ctx)
	defer finish()
	var pending sync.WaitGroup
	for _, step := range steps {
		pending.Add(1)
		group.Go(func() error {
			release := sync.OnceFunc(pending.Done)
			defer release()
			if err := t.runStep(ctx, untilFinish, step, release); err != nil {
				return fmt.Errorf("step %s: %w", step.Name, err)
			}
			return nil
		})
	}
	pending.Wait()
	_ = backoff.Sleep(ctx, t.cooldown)
	finish()
	return group.Wait()
}

// runStep calls release early if the step lasts until untilFinish ends.
func (t timeline) runStep(ctx, untilFinish context.Context, step scenario.Step, release func()) error {
	if err := t.events.waitForTrigger(ctx, step.At); err != nil {
		return err
	}
	t.events.recordEvent(scenario.Trigger{Step: step.Name, Event: scenario.EventStart}, time.Now())
	var err error
	if step.Period > 0 {
		err = t.runPeriodically(ctx, untilFinish, step, release)
	} else {
		err = t.runOnce(ctx, untilFinish, step, release)
	}
	if err == nil {
		t.events.recordEvent(scenario.Trigger{Step: step.Name, Event: scenario.EventEnd}, time.Now())
	}
	return err
}

func (t timeline) runOnce(ctx, untilFinish context.Context, step scenario.Step, release func()) error {
	undo, err := t.startAction(ctx, step)
	switch {
	case err != nil || undo == nil:
		return err
	case step.Until != nil:
		err = t.events.waitForTrigger(ctx, *step.Until)
	case step.Duration > 0:
		err = backoff.Sleep(ctx, step.Duration)
	default:
		release()
		<-untilFinish.Done()
		return nil
	}
	if err != nil {
		return err
	}
	return undo(ctx)
}

func (t timeline) runPeriodically(ctx, untilFinish context.Context, step scenario.Step, release func()) error {
	if step.Until == nil {
		release()
		return t.repeatAction(ctx, untilFinish, step)
	}
	untilTrigger, stop := context.WithCancel(ctx)
	defer stop()
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return t.events.waitForTrigger(untilTrigger, *step.Until)
	})
	if err := t.repeatAction(ctx, untilTrigger, step); err != nil {
		return err
	}
	return group.Wait()
}

// repeatAction performs the step's action at least once, and then in every
// period until untilEnd ends.
func (t timeline) repeatAction(ctx, untilEnd context.Context, step scenario.Step) error {
	for {
		nextStart := time.Now().Add(step.Period)
		undo, err := t.startAction(ctx, step)
		if undo != nil {
			_ = backoff.Sleep(untilEnd, step.Duration)
			err = errors.Join(err, undo(ctx))
		}
		if err != nil {
			return err
		}
		select {
		case <-time.After(time.Until(nextStart)):
		case <-untilEnd.Done():
			return nil
		}
	}
}
