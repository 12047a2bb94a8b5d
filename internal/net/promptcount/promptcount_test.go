package promptcount

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/node/nodetest"
)

func TestIncompleteBodiesDelayNoOtherCount(t *testing.T) {
	nodetest.RunInMemory(t, func(t *testing.T, fleet *nodetest.Fleet) {
		router, _ := fleet.NewNode("router", core.RoleRouter, "east")
		worker, member := fleet.NewNode("worker", core.RoleWorker, "east")
		RegisterHandler(worker.Server, func(context.Context, *workerv1.Request) uint32 { return 11 })
		nodetest.Start(t, worker.Serve)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		client, baseURL := router.Dialer.HTTPClient(member)
		defer client.CloseIdleConnections()
		for range maxConcurrentCounts {
			body, writer := io.Pipe()
			defer writer.Close()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+path, body)
			require.NoError(t, err)
			go func() {
				if response, err := client.Do(request); err == nil {
					_ = response.Body.Close()
				}
			}()
		}
		time.Sleep(time.Second)
		require.EqualValues(t, 11, FetchCount(ctx, router.Dialer, member, &workerv1.Request{Body: []byte("prompt")}))
	})
}
