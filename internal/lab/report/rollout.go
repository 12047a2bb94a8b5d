package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/lab/checker"
	"github.com/gulmora/gulmora/internal/lab/history"
	"github.com/gulmora/gulmora/internal/model/relay/mincut"
)

// Outcome is a rollout's last state, or the state that a scenario expects.
type Outcome string

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case.
func (o *Outcome) UnmarshalText(text []byte) error {
	*o = Outcome(strings.ToLower(string(text)))
	return nil
}

// The values of RolloutExpectation.Outcome.
const (
	OutcomeActive  Outcome = "active"
	OutcomeAborted Outcome = "aborted"
	OutcomeStalled Outcome = "stalled"
	// OutcomeRolledBack is a rollout that was aborted after its first wave.
	OutcomeRolledBack Outcome = "rolled_back"
	// OutcomeEither accepts active or aborted.
	OutcomeEither Outcome = "either"
)

// RolloutExpectation is what a scenario requires of one rollout.
type RolloutExpectation struct {
	// Outcome defaults to OutcomeActive.
	Outcome Outcome `yaml:"outcome"`
	// RequiredSites defaults to all sites. ExcludedSites are removed from it.
	RequiredSites []core.SiteName `yaml:"required_sites"`
	ExcludedSites []core.SiteName `yaml:"excluded_sites"`
	// Deadline limits the rollout time, and MaxFloorRatio its ratio to the floor;
	// 0 is no limit.
	Deadline      time.Duration `yaml:"deadline"`
	MaxFloorRatio float64       `yaml:"max_floor_ratio"`
	// CutoverDeadline limits RolloutResult.CutoverTime; 0 is no limit.
	CutoverDeadline time.Duration `yaml:"cutover_deadline"`
	// PromotionDeadline limits RolloutResult.PromotionTime.
	PromotionDeadline *time.Duration `yaml:"promotion_deadline"`
	// MaxBaselineRatio limits the ratio of the rollout time to that of the latest earlier rollout of Baseline.
	Baseline         core.VersionName `yaml:"baseline"`
	MaxBaselineRatio float64          `yaml:"max_baseline_ratio"`
	// MaxWireRatio limits the wire bytes as a share of the new bytes; 0 is no limit.
	MaxWireRatio float64 `yaml:"max_wire_ratio"`
	// MinWaveCount proves that a scenario exercises waves.
	MinWaveCount int `yaml:"min_waves"`
	// ReturnDeadline limits a rollback's Return.Time.
	ReturnDeadline *time.Duration `yaml:"return_deadline"`
	// MaxClientShare and MaxExposure limit the Exposure of a version that is rolled back.
	MaxClientShare *float64       `yaml:"max_client_share"`
	MaxExposure    *time.Duration `yaml:"max_exposure"`
}

// Validate reports an invalid key.
func (e RolloutExpectation) Validate() error {
	if !slices.Contains([]Outcome{"", OutcomeActive, OutcomeAborted, OutcomeStalled, OutcomeRolledBack, OutcomeEither}, e.Outcome) {
		return fmt.Errorf("outcome is %q, expected active, aborted, stalled, rolled_back or either", e.Outcome)
	}
	if (e.MaxClientShare != nil || e.MaxExposure != nil) && e.Outcome != OutcomeRolledBack {
		return fmt.Errorf("max_client_share and max_exposure require the outcome rolled_back, not %q", e.Outcome)
	}
	if share := e.MaxClientShare; share != nil && !(*share >= 0 && *share <= 1) {
		return fmt.Errorf("max_client_share is %v, expected 0 to 1", *share)
	}
	if (e.Baseline != "" || e.MaxBaselineRatio != 0) && (e.Baseline == "" || !(e.MaxBaselineRatio > 0)) {
		return fmt.Errorf("baseline is %q and max_baseline_ratio is %v, expected a version and a positive ratio, or neither", e.Baseline, e.MaxBaselineRatio)
	}
	if min(e.Deadline, e.CutoverDeadline) < 0 || !(e.MaxFloorRatio >= 0) || !(e.MaxWireRatio >= 0) {
		return fmt.Errorf("deadline (%v), cutover_deadline (%v), max_floor_ratio (%v) and max_wire_ratio (%v) must not be negative",
			e.Deadline, e.CutoverDeadline, e.MaxFloorRatio, e.MaxWireRatio)
	}
	return nil
}

// SelectSites returns the sites that must serve the new epoch.
func (e RolloutExpectation) SelectSites(allSites []core.SiteName) []core.SiteName {
	if len(e.RequiredSites) > 0 {
		allSites = e.RequiredSites
	}
	return slices.DeleteFunc(slices.Clone(allSites), func(site core.SiteName) bool { return slices.Contains(e.ExcludedSites, site) })
}

// RolloutResult holds the figures of one rollout. Times count from its start, and
// a figure that could not be measured is 0.
type RolloutResult struct {
	Version    core.VersionName `json:"version"`
	IsRollback bool             `json:"rollback"`
	Start      time.Time        `json:"start"`
	Epoch      core.Epoch       `json:"epoch,omitempty"`
	Outcome    Outcome          `json:"outcome"`
	Reason     string           `json:"reason,omitempty"`
	WaveCount  int              `json:"waves,omitempty"`
	// Time ends when every required site has returned a token from its own workers,
	// and the last request that returned a lower epoch has been sent.
	Time       Seconds         `json:"seconds,omitempty"`
	NewBytes   units.Bytes     `json:"new_bytes"`
	MinimumCut units.Bandwidth `json:"minimum_cut_bytes_per_second,omitempty"`
	Floor      Seconds         `json:"floor_seconds,omitempty"`
	FloorRatio float64         `json:"floor_ratio,omitempty"`
	// WireFloor is Floor for WireBytes instead of NewBytes.
	WireBytes units.Bytes `json:"wire_bytes,omitempty"`
	WireFloor Seconds     `json:"wire_floor_seconds,omitempty"`
	PushTime  Seconds     `json:"push_seconds,omitempty"`
	// ReplicationTime ends when every healthy worker has the version.
	ReplicationTime Seconds `json:"all_workers_seconds,omitempty"`
	// CutoverTime is the part of Time after ReplicationTime.
	CutoverTime Seconds `json:"cutover_seconds,omitempty"`
	// PromotionTime is the part of Time after Rollout.PromotedAt, or Time without a promotion.
	PromotionTime Seconds `json:"-"`
	// SiteTimes holds each site's first token from its own workers.
	SiteTimes map[core.SiteName]Seconds `json:"site_seconds,omitempty"`
	// MissingSites lists the required sites that returned no such token.
	MissingSites []core.SiteName `json:"missing_sites,omitempty"`
	Exposure     *Exposure       `json:"exposure,omitempty"`
	Return       *Return         `json:"return,omitempty"`
}

func measureRollout(rollout Rollout, allSites []core.SiteName, evidence *checker.Evidence) RolloutResult {
	requiredSites := rollout.Expect.SelectSites(allSites)
	result := RolloutResult{
		Version: rollout.Version, IsRollback: rollout.IsRollback, Start: rollout.Start,
		Epoch: rollout.Epoch, Outcome: rollout.Outcome, Reason: rollout.Reason, WaveCount: rollout.WaveCount, NewBytes: rollout.NewBytes,
		MinimumCut: rollout.MinimumCut, Floor: rollout.computeFloor(rollout.NewBytes, requiredSites),
	}
	result.PushTime = toSeconds(rollout.PushTime)
	if rollout.WireBytes > 0 {
		result.WireBytes, result.WireFloor = rollout.WireBytes, rollout.computeFloor(rollout.WireBytes, requiredSites)
	}
	if len(rollout.NetworkPhases) > 0 {
		result.MinimumCut = rollout.NetworkPhases[0].Network.ComputeMinimumCut(requiredSites)
	}
	if !rollout.ReplicatedAt.IsZero() {
		result.ReplicationTime = toSeconds(rollout.ReplicatedAt.Sub(rollout.Start))
	}
	if rollout.Epoch == 0 || rollout.Outcome == OutcomeRolledBack {
		return result
	}
	result.SiteTimes = measureSiteTimes(rollout, evidence)
	for _, site := range requiredSites {
		siteTime, hasServed := result.SiteTimes[site]
		result.Time = max(result.Time, siteTime)
		if !hasServed {
			result.MissingSites = append(result.MissingSites, site)
		}
	}
	for epoch, served := range evidence.Epochs {
		if epoch < rollout.Epoch {
			result.Time = max(result.Time, toSeconds(served.FindLastRequest().Sub(history.TimeOf(rollout.Start))))
		}
	}
	if len(result.MissingSites) > 0 {
		result.Time = 0
	}
	result.CutoverTime = max(result.Time-result.ReplicationTime, 0)
	result.PromotionTime = result.Time - toSeconds(cmp.Or(rollout.PromotedAt, rollout.Start).Sub(rollout.Start))
	if result.Floor > 0 {
		result.FloorRatio = float64(result.Time / result.Floor)
	}
	return result
}

// computeFloor returns the shortest time to transfer size to requiredSites and load it.
func (r Rollout) computeFloor(size units.Bytes, requiredSites []core.SiteName) Seconds {
	if r.MinimumCut > 0 {
		return toSeconds(r.LoadTime) + Seconds(float64(size)/float64(r.MinimumCut))
	}
	return toSeconds(r.LoadTime + mincut.ComputeTransferTime(r.NetworkPhases, size, requiredSites))
}

// measureSiteTimes accepts a higher epoch too, because promise 2 forbids a site to
// serve an epoch that has been superseded.
func measureSiteTimes(rollout Rollout, evidence *checker.Evidence) map[core.SiteName]Seconds {
	siteTimes := map[core.SiteName]Seconds{}
	for epoch, served := range evidence.Epochs {
		for site, first := range served.FirstTokens {
			if epoch >= rollout.Epoch && first.LocalAt != 0 {
				elapsed := toSeconds(first.LocalAt.Sub(history.TimeOf(rollout.Start)))
				siteTimes[site] = min(elapsed, cmp.Or(siteTimes[site], elapsed))
			}
		}
	}
	return siteTimes
}

func (r RolloutResult) describe() string {
	if r.IsRollback {
		return "rollback to " + string(r.Version)
	}
	return "rollout of " + string(r.Version)
}

func (e RolloutExpectation) evaluate(result RolloutResult, earlier []RolloutResult) []Expectation {
	checks := expectationList{subject: result.describe()}
	expected := cmp.Or(e.Outcome, OutcomeActive)
	isFinished := result.Outcome == OutcomeActive || result.Outcome == OutcomeAborted
	checks.add("outcome", expected, result.Outcome, result.Outcome == expected || (expected == OutcomeEither && isFinished))
	if e.MinWaveCount > 0 {
		checks.add("min_waves", e.MinWaveCount, result.WaveCount, result.WaveCount >= e.MinWaveCount)
	}
	if result.Exposure != nil {
		e.evaluateExposure(&checks, *result.Exposure)
	}
	if result.Outcome != OutcomeActive {
		return checks.results
	}
	if len(result.MissingSites) == 0 && result.Time <= 0 {
		checks.add("epoch", "first served after the start", fmt.Sprintf("not so for epoch %d", result.Epoch), false)
		return checks.results
	}
	if len(result.MissingSites) > 0 {
		checks.add("required_sites", "a token from each", fmt.Sprintf("none from %v", result.MissingSites), false)
		return checks.results
	}
	if e.ReturnDeadline != nil {
		e.evaluateReturn(&checks, result.Return)
	}
	if e.Deadline > 0 {
		checks.addMaxDuration("deadline", &e.Deadline, result.Time)
	}
	if e.CutoverDeadline > 0 {
		checks.addMaxDuration("cutover_deadline", &e.CutoverDeadline, result.CutoverTime)
	}
	checks.addMaxDuration("promotion_deadline", e.PromotionDeadline, result.PromotionTime)
	if e.MaxWireRatio > 0 {
		wireRatio := float64(result.WireBytes) / float64(max(result.NewBytes, 1))
		checks.add("max_wire_ratio", e.MaxWireRatio, wireRatio, wireRatio > 0 && wireRatio <= e.MaxWireRatio)
	}
	if e.MaxFloorRatio > 0 {
		checks.add("max_floor_ratio", e.MaxFloorRatio, result.FloorRatio, result.Floor > 0 && result.FloorRatio <= e.MaxFloorRatio)
	}
	if e.Baseline != "" {
		e.evaluateBaseline(&checks, result, earlier)
	}
	return checks.results
}

func (e RolloutExpectation) evaluateBaseline(checks *expectationList, result RolloutResult, earlier []RolloutResult) {
	for _, baseline := range slices.Backward(earlier) {
		if baseline.Version == e.Baseline && !baseline.IsRollback && baseline.Time > 0 {
			checks.addMaximum("max_baseline_ratio", &e.MaxBaselineRatio, float64(result.Time/baseline.Time))
			return
		}
	}
	checks.add("max_baseline_ratio", e.MaxBaselineRatio, fmt.Sprintf("no earlier rollout of %s finished", e.Baseline), false)
}
