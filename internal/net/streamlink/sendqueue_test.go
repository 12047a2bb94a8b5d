package streamlink

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
)

// sizeRecorder records the size of each request's body instead of its bytes.
type sizeRecorder struct{ recorder }

func (r *sizeRecorder) HandleStart(id StreamID, request *workerv1.Request) {
	r.recordCall("start", id, len(request.Body))
}

func TestCancelRemovesOnlyABackloggedRequest(t *testing.T) {
	for _, bodySize := range []int{0, 100, 4 * minAttachmentSize} {
		bubble.Run(t, func(t *testing.T) {
			clientConn, sessionConn := net.Pipe()
			client := NewClient(clientConn, DefaultSilenceTimeout)
			require.NoError(t, client.Start(1, &workerv1.Request{Body: make([]byte, minAttachmentSize)}))
			client.SendState(&workerv1.Accept{Epoch: 5}) // It shares the frame of stream 2.
			for _, streamID := range []StreamID{2, 3, 4} {
				require.NoError(t, client.Start(streamID, &workerv1.Request{Body: make([]byte, bodySize)}))
			}
			go func() { _ = client.Run(t.Context(), &recorder{}) }()
			synctest.Wait() // The write of stream 1 blocks.

			for _, streamID := range []StreamID{1, 2, 3} {
				require.Equal(t, streamID != 1, client.IsBacklogged(streamID), "stream %d", streamID)
				client.Cancel(streamID)
			}
			require.True(t, client.HasBacklog())
			var handler sizeRecorder
			go func() { _ = NewSession(sessionConn).Run(t.Context(), &handler) }()
			synctest.Wait()
			expected := []string{fmt.Sprintf("[start 1 %d]", minAttachmentSize), "[state [8 5]]", fmt.Sprintf("[start 4 %d]", bodySize), "[cancel 1]"}
			require.Equal(t, expected, handler.calls)
			require.False(t, client.HasBacklog())
			require.Zero(t, client.queue.sealedSize)
		})
	}
}
