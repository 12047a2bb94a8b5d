package rolling

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

const pollInterval = 200 * time.Millisecond

// Step is a command that runs for one worker.
type Step string

// The steps, in order.
const (
	// StepStage copies the files, and does not disturb the worker.
	StepStage Step = "stage"
	// StepActivate installs them, and returns once the worker's new process has started.
	StepActivate Step = "activate"
	// StepInstall replaces StepActivate, and leaves a running worker's process as it is.
	StepInstall Step = "install"
)

// Options select the workers and limit the pace.
type Options struct {
	// IsSelected reports whether a worker belongs to the update.
	IsSelected func(*controlv1.NodeStatus) bool
	// FindDifference returns how a running worker differs from the goal, or "".
	FindDifference func(*controlv1.NodeStatus) string
	// IsForced restarts selected workers that do not differ too.
	IsForced bool
	// MaxUtilization limits the share of the remaining slots that the load may occupy.
	MaxUtilization float64
	// FirstBatchSize limits the restarts until one worker serves again. 0 is about half of what the load allows.
	FirstBatchSize int
	// MaxFailureCount is the number of failed workers that does not stop the update.
	MaxFailureCount int
	// Timeout bounds one worker's step or load, and the wait for spare capacity.
	Timeout time.Duration
	// AcceptsOutage restarts one worker at a time even if the load does not allow it.
	AcceptsOutage bool
	// ReportEvent receives one line for each change.
	ReportEvent func(string)
}

// Fleet is what an update operates on.
type Fleet interface {
	// GetStatus includes the nodes.
	GetStatus(ctx context.Context) (*controlv1.Status, error)
	// RunStep is called concurrently for different workers.
	RunStep(ctx context.Context, step Step, worker *controlv1.NodeStatus) error
}

// Result lists the selected workers that needed the update, by name.
type Result struct {
	Updated []string `json:"updated"`
	// Failed has the cause for each worker.
	Failed map[string]string `json:"failed"`
	// Remaining has the workers that the update has not seen serving again.
	Remaining []string `json:"remaining"`
	// MaxConcurrentCount is the most workers that were restarting at once.
	MaxConcurrentCount int `json:"max_concurrent_count"`
}

// Run returns once every selected worker is updated or has failed, or the update has
// stopped. It lets running activations finish, so that no worker is left stopped.
func Run(ctx context.Context, fleet Fleet, options Options) (Result, error) {
	var mutex sync.Mutex
	s := newScheduler(options)
	var commands sync.WaitGroup
	stagingContext, cancelStaging := context.WithCancel(ctx)
	contexts := map[Step]context.Context{StepStage: stagingContext, StepActivate: context.WithoutCancel(ctx)}
	runCommand := func(c command) {
		stepContext, cancel := context.WithTimeout(contexts[c.step], options.Timeout)
		defer cancel()
		err := fleet.RunStep(stepContext, c.step, c.worker)
		mutex.Lock()
		defer mutex.Unlock()
		if contexts[c.step].Err() == nil {
			s.finishCommand(c, err, time.Now())
		}
	}

	var err error
	for ticks, isFinished := time.Tick(pollInterval), false; !isFinished && err == nil; {
		var status *controlv1.Status
		if status, err = fleet.GetStatus(ctx); err != nil {
			break
		}
		mutex.Lock()
		var started []command
		started, isFinished, err = s.advance(status, time.Now())
		mutex.Unlock()
		for _, c := range started {
			commands.Go(func() { runCommand(c) })
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			err = errors.Join(err, ctx.Err())
		}
	}
	cancelStaging()
	commands.Wait()
	result := s.getResult()
	if err == nil && len(result.Failed) > 0 {
		err = fmt.Errorf("the update failed on %d of %d workers", len(result.Failed), len(result.Failed)+len(result.Updated))
	}
	return result, err
}
