package benchmark

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gulmora/gulmora/internal/core/backoff"
)

// clients sends open-loop Poisson arrivals over keep-alive connections.
type clients struct {
	shape      workload
	proxy      proxy
	recorder   *recorder
	transports *transportPool
	bodySuffix string

	tokenRate, openCount atomic.Int64
	lastError            atomic.Value
}

func startClients(b *testing.B, shape workload, proxy proxy, recorder *recorder) *clients {
	started := &clients{shape: shape, proxy: proxy, recorder: recorder, bodySuffix: strings.Repeat("abc ", shape.promptTokenCount) + `"}]}`}
	started.transports = newTransportPool(shape)
	b.Cleanup(started.transports.closeConnections)
	started.setTokenRate(10_000)
	var requests sync.WaitGroup
	b.Cleanup(requests.Wait)
	requests.Go(func() {
		for arrival := time.Now(); backoff.Sleep(b.Context(), time.Until(arrival)) == nil; {
			requests.Go(func() { started.runRequest(b.Context()) })
			meanSeconds := float64(shape.outputTokenCount) / float64(started.tokenRate.Load())
			arrival = arrival.Add(time.Duration(rand.ExpFloat64() * meanSeconds * float64(time.Second)))
		}
	})
	return started
}

func (c *clients) setTokenRate(tokensPerSecond float64) { c.tokenRate.Store(int64(tokensPerSecond)) }

func (c *clients) runRequest(ctx context.Context) {
	c.openCount.Add(1)
	defer c.openCount.Add(-1)
	if err := c.sendRequest(ctx); err != nil {
		c.lastError.Store(err.Error())
		c.recorder.Load().errorCount.Add(1)
	}
}

func (c *clients) sendRequest(ctx context.Context) error {
	bodyPrefix := fmt.Sprintf(`{"model":"gulmora","stream":%t,"messages":[{"role":"user","content":"%d`, !c.shape.isUnstreamed, rand.Uint64())
	body := strings.NewReader(bodyPrefix + c.bodySuffix)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.proxy.baseURL+"/v1/chat/completions", body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.proxy.secret)
	request.Header.Set("X-Request-Id", string(appendTimestamp(nil)))
	transport := c.transports.acquireTransport()
	defer c.transports.releaseTransport(transport)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || c.shape.isHTTP2 != (response.ProtoMajor == 2) {
		return fmt.Errorf("unexpected response %s %s", response.Proto, response.Status)
	}
	return c.readTokens(response.Body)
}

func (c *clients) readTokens(body io.Reader) error {
	tokenCount := 0
	lines := bufio.NewScanner(body)
	for lines.Scan() {
		_, text, _ := bytes.Cut(lines.Bytes(), []byte(`"content":"`))
		text, _, _ = bytes.Cut(text, []byte(`"`))
		for token := range slices.Chunk(text, tokenSize) {
			createdAt, err := parseTimestamp(token)
			if err != nil {
				return err
			}
			observed := c.recorder.Load()
			observed.tokenCount.Add(1)
			if tokenCount++; !c.shape.isUnstreamed || tokenCount == c.shape.outputTokenCount {
				observed.tokenLatency.recordSince(createdAt)
			}
		}
	}
	if lines.Err() == nil && tokenCount != c.shape.outputTokenCount {
		return fmt.Errorf("received %d tokens, expected %d", tokenCount, c.shape.outputTokenCount)
	}
	return lines.Err()
}
