package benchmark

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/net/rawsocket"
)

// bareWriter is the roofline of any proxy. Its thread has the proxy's core, wakes
// for each decode step, and only makes the socket writes, of events that are
// already encoded. Requests are handled on other cores, and are not counted.
type bareWriter struct {
	source         *source
	tokensPerWrite int
	steps          chan []socketWrite
	// unsent[index] is guarded by source.decoders[index].mutex.
	unsent [][]socketWrite
}

type socketWrite struct {
	socket *rawsocket.Conn
	data   []byte
	// finished is closed after the write, unless it is nil.
	finished chan struct{}
}

type socketKey struct{}

func newBareWriterStarter(tokensPerWrite int) func(*testing.B, *source) proxy {
	return func(b *testing.B, tokens *source) proxy {
		writer := &bareWriter{source: tokens, tokensPerWrite: tokensPerWrite, steps: make(chan []socketWrite, 1<<16), unsent: make([][]socketWrite, len(tokens.decoders))}
		var cores unix.CPUSet
		cores.Set(reserveCores(b, 1)[0])
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
		threadIDs := make(chan int)
		go func() {
			runtime.LockOSThread()
			assert.NoError(b, unix.SchedSetaffinity(0, &cores))
			threadIDs <- unix.Gettid()
			writer.writeSteps()
		}()
		b.Cleanup(func() { close(writer.steps) })
		server := httptest.NewUnstartedServer(writer)
		server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, socketKey{}, rawsocket.Wrap(conn.(*net.TCPConn)))
		}
		server.Start()
		b.Cleanup(server.Close)
		return proxy{threadID: <-threadIDs, baseURL: server.URL}
	}
}

func (w *bareWriter) writeSteps() {
	for step := range w.steps {
		for _, write := range step {
			_, _ = write.socket.TryWrite(write.data) // The client detects a short write.
			if write.finished != nil {
				close(write.finished)
			}
		}
	}
}

// ServeHTTP lets net/http send the header and the last chunk, and sends the other chunks beneath it.
func (w *bareWriter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	writer.(http.Flusher).Flush()
	socket, finished := request.Context().Value(socketKey{}).(*rawsocket.Conn), make(chan struct{})
	workerIndex := rand.IntN(len(w.unsent))
	unsent := &w.unsent[workerIndex]
	var text, event []byte
	response := &vllmResponse{isStreamed: true, tokenIDs: "null", writeEvent: func(data []byte) { event = appendEvent(event, data) }}
	queueWrite := func(finished chan struct{}) {
		event = event[:0]
		response.sendToken(text)
		text = text[:0]
		*unsent = append(*unsent, socketWrite{socket, fmt.Appendf(nil, "%x\r\n%s\r\n", len(event), event), finished})
	}
	submitWrites := func() {
		if len(*unsent) > 0 {
			w.steps <- *unsent
			*unsent = nil
		}
	}
	w.source.addStream(workerIndex, request.Header.Get("X-Request-Id"), &sourceStream{
		sendToken: func(token []byte) {
			if text = append(text, token...); len(text) == w.tokensPerWrite*tokenSize {
				queueWrite(nil)
			}
		},
		endStep: func(isFinished bool) {
			if isFinished {
				queueWrite(finished)
			}
			submitWrites()
		},
	})
	<-finished
}
