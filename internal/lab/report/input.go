package report

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
	"github.com/gulmora/gulmora/internal/timeline"
)

// Input describes one run. Its YAML form is the run file of `lab check`.
type Input struct {
	Name string `yaml:"name"`
	// Start and End bound the arrivals. They default to the first and the last one.
	Start time.Time `yaml:"start"`
	End   time.Time `yaml:"end"`

	HistoryPaths []string `yaml:"-"`
	// SummaryPaths names files written by Report.WriteSummary.
	SummaryPaths []string `yaml:"-"`
	// Weights and SkipTokenCheck apply to HistoryPaths; see checker.Source.
	Weights        map[core.VersionName]core.Digest `yaml:"-"`
	SkipTokenCheck bool                             `yaml:"-"`

	Facts      checker.Facts       `yaml:",inline"`
	Rollouts   []Rollout           `yaml:"rollouts"`
	Windows    []Window            `yaml:"windows"`
	Events     []Event             `yaml:"events"`
	Links      []LinkBytes         `yaml:"-"`
	Staging    []StagingSample     `yaml:"-"`
	Migrations Migrations          `yaml:"-"`
	Timelines  []timeline.Timeline `yaml:"-"`
	Hosts      []Host              `yaml:"-"`
	// Expectations holds those that the caller has evaluated itself.
	Expectations []Expectation `yaml:"-"`
}

// Rollout is what the operator's side observed of one rollout or rollback.
type Rollout struct {
	Version    core.VersionName `yaml:"version"`
	IsRollback bool             `yaml:"rollback"`
	// Start is when the command was started.
	Start time.Time `yaml:"start"`
	// Epoch is 0 if nothing was committed.
	Epoch core.Epoch `yaml:"epoch"`
	// Outcome is the rollout's last state.
	Outcome Outcome `yaml:"outcome"`
	// Reason is the control group's explanation of a stall, an abort or a rollback.
	Reason string `yaml:"reason"`
	// PromotedAt is when the latest `rollout promote` was started, or zero.
	PromotedAt time.Time `yaml:"promoted_at"`
	// CommittedAt is when the first wave was committed. It defaults to the epoch's first byte.
	CommittedAt time.Time `yaml:"committed_at"`
	// RolledBackAt is when the rollback of an aborted rollout became active.
	RolledBackAt time.Time `yaml:"rolled_back_at"`
	// WaveCount is the number of waves that were committed.
	WaveCount int `yaml:"waves"`
	// LoadedSlotCount is the capacity that had the version loaded at Start.
	LoadedSlotCount int `yaml:"loaded_slots"`
	// ReplicatedAt is when every healthy worker had the version, or zero if never.
	ReplicatedAt time.Time     `yaml:"replicated_at"`
	NewBytes     units.Bytes   `yaml:"new_bytes"`
	LoadTime     time.Duration `yaml:"load_time"`
	// WireBytes is the coded size of what the median site took in.
	WireBytes units.Bytes   `yaml:"wire_bytes"`
	PushTime  time.Duration `yaml:"push_time"`
	// MinimumCut replaces NetworkPhases, which is empty for a cluster outside the lab.
	MinimumCut    units.Bandwidth    `yaml:"minimum_cut"`
	NetworkPhases []mincut.Phase     `yaml:"-"`
	Expect        RolloutExpectation `yaml:"expect"`
}

// Window is an interval with its own figures and limits.
type Window struct {
	Name string `yaml:"name"`
	// A zero From or To leaves that side unbounded.
	From   time.Time `yaml:"from"`
	To     time.Time `yaml:"to"`
	Limits Limits    `yaml:",inline"`
}

// Event is a fault or another instant to mark on the plots.
type Event struct {
	Time  time.Time `yaml:"time" json:"time"`
	Label string    `yaml:"label" json:"label"`
}

// LinkBytes is the traffic of all kinds from one site to another.
type LinkBytes struct {
	From  core.SiteName `json:"from"`
	To    core.SiteName `json:"to"`
	Bytes units.Bytes   `json:"bytes"`
}

// StagingSample is the fraction of a rollout's bytes that a site's workers held. It is NaN if none of them reported.
type StagingSample struct {
	Time     time.Time
	Site     core.SiteName
	Fraction float64
}

// Validate checks the expectations and the references between windows.
func (i Input) Validate() error {
	var problems []error
	for index, rollout := range i.Rollouts {
		if rollout.Start.IsZero() {
			problems = append(problems, fmt.Errorf("rollouts[%d].start is required", index))
		}
		if err := rollout.Expect.Validate(); err != nil {
			problems = append(problems, fmt.Errorf("rollouts[%d].expect: %w", index, err))
		}
	}
	for index, window := range i.Windows {
		if err := window.Limits.Validate(); err != nil {
			problems = append(problems, fmt.Errorf("windows[%d]: %w", index, err))
		}
		baseline := window.Limits.Baseline
		if baseline != "" && (baseline == window.Name || !slices.ContainsFunc(i.Windows, func(other Window) bool { return other.Name == baseline })) {
			problems = append(problems, fmt.Errorf("windows[%d].baseline is %q, expected the name of another window", index, baseline))
		}
	}
	if len(i.Facts.Isolations) > 0 && i.Facts.LeaseTTL <= 0 {
		problems = append(problems, errors.New("isolations require a positive lease_ttl"))
	}
	return errors.Join(problems...)
}
