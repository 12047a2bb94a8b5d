package engine

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// NewFailure returns the End of a response that the engine left incomplete.
func NewFailure(format string, arguments ...any) *workerv1.End {
	return streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_ENGINE_FAILED, fmt.Sprintf(format, arguments...))
}

// NewEngineError returns the End for an error that the engine reported in body.
// status is 0 for an error that followed status 200, which has its own as its code.
func NewEngineError(status int, body []byte) *workerv1.End {
	if !gjson.ValidBytes(body) || !gjson.ParseBytes(body).IsObject() {
		body = openaiwire.Error{Message: fmt.Sprintf("the engine reported: %.1024s", body), Type: "server_error", Code: "engine_error"}.EncodeBody()
	}
	if status == 0 {
		status = int(openaiwire.FindErrorObject(body).Get("code").Int())
	}
	if status/100 != 4 && status/100 != 5 {
		status = http.StatusInternalServerError
	}
	end := NewFailure("the engine returned status %d", status)
	end.Status, end.Body = uint32(status), body
	if status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout {
		end.ErrorCode = workerv1.ErrorCode_ERROR_CODE_INVALID_REQUEST
	}
	return end
}

// FindFailure returns the End for the error that a stream's event reports, or nil if it reports none.
func FindFailure(event gjson.Result) *workerv1.End {
	eventType := event.Get("type").Str
	if eventType == "error" || eventType == openaiwire.ResponseFailedType || event.Get("object").Str == "error" || event.Get("error").Type != gjson.Null {
		return NewEngineError(0, []byte(event.Raw))
	}
	return nil
}

// DescribeFailure returns end's message with the engine's own, which can quote
// the prompt. The result of a client's request must not be logged.
func DescribeFailure(end *workerv1.End) string {
	if len(end.GetBody()) == 0 {
		return end.GetErrorMessage()
	}
	return strings.ToValidUTF8(fmt.Sprintf("%s: %.1024s", end.GetErrorMessage(), openaiwire.FindErrorMessage(end.GetBody())), "\uFFFD")
}
