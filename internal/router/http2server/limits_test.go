package http2server

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestStreamLimit(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		for index := range uint32(testStreamLimit) {
			client.openStream(2*index + 1)
		}
		client.requireReply(client.writeRequest(101, http.MethodGet, "/"), "RST_STREAM 101 REFUSED_STREAM")
		client.requireReply(client.WriteRSTStream(1, http2.ErrCodeCancel))
		client.openStream(103)
	})
}

func TestResetsDoNotAccumulateHandlers(t *testing.T) {
	for name, resetStream := range map[string]func(*frameClient, uint32) error{
		"by client": func(client *frameClient, streamID uint32) error {
			return client.WriteRSTStream(streamID, http2.ErrCodeCancel)
		},
		"by server": func(client *frameClient, streamID uint32) error { return client.WriteWindowUpdate(streamID, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, func(t *testing.T, client *frameClient) {
				for index := range uint32(2 * testStreamLimit) {
					require.NoError(t, client.writeRequest(2*index+1, http.MethodGet, "/block"))
					require.NoError(t, resetStream(client, 2*index+1))
				}
				client.readFrames()
				client.requireReply(client.writeRequest(101, http.MethodGet, "/"), "RST_STREAM 101 REFUSED_STREAM")
			})
		})
	}
}

func TestOverheadFramesAreRateLimited(t *testing.T) {
	for name, writeFrame := range map[string]func(*frameClient) error{
		"ping":         func(client *frameClient) error { return client.WritePing(false, [8]byte{}) },
		"reset":        func(client *frameClient) error { return client.WriteRSTStream(1, http2.ErrCodeCancel) },
		"priority":     func(client *frameClient) error { return client.WritePriority(3, http2.PriorityParam{}) },
		"empty data":   func(client *frameClient) error { return client.WriteData(3, false, nil) },
		"stream error": func(client *frameClient) error { return client.WriteWindowUpdate(1, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, func(t *testing.T, client *frameClient) {
				client.requireReply(client.writeRequest(3, http.MethodPost, "/block"))
				time.Sleep(time.Second) // Refills the limiter after the preface.
				startedAt := time.Now()
				for range 3 * overheadFramesPerSecond {
					require.NoError(t, writeFrame(client))
				}
				require.InDelta(t, 2, time.Since(startedAt).Seconds(), 0.01)
			})
		})
	}
}

func TestSettingsFramesHaveLowerRateLimit(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		startedAt := time.Now()
		for range 3 * overheadFramesPerSecond / settingsFrameCost {
			require.NoError(t, client.WriteSettings())
		}
		require.InDelta(t, 2, time.Since(startedAt).Seconds(), 0.01)
	})
}

func TestClientThatDoesNotReadRepliesIsNotRead(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.conn.setStalled(true)
		require.NoError(t, client.pipe.SetWriteDeadline(time.Now().Add(time.Minute)))
		const pingSize = 17
		pingCount, err := 0, client.WritePing(false, [8]byte{})
		for ; err == nil; err = client.WritePing(false, [8]byte{}) {
			pingCount++
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Less(t, pingCount*pingSize, 3*outputLimit)
		client.conn.setStalled(false)
		require.Len(t, client.readFrames(), pingCount)
	})
}

func TestEmptyContinuationFramesAreBounded(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.requireReply(client.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		for range 20_000 {
			require.NoError(t, client.WriteContinuation(1, false, nil))
		}
		client.requireFrames("GOAWAY 0 ENHANCE_YOUR_CALM")
		client.requireClosedAfter(lingerTimeout)
	})
}

func TestOversizedHeaderListGets431(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		fields := slices.Repeat([]string{"a", "b"}, 1000) // Each field counts 32 bytes more.
		client.requireReply(client.writeRequest(1, http.MethodGet, "/", fields...), "HEADERS 1 431", "DATA 1 0 END")
		client.openStream(3)
	})
}

func TestOversizedFieldEndsOnlyItsOwnStream(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodGet, "/", "cookie", strings.Repeat("a", 40_000)), "HEADERS 1 431", "DATA 1 0 END")
		client.openStream(3)
	})
}

func TestInvalidHeaderPaddingEndsConnection(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		const flags = http2.FlagHeadersPadded | http2.FlagHeadersEndHeaders
		client.requireReply(client.WriteRawFrame(http2.FrameHeaders, flags, 1, []byte{200, 0x82}), "GOAWAY 0 PROTOCOL_ERROR")
	})
}

func TestMalformedRequestsReachNoHandler(t *testing.T) {
	for name, arguments := range map[string][]string{
		"method":           {"GET /", "/panic"},
		"relative path":    {"GET", "panic"},
		"absolute URL":     {"GET", "http://localhost/panic"},
		"authority":        {"GET", "/panic", ":authority", "a b"},
		"extended connect": {"CONNECT", "/panic", ":protocol", "websocket"},
		"chunked":          {"POST", "/panic", "transfer-encoding", "chunked"},
		"negative length":  {"POST", "/panic", "content-length", "-1"},
		"two lengths":      {"POST", "/panic", "content-length", "1", "content-length", "2"},
		"missing body":     {"PUT", "/panic", "content-length", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithClient(t, func(_ *testing.T, client *frameClient) {
				client.requireReply(client.writeRequest(1, arguments[0], arguments[1], arguments[2:]...), "RST_STREAM 1 PROTOCOL_ERROR")
			})
		})
	}
}
