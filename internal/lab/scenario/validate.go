package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

// maxEntryCount limits the steps, the windows and the versions of a scenario.
const maxEntryCount = 1000

var stepNamePattern = regexp.MustCompile(`^` + stepNameExpression + `$`)

// Validate checks every value and every reference to a step, version, site or node.
func (s Scenario) Validate() error {
	switch {
	case !filepath.IsLocal(s.Name):
		return fmt.Errorf("name %q must be a relative path without \"..\"", s.Name)
	case len(s.Model.Versions) > maxEntryCount:
		return fmt.Errorf("model.versions has %d entries, the limit is %d", len(s.Model.Versions), maxEntryCount)
	case s.Cooldown < 0:
		return fmt.Errorf("cooldown is %s, must not be negative", s.Cooldown)
	case s.Timeout <= 0:
		return fmt.Errorf("timeout is %s, must be positive", s.Timeout)
	}
	if err := s.Topology.Validate(); err != nil {
		return fmt.Errorf("topology: %w", err)
	}
	if err := s.Model.validate(); err != nil {
		return fmt.Errorf("model: %w", err)
	}
	if err := s.Traffic.Validate(); err != nil {
		return fmt.Errorf("traffic: %w", err)
	}
	scope, err := newScope(s)
	if err != nil {
		return err
	}
	for _, step := range s.Timeline {
		if err := scope.validateStep(step); err != nil {
			return fmt.Errorf("timeline: step %q: %w", step.Name, err)
		}
	}
	return scope.validateWindows(s.Windows)
}

func (m Model) validate() error {
	if m.Size <= 0 || m.ChunkSize <= 0 || len(m.Versions) == 0 {
		return errors.New("size and chunk_size must be positive, and versions must not be empty")
	}
	if m.LoadDelay < 0 || m.SwapDelay != nil && *m.SwapDelay < 0 || m.RetainedVersionCount < 0 || m.ResidentVersionLimit < 0 {
		return errors.New("load_delay, swap_delay, retained_versions and resident_version_limit must not be negative")
	}
	if err := fake.ValidateSleepDelays(m.SleepDelay, m.WakeDelay); err != nil {
		return err
	}
	for index, version := range m.Versions {
		if err := version.validate(Model{IsBF16: m.IsBF16, Versions: m.Versions[:index]}); err != nil {
			return fmt.Errorf("versions[%d]: %w", index, err)
		}
	}
	return nil
}

func (v Version) validate(earlier Model) error {
	hasRecipe, isDriftValid := v.Drift != 0 || v.IsCheckpoint || v.IsResharded, v.Drift >= 0 && v.Drift <= 1
	isFractionValid := v.ChangedFraction >= 0 && v.ChangedFraction <= 1
	changesOnlyTemplate := v.ChatTemplate != "" && !hasRecipe && v.ChangedFraction == 0
	switch {
	case earlier.hasVersion(v.Name):
		return fmt.Errorf("name %q is repeated", v.Name)
	case !changesOnlyTemplate && hasRecipe != (earlier.IsBF16 && v.From != "") || earlier.IsBF16 && v.ChangedFraction != 0:
		return errors.New("with bf16, from requires drift or reshard instead of changed; those and checkpoint require bf16 and from")
	case !isDriftValid:
		return fmt.Errorf("drift is %v, must be between 0 and 1", v.Drift)
	case !changesOnlyTemplate && !earlier.IsBF16 && (v.From == "") != (v.ChangedFraction == 0):
		return errors.New("from and changed require each other")
	case v.From != "" && !earlier.hasVersion(v.From):
		return fmt.Errorf("from is %q, must name an earlier version", v.From)
	case slices.ContainsFunc(earlier.Versions, func(parent Version) bool { return parent.Name == v.From && parent.Defect != "" }):
		return fmt.Errorf("from is %q, must name a version without a defect", v.From)
	case v.From != "" && v.Size != 0:
		return errors.New("from excludes size")
	case !isFractionValid:
		return fmt.Errorf("changed is %v, must be between 0 and 1", v.ChangedFraction)
	}
	return core.ValidateName(v.Name)
}

// scope holds the names that steps and windows may refer to.
type scope struct {
	model Model
	sites []core.SiteName
	steps map[string]Step
	// targets holds every node, site, step and keyword.
	targets map[string]bool
}

func newScope(scenario Scenario) (scope, error) {
	result := scope{
		model:   scenario.Model,
		sites:   scenario.Topology.SiteNames(),
		steps:   make(map[string]Step),
		targets: make(map[string]bool),
	}
	for _, node := range scenario.Topology.Nodes() {
		result.targets[string(node.Name)] = true
		result.targets[string(node.Site)] = true
	}
	names := slices.Clone(targetKeywords)
	for index, step := range scenario.Timeline {
		if !stepNamePattern.MatchString(step.Name) {
			return scope{}, fmt.Errorf("timeline[%d]: name %q must be a letter followed by letters, digits, '_' or '-'", index, step.Name)
		}
		result.steps[step.Name] = step
		names = append(names, step.Name)
	}
	for _, name := range names {
		if result.targets[name] {
			return scope{}, fmt.Errorf("name %q is used twice among steps, sites, nodes and the keywords %v", name, targetKeywords)
		}
		result.targets[name] = true
	}
	return result, nil
}

func (s scope) validateWindows(windows []Window) error {
	names := make(map[string]bool)
	for _, window := range windows {
		names[window.Name] = true
	}
	for _, window := range windows {
		if baseline := window.Limits.Baseline; baseline != "" && (!names[baseline] || baseline == window.Name) {
			return fmt.Errorf("window %q: baseline %q is not another window", window.Name, baseline)
		}
		err := errors.Join(
			s.validateTrigger("from", &window.From),
			s.validateTrigger("to", window.To),
			s.validateSites(window.Limits.Sites, window.Limits.ExcludedSites),
			window.Limits.Validate(),
		)
		if err != nil {
			return fmt.Errorf("window %q: %w", window.Name, err)
		}
	}
	return nil
}

func (s scope) validateTrigger(field string, trigger *Trigger) error {
	if trigger == nil || trigger.Step == "" {
		return nil
	}
	step, exists := s.steps[trigger.Step]
	if !exists {
		return fmt.Errorf("%s: no step is named %q", field, trigger.Step)
	}
	if trigger.Event != EventStart && trigger.Event != EventEnd && step.GetRollout() == nil {
		return fmt.Errorf("%s: step %q is not a rollout or rollback, so it has no event %s", field, step.Name, trigger.Event)
	}
	return nil
}

// validateSites accepts site names, and names of fault steps, which stand for
// the sites of their targets.
func (s scope) validateSites(lists ...[]core.SiteName) error {
	for _, name := range slices.Concat(lists...) {
		if !slices.Contains(s.sites, name) && s.steps[string(name)].Fault == nil {
			return fmt.Errorf("%q is neither a fault step nor one of the sites %v", name, s.sites)
		}
	}
	return nil
}
