package report

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Limits is what a scenario requires of one window. A nil limit does not apply.
// Counts defines the counters, and docs/configuration/scenario.yaml each key.
type Limits struct {
	// Sites defaults to all sites. ExcludedSites are removed from it.
	Sites         []core.SiteName `yaml:"sites"`
	ExcludedSites []core.SiteName `yaml:"excluded_sites"`
	// Group selects one of the traffic's groups, at all sites, instead of the main traffic.
	Group string `yaml:"group"`

	// A failed request is one that was unserved or cut.
	MaxFailed           *int     `yaml:"max_failed"`
	MaxFailedFraction   *float64 `yaml:"max_failed_fraction"`
	MaxUnservedFraction *float64 `yaml:"max_unserved_fraction"`
	MaxCut              *int     `yaml:"max_cut"`
	MaxFailedAttempts   *int     `yaml:"max_failed_attempts"`
	// MaxServed limits admitted attempts.
	MaxServed *int `yaml:"max_served"`

	MaxFirstTokenP99 *time.Duration `yaml:"max_first_token_p99"`
	MaxFirstToken    *time.Duration `yaml:"max_first_token"`
	MaxTokenGap      *time.Duration `yaml:"max_token_gap"`
	MaxRefusalP99    *time.Duration `yaml:"max_refusal_p99"`
	MinLocalFraction *float64       `yaml:"min_local_fraction"`
	MinCompletedRate *float64       `yaml:"min_completed_rate"`

	// Baseline names the window to which the following limits are relative.
	Baseline              string         `yaml:"baseline"`
	MaxP99Increase        *time.Duration `yaml:"max_p99_increase"`
	MaxSpilledP99Increase *time.Duration `yaml:"max_spilled_p99_increase"`
	// MaxFirstTokenDelay limits the slowest first token minus the baseline's median.
	MaxFirstTokenDelay *time.Duration `yaml:"max_first_token_delay"`
}

// Validate reports limits that could never fail or never be evaluated.
func (l Limits) Validate() error {
	for key, fraction := range map[string]*float64{
		"max_failed_fraction": l.MaxFailedFraction, "max_unserved_fraction": l.MaxUnservedFraction, "min_local_fraction": l.MinLocalFraction,
	} {
		if fraction != nil && (*fraction < 0 || *fraction > 1) {
			return fmt.Errorf("%s is %v, expected 0 to 1", key, *fraction)
		}
	}
	if l.Group != "" && len(l.Sites)+len(l.ExcludedSites) > 0 {
		return errors.New("group excludes sites and excluded_sites")
	}
	if l.Baseline == "" && cmp.Or(l.MaxP99Increase, l.MaxSpilledP99Increase, l.MaxFirstTokenDelay) != nil {
		return errors.New("max_p99_increase, max_spilled_p99_increase and max_first_token_delay require baseline")
	}
	return nil
}

func (l Limits) selectsSite(site core.SiteName) bool {
	if group, isGroup := strings.CutPrefix(string(site), groupSitePrefix); isGroup || l.Group != "" {
		return isGroup && group == l.Group
	}
	return (len(l.Sites) == 0 || slices.Contains(l.Sites, site)) && !slices.Contains(l.ExcludedSites, site)
}

// Traffic holds the figures of one window, or of the whole run.
type Traffic struct {
	Name     string  `json:"name"`
	Duration Seconds `json:"seconds"`
	Counts
	// Errors counts failed attempts by outcome and error code.
	Errors        map[string]int `json:"errors,omitempty"`
	RequestRate   float64        `json:"requests_per_second"`
	CompletedRate float64        `json:"completed_per_second"`
	// LocalFraction of the served requests were served by the site that received them.
	LocalFraction float64 `json:"local_fraction"`
	// FirstToken counts from the scheduled arrival, across retries.
	FirstToken        Percentiles `json:"first_token"`
	SpilledFirstToken Percentiles `json:"spilled_first_token"`
	// Refusal is the time from sending an attempt to its refusal.
	Refusal Percentiles `json:"refusal"`
	// TokenGap is over the longest gap of each stream.
	TokenGap    Percentiles `json:"token_gap"`
	MaxTokenGap Seconds     `json:"max_token_gap_seconds"`
	// Routers covers every router, whatever sites or group the window selects.
	Routers []RouterTraffic `json:"routers,omitempty"`
}

func (r *Report) measureWindow(window Window) Traffic {
	from, to := history.TimeOf(window.From), cmp.Or(history.TimeOf(window.To), math.MaxInt64)
	total := r.summary.Statistics.sumBuckets(window.Limits.selectsSite, from, to)
	traffic := total.computeTraffic(window.Name, cmp.Or(window.To, r.End).Sub(cmp.Or(window.From, r.Start)))
	traffic.Routers = r.summary.Statistics.measureRouters(from, to)
	return traffic
}

func (b *bucket) computeTraffic(name string, duration time.Duration) Traffic {
	var firstToken histogram
	firstToken.merge(b.LocalFirstToken)
	firstToken.merge(b.SpilledFirstToken)
	traffic := Traffic{
		Name: name, Duration: toSeconds(duration), Counts: b.Counts, Errors: b.Errors,
		RequestRate:       divide(b.RequestCount, duration.Seconds()),
		CompletedRate:     divide(b.CompletedCount, duration.Seconds()),
		FirstToken:        firstToken.computePercentiles(),
		SpilledFirstToken: b.SpilledFirstToken.computePercentiles(),
		Refusal:           b.Refusal.computePercentiles(),
		TokenGap:          b.TokenGap.computePercentiles(),
		MaxTokenGap:       toSeconds(b.MaxTokenGap),
	}
	traffic.LocalFraction = divide(traffic.FirstToken.Count-traffic.SpilledFirstToken.Count, float64(traffic.FirstToken.Count))
	return traffic
}

// divide returns 0 unless denominator is positive, because JSON has no NaN.
func divide(count int, denominator float64) float64 {
	if denominator <= 0 {
		return 0
	}
	return float64(count) / denominator
}

// evaluate fails a limit that has no samples, so that no limit passes vacuously.
func (l Limits) evaluate(measured, baseline Traffic) []Expectation {
	checks := expectationList{subject: "window " + measured.Name}
	failedCount, requestCount := measured.UnservedCount+measured.CutCount, float64(max(measured.RequestCount, 1))
	checks.addMaxCount("max_failed", l.MaxFailed, failedCount)
	checks.addMaximum("max_failed_fraction", l.MaxFailedFraction, divide(failedCount, requestCount))
	checks.addMaximum("max_unserved_fraction", l.MaxUnservedFraction, divide(measured.UnservedCount, requestCount))
	checks.addMaxCount("max_cut", l.MaxCut, measured.CutCount)
	checks.addMaxCount("max_failed_attempts", l.MaxFailedAttempts, measured.FailedAttemptCount)
	checks.addMaxCount("max_served", l.MaxServed, measured.AdmittedAttemptCount)
	checks.addMinimum("min_local_fraction", l.MinLocalFraction, measured.LocalFraction)
	checks.addMinimum("min_completed_rate", l.MinCompletedRate, measured.CompletedRate)
	checks.addMaxDuration("max_token_gap", l.MaxTokenGap, measured.MaxTokenGap)

	first, spilled := measured.FirstToken, measured.SpilledFirstToken
	baselineFirst, baselineSpilled := baseline.FirstToken, baseline.SpilledFirstToken
	for _, latency := range []struct {
		key         string
		limit       *time.Duration
		measured    Seconds
		sampleCount int
	}{
		{"max_first_token_p99", l.MaxFirstTokenP99, first.P99, first.Count},
		{"max_first_token", l.MaxFirstToken, first.Max, first.Count},
		{"max_refusal_p99", l.MaxRefusalP99, measured.Refusal.P99, measured.Refusal.Count},
		{"max_p99_increase", l.MaxP99Increase, first.P99 - baselineFirst.P99, min(first.Count, baselineFirst.Count)},
		{"max_spilled_p99_increase", l.MaxSpilledP99Increase, spilled.P99 - baselineSpilled.P99, min(spilled.Count, baselineSpilled.Count)},
		{"max_first_token_delay", l.MaxFirstTokenDelay, first.Max - baselineFirst.P50, min(first.Count, baselineFirst.Count)},
	} {
		if latency.limit != nil && latency.sampleCount == 0 {
			checks.add(latency.key, *latency.limit, "no samples", false)
		} else {
			checks.addMaxDuration(latency.key, latency.limit, latency.measured)
		}
	}
	// Attempts count at the site that receives them, so clients that have failed over have only requests.
	hasOnlyRequests := len(checks.results) == 0 && measured.CompletedCount > 0
	if measured.AdmittedAttemptCount+measured.FailedAttemptCount == 0 && !hasOnlyRequests {
		checks.add("attempts", "at least 1", 0, false)
	}
	return checks.results
}
