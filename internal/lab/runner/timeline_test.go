package runner

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/yamlfile"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// traceTimeline runs the steps in stepsYAML on a fake clock, and returns when
// each action was started (+) and undone (-).
func traceTimeline(t *testing.T, stepsYAML string) (trace []string, duration time.Duration, err error) {
	t.Helper()
	var steps []scenario.Step
	require.NoError(t, yamlfile.Decode([]byte(stepsYAML), &steps))
	bubble.Run(t, func(t *testing.T) {
		var mutex sync.Mutex
		start := time.Now()
		appendTrace := func(label string) {
			mutex.Lock()
			defer mutex.Unlock()
			trace = append(trace, fmt.Sprint(time.Since(start), " ", label))
		}
		startAction := func(_ context.Context, step scenario.Step) (func(context.Context) error, error) {
			appendTrace("+" + step.Name)
			return func(context.Context) error {
				appendTrace("-" + step.Name)
				return nil
			}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = timeline{events: newEventLog(start), startAction: startAction, cooldown: time.Second}.runSteps(ctx, steps)
		duration = time.Since(start)
	})
	return trace, duration, err
}

func TestStepsFollowTheirTriggers(t *testing.T) {
	trace, duration, err := traceTimeline(t, `
- {name: first, at: 1s, for: 2s}
- {name: second, at: first.start + 1s, until: first.end + 2s}
- {name: unbounded, at: second.end + 1s}`)
	require.NoError(t, err)
	require.Equal(t, []string{"1s +first", "2s +second", "3s -first", "5s -second", "6s +unbounded"}, trace)
	require.Equal(t, 7*time.Second, duration)
}

func TestPeriodicStepEndsAtItsTrigger(t *testing.T) {
	trace, _, err := traceTimeline(t, `[{name: flap, every: 3s, for: 2s, until: 7s}]`)
	require.NoError(t, err)
	require.Equal(t, []string{"0s +flap", "2s -flap", "3s +flap", "5s -flap", "6s +flap", "7s -flap"}, trace)
}

func TestPeriodicStepWithoutTriggerEndsWithTheRun(t *testing.T) {
	trace, duration, err := traceTimeline(t, `[{name: flap, every: 4s, for: 3s}, {name: other, at: 5s}]`)
	require.NoError(t, err)
	require.Equal(t, []string{"0s +flap", "3s -flap", "4s +flap", "5s +other", "6s -flap"}, trace)
	require.Equal(t, 6*time.Second, duration)
}

func TestTriggerThatNeverFiresFailsTheRun(t *testing.T) {
	for _, keys := range []string{"at: first.stalled", "until: first.stalled", "until: first.stalled, every: 2s, for: 1s"} {
		_, _, err := traceTimeline(t, `[{name: first, for: 1s}, {name: second, `+keys+`}]`)
		require.ErrorContains(t, err, `step second: trigger "first.stalled" never fired`)
	}
}

func TestImpossibleTriggerFailsAtOnce(t *testing.T) {
	events := newEventLog(time.Now())
	go events.closeStep("upgrade")
	err := events.waitForTrigger(t.Context(), scenario.Trigger{Step: "upgrade", Event: scenario.EventCommitted})
	require.ErrorContains(t, err, "step upgrade can no longer have that event")

	go events.recordEvent(scenario.Trigger{Step: "fix", Event: scenario.EventActive}, time.Now())
	err = events.waitForTrigger(t.Context(), scenario.Trigger{Step: "fix", Event: scenario.EventStalled})
	require.ErrorContains(t, err, "step fix can no longer have that event")
}
