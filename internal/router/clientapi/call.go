package clientapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/apikey"
	"github.com/gulmora/gulmora/internal/router/dispatch"
	"github.com/gulmora/gulmora/internal/router/usage"
	"github.com/gulmora/gulmora/internal/traffic"
)

const (
	headerRequestID    = "X-Request-Id"
	headerClientID     = "Gulmora-Client-Id"
	headerProxyRetries = "Gulmora-Proxy-Retries"
	headerStatus       = "Gulmora-Status"

	maxRequestIDSize  = 128
	maxTraceStateSize = 512
)

// traceParentPattern matches a W3C traceparent. Later versions may add fields.
var traceParentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(?:-[0-9a-f-]{1,64})?$`)

// call is what the log and the metrics record about one request.
type call struct {
	// responseID is always generated. requestID is the client's, if it sent one.
	responseID, requestID string
	traceParent           string
	// isRetriedByProxy means that a load balancer sends the request again after a 503.
	isRetriedByProxy bool
	// key is the zero value unless the client is authenticated.
	key    apikey.Key
	source *socket
	// clientHash is 0 without a client ID.
	clientHash      uint64
	clientPseudonym apikey.Pseudonym
	bodySize        uint32
	receivedAt      time.Time
	// firstTokenAt is zero until output is streamed.
	firstTokenAt time.Time
	// endedAt is zero unless the dispatcher has ended the request.
	endedAt       time.Time
	label         dispatch.Label
	usage         dispatch.Usage
	uncounted     usage.UncountedPrompt
	queueDuration time.Duration
	attempts      usage.AttemptLog
}

func newCall(request *http.Request) *call {
	created := &call{responseID: rand.Text(), requestID: request.Header.Get(headerRequestID), receivedAt: time.Now()}
	if !isShortText(created.requestID, maxRequestIDSize) {
		created.requestID = created.responseID
	}
	if traceParent := request.Header.Get("Traceparent"); traceParentPattern.MatchString(traceParent) {
		created.traceParent = traceParent
	}
	created.isRetriedByProxy = request.Header.Get(headerProxyRetries) == "503"
	return created
}

// readClientID sets clientHash. bodyID is the end user that the body names, or empty.
func (c *call) readClientID(request *http.Request, key apikey.Key, bodyID string) *apiError {
	var clientID string
	for _, value := range request.Header.Values(headerClientID) {
		value = strings.TrimSpace(value)
		if clientID != "" && value != "" && value != clientID {
			return newInvalidRequestError("the request has two different %s headers, expected one end user", headerClientID)
		}
		clientID = cmp.Or(value, clientID)
	}
	if key.ClientIDs {
		clientID = cmp.Or(clientID, bodyID)
	}
	switch {
	case clientID != "":
		c.clientHash = core.HashClientID(clientID)
		c.clientPseudonym = key.ComputePseudonym(c.clientHash)
	case key.ClientIDs:
		return newAPIError(http.StatusBadRequest, "missing_client_id",
			"this API key requires the end user in the %s header, or in the body's safety_identifier or user", headerClientID)
	}
	return nil
}

// readTraceState drops a tracestate that is invalid or has no valid traceparent,
// as W3C Trace Context specifies.
func (c *call) readTraceState(request *http.Request) string {
	state := strings.Join(request.Header.Values("Tracestate"), ",")
	if c.traceParent == "" || !isShortText(state, maxTraceStateSize) {
		return ""
	}
	return state
}

// isShortText reports whether text is 1 to sizeLimit bytes of printable ASCII.
func isShortText(text string, sizeLimit int) bool {
	return text != "" && len(text) <= sizeLimit && !strings.ContainsFunc(text, func(char rune) bool { return char < ' ' || char > '~' })
}

// describeUsage requires a call that has ended. failure is nil after success.
func (c *call) describeUsage(failure *apiError) usage.Request {
	request := usage.Request{
		ID: c.requestID, KeyName: c.key.Name, Priority: c.key.Priority, Client: c.clientPseudonym, Epoch: c.label.Epoch, Version: c.label.Version, Site: c.label.Site, Worker: c.label.Worker,
		Code: usage.CodeSuccess, QueueDuration: c.queueDuration, BodySize: c.bodySize, Uncounted: c.uncounted,
		PromptTokenCount: c.usage.PromptTokenCount, CachedTokenCount: c.usage.CachedTokenCount, OutputTokenCount: c.usage.OutputTokenCount,
		ReceivedAt: c.receivedAt, FirstTokenAt: c.firstTokenAt, EndedAt: c.endedAt, Region: c.key.Region, Attempts: c.attempts,
	}
	_, afterVersion, _ := strings.Cut(c.traceParent, "-")
	request.TraceID, _, _ = strings.Cut(afterVersion, "-")
	if c.endedAt.IsZero() {
		request.EndedAt = time.Now()
	}
	switch {
	case failure == nil:
	case failure.isCanceled || failure.Code == string(dispatch.CodeCanceled):
		request.Code = string(dispatch.CodeCanceled)
	case c.key.Priority == core.PriorityLow && failure.isForLimit():
		request.Code, request.Outcome = failure.Code, traffic.OutcomeShed
	case failure.status < http.StatusInternalServerError:
		request.Code, request.Outcome = failure.Code, traffic.OutcomeRejected
	default:
		request.Code, request.Outcome = failure.Code, traffic.OutcomeFailed
	}
	request.IsForLimit = failure != nil && failure.isForLimit()
	return request
}

// recordOutcome counts and logs a call that has ended. failure is nil after success.
// It returns the result of usage.Recorder.RecordRequest.
func (s *Server) recordOutcome(call *call, failure *apiError) (written <-chan struct{}) {
	request, level := call.describeUsage(failure), slog.LevelDebug
	written = s.options.Usage.RecordRequest(request)
	needsWarning := request.Outcome == traffic.OutcomeFailed && s.warningLimiter.Allow()
	if needsWarning {
		level = slog.LevelWarn
	}
	if !s.options.Logger.Enabled(context.Background(), level) {
		return written
	}
	attributes := []any{"request_id", call.requestID, "key", call.key.Name, "code", request.Code, "duration", time.Since(call.receivedAt)}
	if call.traceParent != "" {
		attributes = append(attributes, "traceparent", call.traceParent)
	}
	if call.label.Epoch != 0 {
		attributes = append(attributes, "epoch", call.label.Epoch, "site", call.label.Site, "token_count", call.usage.OutputTokenCount)
	}
	if failure != nil {
		attributes = append(attributes, "error", failure.Message)
	}
	s.options.Logger.Log(context.Background(), level, "request ended", attributes...)
	return written
}
