package controlapi

import (
	"errors"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
	"github.com/gulmora/gulmora/internal/gen/controlv1/controlv1connect"
)

// encodingReporter fails each request with an error that names its encoding.
type encodingReporter struct{}

func (encodingReporter) Do(request *http.Request) (*http.Response, error) {
	return nil, errors.New("encoding " + request.Header.Get("Content-Encoding"))
}

func TestClientsShareCompressors(t *testing.T) {
	const clientCount, compressorBytes = 100, 800_000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	request := &controlv1.RenewRequest{Renewal: &controlv1.Renewal{Router: strings.Repeat("a", minCompressedBytes)}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range clientCount {
		client := controlv1connect.NewNodeServiceClient(encodingReporter{}, "https://control", WithRequestCompression())
		_, err := client.Renew(t.Context(), connect.NewRequest(request))
		require.ErrorContains(t, err, "encoding gzip")
	}
	runtime.ReadMemStats(&after)
	// With the race detector, sync.Pool drops a quarter of its items.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(clientCount*compressorBytes*3/4))
}
