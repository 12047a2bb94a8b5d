package report

import (
	"maps"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/checker"
)

// Sample holds the fleet's figures for one second.
type Sample struct {
	UnixSecond int64 `json:"unix_second"`
	Counts
	OpenStreamCount int `json:"open_streams"`
	TokenCount      int `json:"tokens"`
	SpilledCount    int `json:"spilled"`
	// QueueLength is the sum over the routers. Only a run on several hosts samples it.
	QueueLength int                `json:"queued,omitempty"`
	FirstToken  Percentiles        `json:"first_token"`
	MaxTokenGap Seconds            `json:"max_token_gap_seconds"`
	EpochCounts map[core.Epoch]int `json:"epochs,omitempty"`
	Errors      map[string]int     `json:"errors,omitempty"`
}

// computeSeries returns a sample for each second that had any activity.
func (s *statistics) computeSeries() []Sample {
	totals := map[int64]*bucket{}
	for _, buckets := range s.Buckets {
		for bucketIndex, added := range buckets {
			ensureEntry(totals, s.computeBucketStart(bucketIndex).Unix()).merge(added)
		}
	}
	for unixSecond := range s.Seconds {
		ensureEntry(totals, unixSecond)
	}
	var series []Sample
	for _, unixSecond := range slices.Sorted(maps.Keys(totals)) {
		traffic, streams := totals[unixSecond].computeTraffic("", time.Second), ensureEntry(s.Seconds, unixSecond)
		series = append(series, Sample{
			UnixSecond: unixSecond, Counts: traffic.Counts, Errors: traffic.Errors,
			FirstToken: traffic.FirstToken, SpilledCount: traffic.SpilledFirstToken.Count, MaxTokenGap: traffic.MaxTokenGap,
			OpenStreamCount: streams.OpenStreamCount, TokenCount: streams.TokenCount, EpochCounts: streams.EpochCounts,
		})
	}
	return series
}

// EpochResult says when clients saw one epoch.
type EpochResult struct {
	Epoch       core.Epoch         `json:"epoch"`
	Versions    []core.VersionName `json:"versions"`
	FirstByteAt time.Time          `json:"first_byte_at"`
	// SiteCount sites returned a token from their own workers; the last of them
	// first did so at LastSiteAt.
	SiteCount  int       `json:"sites"`
	LastSiteAt time.Time `json:"last_site_at,omitzero"`
}

func listEpochs(evidence *checker.Evidence) []EpochResult {
	var results []EpochResult
	for _, epoch := range slices.Sorted(maps.Keys(evidence.Epochs)) {
		served := evidence.Epochs[epoch]
		result := EpochResult{Epoch: epoch, Versions: served.Versions, FirstByteAt: served.FindFirstByte().UTC()}
		var localTimes []time.Time
		for _, first := range served.FirstTokens {
			if first.LocalAt != 0 {
				localTimes = append(localTimes, first.LocalAt.UTC())
			}
		}
		if len(localTimes) > 0 {
			result.SiteCount, result.LastSiteAt = len(localTimes), slices.MaxFunc(localTimes, time.Time.Compare)
		}
		results = append(results, result)
	}
	return results
}
