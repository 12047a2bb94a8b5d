package hosts

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/cluster"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/lab/runner"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// maxStartDelay is how late a host may begin. Its first steps then run at once.
const maxStartDelay = 5 * time.Second

// player is the state of one PlayTimeline.
type player struct {
	*Machine
	outputDirectory string
	// operator and links are nil unless the host has that role.
	operator   *cluster.Operator
	links      *linkController
	generators map[*localNode]*load.Generator

	mutex  sync.Mutex
	result result
}

// PlayTimeline runs the host's traffic, faults and commands from start on. It then checks the histories, and writes the
// results to outputDirectory/ADDRESS. The end of ctx ends the timeline early. A failed step goes into the results.
func (m *Machine) PlayTimeline(ctx context.Context, start time.Time, outputDirectory string) (err error) {
	if delay := time.Since(start); delay > maxStartDelay {
		return fmt.Errorf("the start time %s passed %v ago", start.Format(time.RFC3339), delay.Round(time.Second))
	}
	p := &player{
		Machine: m, outputDirectory: filepath.Join(outputDirectory, m.host.Address), generators: map[*localNode]*load.Generator{},
		result: result{FormatVersion: resultFormatVersion, Host: m.host.Address, Start: start, Steps: map[string]stepRecord{}},
	}
	if err := p.openResources(); err != nil {
		return err
	}
	defer p.closeResources()
	if err := sleepUntil(ctx, start); err != nil {
		return err
	}
	p.runActivities(ctx)
	if ctx.Err() != nil {
		p.recordFailure("the timeline", context.Cause(ctx))
	}
	return p.saveResults(context.WithoutCancel(ctx))
}

func (p *player) openResources() (err error) {
	for _, node := range p.nodes {
		if !node.isRunning() {
			return fmt.Errorf("node %s is not running: `lab hosts start` starts it, and its log is %s", node.Name, node.daemon.logPath)
		}
		if node.Role == core.RoleRouter {
			if p.generators[node], err = p.plan.newGenerator(node.Node); err != nil {
				return fmt.Errorf("traffic: %w", err)
			}
		}
	}
	if p.host.isOperator() {
		if p.operator, err = p.openOperator(); err != nil {
			return err
		}
	}
	if p.host.hasLinks() {
		if p.links, err = p.openLinks(); err != nil {
			return err
		}
	}
	return os.MkdirAll(p.outputDirectory, 0o750)
}

func (p *player) closeResources() {
	if p.operator != nil {
		_ = p.operator.Close()
	}
	if p.links != nil {
		_ = p.links.network.Close()
	}
}

func sleepUntil(ctx context.Context, instant time.Time) error {
	return backoff.Sleep(ctx, time.Until(instant))
}

// runActivities returns when the timeline has ended and the generators have drained.
func (p *player) runActivities(ctx context.Context) {
	start := p.result.Start
	ctx, cancel := context.WithDeadlineCause(ctx, start.Add(p.plan.schedule.length), errors.New("the timeline is over"))
	defer cancel()
	var activities sync.WaitGroup
	activities.Go(func() { p.recordFailure("the sampler", p.runSampler(ctx)) })
	for router, generator := range p.generators {
		activities.Go(func() {
			p.recordFailure("the clients of "+string(router.Name), generator.Run(ctx, p.getHistoryPath(router)))
		})
		activities.Go(func() {
			for _, change := range p.plan.schedule.listRateChanges(router.Site) {
				if sleepUntil(ctx, start.Add(change.offset)) == nil {
					generator.SetRateFactor("", change.factor)
				}
			}
		})
	}
	for index, scheduled := range p.plan.schedule.actions {
		activities.Go(func() {
			if sleepUntil(ctx, start.Add(scheduled.from)) == nil {
				p.recordFailure("step "+scheduled.step.Name, p.runAction(ctx, index))
			}
		})
	}
	activities.Wait()
}

func (p *player) getHistoryPath(router *localNode) string {
	return p.getPath(string(router.Name) + ".history")
}

// runAction does nothing unless the action concerns this host.
func (p *player) runAction(ctx context.Context, actionIndex int) error {
	scheduled := p.plan.schedule.actions[actionIndex]
	step := scheduled.step
	switch {
	case p.operator != nil && step.GetRollout() != nil:
		p.beginStep(step)
		return p.runRollout(ctx, step)
	case p.operator != nil && len(step.Command) > 0:
		p.beginStep(step)
		return p.runCommand(ctx, step)
	case p.links != nil && scheduled.isLinkFault():
		injection := &cluster.Injection{Spec: *step.Fault, Sites: scheduled.listSites()}
		injection.Spec.Peers = p.plan.schedule.expandSites(injection.Spec.Peers)
		return p.holdFault(ctx, actionIndex, "", func(isActive bool) error {
			p.links.setFault(injection, isActive)
			return nil
		})
	case step.Fault != nil && !scheduled.isLinkFault():
		var faults sync.WaitGroup
		for _, node := range p.nodes {
			if slices.ContainsFunc(scheduled.nodes, func(target placement) bool { return target.Name == node.Name }) {
				faults.Go(func() { p.recordFailure("step "+step.Name, p.runNodeFault(ctx, actionIndex, node)) })
			}
		}
		faults.Wait()
	}
	return nil
}

func (p *player) runNodeFault(ctx context.Context, actionIndex int, node *localNode) error {
	scheduled := p.plan.schedule.actions[actionIndex]
	if scheduled.followsProposal() {
		hasProposed, err := p.waitForProposal(ctx, scheduled, node)
		if !hasProposed || backoff.Sleep(ctx, scheduled.step.At.Offset) != nil {
			return err
		}
	} else if scheduled.targetsLeader() && readMetrics(ctx, node)["control_raft_is_leader"] != 1 {
		return nil
	}
	return p.holdFault(ctx, actionIndex, node.Name, func(isActive bool) error {
		if isActive {
			return node.changeFault(scheduled.step.Fault.Kind, 1)
		}
		return node.changeFault(scheduled.step.Fault.Kind, -1)
	})
}

// waitForProposal reports whether node proposes a first wave before the next rollout step begins.
func (p *player) waitForProposal(ctx context.Context, scheduled action, node *localNode) (hasProposed bool, _ error) {
	end := p.plan.schedule.length
	for _, later := range p.plan.schedule.actions {
		if later.step.GetRollout() != nil && later.from > scheduled.from {
			end = min(end, later.from)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, p.result.Start.Add(end))
	defer cancel()
	log, err := os.Open(node.daemon.logPath)
	if err != nil {
		return false, err
	}
	defer log.Close()
	if _, err := log.Seek(0, io.SeekEnd); err != nil {
		return false, err
	}
	runner.FollowLines(ctx, log, func(line []byte) {
		if bytes.Contains(line, []byte(`"msg":"commit proposed"`)) && bytes.Contains(line, []byte(`"wave_index":0,`)) {
			hasProposed = true
			cancel()
		}
	})
	return hasProposed, nil
}

// holdFault applies a fault for the action's length, and records that. node is empty for a link fault.
func (p *player) holdFault(ctx context.Context, actionIndex int, node core.NodeName, setFault func(isActive bool) error) error {
	scheduled := p.plan.schedule.actions[actionIndex]
	record := faultRecord{ActionIndex: actionIndex, Node: node, From: time.Now()}
	err := setFault(true)
	if err == nil && scheduled.length > 0 && sleepUntil(ctx, record.From.Add(scheduled.length)) == nil {
		record.To, err = time.Now(), setFault(false)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.Faults = append(p.result.Faults, record)
	return err
}

func (p *player) updateStep(step scenario.Step, update func(*stepRecord)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	record := p.result.Steps[step.Name]
	update(&record)
	p.result.Steps[step.Name] = record
}

func (p *player) beginStep(step scenario.Step) {
	p.updateStep(step, func(record *stepRecord) { record.Start = time.Now() })
}

func (p *player) endStep(step scenario.Step, outcome string) {
	p.updateStep(step, func(record *stepRecord) {
		record.End = time.Now()
		p.printProgress(fmt.Sprintf("%s took %.1fs: %s", step.Name, record.End.Sub(record.Start).Seconds(), outcome))
	})
}

// recordFailure does nothing if err is nil.
func (p *player) recordFailure(subject string, err error) {
	if err == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.result.Failures = append(p.result.Failures, fmt.Sprintf("%s: %v", subject, err))
	p.printProgress(p.result.Failures[len(p.result.Failures)-1])
}

// printProgress requires p.mutex.
func (p *player) printProgress(message string) {
	fmt.Fprintf(p.progress, "%7.1fs  %s\n", time.Since(p.result.Start).Seconds(), message)
}
