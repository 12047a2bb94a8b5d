package router_test

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/router"
)

func limitRequestTo4MiB(config *router.Config) {
	config.Limits.RequestSize, config.Limits.RequestMemory = 4*units.MiB, 8*units.MiB
}

func compressText(t *testing.T, text string) string {
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.String()
}

func TestBodyOfUnknownLengthReservesOnlyWhatHasArrived(t *testing.T) {
	runForEachProtocol(t, limitRequestTo4MiB, func(t *testing.T, fleet *testFleet, east *testRouter) {
		fleet.serveStreams(sendGreeting)
		pending := map[*io.PipeWriter]<-chan *testResponse{}
		for range 20 {
			reader, writer := io.Pipe()
			request := east.newRequest(http.MethodPost, chatPath, streamedChat)
			request.Body, request.ContentLength = reader, -1
			pending[writer] = east.startRequest(request)
			_, err := io.WriteString(writer, streamedChat)
			require.NoError(t, err)
		}
		for writer, responses := range pending {
			require.NoError(t, writer.Close())
			receiveValue(t, responses).requireGreeting()
		}
	})
}

func TestInputThatEnginesAcceptIsNotRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForEachProtocol(t, limitRequestTo4MiB, func(t *testing.T, fleet *testFleet, east *testRouter) {
		const body = `{"stream":true,"max_tokens":2.0,"n":1e0,"messages":[{"role":"user","content":"half an emoji: \ud83d"}]}`
		for encoding, encoded := range map[string]string{"identity": body, "GZip": compressText(t, body)} {
			pending := east.startChat(encoded, "Content-Encoding", encoding)
			stream := fleet.receiveStream()
			require.Equal(t, body, string(stream.Request.GetBody()))
			require.EqualValues(t, 2, stream.Request.GetMaxTokens())
			sendGreeting(stream)
			receiveValue(t, pending).requireGreeting()
		}
		require.Equal(t, http.StatusOK, receiveValue(t, east.startRequest(east.newRequest(http.MethodHead, "/v1/models", ""))).StatusCode)

		require.Contains(t, east.sendChat(strings.Replace(body, "2.0", "2.5", 1)).readBody(), `"param":"max_tokens"`)
		east.sendChat(body, "Content-Encoding", "br").requireRefusal(http.StatusUnsupportedMediaType, "unsupported_encoding")
		east.sendChat(body, "Content-Encoding", "gzip").requireRefusal(http.StatusBadRequest, "invalid_request")
		bomb := compressText(t, body+strings.Repeat(" ", 4<<20))
		east.sendChat(bomb, "Content-Encoding", "gzip").requireRefusal(http.StatusRequestEntityTooLarge, "request_too_large")
	})
}

func TestClientThatSendsWholeBodyBeforeReadingGetsRefusal(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east", limitRequestTo4MiB)
		body := strings.Repeat(" ", 40_000_000) // More than the sockets' buffers hold.
		for _, framedBody := range []string{
			fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body),
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
		} {
			for secret, expectedStatus := range map[string]int{east.secret: http.StatusRequestEntityTooLarge, "wrong": http.StatusUnauthorized} {
				connection := east.openConnection()
				connection.sendText("POST " + chatPath + " HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer " + secret + "\r\n")
				connection.sendText(framedBody)
				response := connection.readResponse()
				require.Equal(t, expectedStatus, response.StatusCode, response.readBody())
				connection.requireClosed()
			}
		}
	})
}

func TestDisconnectAfterPipelinedRequestsFreesSlot(t *testing.T) {
	runWithFleet(t, func(t *testing.T, fleet *testFleet) {
		fleet.addWorker("east", 1)
		east := fleet.addRouter("east")
		for _, pipelinedCount := range []int{1, 10_000} {
			connection := east.openConnection()
			connection.sendText(east.formatChat("1.1", ""))
			stream := fleet.receiveStream()
			connection.sendText(strings.Repeat(east.formatChat("1.1", ""), pipelinedCount))
			require.False(t, stream.IsCanceled.Load())
			require.NoError(t, connection.Close())
			waitUntil(t, "the worker's stream is canceled", stream.IsCanceled.Load)
			stream.Finish()
		}
	})
}
