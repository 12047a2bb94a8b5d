package releasebench

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core/units"
)

// confirmationRoundTripCount calls of a push to an origin follow the completion of its copy.
const confirmationRoundTripCount = 4

// Result is the measurement of one case. Its times count from the start of the push, or of the joining worker.
type Result struct {
	Case      Case  `json:"case"`
	SizeBytes int64 `json:"size_bytes"`
	Intake
	// Hashed is when the origin received the first block, which follows the hash of the whole checkpoint.
	Hashed time.Duration `json:"hashed_ns"`
	// Durable is when the push ended.
	Durable     time.Duration `json:"durable_ns"`
	OperatorCPU time.Duration `json:"operator_cpu_ns"`
	OriginCPU   time.Duration `json:"origin_cpu_ns"`
	// TokenGap is the 99th percentile of the time between two tokens of the staging worker.
	TokenGap time.Duration `json:"token_gap_ns"`

	Link, OriginDisk, WorkerDisk units.Bandwidth `json:"-"`
	RoundTrip                    time.Duration   `json:"-"`
	IsSequential, HasFarOrigin   bool            `json:"-"`
}

// Phase is one row of a result.
type Phase struct {
	Name     string
	Measured time.Duration
	// Roofline is the least time that the emulated hardware permits, and Limit names that hardware.
	Roofline time.Duration
	Limit    string
	// Scaled is the estimate for another model size.
	Scaled time.Duration
}

// ListPhases scales each time in proportion to the size, which also multiplies its polls. Only the time from the hash to the worker's
// first block stays constant, unless the rollout follows the push, and the transfer's additional bytes travel at its steady rate.
func (r Result) ListPhases(scaledSize units.Bytes) []Phase {
	factor := float64(scaledSize) / float64(r.SizeBytes)
	scale := func(duration time.Duration) time.Duration { return time.Duration(float64(duration) * factor) }
	divide := func(byteCount int64, rate units.Bandwidth) time.Duration {
		return time.Duration(float64(byteCount) / float64(rate) * float64(time.Second))
	}
	hash := Phase{"hash", r.Hashed, 0, "the operator's processors", scale(r.Hashed)}
	start := Phase{"until the first block", r.FirstBlock - r.Hashed, 3 * r.RoundTrip, "3 round trips", r.FirstBlock - r.Hashed}
	if r.IsSequential {
		start.Scaled += scale(r.Durable-r.Hashed) - (r.Durable - r.Hashed)
	}
	transferTime, tailTime := r.LastBlock-r.FirstBlock, r.Verified-r.LastBlock
	transfer := Phase{
		"transfer", transferTime, divide(r.WireBytes, r.Link), fmt.Sprintf("%.0f%% of the bytes at %v", 100*float64(r.WireBytes)/float64(r.SizeBytes), r.Link),
		transferTime + scale(r.SteadyTransfer) - r.SteadyTransfer,
	}
	tail := Phase{"after the last block", tailTime, 0, "none", scale(tailTime)}
	total := Phase{"TOTAL", r.Verified, start.Roofline + transfer.Roofline, "the phases above", hash.Scaled + start.Scaled + transfer.Scaled + tail.Scaled}
	phases := []Phase{start, transfer, tail}
	if r.Case == JoinCase {
		phases[0].Limit = "none"
	} else {
		durable := Phase{"meanwhile: origin is durable", r.Durable, divide(r.WireBytes, r.OriginDisk), fmt.Sprint("the coded bytes at ", r.OriginDisk), scale(r.Durable)}
		if confirmation := confirmationRoundTripCount * r.RoundTrip; r.HasFarOrigin {
			// That origin gets its blocks from the worker's transfer.
			durable.Scaled = total.Scaled + confirmation + scale(max(r.Durable-r.Verified-confirmation, 0))
		}
		total.Measured, total.Roofline, total.Scaled = max(total.Measured, durable.Measured), max(total.Roofline, durable.Roofline), max(total.Scaled, durable.Scaled)
		phases = []Phase{hash, start, transfer, tail, durable}
	}
	writeBack := r.WrittenBack - r.FirstBlock
	return append(phases, total, Phase{"background: worker's write-back", writeBack, divide(r.SizeBytes, r.WorkerDisk), fmt.Sprint("all bytes at ", r.WorkerDisk), scale(writeBack)})
}
