package checker

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Facts is what the caller knows besides the histories. Each check that needs
// an absent fact is skipped.
type Facts struct {
	// ClockUncertainty bounds the offset between any two machines' clocks. It does
	// not apply within one history.
	ClockUncertainty time.Duration `yaml:"-"`
	// Workers lists the registered workers. Members of other roles are ignored.
	Workers       []core.Member  `yaml:"-"`
	WorkerRecords []WorkerRecord `yaml:"-"`
	// Routers give each site its region.
	Routers []core.Member `yaml:"-"`
	Commits []Commit      `yaml:"commits"`
	// FinalEpochs is the control group's epoch history at the end of the run.
	FinalEpochs map[core.Epoch]core.VersionName `yaml:"final_epochs"`
	LeaseTTL    time.Duration                   `yaml:"lease_ttl"`
	// Isolations lists when sites were cut off from every majority of the control nodes and of the witnesses.
	Isolations []SiteInterval `yaml:"isolations"`
	// Outages lists when a router of a site was paused or had crashed silently,
	// and so could return no error.
	Outages []SiteInterval `yaml:"outages"`
}

// Commit is a wave of an epoch that the control group reported as committed.
type Commit struct {
	Epoch   core.Epoch       `yaml:"epoch"`
	Version core.VersionName `yaml:"version"`
	// WaveIndex is 0 for the commit that created the epoch.
	WaveIndex int `yaml:"wave_index"`
	// Digest is the version's manifest digest.
	Digest core.Digest `yaml:"digest"`
	// Earliest and Latest bound the commit on the observer's clock.
	Earliest time.Time `yaml:"earliest"`
	Latest   time.Time `yaml:"latest"`
	// LiveSites is the control group's claim, which it records for the first wave. The
	// checker adds each site that clients saw serving throughout the commit.
	LiveSites []core.SiteName `yaml:"live_sites"`
}

// SiteInterval is the duration of a fault at one site.
type SiteInterval struct {
	Site core.SiteName `yaml:"site"`
	From time.Time     `yaml:"from"`
	// To is zero if the fault did not end.
	To time.Time `yaml:"to"`
}

func (i SiteInterval) endsAfter(t history.Time) bool {
	return i.To.IsZero() || history.TimeOf(i.To) > t
}

// CountObservedIntervals omits the intervals of sites that received no attempt, whose checks cannot fail.
func (e *Evidence) CountObservedIntervals(intervals []SiteInterval) (count int) {
	for _, interval := range intervals {
		if len(e.Seconds[interval.Site]) > 0 {
			count++
		}
	}
	return count
}

// Check returns all violations: those of single responses, and those that span
// responses and facts.
func Check(evidence *Evidence, facts Facts) Violations {
	run := checkRun{evidence: evidence, facts: facts, violations: maps.Clone(evidence.Violations)}
	run.checkEpochOrder()
	for _, epoch := range slices.Sorted(maps.Keys(evidence.Epochs)) {
		run.checkEpochVersion(epoch)
	}
	workers := replayWorkerRecords(facts)
	for _, commit := range facts.Commits {
		run.checkEpochSurvived(commit.Epoch, commit.Version, "committed")
		run.checkCommit(commit, workers)
	}
	for _, isolation := range facts.Isolations {
		run.checkIsolation(isolation)
	}
	for _, site := range slices.Sorted(maps.Keys(evidence.Seconds)) {
		run.checkStalls(site)
	}
	run.checkResidency()
	return run.violations
}

type checkRun struct {
	evidence   *Evidence
	facts      Facts
	violations Violations
}

func (c checkRun) checkEpochVersion(epoch core.Epoch) {
	versions := slices.Clone(c.evidence.Epochs[epoch].Versions)
	for _, version := range versions {
		c.checkEpochSurvived(epoch, version, "served")
	}
	for _, commit := range c.facts.Commits {
		if commit.Epoch == epoch && !slices.Contains(versions, commit.Version) {
			versions = append(versions, commit.Version)
		}
	}
	if len(versions) > 1 {
		c.violations.add(AmbiguousEpoch, "epoch %d was served or committed as versions %q", epoch, versions)
	}
}

func (c checkRun) checkEpochSurvived(epoch core.Epoch, version core.VersionName, action string) {
	if final := c.facts.FinalEpochs[epoch]; c.facts.FinalEpochs != nil && final != version {
		c.violations.add(LostEpoch, "epoch %d was %s as version %q, but the final history has %q", epoch, action, version, final)
	}
}

// checkIsolation relies on expiry counting from when a renewal was sent: the last
// one that could succeed was sent before the isolation began.
func (c checkRun) checkIsolation(isolation SiteInterval) {
	lapsedAt := history.TimeOf(isolation.From).Add(c.facts.LeaseTTL + c.facts.ClockUncertainty)
	for _, second := range iterateSorted(c.evidence.Seconds[isolation.Site]) {
		if second.LastSentAt > lapsedAt && isolation.endsAfter(second.FirstByteAt.Add(c.facts.ClockUncertainty)) {
			c.violations.add(ServedWithoutLease, "site %s, cut off since %v, admitted a request %v after its lease had lapsed",
				isolation.Site, history.TimeOf(isolation.From), second.LastSentAt.Sub(lapsedAt))
		}
	}
}

func (c checkRun) checkStalls(site core.SiteName) {
	for unixSecond, second := range iterateSorted(c.evidence.Seconds[site]) {
		sentAt := history.TimeOf(time.Unix(unixSecond, 0))
		overlapsStall := func(outage SiteInterval) bool {
			return outage.Site == site && history.TimeOf(outage.From) < second.LastStallAt &&
				outage.endsAfter(sentAt.Add(-c.facts.ClockUncertainty))
		}
		if second.StallCount > 0 && !slices.ContainsFunc(c.facts.Outages, overlapsStall) {
			example := fmt.Sprintf("%d requests sent to site %s in the second from %v neither finished nor failed", second.StallCount, site, sentAt)
			c.violations.merge(Violations{StalledRequest: {Count: second.StallCount, Examples: []string{example}}})
		}
	}
}

// iterateSorted yields entries by ascending key, so that equal evidence gives equal examples.
func iterateSorted[Key cmp.Ordered, Value any](entries map[Key]Value) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for _, key := range slices.Sorted(maps.Keys(entries)) {
			if !yield(key, entries[key]) {
				return
			}
		}
	}
}
