package router_test

import (
	"bufio"
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/router"
)

// openSingleConnection returns a function that sends every request on one connection. An http.Transport
// would itself close an HTTP/1.1 connection whose writing goroutine is 50 ms late.
func (c *testClient) openSingleConnection() func(*http.Request) *testResponse {
	if c.transport.Protocols.HTTP1() {
		connection := c.openConnection()
		return func(request *http.Request) *testResponse {
			require.NoError(c.test, connection.SetDeadline(time.Now().Add(testTimeout)))
			require.NoError(c.test, request.Write(connection))
			response := connection.readResponse()
			require.False(c.test, response.Close)
			return response
		}
	}
	connection, err := c.transport.NewClientConn(c.test.Context(), c.scheme, c.address)
	require.NoError(c.test, err)
	c.test.Cleanup(func() { _ = connection.Close() })
	return func(request *http.Request) *testResponse {
		response, err := connection.RoundTrip(request)
		require.NoError(c.test, err)
		return &testResponse{Response: response, test: c.test, reader: bufio.NewReader(response.Body)}
	}
}

func TestConnectionIsReusedAfterEveryKindOfResponse(t *testing.T) {
	runForEachProtocol(t, nil, func(_ *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		sendRequest := east.openSingleConnection()
		sendChat := func(body string, headers ...string) *testResponse {
			return sendRequest(east.newRequest(http.MethodPost, chatPath, body, headers...))
		}
		for range 20 {
			sendChat(streamedChat).requireGreeting()
			sendChat(unstreamedChat).requireGreeting()
			sendChat("{").requireRefusal(http.StatusBadRequest, "invalid_request")
			sendChat(streamedChat, "Gulmora-Min-Epoch", "2").requireRefusal(http.StatusServiceUnavailable, "epoch_not_reached")
		}
	})
}

func TestPipelinedAndFragmentedRequests(t *testing.T) {
	runWithFleet(t, func(_ *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east")
		connection := east.openConnection()
		const pipelineLength = 40 // Longer than the server's read buffer.
		pipeline := ""
		for range pipelineLength {
			pipeline += east.formatChat("1.1", "") + "\r\n"
		}
		connection.sendText(pipeline)
		for range pipelineLength {
			connection.readResponse().requireGreeting()
		}
		for _, char := range "\r\n" + east.formatChat("1.1", "Connection: close\r\n") {
			connection.sendText(string(char))
		}
		connection.readResponse().requireGreeting()
		connection.requireClosed()
	})
}

func TestHTTP10AndExpectContinue(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east", func(config *router.Config) { config.Limits.IdleTimeout = quietPeriod })
		connection := east.openConnection()
		connection.sendText(east.formatChat("1.0", ""))
		connection.readResponse().requireGreeting()

		connection = east.openConnection()
		request := east.formatChat("1.1", "Expect: 100-continue\r\n")
		connection.sendText(request[:len(request)-len(streamedChat)])
		require.Equal(t, http.StatusContinue, connection.readResponse().StatusCode)
		connection.sendText(streamedChat)
		connection.readResponse().requireGreeting()
		connection.requireClosed()
		east.waitForMetric("client_connections", 0)
	})
}

func TestCanceledRequestsLeakNoSlots(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		for index := range fleet.siteSlots["east"] + 8 {
			ctx, cancel := context.WithCancel(t.Context())
			body := []string{streamedChat, unstreamedChat}[index%2]
			pending := east.startRequest(east.newRequest(http.MethodPost, chatPath, body).WithContext(ctx))
			stream := fleet.receiveStream()
			if index%4 == 0 {
				stream.SendTokens("hello ")
				receiveValue(t, pending)
			}
			cancel()
			waitUntil(t, "the worker's stream is canceled", stream.IsCanceled.Load)
			sendGreeting(stream) // Events can cross the cancellation.
		}
		east.waitForMetric("open_streams", 0)
		require.Zero(t, east.readMetric("errors_total"))
	})
}

func TestClientCertificateRotatesWithoutRestart(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		files := fleet.nodes.Issue(pki.Identity{Name: "old", Role: core.RoleRouter, Site: "east"})
		east := fleet.startRouter("east", func(config *router.Config) {
			config.ClientTLS = router.ClientTLS{Certificate: files.Certificate, Key: files.Key}
		})
		readCertificateName := func() core.NodeName {
			identity, err := pki.ParseIdentity(east.completeHandshake().PeerCertificates[0])
			require.NoError(t, err)
			return identity.Name
		}
		require.EqualValues(t, "old", readCertificateName())
		renewed := fleet.nodes.Issue(pki.Identity{Name: "new", Role: core.RoleRouter, Site: "east"})
		require.NoError(t, os.Rename(renewed.Key, files.Key))
		require.NoError(t, os.Rename(renewed.Certificate, files.Certificate))
		waitUntil(t, "the new certificate is served", func() bool { return readCertificateName() == "new" })
	})
}

func TestShutdownFinishesOpenStreamsThenReleasesLease(t *testing.T) {
	allowDrain := func(config *router.Config) { config.ShutdownTimeout = testTimeout }
	runForEachProtocol(t, allowDrain, func(t *testing.T, fleet *testFleet, east *testRouter) {
		isRelinquished := func() bool {
			return fleet.control.GetLastRenewal(east.node.Identity.Name).GetRenewal().GetRelinquished()
		}
		stream, response := fleet.openStream(east)
		require.Equal(t, http.StatusOK, east.getStatus("/readyz"))
		east.startShutdown()
		require.Equal(t, http.StatusOK, east.getStatus("/healthz"))
		east.sendChat(streamedChat).requireRefusal(http.StatusServiceUnavailable, "shutting_down")
		require.False(t, isRelinquished())
		finishStream(stream, response)
		waitUntil(t, "the lease is relinquished", isRelinquished)
	})
}

func TestShutdownTimeoutEndsStreamsWithError(t *testing.T) {
	runForEachProtocol(t, nil, func(_ *testing.T, fleet *testFleet, east *testRouter) {
		_, response := fleet.openStream(east)
		east.stop()
		response.requireStream("", "shutting_down")
	})
}

func TestIdleStreamGetsKeepAliveComment(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		stream, response := fleet.openStream(fleet.addRouter("east"))
		line, err := response.reader.ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, ": ping\n", line)
		finishStream(stream, response)
	})
}
