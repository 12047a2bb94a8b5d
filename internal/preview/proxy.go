package preview

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/transport"
)

// Proxy serves the client API from a Pool.
type Proxy struct {
	// APIKey is random, and valid only for this Proxy. It keeps out the machine's other users.
	APIKey string

	pool   *Pool
	dialer *transport.Dialer
	routes *http.ServeMux
}

// NewProxy returns a Proxy that reaches the workers of pool through dialer.
func NewProxy(pool *Pool, dialer *transport.Dialer) *Proxy {
	p := &Proxy{APIKey: "preview-" + rand.Text(), pool: pool, dialer: dialer, routes: http.NewServeMux()}
	forwarder := &httputil.ReverseProxy{
		Rewrite: func(*httputil.ProxyRequest) {}, Transport: p,
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			WriteError(writer, http.StatusServiceUnavailable, "preview_unavailable", err)
		},
	}
	for _, endpoint := range openaiwire.ListEndpoints() {
		p.routes.Handle("POST "+openaiwire.GetPath(endpoint), forwarder)
	}
	models := openaiwire.EncodeModelList(openaiwire.EncodeModel(pool.Version, time.Now()))
	p.routes.HandleFunc("GET /v1/models", func(writer http.ResponseWriter, _ *http.Request) { WriteJSON(writer, http.StatusOK, models) })
	return p
}

func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+p.APIKey)) == 0 {
		WriteError(writer, http.StatusUnauthorized, "invalid_api_key", errors.New("use the API key that `gulmora rollout preview` printed"))
		return
	}
	if body, ok := ReadBody(writer, request); ok {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		p.routes.ServeHTTP(writer, request)
	}
}

// RoundTrip sends request, which must have GetBody, to the first worker that accepts it.
func (p *Proxy) RoundTrip(request *http.Request) (*http.Response, error) {
	workers, err := p.pool.ListWorkers(request.Context())
	for _, worker := range workers[:min(len(workers), maxAttemptCount)] {
		var response *http.Response
		if response, err = p.sendToWorker(request, worker); err == nil {
			response.Header.Set("Gulmora-Preview", p.pool.Version)
			response.Header.Set("Gulmora-Worker", string(worker.Name))
			return response, nil
		}
	}
	return nil, err
}

const maxAttemptCount = 4

func (p *Proxy) sendToWorker(original *http.Request, worker core.Member) (*http.Response, error) {
	httpClient, baseURL := p.dialer.HTTPClient(worker)
	body, _ := original.GetBody()
	request, err := http.NewRequestWithContext(original.Context(), http.MethodPost, baseURL+PathPrefix+p.pool.digest.String()+original.URL.Path, body)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err == nil && response.StatusCode == StatusNotLoaded {
		return nil, errors.Join(fmt.Errorf("%s no longer has %s staged and loaded", worker.Name, p.pool.Version), response.Body.Close())
	}
	return response, err
}
