// Package promptcount is the call with which a router asks a worker for the token
// count of a prompt whose request was canceled before its engine reported one.
package promptcount

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/transport"
)

const (
	path = "/prompt-count"
	// MaxRequestSize bounds an encoded request, in bytes.
	MaxRequestSize = 16 << 20
	// maxConcurrentCounts limits a worker's calls of its tokenizer, which open requests need too. Further calls wait.
	maxConcurrentCounts = 2
)

// RegisterHandler serves the call on a worker. countTokens returns 0 if it has no exact count.
func RegisterHandler(server *transport.Server, countTokens func(context.Context, *workerv1.Request) uint32) {
	concurrency := semaphore.NewWeighted(maxConcurrentCounts)
	server.HandleHTTP("POST "+path, []core.Role{core.RoleRouter}, http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		request := &workerv1.Request{}
		encoded, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, MaxRequestSize))
		if err == nil {
			err = proto.Unmarshal(encoded, request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		// An unread body would fill the connection's flow-control window, and block those of the running calls.
		if err := concurrency.Acquire(httpRequest.Context(), 1); err != nil {
			return
		}
		defer concurrency.Release(1)
		fmt.Fprint(writer, countTokens(httpRequest.Context(), request))
	}))
}

// FetchCount returns worker's count of the prompt of request, or 0 if it has none or does not answer.
func FetchCount(ctx context.Context, dialer *transport.Dialer, worker core.Member, request *workerv1.Request) (tokenCount uint32) {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return 0
	}
	client, baseURL := dialer.HTTPClient(worker)
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+path, bytes.NewReader(encoded))
	if err != nil {
		return 0
	}
	response, err := client.Do(httpRequest)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		_, _ = fmt.Fscan(response.Body, &tokenCount) // It sets nothing after an error.
	}
	return tokenCount
}
