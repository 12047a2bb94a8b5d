package eventlog

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	path = "/events"
	// maxClockOffset widens the requested period, which is by another machine's clock.
	maxClockOffset = time.Minute
)

type response struct {
	Now    time.Time `json:"now"`
	Events []Event   `json:"events"`
}

// RegisterHandler serves the events to viewers.
func (l *Log) RegisterHandler(server *transport.Server) {
	server.HandleHTTP(path, core.ListViewerRoles(), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		since, sinceErr := time.Parse(time.RFC3339, request.FormValue("since"))
		until, untilErr := time.Parse(time.RFC3339, request.FormValue("until"))
		if err := errors.Join(sinceErr, untilErr); err != nil {
			http.Error(writer, "since and until: "+err.Error(), http.StatusBadRequest)
			return
		}
		_ = json.NewEncoder(writer).Encode(response{time.Now(), l.ListEvents(since, until)}) // The client reports a truncated body.
	}))
}

// FetchEvents returns at least member's Log.ListEvents, and how far its clock is ahead of this machine's. The offset is 0 if the round trip can explain it.
func FetchEvents(ctx context.Context, dialer *transport.Dialer, member core.Member, since, until time.Time) (_ []Event, clockOffset time.Duration, _ error) {
	client, baseURL := dialer.HTTPClient(member)
	defer client.CloseIdleConnections()
	query := url.Values{"since": {since.Add(-maxClockOffset).Format(time.RFC3339)}, "until": {until.Add(maxClockOffset).Format(time.RFC3339)}}
	var sentAt atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sentAt.Store(new(time.Now())) }})
	body, err := transport.FetchBody(ctx, client, baseURL+path+"?"+query.Encode())
	if err != nil {
		return nil, 0, err
	}
	receivedAt := time.Now()
	var decoded response
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, 0, err
	}
	roundTrip := receivedAt.Sub(*sentAt.Load())
	if offset := decoded.Now.Sub(receivedAt) + roundTrip/2; offset.Abs() > roundTrip/2 {
		clockOffset = offset
	}
	return decoded.Events, clockOffset, nil
}
