package clientapi

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/router/dispatch"
)

// unavailableRetryDelay is the mean delay that a 429 or a 503 asks of a client.
const unavailableRetryDelay = 500 * time.Millisecond

// maxRetriedWait exceeds the default resume_timeout, after which another router may still reach a worker.
const maxRetriedWait = 10 * time.Second

const (
	codeTooManyConnections = "too_many_connections"
	codeTooManyStreams     = "too_many_streams"
	codeRateLimit          = "rate_limit_exceeded"
	codeOverloaded         = "router_overloaded"
)

// apiError is a refusal or a failure, as a client sees it.
type apiError struct {
	openaiwire.Error
	status int
	// retryDelay is 0 if a retry cannot succeed.
	retryDelay time.Duration
	// engineBody, if set, replaces Error in the response. It can quote the prompt.
	engineBody []byte
	// isCanceled means that the client ended its upload early, which is no fault of the request.
	isCanceled bool
}

func newAPIError(status int, code, format string, arguments ...any) *apiError {
	created := &apiError{status: status, Error: openaiwire.Error{Message: fmt.Sprintf(format, arguments...), Code: code}}
	switch status {
	case http.StatusUnauthorized:
		created.Type = "authentication_error"
	case http.StatusTooManyRequests:
		created.Type, created.retryDelay = "rate_limit_error", backoff.Jitter(unavailableRetryDelay)
	case http.StatusServiceUnavailable:
		created.Type, created.retryDelay = "server_error", backoff.Jitter(unavailableRetryDelay)
	default:
		created.Type = "invalid_request_error"
	}
	return created
}

func newInvalidRequestError(format string, arguments ...any) *apiError {
	return newAPIError(http.StatusBadRequest, string(dispatch.CodeInvalidRequest), format, arguments...)
}

func convertFailure(result dispatch.Result) *apiError {
	failure := result.Failure
	if status := int(result.End.GetStatus()); status != 0 {
		converted := newAPIError(status, string(failure.Code), "%s", failure.Message)
		converted.engineBody = result.End.GetBody()
		return converted
	}
	status := http.StatusServiceUnavailable
	switch failure.Code {
	case dispatch.CodeInvalidRequest, dispatch.CodeQuarantined, dispatch.CodeCanceled, dispatch.CodeClientTooSlow, dispatch.CodeStreamTimeout:
		status = http.StatusBadRequest
	case dispatch.CodeWrongRegion:
		status = http.StatusMisdirectedRequest
	}
	return newAPIError(status, string(failure.Code), "%s", failure.Message)
}

// isForLimit reports whether the cause is a limit on load, and not a fault of the request or of a node.
func (e *apiError) isForLimit() bool {
	switch dispatch.FailureCode(e.Code) {
	case codeTooManyConnections, codeTooManyStreams, codeRateLimit, codeOverloaded,
		dispatch.CodeNoCapacity, dispatch.CodeNoIdleCapacity, dispatch.CodePreempted, dispatch.CodeClientTooSlow:
		return true
	default:
		return false
	}
}

// selectStatus keeps a load balancer from repeating a long wait for a worker at each router. HAProxy
// retries by the status alone, and afterwards replaces the 504 with the value of headerStatus.
func (e *apiError) selectStatus(refused *call, header http.Header) int {
	code := dispatch.FailureCode(e.Code)
	isTimeout := (code == dispatch.CodeNoCapacity || code == dispatch.CodeWorkerFailed) && time.Since(refused.receivedAt) >= maxRetriedWait
	if !refused.isRetriedByProxy || !isTimeout || e.status != http.StatusServiceUnavailable {
		return e.status
	}
	header.Set(headerStatus, strconv.Itoa(e.status))
	return http.StatusGatewayTimeout
}

// encodeResponse sets the headers of a refusal in header, and returns its body.
func (e *apiError) encodeResponse(header http.Header) []byte {
	if e.retryDelay > 0 {
		header.Set("Retry-After", strconv.Itoa(int(math.Ceil(e.retryDelay.Seconds()))))
		header.Set("Retry-After-Ms", strconv.FormatInt(e.retryDelay.Milliseconds()+1, 10))
	}
	if e.status == http.StatusUnauthorized {
		header.Set("Www-Authenticate", "Bearer")
	}
	if e.Code == codeTooManyConnections || e.Code == string(dispatch.CodeShuttingDown) || e.Code == string(dispatch.CodeWrongRegion) {
		// A retry on a new connection can reach another router.
		header.Set("Connection", "close")
	}
	body := e.encodeBody()
	setJSONHeaders(header, body)
	return body
}

func (e *apiError) encodeBody() []byte {
	if len(e.engineBody) > 0 {
		return e.engineBody
	}
	return e.EncodeBody()
}

func setJSONHeaders(header http.Header, body []byte) {
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
}
