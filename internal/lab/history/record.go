// Package history defines the record of what clients sent and received, and its
// file format: JSON Lines, with a header on the first line and one Record on
// each later line.
//
// A record holds the seeds of its prompt and a hash of the received text, so
// its size does not depend on the number of tokens.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
)

// Time is a count of nanoseconds since the Unix epoch; 0 means never. A
// generator reads its wall clock once and adds monotonic time to it, so the
// times within one history are exactly comparable.
type Time int64

// TimeOf converts a time.Time. The zero time becomes 0.
func TimeOf(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.UnixNano())
}

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// Unix returns t in whole seconds.
func (t Time) Unix() int64 { return int64(t) / int64(time.Second) }

// UTC converts t to a time.Time.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// String formats t in UTC with microseconds.
func (t Time) String() string { return t.UTC().Format("15:04:05.000000") }

// Earliest returns the earlier of a and b, ignoring a time of 0.
func Earliest(a, b Time) Time {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Outcome is how an attempt ended.
type Outcome string

const (
	// Completed is a whole completion, or a finish_reason followed by [DONE].
	Completed Outcome = "completed"
	// Cancelled means that the client closed the connection on purpose.
	Cancelled Outcome = "cancelled"
	// Refused is status 429 or 503 with Retry-After and an error object.
	Refused Outcome = "refused"
	// ErrorStatus is any other status except 200, with an error object.
	ErrorStatus Outcome = "error_status"
	// ErrorEvent is a stream that ended with one error event.
	ErrorEvent Outcome = "error_event"
	// ConnectFailed means that the request was not sent.
	ConnectFailed Outcome = "connect_failed"
	// ConnectionLost is a transport error that any HTTP client reports.
	ConnectionLost Outcome = "connection_lost"
	// TimedOut means that the client's first-token timeout elapsed.
	TimedOut Outcome = "timed_out"
	// Dropped means that the generator was at its limit of open requests.
	Dropped Outcome = "dropped"
	// Stalled means neither a token nor an error for the stall timeout.
	Stalled Outcome = "stalled"
	// Truncated is a body that ended cleanly without [DONE] or an error event.
	Truncated Outcome = "truncated"
	// Malformed is a response that breaks the client API; see Record.Detail.
	Malformed Outcome = "malformed"
)

// IsFailure reports whether the client received less than it asked for.
func (o Outcome) IsFailure() bool { return o != Completed && o != Cancelled }

// ClientID identifies an end user in all histories of a run. 0 stands for all
// traffic without a client ID.
type ClientID uint32

// FormatHeader returns the value of the Gulmora-Client-Id header.
func (c ClientID) FormatHeader() string { return fmt.Sprintf("client-%d", c) }

// Request holds what all attempts of one request have in common.
type Request struct {
	// ID is unique within one history.
	ID uint64 `json:"id"`
	// ScheduledAt is the open-loop arrival time, from which latency counts.
	ScheduledAt Time `json:"scheduled_at"`
	// ClientSite is the site that the client chose, before any failover.
	ClientSite core.SiteName `json:"client_site"`
	Client     ClientID      `json:"client,omitempty"`
	// Group is empty for the main traffic.
	Group string `json:"group,omitempty"`
	// Region is that of the request's API key.
	Region    core.RegionName `json:"region,omitempty"`
	Prompt    Prompt          `json:"prompt"`
	MaxTokens int             `json:"max_tokens"`
	// IsProbe marks the closed-loop one-token requests that go from site to site.
	IsProbe      bool `json:"probe,omitempty"`
	IsUnstreamed bool `json:"unstreamed,omitempty"`
	// IsInvalid marks a request that every engine must reject.
	IsInvalid bool `json:"invalid,omitempty"`
}

const regionalIDPrefix = "region/"

// FormatRegionalID returns the X-Request-Id of a request with a Region. A worker's log thus shows what its client required.
func (r *Request) FormatRegionalID() string {
	return fmt.Sprintf("%s%s/%d", regionalIDPrefix, r.Region, r.ID)
}

// ParseRegionalID returns the region in a result of FormatRegionalID, or the empty name for any other ID.
func ParseRegionalID(requestID string) core.RegionName {
	rest, isRegional := strings.CutPrefix(requestID, regionalIDPrefix)
	if region, _, hasID := strings.Cut(rest, "/"); isRegional && hasID {
		return core.RegionName(region)
	}
	return ""
}

// Record is one attempt of one request.
type Record struct {
	Request
	// AttemptIndex is 0 for the first attempt.
	AttemptIndex int `json:"attempt,omitempty"`
	// IsRetried is set if another attempt follows.
	IsRetried   bool          `json:"retried,omitempty"`
	IngressSite core.SiteName `json:"ingress_site"`
	// Router received the attempt. It is empty if the generator did not know its name.
	Router core.NodeName `json:"router,omitempty"`

	// StartedAt is read before the client connects. Format version 1 lacks it.
	StartedAt Time `json:"started_at,omitempty"`
	// SentAt is read before the first byte is written, and FirstByteAt after the
	// first byte is read, so admission lies between them.
	SentAt       Time `json:"sent_at,omitempty"`
	FirstByteAt  Time `json:"first_byte_at,omitempty"`
	FirstTokenAt Time `json:"first_token_at,omitempty"`
	EndedAt      Time `json:"ended_at"`

	Outcome    Outcome `json:"outcome"`
	StatusCode int     `json:"status,omitempty"`
	// Detail is the server's error code or the client's error message.
	Detail string `json:"detail,omitempty"`

	// Epoch, Version and ServingSite are the response headers.
	Epoch       core.Epoch       `json:"epoch,omitempty"`
	Version     core.VersionName `json:"version,omitempty"`
	ServingSite core.SiteName    `json:"serving_site,omitempty"`
	// BodyEpochs lists the distinct epoch fields of the body's chunks. A chunk
	// without that field contributes 0.
	BodyEpochs []core.Epoch `json:"body_epochs,omitempty"`

	// TextByteCount and TextHash (XXH64) describe the concatenated text.
	TextByteCount int    `json:"text_bytes,omitempty"`
	TextHash      uint64 `json:"text_hash,omitempty,string"`
	// MaxTokenGap is the longest time from a token to the next one or to the end of
	// the response. It ended at MaxTokenGapAt.
	MaxTokenGap   time.Duration `json:"max_gap,omitempty"`
	MaxTokenGapAt Time          `json:"max_gap_at,omitempty"`
	// IsPaced is set if the client paused between reads, so that MaxTokenGap is only a lower bound.
	IsPaced bool `json:"paced,omitempty"`
}

// OutputTokenByteCount is the length of each token of the fake engine.
const OutputTokenByteCount = 7

// CountTokens returns the number of tokens received.
func (r *Record) CountTokens() int { return r.TextByteCount / OutputTokenByteCount }

// MaxTokenCount limits the prompt and the output of one record.
const MaxTokenCount = 1 << 20

// maxRecordDuration limits the time from a record's arrival to its end.
const maxRecordDuration = 24 * time.Hour

// validate bounds the work that one decoded record can cause.
func (r *Record) validate() error {
	for _, tokenCount := range []int{r.Prompt.TokenCount, r.MaxTokens, r.CountTokens()} {
		if tokenCount < 0 || tokenCount > MaxTokenCount || r.TextByteCount < 0 {
			return fmt.Errorf("prompt.tokens (%d), max_tokens (%d) and text_bytes (%d) must each describe 0 to %d tokens",
				r.Prompt.TokenCount, r.MaxTokens, r.TextByteCount, MaxTokenCount)
		}
	}
	if r.ScheduledAt <= 0 || r.EndedAt < r.ScheduledAt || r.EndedAt.Sub(r.ScheduledAt) > maxRecordDuration {
		return fmt.Errorf("ended_at (%d) must be at most %v after a positive scheduled_at (%d)", r.EndedAt, maxRecordDuration, r.ScheduledAt)
	}
	for _, t := range []Time{r.StartedAt, r.SentAt, r.FirstByteAt, r.FirstTokenAt, r.MaxTokenGapAt} {
		if t != 0 && (t < r.ScheduledAt || t > r.EndedAt) {
			return fmt.Errorf("time %d is outside scheduled_at (%d) to ended_at (%d)", t, r.ScheduledAt, r.EndedAt)
		}
	}
	switch r.Outcome {
	case Completed, Cancelled, Refused, ErrorStatus, ErrorEvent, ConnectFailed, ConnectionLost, TimedOut, Dropped, Stalled, Truncated, Malformed:
		return nil
	}
	return fmt.Errorf("outcome %q is unknown", r.Outcome)
}

// DetailDrainTimeout is the Detail of a request that was still open when its
// generator stopped.
const DetailDrainTimeout = "drain_timeout"
