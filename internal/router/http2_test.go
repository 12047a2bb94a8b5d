package router_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/router"
	"github.com/gulmora/gulmora/internal/router/routertest"
)

func TestTLSHandshakeSelectsProtocolOrFails(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		files := fleet.nodes.Issue(pki.Identity{Name: "api", Role: core.RoleRouter, Site: "east"})
		east := fleet.startRouter("east", func(config *router.Config) {
			config.ClientTLS, config.Limits.ReadTimeout = router.ClientTLS{Certificate: files.Certificate, Key: files.Key}, shortTimeout
		})
		silent, plaintext := east.openConnection(), east.openConnection()
		plaintext.sendText(east.formatChat("1.1", ""))
		require.Equal(t, http.StatusBadRequest, plaintext.readResponse().StatusCode)
		for expected, offered := range map[string][]string{"h2": {"http/1.1", "h2"}, "http/1.1": {"http/1.1"}, "": nil} {
			require.Equal(t, expected, east.completeHandshake(offered...).NegotiatedProtocol)
		}
		silent.requireClosed()
	})
}

func TestInterleavedStreamsKeepTheirOwnTokens(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, nil, func(t *testing.T, fleet *testFleet, east *testRouter) {
		const streamCount, stepCount = 50, 100
		var streams [streamCount]*routertest.Stream
		var responses [streamCount]*testResponse
		for index := range streams {
			streams[index], responses[index] = fleet.openStream(east)
		}
		if east.transport.Protocols.HTTP2() {
			east.waitForMetric("client_connections", 1)
		}
		for range stepCount {
			for index, stream := range streams {
				stream.SendTokens(fmt.Sprint(index, " "))
			}
		}
		for index, stream := range streams {
			stream.Finish()
			responses[index].requireStream(strings.Repeat(fmt.Sprint(index, " "), stepCount), "[DONE]")
		}
		require.Zero(t, east.readMetric("errors_total"))
	})
}

func TestCurlOverEachProtocol(t *testing.T) {
	slowtest.SkipIfShort(t)
	if features, err := exec.Command("curl", "--version").Output(); err != nil || !strings.Contains(string(features), "HTTP2") {
		t.Skip("no curl with HTTP/2 is on PATH")
	}
	configure := func(config *router.Config) {
		// In real time, a busy machine can delay a worker's heartbeat, and a request then waits for its reconnection.
		config.Limits.RequestSize, config.Routing.QueueTimeout = 4<<20, testTimeout
	}
	runForEachProtocolWith(t, runOnSockets, configure, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		versionFlag, version := "--http1.1", "HTTP/1.1"
		if east.transport.Protocols.HTTP2() {
			versionFlag, version = "--http2-prior-knowledge", "HTTP/2"
		}
		postChat := func(secret, body string, flags ...string) string {
			command := exec.CommandContext(t.Context(), "curl", append(flags, versionFlag, "--insecure", "--silent", "--show-error", "--include",
				"--expect100-timeout", fmt.Sprint(testTimeout.Seconds()), "--noproxy", "*",
				"--oauth2-bearer", secret, "--data-binary", "@-", east.scheme+"://"+east.address+chatPath)...)
			command.Stdin = strings.NewReader(body)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			return string(output)
		}
		largeChat := streamedChat + strings.Repeat(" ", 3<<20)
		require.Regexp(t, `(?s)`+version+` 200.*hello .*\[DONE\]\n\n$`, postChat(east.secret, largeChat))
		require.Regexp(t, `(?s)^`+version+` 100.* 200.*hello world`, postChat(east.secret, unstreamedChat, "--header", "Expect: 100-continue"))
		require.Regexp(t, `(?s)^`+version+` 401.*invalid_api_key`, postChat("gm-wrong", streamedChat))
		require.Regexp(t, `(?s)^`+version+` 413.*request_too_large`, postChat(east.secret, largeChat+largeChat))
	})
}
