package http1server

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

const (
	testHeaderSize    = 2 * readBufferSize
	testHeaderTimeout = 10 * time.Second
	testReadTimeout   = time.Minute
	testIdleTimeout   = 2 * time.Minute
	getRequest        = "GET /echo HTTP/1.1\r\nHost: a\r\n\r\n"
)

func formatPost(path, extraHeaders, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", path, len(body), extraHeaders, body)
}

// memoryConn is the server's end of a connection. It records the output.
type memoryConn struct {
	net.Conn
	// backlogSent blocks WaitForBacklog until it is closed.
	backlogSent chan struct{}
	mutex       sync.Mutex
	output      bytes.Buffer
}

func (c *memoryConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Write(data)
}

func (c *memoryConn) SetResetOnClose(bool) {}
func (c *memoryConn) UsesTLS() bool        { return false }
func (c *memoryConn) CloseWrite() error    { return nil }
func (c *memoryConn) GetBacklogSize() int  { return 0 }
func (c *memoryConn) WaitForBacklog()      { <-c.backlogSent }

type testClient struct {
	net.Conn
	test    *testing.T
	served  *memoryConn
	streams chan *Stream
	// canceled and closed get one value for each event.
	canceled, closed chan struct{}
}

// runClient calls run in a synctest bubble, with a new connection.
func runClient(t *testing.T, run func(*testing.T, *testClient)) {
	bubble.Run(t, func(t *testing.T) {
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		client := &testClient{
			Conn: clientEnd, test: t, served: &memoryConn{Conn: serverEnd, backlogSent: make(chan struct{})},
			streams: make(chan *Stream, 1), canceled: make(chan struct{}, 1), closed: make(chan struct{}, 1),
		}
		close(client.served.backlogSent)
		server := NewServer(t.Context(), Options{
			Handler: client, ServeHTTP2: func(conn Conn) { _, _ = io.Copy(conn, conn) }, Logger: slog.New(slog.DiscardHandler),
			MaxHeaderSize: testHeaderSize, HeaderTimeout: testHeaderTimeout, ReadTimeout: testReadTimeout, IdleTimeout: testIdleTimeout,
		})
		go func() {
			server.ServeConn(client.served)
			client.closed <- struct{}{}
		}()
		run(t, client)
	})
}

func (c *testClient) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/refuse" {
		http.Error(writer, "refused", http.StatusUnauthorized)
		return
	}
	switch body, err := io.ReadAll(request.Body); {
	case err != nil:
		writer.WriteHeader(http.StatusUnprocessableEntity)
	case request.URL.Path == "/panic":
		panic("scripted panic")
	case request.URL.Path == "/stream":
		writer.(*ResponseWriter).Detach(func(stream *Stream) func() {
			stream.WriteHeader(http.StatusOK, nil)
			c.streams <- stream
			return func() {
				c.canceled <- struct{}{}
				stream.WriteBody(nil, true)
			}
		})
	default:
		_, _ = writer.Write(body)
	}
}

// sendText returns once the server has done all that it can without a timeout.
func (c *testClient) sendText(text string) {
	go func() { _, _ = io.WriteString(c, text) }()
	synctest.Wait()
}

func (c *testClient) takeOutput() string {
	synctest.Wait()
	c.served.mutex.Lock()
	defer c.served.mutex.Unlock()
	defer c.served.output.Reset()
	return c.served.output.String()
}

// takeResponses formats each new response as its status, "close" if it is the last, and its body.
func (c *testClient) takeResponses() (summaries []string) {
	reader := bufio.NewReader(strings.NewReader(c.takeOutput()))
	for _, err := reader.Peek(1); err == nil; _, err = reader.Peek(1) {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(c.test, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c.test, err)
		if response.Close {
			body = append([]byte("close "), body...)
		}
		summaries = append(summaries, strings.TrimSpace(fmt.Sprintf("%d %s", response.StatusCode, body)))
	}
	return summaries
}

func (c *testClient) requireResponses(expected ...string) {
	c.test.Helper()
	require.Equal(c.test, expected, c.takeResponses())
}

func (c *testClient) requireLastResponse(expectedStatus int) {
	c.test.Helper()
	responses := c.takeResponses()
	require.Len(c.test, responses, 1)
	require.Regexp(c.test, fmt.Sprintf("^%d close", expectedStatus), responses[0])
}

func (c *testClient) requireClosedAfter(timeout time.Duration) {
	c.test.Helper()
	startedAt := time.Now()
	<-c.closed
	require.Equal(c.test, timeout, time.Since(startedAt))
}

func TestPipelinedResponsesKeepTheirOrderAtEveryFragmentBoundary(t *testing.T) {
	input := formatPost("/echo", "", "one") + "\r\n" + formatPost("/refuse", "", getRequest) + formatPost("/stream", "", "{}") +
		"POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nfour\r\n0\r\nChecksum: 1\r\n\r\n" +
		"OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n"
	for offset := 1; offset < len(input); offset++ {
		runClient(t, func(_ *testing.T, client *testClient) {
			client.sendText(input[:offset])
			client.sendText(input[offset:])
			stream := <-client.streams
			stream.WriteBody([]byte("th"), false)
			stream.WriteBody(nil, false)
			stream.WriteBody([]byte("ree"), true)
			client.requireResponses("200 one", "401 refused", "200 three", "200 four", "200")
			client.requireClosedAfter(testIdleTimeout)
		})
	}
}

func TestNoRequestIsReadAfterALastResponse(t *testing.T) {
	for request, expectedStatus := range map[string]int{
		"GET /echo HTTP/1.0\r\n\r\n":                               http.StatusOK,
		formatPost("/echo", "Connection: close\r\n", "a"):          http.StatusOK,
		"GET /echo\r\n\r\n":                                        http.StatusBadRequest,
		"GET /echo HTTP/1.1\r\n\r\n":                               http.StatusBadRequest,
		"GET /echo HTTP/1.1\r\nHost: a b\r\n\r\n":                  http.StatusBadRequest,
		formatPost("/echo", "Host: b\r\n", "a"):                    http.StatusBadRequest,
		formatPost("/echo", "Content-Length: 0\r\n", "a"):          http.StatusBadRequest,
		formatPost("/echo", "Transfer-Encoding : chunked\r\n", ""): http.StatusBadRequest,
		formatPost("/echo", "Transfer-Encoding: gzip\r\n", "a"):    http.StatusBadRequest,
		formatPost("/echo", "Accept: a\x00b\r\n", "a"):             http.StatusBadRequest,
		formatPost("/echo", "Accept: a\rb\r\n", "a"):               http.StatusBadRequest,
		formatPost("/echo", "Transfer-Encoding: chunked\r\n", "z"): http.StatusUnprocessableEntity,
		formatPost("/echo", "Expect: other\r\n", "a"):              http.StatusExpectationFailed,
		"GET /echo HTTP/2.0\r\nHost: a\r\n\r\n":                    http.StatusHTTPVersionNotSupported,
	} {
		runClient(t, func(t *testing.T, client *testClient) {
			t.Logf("%q", request)
			client.sendText(request + getRequest)
			client.requireLastResponse(expectedStatus)
			client.requireClosedAfter(lingerTimeout)
		})
	}
}

func TestChunkedRequestWithAContentLengthIsTheLast(t *testing.T) {
	const body = "12\r\n\nContent-Length: 1\r\n0\r\n\r\n"
	for extraHeader, expected := range map[string][]string{
		"":                      {"200 \nContent-Length: 1", "200"},
		"content-LENGTH: 4\r\n": {"200 close \nContent-Length: 1"},
	} {
		runClient(t, func(_ *testing.T, client *testClient) {
			client.sendText("POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n" + extraHeader + "\r\n" + body + getRequest)
			client.requireResponses(expected...)
		})
	}
}

func TestHeaderSizeLimitIsExactAndExcludesTheBody(t *testing.T) {
	runClient(t, func(_ *testing.T, client *testClient) {
		paddingSize := testHeaderSize + len("a") - len(formatPost("/echo", "Padding: \r\n", "a"))
		padding := "Padding: " + strings.Repeat("x", paddingSize)
		client.sendText(strings.Repeat(formatPost("/echo", padding+"\r\n", "a"), 2))
		client.requireResponses("200 a", "200 a")
		client.sendText(formatPost("/echo", padding+"x\r\n", "a"))
		client.requireLastResponse(http.StatusRequestHeaderFieldsTooLarge)
	})
}

func TestReadTimeouts(t *testing.T) {
	runClient(t, func(_ *testing.T, client *testClient) {
		client.requireClosedAfter(testHeaderTimeout)
		client.requireResponses()
	})
	runClient(t, func(_ *testing.T, client *testClient) {
		client.sendText(getRequest)
		client.requireResponses("200")
		time.Sleep(testIdleTimeout - time.Second)
		client.sendText("G")
		time.Sleep(testHeaderTimeout - time.Second)
		client.sendText("E")
		client.requireClosedAfter(time.Second + lingerTimeout)
		client.requireLastResponse(http.StatusBadRequest)
	})
	for path, expectedStatus := range map[string]int{"/echo": http.StatusUnprocessableEntity, "/refuse": http.StatusUnauthorized} {
		runClient(t, func(_ *testing.T, client *testClient) {
			client.sendText(strings.TrimSuffix(formatPost(path, "", "ab"), "b"))
			client.requireClosedAfter(testReadTimeout + lingerTimeout)
			client.requireLastResponse(expectedStatus)
		})
	}
}

func TestStreamHasNoTimeoutUntilItsEnd(t *testing.T) {
	for request, expectedTimeout := range map[string]time.Duration{
		formatPost("/stream", "", "a"):                      testIdleTimeout,
		formatPost("/stream", "Connection: close\r\n", "a"): 0,
		"GET /stream HTTP/1.0\r\n\r\n":                      0,
	} {
		runClient(t, func(t *testing.T, client *testClient) {
			client.sendText(request)
			time.Sleep(time.Hour)
			(<-client.streams).WriteBody([]byte("text"), true)
			require.Regexp(t, "^200 (close )?text$", client.takeResponses()[0])
			client.requireClosedAfter(expectedTimeout + lingerTimeout)
			require.Empty(t, client.canceled)
		})
	}
}

func TestPlaintextHTTP10StreamHasNoChunks(t *testing.T) {
	runClient(t, func(t *testing.T, client *testClient) {
		client.sendText("GET /stream HTTP/1.0\r\nConnection: close\r\n\r\n")
		(<-client.streams).WriteBody([]byte("text"), true)
		require.Regexp(t, "\r\n\r\ntext$", client.takeOutput())
	})
}

func TestDisconnectCancelsAStream(t *testing.T) {
	for _, pipelinedCount := range []int{0, 1, maxPipelinedSize/len(getRequest) + 1} {
		runClient(t, func(t *testing.T, client *testClient) {
			client.sendText(formatPost("/stream", "", "a") + strings.Repeat(getRequest, pipelinedCount))
			require.Empty(t, client.canceled)
			require.NoError(t, client.Close())
			client.requireClosedAfter(0)
			require.Len(t, client.canceled, 1)
		})
	}
}

func TestExcessPipelinedInputClosesTheConnectionAfterTheResponse(t *testing.T) {
	runClient(t, func(t *testing.T, client *testClient) {
		client.sendText(formatPost("/stream", "", "a") + strings.Repeat(getRequest, maxPipelinedSize/len(getRequest)+1))
		(<-client.streams).WriteBody([]byte("text"), true)
		client.requireResponses("200 text")
		client.requireClosedAfter(lingerTimeout)
		require.Empty(t, client.canceled)
	})
}

func TestBacklogPausesPipelinedRequests(t *testing.T) {
	runClient(t, func(_ *testing.T, client *testClient) {
		client.served.backlogSent = make(chan struct{})
		client.sendText(getRequest + getRequest)
		client.requireResponses("200")
		close(client.served.backlogSent)
		client.requireResponses("200")
	})
}

func TestOnlyAHandlerThatReadsRequestsAWithheldBody(t *testing.T) {
	formatHead := func(path string) string {
		return strings.TrimSuffix(formatPost(path, "Expect: 100-Continue\r\n", "body"), "body")
	}
	runClient(t, func(_ *testing.T, client *testClient) {
		client.sendText(formatHead("/echo"))
		client.requireResponses("100")
		client.sendText("body" + formatHead("/refuse"))
		client.requireResponses("200 body", "401 close refused")
		time.Sleep(time.Second)
		client.sendText("body") // A client may send it without status 100.
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestRefusalPrecedesALargeBodyThatIsThenDiscarded(t *testing.T) {
	runClient(t, func(t *testing.T, client *testClient) {
		body := strings.Repeat("x", maxDiscardedBodySize)
		client.sendText(strings.TrimSuffix(formatPost("/refuse", "", body), body))
		client.requireLastResponse(http.StatusUnauthorized)
		time.Sleep(testReadTimeout - time.Second)
		_, err := io.WriteString(client, body)
		require.NoError(t, err)
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestHeadResponseHasALengthAndNoBody(t *testing.T) {
	runClient(t, func(t *testing.T, client *testClient) {
		client.sendText("HEAD /refuse HTTP/1.1\r\nHost: a\r\n\r\n")
		require.Regexp(t, `(?s)\r\nContent-Length: 8\r\n.*\r\n\r\n$`, client.takeOutput())
	})
}

func TestPanicClosesOnlyItsConnection(t *testing.T) {
	runClient(t, func(_ *testing.T, client *testClient) {
		client.sendText(formatPost("/panic", "", "") + getRequest)
		client.requireClosedAfter(lingerTimeout)
		client.requireResponses()
	})
}

func TestHTTP2ReceivesTheWholeInputWithoutADeadline(t *testing.T) {
	runClient(t, func(t *testing.T, client *testClient) {
		client.sendText(http2.ClientPreface + "first")
		time.Sleep(time.Hour)
		client.sendText("second")
		require.Equal(t, http2.ClientPreface+"firstsecond", client.takeOutput())
	})
}

// FuzzConnection requires that no input outlasts the timeouts, or leaves a goroutine.
func FuzzConnection(f *testing.F) {
	f.Add(formatPost("/echo", "Expect: 100-continue\r\n", "a") + formatPost("/refuse", "", "a") + getRequest)
	f.Add(formatPost("/stream", "Transfer-Encoding: chunked\r\n", "1\r\na\r\n0\r\n\r\n") + getRequest)
	f.Fuzz(func(t *testing.T, input string) {
		runClient(t, func(t *testing.T, client *testClient) {
			client.sendText(input)
			time.Sleep(testReadTimeout + testIdleTimeout)
			if len(client.streams) == 0 && !strings.Contains(input, "PRI * HTTP/2.0") {
				require.Len(t, client.closed, 1)
			}
		})
	})
}
