package worker

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/gen/workerv1"
	"github.com/gulmora/gulmora/internal/net/streamlink"
)

// No engine can pause one stream. The link therefore holds the output that exceeds a stream's window,
// and the stream keeps its slot until that is sent, so that a slow path takes on no more than it carries.

// heldOutputStep is the precision with which held output counts against request_memory.
const heldOutputStep = 64 << 10

// reserveHeldOutput ends the stream if heldSize bytes exceed its key's share of the memory.
func (s *stream) reserveHeldOutput(heldSize int) {
	addedSize := units.Bytes(heldSize/heldOutputStep-s.heldOutputSize/heldOutputStep) * heldOutputStep
	if s.heldOutputSize = heldSize; addedSize == 0 {
		return
	}
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.table.open[s.streamKey] != s {
		return
	}
	isReserved := s.memory.TryResize(s.memory.GetSize() + addedSize)
	if !isReserved {
		message := fmt.Sprintf("%v of output that wait for another site exceed their key's share of request_memory", units.Bytes(heldSize))
		s.table.releaseLocked(s, streamlink.NewFailure(workerv1.ErrorCode_ERROR_CODE_NO_MEMORY, message))
	}
}

// endAfterHeldOutput applies the engine's success once the router has all output.
func (s *stream) endAfterHeldOutput(end *workerv1.End) {
	s.session.CallAfterWrite(s.streamID, func() {
		s.releaseSlot(end)
		s.Flush()
	})
}
