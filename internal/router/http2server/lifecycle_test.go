package http2server

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/gulmora/gulmora/internal/core/bubble"
)

func TestResetAndDisconnectCancelRequests(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		first, second := client.openStream(1), client.openStream(3)
		client.requireReply(client.WriteRSTStream(1, http2.ErrCodeCancel))
		require.Error(t, first.ctx.Err())
		require.NoError(t, second.ctx.Err())
		first.WriteHeader(http.StatusOK, nil)
		first.WriteBody([]byte("late"), true)
		client.requireReply(client.pipe.Close())
		require.Error(t, second.ctx.Err())
	})
}

func TestShutdownFinishesOpenStreams(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		stream := client.openStream(1)
		client.shutDown()
		client.requireFrames("GOAWAY 1 NO_ERROR")
		client.requireReply(client.writeRequest(3, http.MethodGet, "/"), "RST_STREAM 3 REFUSED_STREAM")
		client.requireFramesAfter(time.Hour)
		stream.WriteBody([]byte("end"), true)
		client.requireFrames("DATA 1 3 END")
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestHTTPXGetsNoGoAwayWhileItHasAnOpenStream(t *testing.T) {
	for _, userAgent := range []string{"python-httpx/0.28.1", "AsyncOpenAI/Python 2.29.0"} {
		runWithClient(t, func(_ *testing.T, client *frameClient) {
			client.requireReply(client.writeRequest(1, http.MethodGet, "/detach", "user-agent", userAgent))
			stream := <-client.detached
			stream.AnnounceShutdown()
			client.requireReply(client.writeRequest(3, http.MethodGet, "/close", "user-agent", userAgent), "HEADERS 3 200", "DATA 3 0 END")
			stream.WriteHeader(http.StatusOK, nil)
			stream.WriteBody(nil, true)
			client.requireFrames("HEADERS 1 200", "DATA 1 0 END", "GOAWAY 3 NO_ERROR")
		})
		runWithClient(t, func(_ *testing.T, client *frameClient) {
			proxied := client.writeRequest(1, http.MethodGet, "/close", "user-agent", userAgent, "x-forwarded-proto", "https")
			client.requireReply(proxied, "GOAWAY 1 NO_ERROR", "HEADERS 1 200", "DATA 1 0 END")
		})
	}
}

func TestShutdownWaitsForSocketBacklog(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.conn.setStalled(true)
		client.requireReply(client.writeRequest(1, http.MethodGet, "/close"), "GOAWAY 1 NO_ERROR", "HEADERS 1 200", "DATA 1 0 END")
		client.requireFramesAfter(5*lingerTimeout + lingerTimeout/2)
		client.conn.setStalled(false)
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestIdleTimeoutCountsFromLastStream(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		stream := client.openStream(1)
		client.requireFramesAfter(2 * testIdleTimeout)
		stream.WriteBody(nil, true)
		client.requireFrames("DATA 1 0 END")
		time.Sleep(testIdleTimeout / 2)
		client.requireReply(client.WritePing(false, [8]byte{}), "PING")
		client.requireFramesAfter(testIdleTimeout/2, "GOAWAY 1 NO_ERROR")
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestHeaderTimeout(t *testing.T) {
	for _, prefix := range []string{"PRI", http2.ClientPreface} {
		bubble.Run(t, func(t *testing.T) {
			client := connectClient(t)
			_, _ = io.WriteString(client.pipe, prefix)
			client.requireClosedAfter(testHeaderTimeout)
		})
	}
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		client.requireClosedAfter(testHeaderTimeout)
	})
}

func TestReadTimeoutCoversWholeBody(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/"))
		time.Sleep(testReadTimeout / 2)
		client.requireReply(client.WriteData(1, false, []byte("x")))
		client.requireFramesAfter(testReadTimeout/2, "HEADERS 1 408", "DATA 1 0 END")
		client.requireFramesAfter(lingerTimeout, "RST_STREAM 1 NO_ERROR")
	})
}

func TestExpectContinueAndTrailers(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/", "expect", "100-continue"), "HEADERS 1 100")
		client.requireReply(client.WriteData(1, false, []byte("x")))
		client.requireReply(client.writeTrailers(1), "HEADERS 1 200", "DATA 1 6 END")
	})
}

func TestRestOfAnsweredRequestIsDiscarded(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/body?2", "content-length", "9000000"), "HEADERS 1 200", "DATA 1 2 END")
		client.requireReply(client.writeFullFrames(1, receiveWindowSize/4), "WINDOW_UPDATE 0 262144", "WINDOW_UPDATE 1 262144")
		client.requireReply(client.WriteData(1, true, nil))
		client.requireFramesAfter(testIdleTimeout, "GOAWAY 1 NO_ERROR")
	})
}

func TestFramesAfterResetKeepConnectionOpen(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/body?2"), "HEADERS 1 200", "DATA 1 2 END")
		client.requireFramesAfter(testReadTimeout, "RST_STREAM 1 NO_ERROR")
		client.requireReply(client.WriteData(1, false, []byte("x")), "RST_STREAM 1 STREAM_CLOSED")
		client.requireReply(client.writeTrailers(1), "RST_STREAM 1 STREAM_CLOSED")
		client.openStream(3)
	})
}

func TestHandlerPanicResetsOnlyItsStream(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodGet, "/panic"), "RST_STREAM 1 INTERNAL_ERROR")
		client.openStream(3)
	})
}

func TestLargeResponseHeaderIsSplitIntoFrames(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodGet, "/header?40000"), "HEADERS 1 200", "DATA 1 0 END")
	})
}
