package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	// capacitySlack is the share by which slots must exceed streams to carry them.
	capacitySlack = 0.15
	// shareWindow is the interval over which an epoch's share of the requests is sampled.
	shareWindow = time.Second
)

// Exposure says whom a version reached before it was rolled back.
type Exposure struct {
	// Time runs from the first wave's commit until no client can get the version.
	Time Seconds `json:"seconds"`
	// ActiveClientCount counts the client IDs that sent a request in that time.
	ActiveClientCount int `json:"active_clients"`
	// ClientCount counts those that received the epoch or had an attempt that failed
	// or hung, which may have no label or that of the rollback.
	ClientCount int     `json:"clients"`
	ClientShare float64 `json:"client_share"`
}

// Return says how fast clients went back to a version that was still loaded.
type Return struct {
	// Share is the part of the traffic that the loaded capacity could carry.
	Share float64 `json:"share"`
	// Time ends when that share of the requests gets the rollback's epoch. It is 0 if never.
	Time Seconds `json:"seconds,omitempty"`
}

// measureExposure returns nil unless rollout was rolled back.
func (s *summary) measureExposure(rollout Rollout) *Exposure {
	if rollout.Outcome != OutcomeRolledBack {
		return nil
	}
	from, to := history.TimeOf(rollout.CommittedAt), cmp.Or(history.TimeOf(rollout.RolledBackAt), s.Statistics.LastArrivalAt)
	var active, exposed []history.ClientID
	if served := s.Evidence.Epochs[rollout.Epoch]; served != nil {
		from, to = history.Earliest(from, served.FindFirstByte()), max(to, served.FindLastRequest())
		exposed = slices.Collect(served.IterateClients)
	}
	from = cmp.Or(from, history.TimeOf(rollout.Start))
	for unixSecond, second := range s.Statistics.Seconds {
		if unixSecond >= from.Unix() && unixSecond <= to.Unix() {
			active, exposed = append(active, second.Clients...), append(exposed, second.FailedClients...)
		}
	}
	exposure := &Exposure{Time: toSeconds(to.Sub(from)), ActiveClientCount: countDistinct(active), ClientCount: countDistinct(exposed)}
	exposure.ClientShare = divide(exposure.ClientCount, float64(exposure.ActiveClientCount))
	return exposure
}

// countDistinct modifies clients.
func countDistinct(clients []history.ClientID) int {
	slices.Sort(clients)
	return len(slices.Compact(clients))
}

// measureReturn returns nil unless rollout is a rollback that clients received.
func (s *summary) measureReturn(rollout Rollout) *Return {
	served := s.Evidence.Epochs[rollout.Epoch]
	if !rollout.IsRollback || served == nil {
		return nil
	}
	start, width := history.TimeOf(rollout.Start), s.Statistics.BucketWidth
	streamCount := 1
	if second := s.Statistics.Seconds[start.Unix()]; second != nil {
		streamCount = max(second.OpenStreamCount, 1)
	}
	result := &Return{Share: min(float64(rollout.LoadedSlotCount)/(1+capacitySlack)/float64(streamCount), 1)}
	for at := max(start, served.FindFirstByte()); at <= s.Statistics.LastArrivalAt; at = at.Add(width) {
		if s.Statistics.hasEpochShare(rollout.Epoch, result.Share, at) {
			result.Time = toSeconds(at.Sub(start))
			break
		}
	}
	return result
}

// hasEpochShare reports whether share of the requests sent in the shareWindow after
// from got epoch or a higher one, within two standard errors.
func (s *statistics) hasEpochShare(epoch core.Epoch, share float64, from history.Time) bool {
	var totalCount, matchingCount float64
	for servedEpoch, count := range s.sumBuckets(Limits{}.selectsSite, from, from.Add(shareWindow)).EpochCounts {
		totalCount += float64(count)
		if servedEpoch >= epoch {
			matchingCount += float64(count)
		}
	}
	return matchingCount > 0 && matchingCount >= share*totalCount-2*math.Sqrt(totalCount*share*(1-share))
}

func (e RolloutExpectation) evaluateExposure(checks *expectationList, exposure Exposure) {
	checks.addMaxDuration("max_exposure", e.MaxExposure, exposure.Time)
	if e.MaxClientShare != nil && exposure.ActiveClientCount == 0 {
		checks.add("max_client_share", *e.MaxClientShare, "no client IDs", false)
	} else {
		checks.addMaximum("max_client_share", e.MaxClientShare, exposure.ClientShare)
	}
}

func (e RolloutExpectation) evaluateReturn(checks *expectationList, measured *Return) {
	if measured == nil || measured.Time == 0 {
		checks.add("return_deadline", *e.ReturnDeadline, "no return", false)
	} else {
		checks.addMaxDuration("return_deadline", e.ReturnDeadline, measured.Time)
	}
}
