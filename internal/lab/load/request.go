package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
	"github.com/gulmora/gulmora/internal/lab/history"
)

// unpacedRequestPeriod selects the requests that ignore Clients.ReadInterval.
const unpacedRequestPeriod = 16

// request is one arrival with its client's behavior.
type request struct {
	history.Request
	site *site
	// class is nil for a probe.
	class    *RequestClass
	behavior Behavior
	// firstTokenTimeout is 0 if the client has none.
	firstTokenTimeout time.Duration
	// cancelTokenCount is the number of tokens after which the client closes the
	// stream, or 0.
	cancelTokenCount int
	// sessionRandom is nil unless the request is a turn of a Session.
	sessionRandom *rand.Rand
}

// sendRequest makes all attempts of one request, saves their records and returns
// the last outcome.
func (g *Generator) sendRequest(ctx context.Context, next *request, save func(*history.Record)) history.Outcome {
	openCount := g.openRequestCount.Add(1)
	defer g.openRequestCount.Add(-1)
	if openCount > int64(g.config.MaxOpenRequests) {
		save(&history.Record{Request: next.Request, IngressSite: next.site.name, EndedAt: g.clock.now(), Outcome: history.Dropped})
		return history.Dropped
	}
	clients := &g.config.Clients
	ingress := next.site
	if !next.IsProbe && ingress.isWithdrawn() {
		ingress = g.sites.selectRegion(next.Region).selectAlternative([]*site{ingress}, clients.Failover[ingress.name])
	}
	var failedSites []*site
	for attemptIndex := 0; ; attemptIndex++ {
		record := &history.Record{Request: next.Request, AttemptIndex: attemptIndex, IngressSite: ingress.name, StartedAt: g.clock.now()}
		g.sendAttempt(ctx, next, ingress, record)
		record.EndedAt = g.clock.now()
		if clients.shouldRetry(record) {
			record.IsRetried = backoff.Sleep(ctx, clients.RetryDelay) == nil
		}
		save(record)
		if !record.IsRetried {
			return record.Outcome
		}
		failedSites = append(failedSites, ingress)
		ingress = g.sites.selectRegion(next.Region).selectAlternative(failedSites, clients.Failover[ingress.name])
	}
}

// shouldRetry follows the OpenAI SDKs: a stream that has delivered a token is not retried.
func (c *Clients) shouldRetry(record *history.Record) bool {
	if record.IsProbe || record.IsInvalid || c.RetriesOnlyUnreachable && record.StatusCode != 0 {
		return false
	}
	return record.Outcome.IsFailure() && record.FirstTokenAt == 0 && record.AttemptIndex < c.RetryCount
}

// sendAttempt sends one HTTP request to ingress and fills in record.
func (g *Generator) sendAttempt(ctx context.Context, next *request, ingress *site, record *history.Record) {
	clients := &g.config.Clients
	router := ingress.selectRouter()
	record.Router = router.name
	pool := router.getPool(clientPopulation{next.site.name, next.Group, clients.SourceIPs[next.site.name]})
	conn, err := pool.openExchange(ctx, min(clients.ConnectTimeout, cmp.Or(next.firstTokenTimeout, clients.ConnectTimeout)))
	if err != nil {
		recordTransportError(ctx, next, record, err)
		return
	}
	stopAbort := context.AfterFunc(ctx, conn.abort)
	reader := responseReader{
		clock: g.clock, conn: conn, ingress: ingress, record: record,
		stallTimeout: clients.StallTimeout, cancelTokenCount: next.cancelTokenCount,
	}
	if next.ID%unpacedRequestPeriod != 0 {
		reader.readInterval, record.IsPaced = clients.ReadInterval, clients.ReadInterval > 0 && !clients.UsesHTTP2
	}
	conn.setTimeout(next.computeFirstTimeout(clients.StallTimeout))
	isReusable := false
	if encoded := g.encoder.encodeRequest(next); next.behavior == "" {
		isReusable, err = reader.readResponse(router.url.Host, encoded)
	} else {
		err = holdRequest(ctx, next, &reader, router.url.Host, encoded)
	}
	if err != nil {
		recordTransportError(ctx, next, record, err)
	}
	isOpen := stopAbort()
	conn.close(isOpen && isReusable)
}

// unstreamedTimeoutPerToken extends the stall timeout of an unstreamed request,
// which shows no progress until its last token.
const unstreamedTimeoutPerToken = 100 * time.Millisecond

// computeFirstTimeout returns how long an attempt waits for its first token.
func (r *request) computeFirstTimeout(stallTimeout time.Duration) time.Duration {
	if r.IsUnstreamed {
		return stallTimeout + time.Duration(r.MaxTokens)*unstreamedTimeoutPerToken
	}
	return cmp.Or(r.firstTokenTimeout, stallTimeout)
}

func recordTransportError(ctx context.Context, failed *request, record *history.Record, err error) {
	record.Detail = truncateDetail(err.Error())
	switch {
	case ctx.Err() != nil:
		record.Outcome, record.Detail = history.Cancelled, history.DetailDrainTimeout
	case record.SentAt == 0:
		record.Outcome = history.ConnectFailed
	case !errors.Is(err, os.ErrDeadlineExceeded):
		record.Outcome = history.ConnectionLost
	case record.FirstTokenAt == 0 && failed.firstTokenTimeout > 0:
		record.Outcome = history.TimedOut
	default:
		record.Outcome = history.Stalled
	}
}

// truncateDetail bounds the length of a history line.
func truncateDetail(detail string) string { return fmt.Sprintf("%.300s", detail) }
