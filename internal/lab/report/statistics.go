package report

import (
	"cmp"
	"net/http"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// Counts are the counters of some sites in some interval. A request belongs to
// the site that its client chose, and an attempt to the site that received it.
type Counts struct {
	// RequestCount counts arrivals. Probes are not requests, but are attempts.
	RequestCount int `json:"requests"`
	// CompletedCount, CancelledCount and CutCount count requests by when they
	// ended. A cut request failed after its first token.
	CompletedCount int `json:"completed"`
	CancelledCount int `json:"cancelled"`
	CutCount       int `json:"cut"`
	// UnservedCount counts arrivals that received no token in any attempt.
	UnservedCount        int `json:"unserved"`
	AdmittedAttemptCount int `json:"admitted_attempts"`
	FailedAttemptCount   int `json:"failed_attempts"`
}

// bucket holds the statistics of one site for one bucket width.
type bucket struct {
	Counts
	// Errors counts failed attempts by outcome and error code.
	Errors            map[string]int `json:"errors,omitempty"`
	LocalFirstToken   histogram      `json:"local_first_token,omitzero"`
	SpilledFirstToken histogram      `json:"spilled_first_token,omitzero"`
	Refusal           histogram      `json:"refusal,omitzero"`
	MaxTokenGap       time.Duration  `json:"max_token_gap,omitempty"`
	// TokenGap holds each stream's longest gap, which is that of its migration if it had one. It omits paced streams.
	TokenGap histogram `json:"token_gap,omitzero"`
	// EpochCounts counts the served requests that were sent in this bucket.
	EpochCounts map[core.Epoch]int `json:"epochs,omitempty"`
}

func (b *bucket) merge(other *bucket) {
	b.RequestCount += other.RequestCount
	b.CompletedCount += other.CompletedCount
	b.CancelledCount += other.CancelledCount
	b.CutCount += other.CutCount
	b.UnservedCount += other.UnservedCount
	b.AdmittedAttemptCount += other.AdmittedAttemptCount
	b.FailedAttemptCount += other.FailedAttemptCount
	for cause, count := range other.Errors {
		addCount(&b.Errors, cause, count)
	}
	b.LocalFirstToken.merge(other.LocalFirstToken)
	b.SpilledFirstToken.merge(other.SpilledFirstToken)
	b.Refusal.merge(other.Refusal)
	b.TokenGap.merge(other.TokenGap)
	for epoch, count := range other.EpochCounts {
		addCount(&b.EpochCounts, epoch, count)
	}
	b.MaxTokenGap = max(b.MaxTokenGap, other.MaxTokenGap)
}

// streamSecond holds the statistics of all sites' streams for one second.
type streamSecond struct {
	// OpenStreamCount is sampled at the start of the second.
	OpenStreamCount int `json:"open_streams"`
	// TokenCount spreads each response's tokens evenly from its first token to its end.
	TokenCount int `json:"tokens"`
	// EpochCounts counts responses by the second of their first token.
	EpochCounts map[core.Epoch]int `json:"epochs,omitempty"`
	// Clients has the client ID of each attempt scheduled in this second, and
	// FailedClients that of each such attempt that failed.
	Clients       []history.ClientID `json:"clients,omitempty"`
	FailedClients []history.ClientID `json:"failed_clients,omitempty"`
}

// statistics is the mergeable form of a history's figures.
type statistics struct {
	// BucketWidth divides one second.
	BucketWidth time.Duration `json:"bucket_width"`
	// Buckets is keyed by site, then by time / BucketWidth.
	Buckets map[core.SiteName]map[int64]*bucket `json:"buckets"`
	// Routers is keyed by router, then by time / routerBucketWidth.
	Routers map[core.NodeName]map[int64]*routerBucket `json:"routers,omitempty"`
	// Seconds is keyed by Unix second.
	Seconds map[int64]*streamSecond `json:"seconds"`
	// FirstArrivalAt and LastArrivalAt bound the scheduled times.
	FirstArrivalAt history.Time `json:"first_arrival_at"`
	LastArrivalAt  history.Time `json:"last_arrival_at"`
	// SendDelay is the time from a scheduled arrival to the start of its first
	// attempt. It grows only when a generator is saturated.
	SendDelay histogram `json:"send_delay"`
	// ConnectTime is the time from an attempt's start until it has a connection.
	ConnectTime histogram `json:"connect_time,omitzero"`
	// InvalidOutcomes counts the invalid requests, which no other figure includes.
	InvalidOutcomes map[string]int `json:"invalid_outcomes,omitempty"`
}

func newStatistics(bucketWidth time.Duration) *statistics {
	return &statistics{BucketWidth: bucketWidth, Buckets: map[core.SiteName]map[int64]*bucket{}, Seconds: map[int64]*streamSecond{}}
}

func (s *statistics) ensureBucket(site core.SiteName, at history.Time) *bucket {
	if s.Buckets[site] == nil {
		s.Buckets[site] = map[int64]*bucket{}
	}
	return ensureEntry(s.Buckets[site], int64(at)/int64(s.BucketWidth))
}

func (s *statistics) computeBucketStart(bucketIndex int64) history.Time {
	return history.Time(bucketIndex * int64(s.BucketWidth))
}

func (s *statistics) observe(record *history.Record) {
	s.FirstArrivalAt = history.Earliest(s.FirstArrivalAt, record.ScheduledAt)
	s.LastArrivalAt = max(s.LastArrivalAt, record.ScheduledAt)
	if record.IsInvalid {
		addCount(&s.InvalidOutcomes, describeFailure(record), 1)
		return
	}
	if record.Group != "" {
		record = moveToGroupSite(*record)
	}
	s.observeAttempt(record)
	s.observeRouter(record)
	if record.Client != 0 {
		s.observeClient(record)
	}
	if !record.IsProbe && !record.IsRetried {
		s.observeRequest(record)
	}
	if record.FirstTokenAt != 0 {
		s.observeStream(record)
	}
}

// groupSitePrefix starts the name under which Buckets has a group's requests. No site's name has it.
const groupSitePrefix = "group:"

func moveToGroupSite(record history.Record) *history.Record {
	groupSite := core.SiteName(groupSitePrefix + record.Group)
	if record.ServingSite == record.IngressSite {
		record.ServingSite = groupSite
	}
	record.ClientSite, record.IngressSite = groupSite, groupSite
	return &record
}

func (s *statistics) observeAttempt(record *history.Record) {
	if startedAt := cmp.Or(record.StartedAt, record.SentAt); record.AttemptIndex == 0 && startedAt != 0 && !record.IsProbe {
		s.SendDelay.observe(startedAt.Sub(record.ScheduledAt))
	}
	if record.StartedAt != 0 && record.SentAt != 0 {
		s.ConnectTime.observe(record.SentAt.Sub(record.StartedAt))
	}
	if record.StatusCode == http.StatusOK {
		s.ensureBucket(record.IngressSite, record.SentAt).AdmittedAttemptCount++
	}
	if record.Outcome.IsFailure() {
		ended := s.ensureBucket(record.IngressSite, record.EndedAt)
		ended.FailedAttemptCount++
		addCount(&ended.Errors, describeFailure(record), 1)
		if record.Outcome == history.Refused {
			ended.Refusal.observe(record.EndedAt.Sub(record.SentAt))
		}
	}
}

func (s *statistics) observeClient(record *history.Record) {
	second := ensureEntry(s.Seconds, record.ScheduledAt.Unix())
	second.Clients = append(second.Clients, record.Client)
	// After a rollback, routers restart the requests that hung. Their responses have the rollback's epoch.
	if record.Outcome.IsFailure() || isFirstTokenLate(record) {
		second.FailedClients = append(second.FailedClients, record.Client)
	}
}

// describeFailure omits transport errors' messages, which contain port numbers.
func describeFailure(record *history.Record) string {
	cause := string(record.Outcome)
	if record.Outcome == history.Refused || record.Outcome == history.ErrorStatus || record.Outcome == history.ErrorEvent {
		cause += ":" + record.Detail
	}
	if record.IsProbe {
		return "probe:" + cause
	}
	return cause
}

// observeRequest takes the last attempt of a request.
func (s *statistics) observeRequest(record *history.Record) {
	arrived := s.ensureBucket(record.ClientSite, record.ScheduledAt)
	ended := s.ensureBucket(record.ClientSite, record.EndedAt)
	arrived.RequestCount++
	switch {
	case record.Outcome == history.Completed:
		ended.CompletedCount++
	case record.Outcome == history.Cancelled && !isOverdue(record):
		ended.CancelledCount++
	case record.FirstTokenAt == 0:
		arrived.UnservedCount++
	default:
		ended.CutCount++
	}
	if record.FirstTokenAt != 0 {
		latencies := &arrived.LocalFirstToken
		if record.ServingSite != record.IngressSite {
			latencies = &arrived.SpilledFirstToken
		}
		latencies.observe(record.FirstTokenAt.Sub(record.ScheduledAt))
		addCount(&s.ensureBucket(record.ClientSite, record.SentAt).EpochCounts, record.Epoch, 1)
	}
	if record.MaxTokenGapAt != 0 {
		resumed := s.ensureBucket(record.ClientSite, record.MaxTokenGapAt)
		if !record.IsPaced {
			resumed.TokenGap.observe(record.MaxTokenGap)
		}
		resumed.MaxTokenGap = max(resumed.MaxTokenGap, record.MaxTokenGap)
	}
}

// maxTokenWait is the silence from which a stream counts as failed.
const maxTokenWait = 5 * time.Second

// isOverdue reports whether a stream had waited so long for its next token that
// its cancellation by a short drain timeout would hide a failure.
func isOverdue(record *history.Record) bool {
	if record.FirstTokenAt == 0 {
		return isFirstTokenLate(record)
	}
	isLastGap := record.EndedAt.Sub(record.MaxTokenGapAt) < time.Second
	return record.Detail == history.DetailDrainTimeout && record.MaxTokenGap >= maxTokenWait && isLastGap
}

func isFirstTokenLate(record *history.Record) bool {
	return !record.IsUnstreamed && cmp.Or(record.FirstTokenAt, record.EndedAt).Sub(record.ScheduledAt) >= maxTokenWait
}

func (s *statistics) observeStream(record *history.Record) {
	firstSecond, lastSecond := record.FirstTokenAt.Unix(), record.EndedAt.Unix()
	addCount(&ensureEntry(s.Seconds, firstSecond).EpochCounts, record.Epoch, 1)
	assignedCount := 0
	for unixSecond := firstSecond; unixSecond <= lastSecond; unixSecond++ {
		second := ensureEntry(s.Seconds, unixSecond)
		if unixSecond > firstSecond {
			second.OpenStreamCount++
		}
		deliveredCount := record.CountTokens()
		if unixSecond < lastSecond {
			elapsed := history.TimeOf(time.Unix(unixSecond+1, 0)).Sub(record.FirstTokenAt)
			deliveredCount = int(float64(deliveredCount) * float64(elapsed) / float64(record.EndedAt.Sub(record.FirstTokenAt)))
		}
		second.TokenCount += deliveredCount - assignedCount
		assignedCount = deliveredCount
	}
}

// merge requires that other.BucketWidth divides s.BucketWidth.
func (s *statistics) merge(other *statistics) {
	s.FirstArrivalAt = history.Earliest(s.FirstArrivalAt, other.FirstArrivalAt)
	s.LastArrivalAt = max(s.LastArrivalAt, other.LastArrivalAt)
	s.SendDelay.merge(other.SendDelay)
	s.ConnectTime.merge(other.ConnectTime)
	s.mergeRouters(other)
	for outcome, count := range other.InvalidOutcomes {
		addCount(&s.InvalidOutcomes, outcome, count)
	}
	for site, buckets := range other.Buckets {
		for bucketIndex := range buckets {
			s.ensureBucket(site, other.computeBucketStart(bucketIndex)).merge(ensureEntry(buckets, bucketIndex))
		}
	}
	for unixSecond := range other.Seconds {
		merged, added := ensureEntry(s.Seconds, unixSecond), ensureEntry(other.Seconds, unixSecond)
		merged.OpenStreamCount += added.OpenStreamCount
		merged.TokenCount += added.TokenCount
		merged.Clients = append(merged.Clients, added.Clients...)
		merged.FailedClients = append(merged.FailedClients, added.FailedClients...)
		for epoch, count := range added.EpochCounts {
			addCount(&merged.EpochCounts, epoch, count)
		}
	}
}

// sumBuckets adds up the selected sites' buckets whose midpoints lie in [from, to).
func (s *statistics) sumBuckets(isSelected func(core.SiteName) bool, from, to history.Time) *bucket {
	total := &bucket{}
	for site, buckets := range s.Buckets {
		for bucketIndex, added := range buckets {
			if midpoint := s.computeBucketStart(bucketIndex).Add(s.BucketWidth / 2); midpoint >= from && midpoint < to && isSelected(site) {
				total.merge(added)
			}
		}
	}
	return total
}

// ensureEntry returns entries[key], which it creates if it is absent or nil.
func ensureEntry[Value any](entries map[int64]*Value, key int64) *Value {
	if entries[key] == nil {
		entries[key] = new(Value)
	}
	return entries[key]
}

// addCount adds to a counter of a map that it creates on first use.
func addCount[Key comparable](counts *map[Key]int, key Key, count int) {
	if *counts == nil {
		*counts = map[Key]int{}
	}
	(*counts)[key] += count
}
