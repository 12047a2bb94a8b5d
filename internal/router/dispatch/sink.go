package dispatch

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// Label says which weights produce a response.
type Label struct {
	Epoch   core.Epoch
	Version core.VersionName
	Digest  core.Digest
	// Site is the site whose worker produced the first token.
	Site core.SiteName
}

// Sink receives one response. Its methods are called one at a time and must not
// block. Begin precedes every call but Fail, and the last call is Finish or Fail.
type Sink interface {
	// Begin is called once the client may see label.Epoch.
	Begin(label Label)
	// AppendTokens buffers a copy of the text of the next tokenCount tokens.
	AppendTokens(text []byte, tokenCount int)
	// AppendKeepAlive buffers whatever keeps an idle response open.
	AppendKeepAlive()
	// Prefetch loads the memory that AppendTokens and Flush read. Unlike the other
	// methods it is called at any time after Begin, concurrently with them. Its
	// result only keeps the compiler from removing the loads.
	Prefetch() byte
	// Flush sends what is buffered. It returns false if the client's backlog is
	// over its limit.
	Flush() bool
	// Finish sends the rest of a successful response.
	Finish(end *workerv1.End)
	// Fail sends the rest of a refused or failed response.
	Fail(failure *Failure)
}

// FailureCode is the stable name under which clients and metrics see a Failure.
type FailureCode string

// The causes of a refused or failed request.
const (
	CodeNoLease         FailureCode = "no_lease"
	CodeNoVersion       FailureCode = "no_version"
	CodeNoCapacity      FailureCode = "no_capacity"
	CodeEpochNotReached FailureCode = "epoch_not_reached"
	CodeShuttingDown    FailureCode = "shutting_down"
	CodeInvalidRequest  FailureCode = "invalid_request"
	CodeWorkerFailed    FailureCode = "worker_failed"
	CodeNotResumable    FailureCode = "not_resumable"
	CodeStreamTimeout   FailureCode = "stream_timeout"
	CodeClientTooSlow   FailureCode = "client_too_slow"
	CodeCanceled        FailureCode = "canceled"
)

// Failure is why a request did not succeed. Clients see both fields.
type Failure struct {
	Code    FailureCode
	Message string
}

func newFailure(code FailureCode, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error implements error.
func (f *Failure) Error() string { return string(f.Code) + ": " + f.Message }

var (
	failureNoCapacity    = newFailure(CodeNoCapacity, "no reachable worker has a free slot for the current version")
	failureNoResumption  = newFailure(CodeWorkerFailed, "the worker failed, and no other worker has a free slot for the response's version")
	failureShuttingDown  = newFailure(CodeShuttingDown, "the router is shutting down")
	failureClientTooSlow = newFailure(CodeClientTooSlow, "the client does not read the response as fast as it is produced")
	failureCanceled      = newFailure(CodeCanceled, "the client closed the connection")
)
