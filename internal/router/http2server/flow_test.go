package http2server

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// writeFullFrames sends size bytes of a request's body.
func (c *frameClient) writeFullFrames(streamID uint32, size int) (err error) {
	for ; size > 0 && err == nil; size -= maxFrameSize {
		err = c.WriteData(streamID, false, make([]byte, maxFrameSize))
	}
	return err
}

func TestClosedStreamWindowDelaysNoOtherStream(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.requireReply(client.writeInitialWindow(10), "SETTINGS")
		slow, other := client.openStream(1), client.openStream(3)
		slow.WriteBody(make([]byte, 30), true)
		other.WriteBody(make([]byte, 4), true)
		client.requireFrames("DATA 1 10", "DATA 3 4 END")
		require.Equal(t, 20, slow.GetBacklogSize())

		client.requireReply(client.writeInitialWindow(0), "SETTINGS")
		client.requireReply(client.WriteWindowUpdate(1, 10)) // The window was -10.
		client.requireReply(client.writeInitialWindow(5), "SETTINGS", "DATA 1 5")
		client.requireReply(client.WriteWindowUpdate(1, 100), "DATA 1 15 END")
	})
}

func TestConnectionWindowIsSharedRoundRobin(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeInitialWindow(maxWindowSize), "SETTINGS")
		large, canceled, small := client.openStream(1), client.openStream(3), client.openStream(5)
		large.WriteBody(make([]byte, 1<<20), true)
		client.requireFrames("DATA 1 16384", "DATA 1 16384", "DATA 1 16384", "DATA 1 16383")
		canceled.WriteBody(make([]byte, 7), false)
		small.WriteBody(make([]byte, 7), false)
		client.requireReply(client.WriteRSTStream(3, http2.ErrCodeCancel))
		client.requireReply(client.WriteWindowUpdate(0, maxFrameSize+10), "DATA 1 16384", "DATA 5 7", "DATA 1 3")
	})
}

func TestStalledSocketMovesBacklogToStreams(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.requireReply(client.writeInitialWindow(maxWindowSize), "SETTINGS")
		client.requireReply(client.WriteWindowUpdate(0, 1<<30))
		stream := client.openStream(1)
		client.conn.setStalled(true)
		const frameCount = 64
		for range frameCount {
			stream.WriteBody(make([]byte, maxFrameSize), false)
		}
		frames := client.readFrames()
		require.Greater(t, stream.GetBacklogSize(), frameCount*maxFrameSize-2*outputLimit)
		client.conn.setStalled(false)
		require.Equal(t, slices.Repeat([]string{"DATA 1 16384"}, frameCount), append(frames, client.readFrames()...))
	})
}

func TestBlockedResponseIsResetAfterWriteTimeout(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeInitialWindow(0), "SETTINGS")
		client.openStream(1).WriteBody([]byte("x"), true)
		client.requireFramesAfter(testWriteTimeout, "RST_STREAM 1 CANCEL")
	})
}

func TestBlockedBufferedResponsesAreBounded(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		path := fmt.Sprint("/body?", maxBufferedSize)
		client.requireReply(client.writeInitialWindow(0), "SETTINGS")
		client.requireReply(client.writeRequest(1, http.MethodGet, path), "HEADERS 1 200")
		client.requireReply(client.writeRequest(3, http.MethodGet, path), "HEADERS 3 200", "RST_STREAM 3 ENHANCE_YOUR_CALM")
		client.requireReply(client.writeRequest(5, http.MethodHead, path), "HEADERS 5 200", "DATA 5 0 END")
		client.requireReply(client.WriteRSTStream(1, http2.ErrCodeCancel))
		client.requireReply(client.writeRequest(7, http.MethodGet, path), "HEADERS 7 200")
	})
}

func TestUnreadBodiesAreBoundedByReceiveWindow(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		for _, streamID := range []uint32{1, 3} {
			client.requireReply(client.writeRequest(streamID, http.MethodPost, "/block"))
			client.requireReply(client.writeFullFrames(streamID, receiveWindowSize/2))
		}
		require.NoError(t, client.WriteData(1, false, []byte("x")))
		require.Contains(t, client.readFrames(), "GOAWAY 3 FLOW_CONTROL_ERROR")
	})
}

func TestDiscardedDataReturnsToReceiveWindow(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/block"))
		client.requireReply(client.writeFullFrames(1, receiveWindowSize))
		client.requireReply(client.WriteRSTStream(1, http2.ErrCodeCancel), "WINDOW_UPDATE 0 1048576")

		require.NoError(t, client.writeFullFrames(1, receiveWindowSize/4))
		require.Contains(t, client.readFrames(), "WINDOW_UPDATE 0 262144")

		client.requireReply(client.writeRequest(3, http.MethodPost, "/block"))
		for range receiveWindowSize / 4 / 256 {
			require.NoError(t, client.WriteDataPadded(3, false, nil, make([]byte, 255)))
		}
		client.requireFrames("WINDOW_UPDATE 0 262144", "WINDOW_UPDATE 3 262144")
	})
}

func TestStreamThatTheClientBlocksIsResetOnlyWithoutProgress(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeInitialWindow(0), "SETTINGS")
		stream := client.openStream(1)
		stream.WriteBody([]byte("ab"), false)
		for range 2 {
			time.Sleep(testWriteTimeout - time.Second)
			client.requireReply(client.WriteWindowUpdate(1, 1), "DATA 1 1")
		}
		time.Sleep(2 * testWriteTimeout)
		stream.WriteBody([]byte("c"), false)
		client.requireFramesAfter(testWriteTimeout, "RST_STREAM 1 CANCEL")
	})
}

func TestClosedBodyOccupiesNoWindow(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		client.requireReply(client.writeRequest(1, http.MethodPost, "/discard"))
		client.requireReply(client.writeFullFrames(1, receiveWindowSize/4), "WINDOW_UPDATE 0 262144", "WINDOW_UPDATE 1 262144")
	})
}

func TestRefusalOfALargeBodyReducesTheWindowsOfLaterStreams(t *testing.T) {
	runWithClient(t, func(_ *testing.T, client *frameClient) {
		writeLargeRequest := func(streamID uint32, path string) error {
			return client.writeRequest(streamID, http.MethodPost, path, "content-length", "4000000")
		}
		client.requireReply(writeLargeRequest(1, "/discard"), "WINDOW_UPDATE 1 1032192", "SETTINGS")
		client.requireReply(writeLargeRequest(3, "/refuse"))
		client.requireFramesAfter(time.Second, "HEADERS 3 200", "DATA 3 0 END", "WINDOW_UPDATE 3 1032192")
		client.requireReply(writeLargeRequest(5, "/"), "WINDOW_UPDATE 5 1032192")
		time.Sleep(reductionDuration - time.Second)
		client.requireReply(writeLargeRequest(7, "/"), "SETTINGS")
	})
}
