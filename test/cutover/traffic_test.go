package cutover_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/lab/history"
)

const (
	// The lengths are log-normal, as the load generator's defaults.
	meanPromptTokenCount, promptVariation, maxPromptTokenCount = 1155, 1, 16000
	outputVariation, maxOutputRatio                            = 0.8, 8.5
)

// requestRecord is one request as its client saw it.
type requestRecord struct {
	site               core.SiteName
	sentAt             time.Time
	firstTokenDuration time.Duration
	longestGap         time.Duration
	epoch              uint64
	isLocal            bool
	// err is nil too for a stream that the end of the traffic has canceled.
	err error
}

// traffic sends Poisson arrivals to every site, and to its routers in turn.
type traffic struct {
	*fleet
	client  *http.Client
	cancel  context.CancelFunc
	clients sync.WaitGroup
	mutex   sync.Mutex
	records []requestRecord
}

func (f *fleet) startTraffic() *traffic {
	network := f.nodes.NewClientNetwork()
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) }
	ctx, cancel := context.WithCancel(f.t.Context())
	started := &traffic{fleet: f, cancel: cancel, client: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}
	for index, site := range f.sites {
		started.clients.Go(func() { started.sendArrivals(ctx, site, rand.New(rand.NewPCG(f.seed, uint64(index)))) })
	}
	return started
}

// stop cancels the open requests, and returns those that have had a token or an error.
func (t *traffic) stop() []requestRecord {
	t.cancel()
	t.clients.Wait()
	return t.records
}

func (t *traffic) sendArrivals(ctx context.Context, site core.SiteName, random *rand.Rand) {
	for index := 0; ctx.Err() == nil; index++ {
		prompt := history.Prompt{Conversation: random.Uint32(), TokenCount: sampleLength(random, meanPromptTokenCount, promptVariation, maxPromptTokenCount)}
		tokenCount := sampleLength(random, t.meanOutputTokenCount, outputVariation, maxOutputRatio*t.meanOutputTokenCount)
		body := fmt.Appendf(nil, `{"model":"gulmora","stream":true,"max_tokens":%d,"messages":[{"role":"user","content":"%s"}]}`, tokenCount, prompt.GenerateText())
		t.clients.Go(func() {
			record := requestRecord{site: site, sentAt: time.Now()}
			if err := t.sendRequest(ctx, t.routerAddresses[site][index%t.routerCount], body, &record); ctx.Err() == nil {
				record.err = err
			} else if record.epoch == 0 {
				return
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.records = append(t.records, record)
		})
		time.Sleep(time.Duration(random.ExpFloat64() * float64(t.siteCount) / t.requestRate * float64(time.Second)))
	}
}

func sampleLength(random *rand.Rand, mean, variation, limit float64) (tokenCount int) {
	variance := math.Log1p(variation * variation)
	return int(min(max(math.Round(mean*math.Exp(random.NormFloat64()*math.Sqrt(variance)-variance/2)), 1), limit))
}

func (t *traffic) sendRequest(ctx context.Context, address string, body []byte, record *requestRecord) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/chat/completions", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+cmp.Or(t.regionalSecrets[record.site], t.secret))
	response, err := t.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("status %d: %s", response.StatusCode, message)
	}
	record.firstTokenDuration, record.isLocal = time.Since(record.sentAt), response.Header.Get("Gulmora-Site") == string(record.site)
	if record.epoch, err = strconv.ParseUint(response.Header.Get("Gulmora-Epoch"), 10, 64); err != nil {
		return err
	}
	return readEvents(response.Body, record)
}

// readEvents returns an error unless the stream ends with its terminator, and has no error event.
func readEvents(body io.Reader, record *requestRecord) error {
	for lines, receivedAt := bufio.NewScanner(body), time.Now(); lines.Scan(); receivedAt = time.Now() {
		record.longestGap = max(record.longestGap, time.Since(receivedAt))
		switch line := lines.Bytes(); {
		case bytes.HasPrefix(line, []byte(`data: {"error"`)):
			return fmt.Errorf("error event: %s", line)
		case string(line) == "data: [DONE]":
			return nil
		}
	}
	return io.ErrUnexpectedEOF
}
