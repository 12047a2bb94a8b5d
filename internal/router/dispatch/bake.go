package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/bake"
	"github.com/gulmora/gulmora/internal/core/clock"
	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// newRecorder uses Go's monotonic clock, which costs no system call.
func newRecorder() *bake.Recorder {
	createdAt := time.Now()
	return bake.NewRecorder(func() clock.Instant { return clock.Instant(time.Since(createdAt)) })
}

// startSample skips an attempt at a peer, which samples it itself, and a
// resumption, whose latency includes the earlier tokens' prefill.
func (a *attempt) startSample(recorder *bake.Recorder, label Label, request *workerv1.Request) {
	if !a.upstream.isPeer() && !request.GetIsResumption() {
		a.sample = recorder.StartAttempt(label.Epoch, label.Digest, request.GetClientHash(), request.GetIsStreamed())
		a.samplesTokens = a.sample.NeedsTokens()
	}
}

func classifyEnd(end *workerv1.End) controlv1.AttemptOutcome {
	switch code := end.GetErrorCode(); {
	case code == workerv1.ErrorCode_ERROR_CODE_UNSPECIFIED:
		return controlv1.AttemptOutcome_ATTEMPT_OUTCOME_SERVED
	case code == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST:
		return controlv1.AttemptOutcome_ATTEMPT_OUTCOME_REJECTED
	case code != workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED:
		return controlv1.AttemptOutcome_ATTEMPT_OUTCOME_UNSPECIFIED
	case end.GetHasCrashed():
		return controlv1.AttemptOutcome_ATTEMPT_OUTCOME_CRASHED
	default:
		return controlv1.AttemptOutcome_ATTEMPT_OUTCOME_FAILED
	}
}
