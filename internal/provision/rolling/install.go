package rolling

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// adoptionTimeout covers a worker's two reads of its file, and the report that reaches the leader.
const adoptionTimeout = 15 * time.Second

// Install gives the selected workers their files, and waits until they have adopted them. It restarts none, so the load does not limit it.
func Install(ctx context.Context, fleet Fleet, options Options) (Result, error) {
	result := Result{Updated: []string{}, Failed: map[string]string{}, Remaining: []string{}}
	status, err := fleet.GetStatus(ctx)
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex
	var commands errgroup.Group
	commands.SetLimit(maxStagingCount)
	for _, worker := range ListPending(status, options) {
		commands.Go(func() error {
			stepContext, cancel := context.WithTimeout(ctx, options.Timeout)
			defer cancel()
			err := fleet.RunStep(stepContext, StepStage, worker)
			if err == nil {
				err = fleet.RunStep(stepContext, StepInstall, worker)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.Failed[worker.GetName()] = err.Error()
			} else {
				result.Remaining = append(result.Remaining, worker.GetName())
			}
			return nil
		})
	}
	_ = commands.Wait() // result.Failed has the errors.
	slices.Sort(result.Remaining)
	return result, waitForAdoption(ctx, fleet, options, &result)
}

// waitForAdoption moves the workers that no longer differ from result.Remaining to result.Updated.
func waitForAdoption(ctx context.Context, fleet Fleet, options Options, result *Result) error {
	for deadline := time.Now().Add(adoptionTimeout); len(result.Remaining) > 0; {
		if time.Now().After(deadline) {
			return fmt.Errorf("%d workers, such as %s, have not adopted their settings after %v: only new engine commands and allowed_arguments need no restart. "+
				"Their next start applies the installed files, so run `gulmora node update`, or revert the settings and repeat this command",
				len(result.Remaining), result.Remaining[0], adoptionTimeout)
		}
		if err := backoff.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		status, err := fleet.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, worker := range listWorkers(status) {
			if index, found := slices.BinarySearch(result.Remaining, worker.GetName()); found && worker.GetRunning() && options.FindDifference(worker) == "" {
				result.Updated, result.Remaining = append(result.Updated, worker.GetName()), slices.Delete(result.Remaining, index, index+1)
			}
		}
	}
	return nil
}
