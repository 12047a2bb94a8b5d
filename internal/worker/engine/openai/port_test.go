package openai

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/worker/engine"
	"github.com/gulmora/gulmora/internal/worker/engine/enginetest/mockserver"
)

// startOtherServer binds port, passes health checks, and counts the completions that reach it.
func startOtherServer(t *testing.T, port int) *atomic.Int64 {
	listener, err := mockserver.Listen(port)
	require.NoError(t, err)
	var requestCount atomic.Int64
	other := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			requestCount.Add(1)
		}
		fmt.Fprint(writer, `{"data":[{"id":"mock"}]}`)
	})}
	go func() { _ = other.Serve(listener) }()
	t.Cleanup(func() { _ = other.Close() })
	return &requestCount
}

func TestNoRequestReachesAnotherServerOnThePort(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, prompt := range map[string]string{"after the listener closed": "fault=unlisten", "beside the listener": "Hi"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := loadInstance(t, newTestEngine(t, mockserver.GetCommand()...), stageMockModel(t, "a"))
			_ = engine.Probe(t.Context(), server, prompt)
			requestCount := startOtherServer(t, server.endpoint.(portEndpoint).port)
			var requests sync.WaitGroup
			for range 32 {
				requests.Go(func() { _ = engine.Probe(t.Context(), server, "Hi") })
			}
			requests.Wait()
			require.Zero(t, requestCount.Load())
			require.ErrorContains(t, <-server.Failed(), "listen")
		})
	}
}

func TestServerThatBindsThePortFirstIsRejected(t *testing.T) {
	server, err := newTestEngine(t, mockserver.GetCommand("--load-delay=1h")...).startServer(stageMockModel(t, "a"), false)
	require.NoError(t, err)
	defer server.Close()
	startOtherServer(t, server.endpoint.(portEndpoint).port)
	require.ErrorContains(t, server.waitUntilReady(t.Context()), "another server listens")

	// A container's server is outside the process tree too, but knows the name.
	server.model.Name = "mock"
	require.NoError(t, server.waitUntilReady(t.Context()))
}

func TestServerThatListensOnEveryAddressIsRefused(t *testing.T) {
	for _, host := range []string{"0.0.0.0", ""} {
		_, err := newTestEngine(t, mockserver.GetCommand("--host="+host)...).Load(t.Context(), stageMockModel(t, "a"))
		require.ErrorContains(t, err, "other machines reach it without authentication")
	}
}

func TestSecondPortOnEveryAddressIsRefusedOrReported(t *testing.T) {
	var err error
	// The mock cannot bind its derived port while another test's lab has it. Each start draws another port.
	for range 10 {
		_, err = newTestEngine(t, mockserver.GetCommand("--second-host=0.0.0.0", "--derive-port")...).Load(t.Context(), stageMockModel(t, "a"))
		if err == nil || !strings.Contains(err.Error(), "address already in use") {
			break
		}
	}
	require.ErrorContains(t, err, "other machines reach it without authentication")
	for host, isReported := range map[string]bool{"0.0.0.0": true, "127.0.0.1": false} {
		var log strings.Builder
		adapter := newTestEngine(t, mockserver.GetCommand("--second-host="+host)...)
		adapter.logger = slog.New(slog.NewTextHandler(&log, nil))
		loadInstance(t, adapter, stageMockModel(t, "a")).Close()
		require.Equal(t, isReported, strings.Contains(log.String(), "other machines reach further ports"), host)
	}
}

func TestPortAndSGLangsDerivedPortAreBelowTheEphemeralRange(t *testing.T) {
	const firstEphemeralPort = 32768
	for range 100 {
		port, reservation, err := reservePort()
		require.NoError(t, err)
		require.NoError(t, reservation.Close())
		require.Less(t, port+derivedPortOffset, firstEphemeralPort)
	}
}
