package load

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/history"
)

// newHTTP2Generator serves handler over HTTP/2 alone.
func newHTTP2Generator(t *testing.T, config Config, usesTLS bool, handler http.HandlerFunc) (*Generator, *httptest.Server) {
	server := httptest.NewUnstartedServer(handler)
	t.Cleanup(server.Close)
	var target Target
	if server.EnableHTTP2 = usesTLS; usesTLS {
		server.StartTLS()
		target.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	} else {
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
	}
	target.Routers, config.Clients.UsesHTTP2 = []Router{{Site: "site0", URL: server.URL}}, true
	generator, err := New(config, target)
	require.NoError(t, err)
	t.Cleanup(generator.sites.closeConnections)
	return generator, server
}

func TestHTTP2ResponsesAreClassified(t *testing.T) {
	for expected, handler := range map[history.Outcome]http.HandlerFunc{
		history.Completed:      completingHandler,
		history.Refused:        refusingHandler,
		history.Truncated:      newStreamHandler(twoTokenEvents),
		history.ConnectionLost: newAbortingHandler(twoTokenEvents),
		history.Stalled:        newStallingHandler(twoTokenEvents),
	} {
		config := DefaultConfig()
		if expected == history.Stalled {
			config.Clients.StallTimeout = 100 * time.Millisecond
		}
		for _, usesTLS := range []bool{false, true} {
			generator, _ := newHTTP2Generator(t, config, usesTLS, handler)
			record := sendTestRequest(t, generator, request{})[0]
			require.Equal(t, expected, record.Outcome, "usesTLS %t: %s", usesTLS, record.Detail)
		}
	}
}

func TestHTTP2StreamsShareConnectionsAndSurviveTheirLoss(t *testing.T) {
	const streamCount = 2*streamsPerConnection + 1
	addresses, release := make(chan string, 10*streamCount), make(chan struct{})
	generator, server := newHTTP2Generator(t, DefaultConfig(), true, func(writer http.ResponseWriter, received *http.Request) {
		addresses <- received.RemoteAddr
		<-release
		completingHandler(writer, received)
	})
	isCompleted := func() bool { return sendTestRequest(t, generator, request{})[0].Outcome == history.Completed }
	var running sync.WaitGroup
	for range streamCount {
		running.Go(func() { assert.True(t, isCompleted()) })
	}
	connections := map[string]bool{}
	for range streamCount {
		connections[<-addresses] = true
	}
	close(release)
	running.Wait()
	require.Len(t, connections, 3)

	server.CloseClientConnections()
	require.Eventually(t, isCompleted, time.Minute, time.Millisecond)
}
