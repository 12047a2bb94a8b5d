package router_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/pki"
	"github.com/gulmora/gulmora/internal/net/transport"
	"github.com/gulmora/gulmora/internal/router"
)

const (
	chatPath       = "/v1/chat/completions"
	streamedChat   = `{"model":"gulmora","stream":true,"max_tokens":2,"messages":[{"role":"user","content":"hi"}]}`
	unstreamedChat = `{"model":"gulmora","max_tokens":2,"messages":[{"role":"user","content":"hi"}]}`
)

type testClient struct {
	test                    *testing.T
	address, scheme, secret string
	network                 transport.Network
	transport               *http.Transport
}

func newTestClient(t *testing.T, network transport.Network, address, secret string) testClient {
	client := testClient{test: t, address: address, scheme: "http", secret: secret, network: network}
	client.transport = &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return network.Dial(ctx, address) }}
	t.Cleanup(client.transport.CloseIdleConnections)
	return client
}

func (c *testClient) getHTTPClient() *http.Client {
	return &http.Client{Transport: c.transport, Timeout: 3 * testTimeout}
}

// newRequest takes headers as alternating names and values.
func (c *testClient) newRequest(method, path, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(c.test.Context(), method, c.scheme+"://"+c.address+path, strings.NewReader(body))
	require.NoError(c.test, err)
	request.Header.Set("Authorization", "Bearer "+c.secret)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

// startRequest returns a channel that receives the response with its first byte.
func (c *testClient) startRequest(request *http.Request) <-chan *testResponse {
	responses := make(chan *testResponse, 1)
	go func() {
		response, err := c.getHTTPClient().Do(request)
		if err != nil {
			response = &http.Response{Body: io.NopCloser(strings.NewReader(err.Error()))}
		}
		responses <- &testResponse{Response: response, test: c.test, reader: bufio.NewReader(response.Body)}
	}()
	return responses
}

func (c *testClient) startChat(body string, headers ...string) <-chan *testResponse {
	return c.startRequest(c.newRequest(http.MethodPost, chatPath, body, headers...))
}

func (c *testClient) sendChat(body string, headers ...string) *testResponse {
	return receiveValue(c.test, c.startChat(body, headers...))
}

func (c *testClient) getStatus(path string) int {
	response := receiveValue(c.test, c.startRequest(c.newRequest(http.MethodGet, path, "", "Authorization", "")))
	response.readBody()
	return response.StatusCode
}

// rawConnection sends bytes that an HTTP client would not.
type rawConnection struct {
	net.Conn
	test   *testing.T
	reader *bufio.Reader
}

func (c *testClient) openConnection() *rawConnection {
	conn, err := c.network.Dial(c.test.Context(), c.address)
	require.NoError(c.test, err)
	if c.scheme == "https" {
		conn = tls.Client(conn, c.transport.TLSClientConfig)
	}
	require.NoError(c.test, conn.SetDeadline(time.Now().Add(testTimeout)))
	c.test.Cleanup(func() { _ = conn.Close() })
	return &rawConnection{Conn: conn, test: c.test, reader: bufio.NewReader(conn)}
}

// completeHandshake returns the state of a new TLS connection that offers protocols.
func (c *testClient) completeHandshake(protocols ...string) tls.ConnectionState {
	conn := tls.Client(c.openConnection().Conn, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
	require.NoError(c.test, conn.Handshake())
	require.NoError(c.test, conn.Close())
	return conn.ConnectionState()
}

func (c *testClient) formatChat(version, extraHeaders string) string {
	return fmt.Sprintf("POST %s HTTP/%s\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n%s\r\n%s",
		chatPath, version, c.secret, len(streamedChat), extraHeaders, streamedChat)
}

func (c *rawConnection) sendText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.test, err)
}

func (c *rawConnection) readResponse() *testResponse {
	c.test.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.test, err)
	return &testResponse{Response: response, test: c.test, reader: bufio.NewReader(response.Body)}
}

func (c *rawConnection) requireClosed() {
	c.test.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.test, err, io.EOF)
}

type testResponse struct {
	*http.Response
	test   *testing.T
	reader *bufio.Reader
}

// chatObject is a chunk, a completion or an error.
type chatObject struct {
	Epoch   json.Number
	Choices []struct{ Delta, Message struct{ Content string } }
	Error   struct{ Message, Type, Code string }
}

func (r *testResponse) readBody() string {
	r.test.Helper()
	body, err := io.ReadAll(r.reader)
	require.NoError(r.test, err)
	return string(body)
}

// decodeObject returns the text of a labelled object, or the code of an error.
func (r *testResponse) decodeObject(encoded string) (text, errorCode string) {
	r.test.Helper()
	var object chatObject
	require.NoError(r.test, json.Unmarshal([]byte(encoded), &object), encoded)
	if object.Error.Code != "" {
		require.NotEmpty(r.test, object.Error.Message)
		require.NotEmpty(r.test, object.Error.Type)
		return "", object.Error.Code
	}
	require.Equal(r.test, r.Header.Get("Gulmora-Epoch"), object.Epoch.String())
	return object.Choices[0].Delta.Content + object.Choices[0].Message.Content, ""
}

// readEvent returns the next text, or the stream's ending: [DONE] or an error code.
func (r *testResponse) readEvent() (text, ending string) {
	r.test.Helper()
	line, err := r.reader.ReadString('\n')
	require.NoError(r.test, err, line)
	if line == openaiwire.KeepAlive { // No empty line follows it.
		return r.readEvent()
	}
	_, err = r.reader.Discard(1)
	require.NoError(r.test, err, line)
	data := strings.TrimSpace(strings.TrimPrefix(line, "data: "))
	if data == "[DONE]" {
		return "", data
	}
	if text, ending = r.decodeObject(data); text == "" && ending == "" {
		return r.readEvent()
	}
	return text, ending
}

// readStream returns the rest of a stream's text, and its ending.
func (r *testResponse) readStream() (text, ending string) {
	r.test.Helper()
	var texts strings.Builder
	for ending == "" {
		text, ending = r.readEvent()
		texts.WriteString(text)
	}
	require.Empty(r.test, r.readBody(), "bytes after the last event")
	return texts.String(), ending
}

func (r *testResponse) requireStream(expectedText, expectedEnding string) {
	r.test.Helper()
	text, ending := r.readStream()
	require.Equal(r.test, expectedText, text)
	require.Equal(r.test, expectedEnding, ending)
}

func (r *testResponse) requireGreeting() {
	r.test.Helper()
	if r.Header.Get("Content-Type") == "text/event-stream" {
		r.requireStream("hello world", "[DONE]")
		return
	}
	text, errorCode := r.decodeObject(r.readBody())
	require.Equal(r.test, "hello world", text, errorCode)
}

func (r *testResponse) requireLabel(epoch, version, site string) {
	r.test.Helper()
	require.Equal(r.test, []string{epoch, version, site}, []string{r.Header.Get("Gulmora-Epoch"), r.Header.Get("Gulmora-Version"), r.Header.Get("Gulmora-Site")})
}

func (r *testResponse) requireRefusal(status int, code string) {
	r.test.Helper()
	_, errorCode := r.decodeObject(r.readBody())
	require.Equal(r.test, code, errorCode)
	require.Equal(r.test, status, r.StatusCode)
	isRetryable := status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
	require.Equal(r.test, isRetryable, r.Header.Get("Retry-After") != "")
	r.requireLabel("", "", "")
}

// runForEachProtocol runs test against a site with one worker and one router, for
// each HTTP version with and without TLS.
func runForEachProtocol(t *testing.T, configure func(*router.Config), test func(*testing.T, *testFleet, *testRouter)) {
	t.Parallel()
	runForEachProtocolWith(t, runWithFleet, configure, test)
}

func runForEachProtocolWith(
	t *testing.T, run func(*testing.T, func(*testing.T, *testFleet)), configure func(*router.Config), test func(*testing.T, *testFleet, *testRouter),
) {
	for name, protocol := range map[string]struct{ isHTTP2, isTLS bool }{
		"http1": {}, "http1-tls": {isTLS: true}, "http2": {isHTTP2: true}, "http2-tls": {isHTTP2: true, isTLS: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, fleet *testFleet) {
				fleet.addWorker("east", 64)
				files := fleet.nodes.Issue(pki.Identity{Name: "api", Role: core.RoleRouter, Site: "east"})
				east := fleet.addRouter("east", func(config *router.Config) {
					if protocol.isTLS {
						config.ClientTLS = router.ClientTLS{Certificate: files.Certificate, Key: files.Key}
					}
					if configure != nil {
						configure(config)
					}
				})
				if protocol.isTLS {
					east.scheme, east.transport.TLSClientConfig = "https", &tls.Config{InsecureSkipVerify: true}
				}
				east.transport.Protocols = &http.Protocols{}
				east.transport.Protocols.SetHTTP1(!protocol.isHTTP2)
				east.transport.Protocols.SetHTTP2(protocol.isHTTP2)
				east.transport.Protocols.SetUnencryptedHTTP2(protocol.isHTTP2)
				test(t, fleet, east)
			})
		})
	}
}
