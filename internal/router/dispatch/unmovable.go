package dispatch

import "github.com/gulmora/gulmora/internal/gen/workerv1"

const (
	// shareDecay, applied at each sweep, weights about the last 20 s.
	shareDecay = 0.975
	// An unstreamed response of at most briefTokenCount tokens delays no drain.
	briefTokenCount = 32
)

// isUnmovable reports whether the stream is known to occupy its worker until it ends.
func (s *Stream) isUnmovable() bool {
	if !s.request.GetIsStreamed() {
		limit := s.request.GetMaxTokens()
		return s.request.GetEndpoint() != workerv1.Endpoint_ENDPOINT_EMBEDDINGS && (limit == 0 || limit > briefTokenCount)
	}
	return s.isNeverResumable || s.response.phase == phaseUnresumable || s.migration != nil && s.migration.isImpossible
}

// unmovableShare is the recent share of a site's work that cannot migrate. scheduler.mutex guards it.
type unmovableShare struct {
	// Each pair is decayed sums: of the unmovable part, and of all.
	unmovableStreamCount, streamCount float64
	// Unstreamed requests never signal the end of their prefill, so no backlog spreads them.
	unstreamedByteCount, byteCount float64
}

func (u *unmovableShare) recordRequest(request *slotRequest) {
	u.byteCount += float64(request.byteCount)
	if request.isUnmovable && request.prefillByteCount == 0 {
		u.unstreamedByteCount += float64(request.byteCount)
	}
}

func (u *unmovableShare) recordSweep(unmovableStreamCount, streamCount int) {
	u.unmovableStreamCount = u.unmovableStreamCount*shareDecay + float64(unmovableStreamCount)
	u.streamCount = u.streamCount*shareDecay + float64(streamCount)
	u.unstreamedByteCount, u.byteCount = u.unstreamedByteCount*shareDecay, u.byteCount*shareDecay
}

// getShare returns the higher of the shares of the slots and of the prefill.
func (u *unmovableShare) getShare() float64 {
	return max(u.unmovableStreamCount/max(u.streamCount, 1), u.unstreamedByteCount/max(u.byteCount, 1))
}

// recordUnmovableStreams takes the result of a sweep, which has a count for each worker that has such streams.
func (p *workerPool) recordUnmovableStreams(counts map[*upstream]int) {
	var unmovableCount, streamCount int
	for _, listed := range p.members {
		listed.unmovableCount = counts[listed.upstream]
		unmovableCount, streamCount = unmovableCount+listed.unmovableCount, streamCount+listed.CountStreams()
	}
	p.unmovable.recordSweep(unmovableCount, streamCount)
}

// estimateMovableLoad assumes that the streams of other routers are like this router's.
func (w *worker) estimateMovableLoad() int {
	load := w.getOccupiedSlotCount(viewPreemptible)
	return load - load*w.unmovableCount/max(w.CountStreams(), w.unmovableCount, 1)
}
