package dispatch

import (
	"fmt"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/suspect"
	"github.com/gulmora/gulmora/internal/router/usage"
)

// Label says which weights produce a response.
type Label struct {
	Epoch   core.Epoch
	Version core.VersionName
	Digest  core.Digest
	// Site and Worker produced the first token.
	Site   core.SiteName
	Worker core.NodeName
}

func encodeLabel(label Label) *workerv1.Accept {
	return &workerv1.Accept{Epoch: uint64(label.Epoch), Digest: label.Digest[:], Version: string(label.Version), Site: string(label.Site), Worker: string(label.Worker)}
}

func decodeLabel(accept *workerv1.Accept) Label {
	label := Label{Epoch: core.Epoch(accept.GetEpoch()), Version: core.VersionName(accept.GetVersion()), Site: core.SiteName(accept.GetSite()), Worker: core.NodeName(accept.GetWorker())}
	copy(label.Digest[:], accept.GetDigest())
	return label
}

// Sink receives one response. Its methods are called one at a time and must not
// block. Begin precedes every call but End, which is the last. An unstreamed
// response gets only those two.
type Sink interface {
	// Begin is called once the client may see label.Epoch.
	Begin(label Label)
	// AppendOutput buffers a copy of the next part of a stream. If mayMerge is set,
	// the router is saturated, and several events may become one.
	AppendOutput(output openaiwire.Output, mayMerge bool)
	// AppendKeepAlive buffers whatever keeps an idle response open.
	AppendKeepAlive()
	// Flush sends what is buffered. It returns false if the client's backlog is
	// over its limit.
	Flush() bool
	// End sends the rest of the response.
	End(result Result)
	// Prefetch reads the memory that the next Flush needs, and has no other effect.
	// Unlike the other methods, it may be called concurrently with them, and after End.
	Prefetch()
}

// Result is how a request ended.
type Result struct {
	// Failure is nil after success.
	Failure *Failure
	// End is the worker's last event, if that ended the request. Its Body is for
	// the client alone, and must not be logged.
	End   *workerv1.End
	Usage Usage
	// hasFailedAttempt means that an attempt has failed since the last token.
	hasFailedAttempt bool
	// QueueDuration is the request's total time in this router's wait queue.
	QueueDuration time.Duration
	Attempts      usage.AttemptLog
	// Uncounted is zero unless the request was canceled on a worker of this site, and Usage has no prompt.
	Uncounted usage.UncountedPrompt
}

// Usage is a request's token counts. After success they are the engine's. Otherwise
// they are the tokens that were streamed, and the prompt's if the engine reported them.
type Usage struct {
	PromptTokenCount, OutputTokenCount uint32
	// CachedTokenCount is nil unless the engine has reported it.
	CachedTokenCount *uint32
}

// FailureCode is the stable name under which clients and metrics see a Failure.
type FailureCode string

// The causes of a refused or failed request.
const (
	CodeNoLease         FailureCode = "no_lease"
	CodeNoVersion       FailureCode = "no_version"
	CodeNoCapacity      FailureCode = "no_capacity"
	CodeNoIdleCapacity  FailureCode = "no_idle_capacity"
	CodePreempted       FailureCode = "preempted"
	CodeEpochNotReached FailureCode = "epoch_not_reached"
	CodeShuttingDown    FailureCode = "shutting_down"
	CodeInvalidRequest  FailureCode = "invalid_request"
	CodeEngineError     FailureCode = "engine_error"
	CodeQuarantined     FailureCode = "request_quarantined"
	CodeWorkerFailed    FailureCode = "worker_failed"
	CodeNotResumable    FailureCode = "not_resumable"
	CodeStreamTimeout   FailureCode = "stream_timeout"
	CodeClientTooSlow   FailureCode = "client_too_slow"
	CodeCanceled        FailureCode = "canceled"
	CodeWrongRegion     FailureCode = "wrong_region"
)

// Failure is why a request did not succeed. Clients see both fields.
type Failure struct {
	Code    FailureCode
	Message string
}

func newFailure(code FailureCode, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newEngineFailure describes the engine's error in end without quoting it.
func newEngineFailure(end *workerv1.End) *Failure {
	if end.GetErrorCode() == workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST {
		return &Failure{CodeInvalidRequest, end.GetErrorMessage()}
	}
	return &Failure{CodeEngineError, end.GetErrorMessage()}
}

func newQuarantineFailure(fingerprint suspect.Fingerprint) *Failure {
	return newFailure(CodeQuarantined, "two engines crashed or hung while they served this request, so it is refused: change the request, or ask the operator to clear quarantine %s", fingerprint)
}

func newUnresumableFailure(tokenCount uint32) *Failure {
	return newFailure(CodeNotResumable, "the worker failed after %d tokens, and no engine can continue this response exactly", tokenCount)
}

// Error implements error.
func (f *Failure) Error() string { return string(f.Code) + ": " + f.Message }

var (
	failureNoCapacity     = newFailure(CodeNoCapacity, "no reachable worker has a free slot for the current version")
	failureNoIdleCapacity = newFailure(CodeNoIdleCapacity, "the API key has low priority, and no reachable worker has an idle slot")
	failurePreempted      = newFailure(CodePreempted, "the API key has low priority, and the response lost its slot and could not continue")
	failureNoResumption   = newFailure(CodeWorkerFailed, "the worker failed, and no other worker has a free slot for the response's version")
	failureSenderRefused  = newFailure(CodeQuarantined, "several requests of this client or API key have crashed or hung engines, so its requests are refused for up to %v", suspect.SenderWindow)
	failureShuttingDown   = newFailure(CodeShuttingDown, "the router is shutting down")
	failureClientTooSlow  = newFailure(CodeClientTooSlow, "the client does not read the response as fast as it is produced")
	failureCanceled       = newFailure(CodeCanceled, "the client closed the connection")
)
