package hosts

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/scenario"
)

// maxActionCount bounds the repetitions of periodic steps.
const maxActionCount = 100_000

// action is one occurrence of a step. Its times are offsets from the timeline's start.
type action struct {
	step scenario.Step
	from time.Duration
	// length is 0 if the action is a command, or lasts until the timeline's end.
	length time.Duration
	// nodes are the targets. For the leader they are all control nodes, and each host tests its own.
	nodes []placement
}

func (a action) targetsLeader() bool {
	return slices.Contains(a.step.Selector.Targets, scenario.TargetLeader)
}

// followsProposal reports whether the action waits, from a.from on, for a control node's proposal of a commit.
func (a action) followsProposal() bool { return a.step.At.Event == scenario.EventProposed }

func (a action) isLinkFault() bool {
	return a.step.Fault != nil && (a.step.Fault.Kind == fault.Partition || a.step.Fault.Kind == fault.SlowLink)
}

func (a action) listSites() []core.SiteName {
	var sites []core.SiteName
	for _, node := range a.nodes {
		sites = append(sites, node.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// schedule is a timeline that depends on nothing that happens during the run.
type schedule struct {
	// actions is sorted by from.
	actions []action
	// length includes the cooldown.
	length time.Duration
}

type scheduler struct {
	scenario scenario.Scenario
	nodes    []placement
	hasLinks bool
	random   *rand.Rand
}

func newSchedule(plan scenario.Scenario, nodes []placement, hasLinks bool) (result schedule, _ error) {
	s := scheduler{plan, nodes, hasLinks, rand.New(rand.NewPCG(plan.Traffic.Seed, 0))}
	for _, step := range plan.Timeline {
		actions, err := s.scheduleStep(step)
		if err != nil {
			return result, fmt.Errorf("timeline: step %q: %w", step.Name, err)
		}
		result.actions = append(result.actions, actions...)
	}
	slices.SortStableFunc(result.actions, func(a, b action) int { return cmp.Compare(a.from, b.from) })
	for _, scheduled := range result.actions {
		result.length = max(result.length, scheduled.from+scheduled.length+plan.Cooldown)
	}
	for _, trigger := range plan.ListTriggers() {
		if trigger.Step != "" && !slices.Contains([]scenario.Event{scenario.EventStart, scenario.EventEnd, scenario.EventProposed}, trigger.Event) {
			return result, fmt.Errorf("trigger %q: on several hosts, the event must be start, end or proposed", trigger)
		}
	}
	return result, nil
}

func (s scheduler) scheduleStep(step scenario.Step) (actions []action, err error) {
	first, start := action{step: step, length: step.Duration}, step.At
	if err := s.checkSupport(first); err != nil {
		return nil, err
	}
	if first.followsProposal() {
		start = scenario.Trigger{Step: step.At.Step, Event: scenario.EventStart}
	}
	if first.from, err = s.resolveTrigger(start, len(s.scenario.Timeline)); err != nil {
		return nil, err
	}
	end := first.from + 1
	if step.Until != nil {
		if end, err = s.resolveTrigger(*step.Until, len(s.scenario.Timeline)); err != nil {
			return nil, err
		}
		first.length = cmp.Or(step.Duration, end-first.from)
	}
	period := cmp.Or(step.Period, end-first.from)
	if end <= first.from || (end-first.from)/period > maxActionCount {
		return nil, fmt.Errorf("it starts at %v and ends at %v, expected a later end and at most %d repetitions", first.from, end, maxActionCount)
	}
	for next := first; next.from < end; next.from += period {
		if next.nodes, err = s.selectNodes(step.Selector); err != nil {
			return nil, err
		}
		actions = append(actions, next)
	}
	return actions, nil
}

func (s scheduler) checkSupport(a action) error {
	step, nodeFaults := a.step, []fault.Kind{fault.Crash, fault.SilentCrash, fault.Pause}
	switch {
	case step.Abort != "" || step.CatchUp != nil:
		return errors.New("abort and catch_up are not available on several hosts")
	case step.Period != 0 && step.Until == nil:
		return errors.New("on several hosts, every requires until")
	case a.isLinkFault() && !s.hasLinks:
		return fmt.Errorf("fault kind %s requires a host with the role links", step.Fault.Kind)
	case step.Fault != nil && !a.isLinkFault() && (!slices.Contains(nodeFaults, step.Fault.Kind) || step.Fault.Disk != ""):
		return fmt.Errorf("on several hosts, the fault kind must be partition, slow_link or one of %v, without disk", nodeFaults)
	case a.targetsLeader() && (step.Fault == nil || a.isLinkFault() || len(step.Selector.Targets) > 1 || step.Selector.Count != 0 || step.Selector.Fraction != 0):
		return fmt.Errorf("on several hosts, leader must be the only target of one of the faults %v", nodeFaults)
	case a.followsProposal() && (!a.targetsLeader() || step.Until != nil):
		return errors.New("on several hosts, the event proposed requires the target leader, and excludes until")
	}
	return nil
}

// resolveTrigger follows at most remainingDepth references.
func (s scheduler) resolveTrigger(trigger scenario.Trigger, remainingDepth int) (time.Duration, error) {
	if trigger.Step == "" {
		return trigger.Offset, nil
	}
	step, _ := s.scenario.FindStep(trigger.Step)
	base, isEnd := step.At, trigger.Event == scenario.EventEnd
	isOpenEnded := step.Duration == 0 && (step.GetRollout() != nil || len(step.Command) > 0 || step.Fault != nil || step.Surge != nil)
	switch {
	case isEnd && step.Until != nil:
		base = *step.Until
	case isEnd && !isOpenEnded:
		base.Offset += step.Duration
	case trigger.Event != scenario.EventStart:
		return 0, fmt.Errorf("trigger %q has no fixed time: on several hosts, count from a step's start, or from the end of a step with for or until", trigger)
	}
	if remainingDepth == 0 {
		return 0, fmt.Errorf("trigger %q is part of a cycle", trigger)
	}
	offset, err := s.resolveTrigger(base, remainingDepth-1)
	return offset + trigger.Offset, err
}

func (s scheduler) selectNodes(selector scenario.Selector) ([]placement, error) {
	isMatched := map[string]bool{}
	nodes := slices.DeleteFunc(slices.Clone(s.nodes), func(node placement) bool {
		isTarget := len(selector.Targets) == 0
		for _, target := range selector.Targets {
			if target == string(node.Name) || target == string(node.Site) || target == scenario.TargetLeader && node.Role == core.RoleControl {
				isTarget, isMatched[target] = true, true
			}
		}
		return !isTarget || node.Role != cmp.Or(selector.Role, node.Role)
	})
	if index := slices.IndexFunc(selector.Targets, func(target string) bool { return !isMatched[target] }); index >= 0 {
		return nil, fmt.Errorf("target is %q: on several hosts, it must be a node, a site or leader", selector.Targets[index])
	}
	count := cmp.Or(selector.Count, len(nodes))
	if selector.Fraction > 0 {
		count = max(int(math.Round(selector.Fraction*float64(len(nodes)))), 1)
	}
	if count == 0 || count > len(nodes) {
		return nil, fmt.Errorf("targets %v with role %q match %d nodes, expected at least %d", selector.Targets, selector.Role, len(nodes), max(count, 1))
	}
	if count < len(nodes) {
		s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	return slices.Clone(nodes[:count]), nil
}

// expandSites replaces the name of each fault step with the sites of its targets.
func (s schedule) expandSites(names []core.SiteName) (sites []core.SiteName) {
	for _, name := range names {
		isStep := false
		for _, scheduled := range s.actions {
			if scheduled.step.Name == string(name) {
				sites, isStep = append(sites, scheduled.listSites()...), true
			}
		}
		if !isStep {
			sites = append(sites, name)
		}
	}
	return sites
}

// WriteTimeline writes one line for each action.
func (p *Plan) WriteTimeline(output io.Writer) error {
	var text strings.Builder
	for _, scheduled := range p.schedule.actions {
		fmt.Fprintf(&text, "%7.1fs  %s", scheduled.from.Seconds(), scheduled.step.Name)
		switch {
		case scheduled.followsProposal():
			fmt.Fprintf(&text, ": the leader, at %v", scheduled.step.At)
		case scheduled.targetsLeader():
			text.WriteString(": the leader")
		case len(scheduled.nodes) == 1:
			fmt.Fprintf(&text, ": %s", scheduled.nodes[0].Name)
		case len(scheduled.nodes) < len(p.nodes):
			fmt.Fprintf(&text, ": %d nodes in %v", len(scheduled.nodes), scheduled.listSites())
		}
		if scheduled.length > 0 {
			fmt.Fprintf(&text, ", for %v", scheduled.length)
		}
		text.WriteByte('\n')
	}
	_, err := fmt.Fprintf(output, "%s%7.1fs  end: %d nodes on %d hosts\n", &text, p.schedule.length.Seconds(), len(p.nodes), len(p.layout.Hosts))
	return err
}
