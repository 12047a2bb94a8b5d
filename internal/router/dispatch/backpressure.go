package dispatch

import (
	"time"

	"github.com/gulmora/gulmora/internal/net/openaiwire"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// spillWindowSize bounds the bytes of one stream that wait for the link to its ingress router. Its worker holds the rest.
// Few responses are half as long, so few need an extension.
const spillWindowSize = 64 << 10

// getOutputWindow returns the output_window of the stream's request to target.
func (s *Stream) getOutputWindow(target *upstream) uint32 {
	if !s.isFromPeer || !target.acceptsWindows.Load() {
		return 0
	}
	return spillWindowSize
}

// recordWindowUse follows each output of an attempt that has a window. It extends that once the link to the ingress router has sent the output.
func (s *Stream) recordWindowUse(output openaiwire.Output) {
	s.attempt.usedWindowSize += int32(streamlink.GetOutputSize(output))
	sink, isSpilled := s.response.sink.(*spillSink)
	if !isSpilled || s.attempt.usedWindowSize < spillWindowSize/2 {
		return
	}
	source, streamID, byteCount := s.attempt.upstream, s.attempt.id, int(s.attempt.usedWindowSize)
	s.attempt.usedWindowSize = 0
	s.attempt.pendingExtensionCount++
	sink.session.link.CallAfterWrite(sink.streamID, func() {
		visitStream(source, streamID, func(stream *Stream) {
			stream.attempt.pendingExtensionCount--
			stream.lastProgressAt = time.Now()
			source.client.ExtendWindow(streamID, byteCount)
		})
	})
}
