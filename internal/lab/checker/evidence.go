// Package checker checks client histories and workers' records against the five
// promises. It shares no code with the system under test.
//
// The caller:
//
//  1. passes every record to [Evidence.Observe], which checks that response and
//     retains a few bounds;
//  2. combines evidence from other goroutines or machines with [Evidence.Merge];
//  3. calls [Check], which checks what spans responses: epoch order, the gate,
//     and refusal by isolated sites.
package checker

import (
	"cmp"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Source describes the history that a record comes from.
type Source struct {
	// Name identifies the history, and so the clock of its times.
	Name string
	// Weights holds the result of ComputeWeightsDigest for each version.
	Weights map[core.VersionName]core.Digest
	// SkipTokenCheck is for engines other than the fake one, whose text and length
	// cannot be recomputed.
	SkipTokenCheck bool
}

// Evidence is what Check needs from any number of records. Its size depends on
// the numbers of epochs, clients, sites and seconds, not on the number of records.
type Evidence struct {
	ResponseCount int `json:"response_count"`
	// TokenCount counts the tokens that were recomputed.
	TokenCount int `json:"token_count"`
	// RegionalResponseCounts has the part of ResponseCount that was restricted to each region.
	RegionalResponseCounts map[core.RegionName]int `json:"regional_response_counts,omitzero"`
	// Violations holds those that a single record proves.
	Violations Violations                    `json:"violations"`
	Epochs     map[core.Epoch]*EpochEvidence `json:"epochs"`
	// Seconds is keyed by ingress site, then by Unix second.
	Seconds map[core.SiteName]map[int64]siteSecond `json:"seconds"`
}

// EpochEvidence summarizes the responses at one epoch.
type EpochEvidence struct {
	Versions []core.VersionName `json:"versions"`
	// Bounds covers the requests without a client ID. It is keyed by Source.Name.
	Bounds map[string]orderBounds `json:"bounds"`
	// ClientBounds covers the other requests. It is keyed by Source.Name, then by client.
	ClientBounds map[string]map[history.ClientID]orderBounds `json:"client_bounds,omitempty"`
	// FirstTokens is keyed by serving site.
	FirstTokens map[core.SiteName]FirstTokens `json:"first_tokens"`
}

// FirstTokens holds when a site's workers first delivered a token of an epoch,
// through any router and through the site's own routers.
type FirstTokens struct {
	AnyAt   history.Time `json:"any_at"`
	LocalAt history.Time `json:"local_at,omitempty"`
}

// siteSecond summarizes the attempts at one ingress site in one second.
type siteSecond struct {
	// LastSentAt and FirstByteAt belong to the last request that was admitted.
	LastSentAt  history.Time `json:"last_sent_at,omitempty"`
	FirstByteAt history.Time `json:"first_byte_at,omitempty"`
	// HasRejection is set if some attempt was not admitted.
	HasRejection bool `json:"has_rejection,omitempty"`
	// StallCount counts the stalled attempts that were sent in this second, and
	// LastStallAt is when the last of them timed out.
	StallCount  int          `json:"stall_count,omitempty"`
	LastStallAt history.Time `json:"last_stall_at,omitempty"`
}

// NewEvidence returns the evidence of no records.
func NewEvidence() *Evidence {
	return &Evidence{
		Violations: Violations{},
		Epochs:     map[core.Epoch]*EpochEvidence{},
		Seconds:    map[core.SiteName]map[int64]siteSecond{},
	}
}

// Observe checks one record and adds it to e.
func (e *Evidence) Observe(source Source, record *history.Record) {
	if kind, cause := checkRecord(source, record); kind != "" {
		e.Violations.add(kind, "history %s, request %d at site %s, sent %v: %s", source.Name, record.ID, record.IngressSite, record.SentAt, cause)
	}
	second := siteSecond{HasRejection: !isAdmitted(record)}
	if record.Outcome == history.Stalled {
		second.StallCount, second.LastStallAt = 1, record.EndedAt
	}
	if isAdmitted(record) {
		second.LastSentAt, second.FirstByteAt = record.SentAt, record.FirstByteAt
		e.ResponseCount++
		if record.Region != "" {
			e.addRegionalResponses(record.Region, 1)
		}
		if !source.SkipTokenCheck {
			e.TokenCount += record.CountTokens()
		}
	}
	e.mergeSecond(record.IngressSite, cmp.Or(record.SentAt, record.EndedAt).Unix(), second)
	// An engine's error is also a response at the epoch of its label.
	if (isAdmitted(record) || record.Outcome == history.ErrorStatus) && record.Epoch != 0 {
		e.ensureEpoch(record.Epoch).observe(source.Name, record)
	}
}

// Merge adds other to e.
func (e *Evidence) Merge(other *Evidence) {
	e.ResponseCount += other.ResponseCount
	e.TokenCount += other.TokenCount
	e.Violations.merge(other.Violations)
	for region, responseCount := range other.RegionalResponseCounts {
		e.addRegionalResponses(region, responseCount)
	}
	for epoch, added := range other.Epochs {
		e.ensureEpoch(epoch).merge(added)
	}
	for site, seconds := range other.Seconds {
		for unixSecond, added := range seconds {
			e.mergeSecond(site, unixSecond, added)
		}
	}
}

func (e *Evidence) addRegionalResponses(region core.RegionName, responseCount int) {
	if e.RegionalResponseCounts == nil {
		e.RegionalResponseCounts = map[core.RegionName]int{}
	}
	e.RegionalResponseCounts[region] += responseCount
}

func (e *Evidence) ensureEpoch(epoch core.Epoch) *EpochEvidence {
	if e.Epochs[epoch] == nil {
		e.Epochs[epoch] = &EpochEvidence{
			Bounds:       map[string]orderBounds{},
			ClientBounds: map[string]map[history.ClientID]orderBounds{},
			FirstTokens:  map[core.SiteName]FirstTokens{},
		}
	}
	return e.Epochs[epoch]
}

func (e *Evidence) mergeSecond(site core.SiteName, unixSecond int64, added siteSecond) {
	if e.Seconds[site] == nil {
		e.Seconds[site] = map[int64]siteSecond{}
	}
	merged := e.Seconds[site][unixSecond]
	if added.LastSentAt > merged.LastSentAt {
		merged.LastSentAt, merged.FirstByteAt = added.LastSentAt, added.FirstByteAt
	}
	merged.HasRejection = merged.HasRejection || added.HasRejection
	merged.StallCount += added.StallCount
	merged.LastStallAt = max(merged.LastStallAt, added.LastStallAt)
	e.Seconds[site][unixSecond] = merged
}

func (e *EpochEvidence) observe(sourceName string, record *history.Record) {
	e.addVersion(record.Version)
	e.mergeBounds(observer{sourceName, record.Client}, orderBounds{FirstByteAt: record.FirstByteAt, LastSentAt: record.SentAt})
	if record.FirstTokenAt == 0 {
		return
	}
	first := FirstTokens{AnyAt: record.FirstTokenAt}
	if record.ServingSite == record.IngressSite {
		first.LocalAt = record.FirstTokenAt
	}
	e.mergeFirstTokens(record.ServingSite, first)
}

func (e *EpochEvidence) merge(other *EpochEvidence) {
	if other == nil {
		return
	}
	for _, version := range other.Versions {
		e.addVersion(version)
	}
	for key, added := range other.iterateBounds {
		e.mergeBounds(key, added)
	}
	for site, added := range other.FirstTokens {
		e.mergeFirstTokens(site, added)
	}
}

func (e *EpochEvidence) addVersion(version core.VersionName) {
	if !slices.Contains(e.Versions, version) && len(e.Versions) < maxExampleCount {
		e.Versions = append(e.Versions, version)
	}
}

func (e *EpochEvidence) mergeFirstTokens(site core.SiteName, added FirstTokens) {
	existing := e.FirstTokens[site]
	e.FirstTokens[site] = FirstTokens{
		AnyAt:   history.Earliest(existing.AnyAt, added.AnyAt),
		LocalAt: history.Earliest(existing.LocalAt, added.LocalAt),
	}
}
