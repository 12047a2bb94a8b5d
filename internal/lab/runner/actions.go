package runner

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/scenario"
	"github.com/gulmora/gulmora/internal/provision/clusterfile"
)

// startAction implements action.
func (r *run) startAction(ctx context.Context, step scenario.Step) (func(context.Context) error, error) {
	nodes, err := r.selectNodes(ctx, step.Selector)
	switch {
	case err != nil:
		return nil, err
	case step.Fault != nil:
		return r.startFault(step, nodes)
	case step.Surge != nil:
		return r.startSurge(step, cluster.ListSites(nodes)), nil
	case step.GetRollout() != nil:
		return nil, r.runRollout(ctx, step)
	case step.Abort != "":
		return nil, r.abortRollout(ctx, step)
	case len(step.Command) > 0:
		return nil, r.runCommand(ctx, step)
	case step.CatchUp != nil:
		return nil, r.waitForCatchUp(ctx, step, nodes)
	case step.Until != nil || step.Duration > 0:
		return func(context.Context) error { return nil }, nil
	default:
		return nil, nil
	}
}

func (r *run) startFault(step scenario.Step, nodes []clusterfile.Node) (func(context.Context) error, error) {
	spec := *step.Fault
	spec.Peers = r.expandSites(spec.Peers)
	description := fmt.Sprintf("%s of %s", spec.Kind, r.describeNodes(nodes))
	if step.Period == 0 {
		r.markEvent(step, description)
	} else if len(r.listInjections(step.Name)) == 0 {
		r.markEvent(step, fmt.Sprintf("%s, repeated every %s", description, step.Period))
	}

	record := &FaultRecord{step: step.Name}
	var err error
	if record.Injection, err = r.cluster.InjectFault(spec, nodes); err != nil {
		return nil, err
	}
	record.From = time.Now()
	r.mutex.Lock()
	r.faults = append(r.faults, record)
	r.mutex.Unlock()
	if spec.IsInstantaneous() {
		return nil, nil
	}
	return func(ctx context.Context) error {
		record.To = time.Now()
		if step.Period == 0 {
			r.markEvent(step, "end of "+description)
		}
		return r.cluster.RemoveFault(ctx, record.Injection)
	}, nil
}

// surge is a factor that currently applies to the request rate of some sites.
type surge struct {
	factor float64
	sites  []core.SiteName
}

func (r *run) startSurge(step scenario.Step, sites []core.SiteName) func(context.Context) error {
	r.setSurge(step.Name, surge{step.Surge.Factor, sites})
	r.markEvent(step, fmt.Sprintf("request rate x%v at %v", step.Surge.Factor, sites))
	return func(context.Context) error {
		r.setSurge(step.Name, surge{})
		return nil
	}
}

// setSurge gives each site the product of the surges that cover it.
func (r *run) setSurge(stepName string, current surge) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.surges[stepName] = current
	for _, site := range r.scenario.Topology.SiteNames() {
		factor := 1.0
		for _, active := range r.surges {
			if slices.Contains(active.sites, site) {
				factor *= active.factor
			}
		}
		r.generator.SetRateFactor(site, factor)
	}
}

func (r *run) runCommand(ctx context.Context, step scenario.Step) error {
	if err := r.cluster.SaveFile(); err != nil {
		return err
	}
	commandLine := "gulmora " + strings.Join(step.Command, " ")
	r.markEvent(step, commandLine)
	if strings.HasPrefix(commandLine, "gulmora rollout promote") {
		r.recordPromotion()
	}
	command := r.cluster.NewCommand(ctx, step.Command...)
	command.Dir = r.options.OutputDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", commandLine, err, bytes.TrimSpace(output))
	}
	return nil
}
