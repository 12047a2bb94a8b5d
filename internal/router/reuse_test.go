package router_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/router"
)

func TestReusedConnectionAnswersAsANewOne(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east")
		chat, lengthHeader := east.formatChat("1.1", ""), fmt.Sprint("Content-Length: ", len(streamedChat))
		editChat := func(oldAndNew ...string) string { return strings.NewReplacer(oldAndNew...).Replace(chat) }
		padChat := func(byteCount int) string {
			return editChat(lengthHeader, fmt.Sprint("Content-Length: ", len(streamedChat)+byteCount)) + strings.Repeat(" ", byteCount)
		}
		for name, test := range map[string]struct {
			request        string
			expectedStatus int
			isLast         bool
		}{
			"long body":           {padChat(100_000), http.StatusOK, false},
			"very long body":      {padChat(1_000_000), http.StatusOK, false},
			"chunked body":        {editChat(lengthHeader, "Transfer-Encoding: chunked", streamedChat, fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(streamedChat), streamedChat)), http.StatusOK, false},
			"unread body":         {editChat(east.secret, "invalid"), http.StatusUnauthorized, false},
			"unknown path":        {editChat(chatPath, "/v1/other"), http.StatusNotFound, false},
			"close after success": {east.formatChat("1.1", "Connection: close\r\n"), http.StatusOK, true},
			"close after refusal": {editChat(east.secret, "invalid\r\nConnection: close"), http.StatusUnauthorized, true},
			"no host":             {editChat("Host: router\r\n", ""), http.StatusBadRequest, true},
			"invalid host":        {editChat("Host: router", "Host: a b"), http.StatusBadRequest, true},
			"invalid header name": {east.formatChat("1.1", "Accept : */*\r\n"), http.StatusBadRequest, true},
			"two lengths":         {east.formatChat("1.1", "Content-Length: 1\r\n"), http.StatusBadRequest, true},
			"unknown expectation": {east.formatChat("1.1", "Expect: other\r\n"), http.StatusExpectationFailed, true},
		} {
			for earlierCount := range 2 {
				connection := east.openConnection()
				for range earlierCount {
					connection.sendText(chat)
					connection.readResponse().requireGreeting()
				}
				connection.sendText(test.request)
				response := connection.readResponse()
				require.Equal(t, test.expectedStatus, response.StatusCode, "%s, after %d requests: %s", name, earlierCount, response.readBody())
				if test.isLast {
					connection.requireClosed()
				} else {
					connection.sendText(chat)
					connection.readResponse().requireGreeting()
				}
			}
		}
	})
}

func TestReadTimeoutAppliesOnAReusedConnection(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		fleet.serveStreams(sendGreeting)
		east := fleet.addRouter("east", func(config *router.Config) { config.Limits.ReadTimeout = shortTimeout })
		chat := east.formatChat("1.1", "")
		stalledHeader, stalledBody := east.openConnection(), east.openConnection()
		stalledHeader.sendText(chat + chat[:1])
		stalledBody.sendText(chat + chat[:len(chat)-1])

		stalledHeader.readResponse().requireGreeting()
		require.Contains(t, stalledHeader.readResponse().readBody(), "400 Bad Request")
		stalledHeader.requireClosed()
		stalledBody.readResponse().requireGreeting()
		stalledBody.readResponse().requireRefusal(http.StatusRequestTimeout, "request_timeout")
		stalledBody.requireClosed()
	})
}
