// Package scenario reads and validates the files that `lab run` executes.
// docs/configuration/scenario.yaml is the reference for their format.
package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/fault"
	"github.com/gulmora/gulmora/internal/lab/load"
	"github.com/gulmora/gulmora/internal/lab/report"
	"github.com/gulmora/gulmora/internal/lab/topology"
	"github.com/gulmora/gulmora/internal/worker/engine/fake"
)

// Scenario is one run: a fleet, its traffic, a timeline and expectations.
type Scenario struct {
	Name     string            `yaml:"name"`
	Topology topology.Topology `yaml:"topology"`
	Model    Model             `yaml:"model"`
	Traffic  load.Config       `yaml:"traffic"`
	Timeline NamedList[Step]   `yaml:"timeline"`
	Windows  NamedList[Window] `yaml:"windows"`
	// Cooldown is how long traffic continues after the last step.
	Cooldown time.Duration `yaml:"cooldown"`
	// Timeout bounds the setup and, separately, the timeline.
	Timeout time.Duration `yaml:"timeout"`
}

// Model describes the synthetic versions and how workers hold them.
type Model struct {
	Size units.Bytes `yaml:"size"`
	// IsBF16 selects safetensors with realistic weights instead of random bytes.
	IsBF16    bool        `yaml:"bf16"`
	ChunkSize units.Bytes `yaml:"chunk_size"`
	// BlockSize 0 derives the block size from the size, as `model push` does.
	BlockSize units.Bytes `yaml:"block_size"`
	// Versions are all pushed, and the first is active, before the timeline starts.
	Versions  []Version     `yaml:"versions"`
	LoadDelay time.Duration `yaml:"load_delay"`
	// SwapDelay replaces LoadDelay for a version of a running engine's profile. Nil means no swaps.
	SwapDelay *time.Duration `yaml:"swap_delay,omitempty"`
	// SleepDelay and WakeDelay are set together. Nil means that engines cannot sleep.
	SleepDelay *time.Duration `yaml:"sleep_delay,omitempty"`
	WakeDelay  *time.Duration `yaml:"wake_delay,omitempty"`
	// DiskQuota is the size of each worker's disk; 0 means the host's disk.
	DiskQuota units.Bytes `yaml:"disk_quota"`
	// RetainedVersionCount and ResidentVersionLimit replace the workers' limits
	// on versions on disk and in memory when they are not 0.
	RetainedVersionCount int `yaml:"retained_versions"`
	ResidentVersionLimit int `yaml:"resident_version_limit"`
}

// Version is one synthetic set of weights.
type Version struct {
	Name core.VersionName `yaml:"name"`
	// Size replaces Model.Size when it is not 0.
	Size units.Bytes `yaml:"size"`
	// From names an earlier version of which ChangedFraction of the chunks differ.
	From            core.VersionName `yaml:"from"`
	ChangedFraction float64          `yaml:"changed"`
	// With Model.IsBF16, these replace ChangedFraction. See synthetic.Recipe.
	Drift        float64 `yaml:"drift"`
	IsCheckpoint bool    `yaml:"checkpoint"`
	IsResharded  bool    `yaml:"reshard"`
	// ChatTemplate is the content of chat_template.jinja. It may be the only change to From.
	ChatTemplate string `yaml:"chat_template"`
	// Defect makes the version a bad release.
	Defect fake.Defect `yaml:"defect"`
}

// Step is one entry of the timeline. It has at most one action; without any, it
// only gives a name to an instant or an interval.
type Step struct {
	Name string  `yaml:"name"`
	At   Trigger `yaml:"at"`
	// A fault or a surge lasts for Duration, until Until, or else to the end of
	// the run. With Period it repeats, for Duration each time, until Until.
	Until    *Trigger      `yaml:"until"`
	Duration time.Duration `yaml:"for"`
	Period   time.Duration `yaml:"every"`

	Selector Selector `yaml:",inline"`

	Rollout  *Rollout    `yaml:"rollout"`
	Rollback *Rollout    `yaml:"rollback"`
	Abort    string      `yaml:"abort"` // the name of a rollout step
	Command  []string    `yaml:"command"`
	Fault    *fault.Spec `yaml:"fault"`
	Surge    *Surge      `yaml:"surge"`
	CatchUp  *CatchUp    `yaml:"catch_up"`

	Expect *report.RolloutExpectation `yaml:"expect"`
}

// Selector chooses the nodes on which a step acts.
type Selector struct {
	// Targets holds node names, site names and the keywords below. The default
	// is every node.
	Targets []string  `yaml:"targets"`
	Role    core.Role `yaml:"role"`
	// Count or Fraction draws that many of the matching nodes at random.
	Count    int     `yaml:"count"`
	Fraction float64 `yaml:"fraction"`
}

// Keywords for targets that are resolved when a step fires.
const (
	TargetLeader           = "leader"
	TargetLeaderSite       = "leader_site"
	TargetFollowers        = "followers"
	TargetBusiestSender    = "busiest_sender"
	TargetBusiestSite      = "busiest_site"
	TargetReferenceWorkers = "reference_workers"
)

var targetKeywords = []string{TargetLeader, TargetLeaderSite, TargetFollowers, TargetBusiestSender, TargetBusiestSite, TargetReferenceWorkers}

// Rollout holds the arguments of `rollout start` or `rollout undo`.
type Rollout struct {
	// Version is optional for a rollback.
	Version core.VersionName `yaml:"version"`
	Urgent  bool             `yaml:"urgent"`
	// Force starts a version that was rolled back.
	Force bool `yaml:"force"`
	// StageOnly waits for a step with the command `rollout promote`.
	StageOnly bool `yaml:"stage_only"`
	// WithdrawSites ends the leases of the sites that block the gate.
	WithdrawSites bool `yaml:"withdraw_sites"`
	// AcceptShedding commits even if the verified capacity is below the load.
	AcceptShedding bool            `yaml:"accept_shedding"`
	Bandwidth      units.Bandwidth `yaml:"bandwidth"`
	// AbortAfter is the deadline at which the control group aborts the rollout.
	AbortAfter time.Duration `yaml:"abort_after"`
	// MaxDelay, Canary and Bake replace the fleet's defaults when they are set.
	MaxDelay *time.Duration `yaml:"max_delay"`
	Canary   *units.Share   `yaml:"canary"`
	Bake     *time.Duration `yaml:"bake"`
}

// Surge multiplies the request rate at the sites of the step's targets.
type Surge struct {
	Factor float64 `yaml:"factor"`
}

// CatchUp waits until the step's targets are ready and serve the current epoch.
type CatchUp struct {
	Deadline time.Duration `yaml:"deadline"`
}

// Window applies limits to the requests that were scheduled in an interval.
type Window struct {
	Name string  `yaml:"name"`
	From Trigger `yaml:"from"`
	// To defaults to the end of the run.
	To     *Trigger      `yaml:"to"`
	Limits report.Limits `yaml:",inline"`
}

// Default returns the scenario to which a file's keys are applied.
func Default() Scenario {
	return Scenario{
		Topology: topology.Default(),
		Model:    Model{Size: 16 * units.MB, ChunkSize: 64 * units.MB, Versions: []Version{{Name: "v1"}, {Name: "v2"}}},
		Traffic:  load.DefaultConfig(),
		Cooldown: 2 * time.Second,
		Timeout:  10 * time.Minute,
	}
}

// GetRollout returns the step's rollout or rollback, or nil.
func (s Step) GetRollout() *Rollout { return cmp.Or(s.Rollout, s.Rollback) }

// FindStep returns the step with the given name.
func (s Scenario) FindStep(name string) (Step, bool) {
	index := slices.IndexFunc(s.Timeline, func(step Step) bool { return step.Name == name })
	if index < 0 {
		return Step{}, false
	}
	return s.Timeline[index], true
}

// ListTriggers returns the triggers of all steps and windows.
func (s Scenario) ListTriggers() []Trigger {
	var triggers []Trigger
	addInterval := func(start Trigger, end *Trigger) {
		if triggers = append(triggers, start); end != nil {
			triggers = append(triggers, *end)
		}
	}
	for _, step := range s.Timeline {
		addInterval(step.At, step.Until)
	}
	for _, window := range s.Windows {
		addInterval(window.From, window.To)
	}
	return triggers
}

func (m Model) hasVersion(name core.VersionName) bool {
	return slices.ContainsFunc(m.Versions, func(version Version) bool { return version.Name == name })
}
