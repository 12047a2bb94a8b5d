package http2server

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// requireValidResponses checks that each stream has HEADERS before DATA, and neither after its end.
func requireValidResponses(t *testing.T, frames []string) {
	hasBegun, hasEnded := map[string]bool{}, map[string]bool{}
	for _, frame := range frames {
		switch fields := strings.Fields(frame); fields[0] {
		case "HEADERS":
			require.False(t, hasBegun[fields[1]] || hasEnded[fields[1]], frames)
			hasBegun[fields[1]] = fields[2] != "100"
		case "DATA":
			require.True(t, hasBegun[fields[1]] && !hasEnded[fields[1]], frames)
			hasEnded[fields[1]] = strings.HasSuffix(frame, "END")
		case "RST_STREAM":
			hasEnded[fields[1]] = true
		}
	}
}

// FuzzBytes sends arbitrary bytes after the preface. synctest fails it if a goroutine leaks.
func FuzzBytes(f *testing.F) {
	var seed bytes.Buffer
	encoder := frameClient{Framer: http2.NewFramer(&seed, nil)}
	for operation := range byte(operationCount) {
		_ = encoder.writeOperation(operation, 1, 2)
		f.Add(bytes.Clone(seed.Bytes()))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		runWithClient(t, func(t *testing.T, client *frameClient) {
			_, _ = client.pipe.Write(input)
			time.Sleep(time.Hour)
			requireValidResponses(t, client.readFrames())
		})
	})
}

const operationCount = 10

// writeOperation writes one well-formed frame.
func (c *frameClient) writeOperation(operation byte, streamID, value uint32) error {
	switch operation % operationCount {
	case 0:
		return c.writeRequest(streamID, http.MethodPost, "/", "expect", "100-continue")
	case 1:
		return c.WriteDataPadded(streamID, value%2 == 1, make([]byte, value*60), make([]byte, value%3))
	case 2:
		return c.writeInitialWindow(value * value)
	case 3:
		return c.writeTrailers(streamID)
	case 4:
		return c.WriteWindowUpdate(streamID, value*value)
	case 5:
		return c.WriteWindowUpdate(0, value*value*value+1)
	case 6:
		return c.WriteRSTStream(streamID, http2.ErrCodeCancel)
	case 7:
		return c.writeRequest(streamID, http.MethodPost, "/", "content-length", fmt.Sprint(value*60))
	case 8:
		return c.writeRequest(streamID, http.MethodPost, fmt.Sprint("/body?", value*value*10))
	default:
		return c.writeRequest(streamID, http.MethodGet, fmt.Sprint("/body?", value*value))
	}
}

// FuzzFrameOrder sends well-formed frames in any order. Afterward the timeouts must
// end every stream and the connection, and return every counter to its initial value.
func FuzzFrameOrder(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0, 200, 2, 0, 3, 8, 1, 255, 3, 0, 0, 1, 1, 8, 4, 0, 99, 5, 0, 50, 9, 2, 70, 6, 1, 0})
	f.Fuzz(func(t *testing.T, script []byte) {
		runWithClient(t, func(t *testing.T, client *frameClient) {
			first := client.openStream(1)
			first.WriteBody(nil, true)
			client.requireFrames("DATA 1 0 END")
			for ; len(script) >= 3; script = script[3:] {
				_ = client.writeOperation(script[0], uint32(script[1]%16)*2+3, uint32(script[2]))
			}
			time.Sleep(time.Hour)
			requireValidResponses(t, client.readFrames())
			require.True(t, client.conn.isClosed)
			c := first.connection
			require.Equal(t, []int{0, 0, 0, 0}, []int{len(c.streams), c.handlerCount, c.sendQueue.Len(), c.bufferedSize})
			require.Equal(t, c.receiveWindow.usedSize, c.receiveWindow.releasedSize)
		})
	})
}
