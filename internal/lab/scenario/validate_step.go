package scenario

import (
	"errors"
	"fmt"
	"math"
)

func (s scope) validateStep(step Step) error {
	actionCount := 0
	for _, isSet := range []bool{
		step.Rollout != nil, step.Rollback != nil, step.Abort != "", len(step.Command) > 0,
		step.Fault != nil, step.Surge != nil, step.CatchUp != nil,
	} {
		if isSet {
			actionCount++
		}
	}
	if actionCount > 1 {
		return errors.New("only one of rollout, rollback, abort, command, fault, surge and catch_up is allowed")
	}
	return errors.Join(
		s.validateTrigger("at", &step.At),
		s.validateTrigger("until", step.Until),
		s.checkAcyclic(step),
		step.validateSchedule(),
		s.validateSelector(step),
		s.validateAction(step),
		s.validateExpectation(step),
	)
}

// checkAcyclic follows `at` from step to step until it reaches a plain time.
func (s scope) checkAcyclic(step Step) error {
	for range len(s.steps) + 1 {
		if step.At.Step == "" {
			return nil
		}
		step = s.steps[step.At.Step]
	}
	return errors.New("at: the triggers form a cycle")
}

func (s Step) isOperatorCommand() bool {
	return s.GetRollout() != nil || s.Abort != "" || len(s.Command) > 0
}

func (s Step) validateSchedule() error {
	hasInterval := s.Until != nil || s.Duration != 0
	isInstantaneous := s.Fault != nil && s.Fault.IsInstantaneous()
	switch {
	case s.At.Offset < 0 || s.Until != nil && s.Until.Offset < 0:
		return errors.New("only a window's trigger may have a negative offset")
	case s.Duration < 0 || s.Period < 0:
		return fmt.Errorf("for is %s and every is %s, neither may be negative", s.Duration, s.Period)
	case (s.isOperatorCommand() || s.CatchUp != nil) && (hasInterval || s.Period != 0):
		return errors.New("until, for and every apply only to a fault, a surge or a step without an action")
	case isInstantaneous && (s.Duration != 0 || s.Until != nil && s.Period == 0):
		return fmt.Errorf("fault kind %s has no duration: remove for, and use until only with every", s.Fault.Kind)
	case s.Period == 0 && s.Until != nil && s.Duration != 0:
		return errors.New("until and for exclude each other unless every is set")
	case s.Period != 0 && !isInstantaneous && (s.Duration == 0 || s.Duration > s.Period):
		return fmt.Errorf("every is %s, so for must be above 0 and at most that", s.Period)
	}
	return nil
}

func (s scope) validateSelector(step Step) error {
	selector := step.Selector
	isEmpty := len(selector.Targets) == 0 && selector.Role == "" && selector.Count == 0 && selector.Fraction == 0
	isFractionValid := selector.Fraction >= 0 && selector.Fraction <= 1
	switch {
	case !isEmpty && step.Fault == nil && step.Surge == nil && step.CatchUp == nil:
		return errors.New("targets, role, count and fraction apply only to fault, surge and catch_up")
	case selector.Role != "" && !selector.Role.IsNode():
		return fmt.Errorf("role is %q, must be control, router, worker or origin", selector.Role)
	case selector.Count < 0:
		return fmt.Errorf("count is %d, must not be negative", selector.Count)
	case !isFractionValid:
		return fmt.Errorf("fraction is %v, must be between 0 and 1", selector.Fraction)
	case selector.Count != 0 && selector.Fraction != 0:
		return errors.New("count and fraction exclude each other")
	}
	for _, target := range selector.Targets {
		if other, isStep := s.steps[target]; !s.targets[target] || isStep && other.Fault == nil {
			return fmt.Errorf("targets: %q is not a node, a site, a fault step or one of %v", target, targetKeywords)
		}
	}
	return nil
}

func (s scope) validateAction(step Step) error {
	switch rollout := step.GetRollout(); {
	case rollout != nil:
		if (step.Rollout != nil || rollout.Version != "") && !s.model.hasVersion(rollout.Version) {
			return fmt.Errorf("version %q is not in model.versions", rollout.Version)
		}
		if rollout.Bake != nil && *rollout.Bake < 0 {
			return fmt.Errorf("bake is %s, must not be negative", *rollout.Bake)
		}
		if rollout.AbortAfter < 0 {
			return fmt.Errorf("abort_after is %s, must not be negative", rollout.AbortAfter)
		}
	case step.Abort != "" && s.steps[step.Abort].GetRollout() == nil:
		return fmt.Errorf("abort: %q is not a rollout or rollback step", step.Abort)
	case step.Fault != nil:
		if step.Fault.Version != "" && !s.model.hasVersion(step.Fault.Version) {
			return fmt.Errorf("fault: version %q is not in model.versions", step.Fault.Version)
		}
		return errors.Join(step.Fault.Validate(), s.validateSites(step.Fault.Peers))
	case step.Surge != nil && (math.IsNaN(step.Surge.Factor) || step.Surge.Factor < 0 || step.Surge.Factor > 1000):
		return fmt.Errorf("surge: factor is %v, must be between 0 and 1000", step.Surge.Factor)
	case step.CatchUp != nil && step.CatchUp.Deadline <= 0:
		return fmt.Errorf("catch_up: deadline is %s, must be positive", step.CatchUp.Deadline)
	}
	return nil
}

func (s scope) validateExpectation(step Step) error {
	if step.Expect == nil {
		return nil
	}
	if step.GetRollout() == nil {
		return errors.New("expect applies only to a rollout or rollback")
	}
	if step.Rollback == nil && step.Expect.ReturnDeadline != nil {
		return errors.New("expect: return_deadline applies only to a rollback")
	}
	if err := errors.Join(step.Expect.Validate(), s.validateSites(step.Expect.RequiredSites, step.Expect.ExcludedSites)); err != nil {
		return fmt.Errorf("expect: %w", err)
	}
	return nil
}
