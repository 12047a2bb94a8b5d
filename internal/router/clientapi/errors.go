package clientapi

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/openaiwire"
)

// unavailableRetryDelay is the mean delay that a 503 asks of a client.
const unavailableRetryDelay = 500 * time.Millisecond

const codeTooManyConnections = "too_many_connections"

// apiError is a refusal or a failure, as a client sees it.
type apiError struct {
	openaiwire.Error
	status int
	// retryDelay is 0 if a retry cannot succeed.
	retryDelay time.Duration
}

func newAPIError(status int, code, format string, arguments ...any) *apiError {
	created := &apiError{status: status, Error: openaiwire.Error{Message: fmt.Sprintf(format, arguments...), Code: code}}
	switch status {
	case http.StatusUnauthorized:
		created.Type = "authentication_error"
	case http.StatusTooManyRequests:
		created.Type = "rate_limit_error"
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

func convertFailure(failure *dispatch.Failure) *apiError {
	status := http.StatusServiceUnavailable
	switch failure.Code {
	case dispatch.CodeInvalidRequest, dispatch.CodeCanceled, dispatch.CodeClientTooSlow, dispatch.CodeStreamTimeout:
		status = http.StatusBadRequest
	}
	return newAPIError(status, string(failure.Code), "%s", failure.Message)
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
	if e.Code == codeTooManyConnections || e.Code == string(dispatch.CodeShuttingDown) {
		// A retry on a new connection can reach another router.
		header.Set("Connection", "close")
	}
	body := e.AppendBody(nil)
	setJSONHeaders(header, body)
	return body
}

func setJSONHeaders(header http.Header, body []byte) {
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)))
}
