// Package runner executes a scenario: it starts a lab cluster, generates traffic,
// plays the timeline, and has the resulting history checked.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

const historyFileName = "history.jsonl"

// Options configure a run.
type Options struct {
	// Executable is the path of the gulmora binary.
	Executable string
	// OutputDirectory receives the history, the report, the logs and the metrics.
	// It must be empty or absent.
	OutputDirectory string
	// KeepData also keeps the weights and the nodes' disks there.
	KeepData bool
	// ShareIP is passed to cluster.Options.
	ShareIP bool
	// Progress receives one line for each event.
	Progress io.Writer
}

// run is the state of one execution of a scenario.
type run struct {
	scenario  scenario.Scenario
	options   Options
	cluster   *cluster.Cluster
	generator *load.Generator
	events    *eventLog
	start     time.Time
	// observers outlive their steps, until observerContext ends.
	observers       sync.WaitGroup
	observerContext context.Context

	mutex sync.Mutex
	observations
}

// Run executes plan and writes its report. It returns an error if there is no
// report; otherwise Report.Err is the verdict.
func Run(ctx context.Context, plan scenario.Scenario, options Options) (_ *report.Report, err error) {
	if err := cmp.Or(context.Cause(ctx), checkEmpty(options.OutputDirectory)); err != nil {
		return nil, err
	}
	untilFailure, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := &run{scenario: plan, options: options, observations: newObservations(plan)}
	setupContext, cancel := context.WithTimeoutCause(untilFailure, plan.Timeout, fmt.Errorf("the setup exceeded the timeout of %s", plan.Timeout))
	defer cancel()

	fmt.Fprintf(options.Progress, "Starting %d nodes in %s\n", len(plan.Topology.Nodes()), english.Plural(len(plan.Topology.SiteNames()), "site", ""))
	r.cluster, err = cluster.Start(setupContext, cluster.Options{
		Directory:  options.OutputDirectory,
		Executable: options.Executable,
		Topology:   BuildTopology(plan),
		ShareIP:    options.ShareIP,
		OnFailure:  fail,
		ProxyLocalTraffic: slices.ContainsFunc(plan.Timeline, func(step scenario.Step) bool {
			return step.Fault != nil && step.Fault.AffectsLocalTraffic()
		}),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.closeCluster()) }()
	if err := r.prepareFleet(setupContext); err != nil {
		return nil, errors.Join(err, context.Cause(setupContext))
	}
	if err := cmp.Or(r.playTimeline(ctx, untilFailure), context.Cause(ctx)); err != nil {
		return nil, err
	}
	r.recordFailure("unexpected exits", context.Cause(untilFailure))
	return r.buildReport(ctx)
}

// playTimeline runs the steps under traffic. The failure of a step goes into the
// report, so that the history is still checked.
func (r *run) playTimeline(ctx, untilFailure context.Context) error {
	r.start, r.links = time.Now(), r.measureLinks(nil)
	r.events = newEventLog(r.start)
	var stopObservers context.CancelFunc
	r.observerContext, stopObservers = context.WithCancel(ctx)
	defer r.observers.Wait()
	defer stopObservers()
	if err := r.followControlLogs(); err != nil {
		return err
	}
	trafficContext, stopTraffic := context.WithCancel(ctx)
	defer stopTraffic()
	trafficResult := make(chan error, 1)
	go func() { trafficResult <- r.generator.Run(trafficContext, r.getHistoryPath()) }()

	timeout := r.scenario.Timeout
	stepContext, cancel := context.WithTimeoutCause(untilFailure, timeout, fmt.Errorf("the timeline exceeded the timeout of %s", timeout))
	defer cancel()
	steps := timeline{events: r.events, startAction: r.startAction, cooldown: r.scenario.Cooldown}
	r.recordFailure("failed steps", steps.runSteps(stepContext, r.scenario.Timeline))
	r.end, r.links = time.Now(), r.measureLinks(r.links)
	r.printProgress("waiting for open streams")
	stopTraffic()
	select {
	case err := <-trafficResult:
		return err
	case <-ctx.Done():
		// Closing the cluster ends the open streams at once.
		return errors.Join(r.cluster.Close(), <-trafficResult)
	}
}

func (r *run) closeCluster() error {
	if err := r.cluster.Close(); err != nil || r.options.KeepData {
		return err
	}
	return r.cluster.RemoveData()
}

func (r *run) getHistoryPath() string {
	return filepath.Join(r.options.OutputDirectory, historyFileName)
}

func (r *run) printProgress(message string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.options.Progress, "%7.2fs  %s\n", time.Since(r.start).Seconds(), message)
}
