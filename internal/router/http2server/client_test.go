package http2server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/core/starvation"
)

const (
	testStreamLimit   = 4
	testHeaderTimeout = 10 * time.Second
	testReadTimeout   = 20 * time.Second
	testWriteTimeout  = 30 * time.Second
	testIdleTimeout   = 2 * time.Minute
)

func newTestServer(handler http.Handler) *Server {
	return &Server{
		Clock:          &starvation.Clock{},
		Handler:        handler,
		MaxStreamCount: testStreamLimit,
		MaxHeaderSize:  32 << 10,
		HeaderTimeout:  testHeaderTimeout,
		ReadTimeout:    testReadTimeout,
		WriteTimeout:   testWriteTimeout,
		IdleTimeout:    testIdleTimeout,
		Logger:         slog.New(slog.DiscardHandler),
	}
}

// echoBody responds with "echo:" and the request's body.
func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		writer.WriteHeader(http.StatusRequestTimeout)
		return
	}
	fmt.Fprintf(writer, "echo:%s", body)
}

// memoryConn reads from a pipe and records writes. While isStalled, they count as backlog.
type memoryConn struct {
	net.Conn
	changed             *sync.Cond
	written             bytes.Buffer
	backlogSize         int
	isStalled, isClosed bool
}

func (c *memoryConn) runLocked(access func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	access()
	c.changed.Broadcast()
}

func (c *memoryConn) Write(data []byte) (int, error) {
	c.runLocked(func() {
		if c.written.Write(data); c.isStalled {
			c.backlogSize += len(data)
		}
	})
	return len(data), nil
}

func (c *memoryConn) Close() error {
	c.runLocked(func() { c.isClosed = true })
	return c.Conn.Close()
}

func (c *memoryConn) GetBacklogSize() (size int) {
	c.runLocked(func() { size = c.backlogSize })
	return size
}

func (c *memoryConn) WaitForBacklog() {
	c.runLocked(func() {
		for c.backlogSize > 0 && !c.isClosed {
			c.changed.Wait()
		}
	})
}

func (c *memoryConn) setStalled(isStalled bool) {
	c.runLocked(func() { c.isStalled, c.backlogSize = isStalled, 0 })
}

// frameClient exchanges single frames with a server, in a synctest bubble.
type frameClient struct {
	*http2.Framer
	test     *testing.T
	pipe     net.Conn
	conn     *memoryConn
	shutDown context.CancelFunc
	detached chan detachedStream
}

type detachedStream struct {
	*Stream
	ctx context.Context
}

// connectClient does not send the preface.
func connectClient(t *testing.T) *frameClient {
	clientEnd, serverEnd := net.Pipe()
	client := &frameClient{test: t, pipe: clientEnd, detached: make(chan detachedStream, 1)}
	client.conn = &memoryConn{Conn: serverEnd, changed: sync.NewCond(&sync.Mutex{})}
	client.Framer = http2.NewFramer(clientEnd, &client.conn.written)
	client.AllowIllegalWrites, client.ReadMetaHeaders = true, hpack.NewDecoder(headerTableSize, nil)
	client.SetMaxReadFrameSize(maxFrameSize)
	ctx, cancel := context.WithCancel(context.Background())
	client.shutDown = cancel
	var serving sync.WaitGroup
	serving.Go(func() { newTestServer(client).ServeConn(ctx, client.conn) })
	t.Cleanup(func() {
		_ = client.conn.Close()
		serving.Wait()
	})
	client.requireFrames("SETTINGS", "WINDOW_UPDATE 0 983041")
	return client
}

// runWithClient runs test after the preface.
func runWithClient(t *testing.T, test func(*testing.T, *frameClient)) {
	bubble.Run(t, func(t *testing.T) {
		client := connectClient(t)
		_, _ = io.WriteString(client.pipe, http2.ClientPreface)
		client.requireReply(client.WriteSettings(), "SETTINGS")
		test(t, client)
	})
}

// ServeHTTP is the handler of the client's server.
func (c *frameClient) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	size, _ := strconv.ParseUint(request.URL.RawQuery, 10, 21)
	switch request.URL.Path {
	case "/detach":
		select {
		case c.detached <- detachedStream{writer.(*ResponseWriter).Detach(), request.Context()}:
		default:
		}
	case "/discard":
		_ = request.Body.Close()
		<-c.test.Context().Done()
	case "/refuse":
		_ = request.Body.Close()
		time.Sleep(time.Second)
	case "/block":
		<-c.test.Context().Done()
	case "/body":
		_, _ = writer.Write(make([]byte, size))
	case "/header":
		writer.Header().Set("Padding", string(bytes.Repeat([]byte("#"), int(size))))
	case "/close":
		writer.Header().Set("Connection", "close")
	case "/panic":
		panic("test")
	default:
		echoBody(writer, request)
	}
}

// encodeFields takes alternating names and values.
func encodeFields(fields ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(fields, 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return block.Bytes()
}

// writeRequest ends the stream unless method is POST.
func (c *frameClient) writeRequest(streamID uint32, method, path string, fields ...string) error {
	block := encodeFields(append([]string{":method", method, ":scheme", "http", ":path", path}, fields...)...)
	fragments := slices.Collect(slices.Chunk(block, maxFrameSize))
	err := c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragments[0], EndHeaders: len(fragments) == 1, EndStream: method != http.MethodPost})
	for i := 1; i < len(fragments) && err == nil; i++ {
		err = c.WriteContinuation(streamID, i == len(fragments)-1, fragments[i])
	}
	return err
}

func (c *frameClient) writeTrailers(streamID uint32) error {
	return c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: encodeFields("checksum", "1"), EndHeaders: true, EndStream: true})
}

func (c *frameClient) writeInitialWindow(size uint32) error {
	return c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size})
}

// openStream returns a detached stream whose response has begun.
func (c *frameClient) openStream(streamID uint32) detachedStream {
	c.test.Helper()
	c.requireReply(c.writeRequest(streamID, http.MethodGet, "/detach"))
	stream := <-c.detached
	stream.WriteHeader(http.StatusOK, nil)
	stream.WriteBody(nil, false)
	c.requireFrames(fmt.Sprintf("HEADERS %d 200", streamID), fmt.Sprintf("DATA %d 0", streamID))
	return stream
}

// readFrames waits until the server is blocked, and describes the frames that it has sent.
func (c *frameClient) readFrames() (frames []string) {
	synctest.Wait()
	c.conn.runLocked(func() {
		for c.conn.written.Len() > 0 {
			frame, err := c.ReadFrame()
			require.NoError(c.test, err)
			frames = append(frames, frame.Header().Type.String()+describeFields(frame))
		}
	})
	return frames
}

func describeFields(frame http2.Frame) string {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return fmt.Sprintf(" %d %s", frame.StreamID, frame.PseudoValue("status"))
	case *http2.DataFrame:
		if frame.StreamEnded() {
			return fmt.Sprintf(" %d %d END", frame.StreamID, frame.Length)
		}
		return fmt.Sprintf(" %d %d", frame.StreamID, frame.Length)
	case *http2.RSTStreamFrame:
		return fmt.Sprintf(" %d %v", frame.StreamID, frame.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Sprintf(" %d %v", frame.LastStreamID, frame.ErrCode)
	case *http2.WindowUpdateFrame:
		return fmt.Sprintf(" %d %d", frame.StreamID, frame.Increment)
	default:
		return ""
	}
}

func (c *frameClient) requireFrames(expected ...string) {
	c.test.Helper()
	require.Equal(c.test, expected, c.readFrames())
}

// requireReply takes the result of a write, and all frames that must answer it.
func (c *frameClient) requireReply(writeErr error, expected ...string) {
	c.test.Helper()
	require.NoError(c.test, writeErr)
	c.requireFrames(expected...)
}

// requireFramesAfter requires that the server is silent for exactly delay.
func (c *frameClient) requireFramesAfter(delay time.Duration, expected ...string) {
	c.test.Helper()
	time.Sleep(delay - time.Nanosecond)
	c.requireFrames()
	c.conn.runLocked(func() { require.False(c.test, c.conn.isClosed) })
	time.Sleep(time.Nanosecond)
	c.requireFrames(expected...)
}

func (c *frameClient) requireClosedAfter(delay time.Duration) {
	c.test.Helper()
	c.requireFramesAfter(delay)
	c.conn.runLocked(func() { require.True(c.test, c.conn.isClosed) })
}
