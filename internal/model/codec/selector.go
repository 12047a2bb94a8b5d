package codec

import (
	"sync"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// A list of changes is preferred while it is within 1% of the data, plus the
	// fixed cost of entropy coding. It decodes several times as fast.
	sparseDivisor   = 100
	entropyOverhead = 150
	// sampleLength is the prefix on which coding without the base is tried.
	sampleLength = 32 << 10
)

var methodSelectors = sync.Pool{New: func() any { return new(methodSelector) }}

// tensorPart is the intersection of a block and a tensor.
type tensorPart struct {
	data   []byte
	offset int64 // Relative to the tensor.
	region region
}

// methodSelector finds a short segment for a tensorPart. It holds reusable buffers.
type methodSelector struct {
	planes                                        planeEncoder
	prediction, differencePayload, entropyPayload []byte
}

// encodePart returns a segment that starts skippedLength bytes into the part, or
// one of methodRaw if no method helps. Its payload is valid until the next call.
func (m *methodSelector) encodePart(part tensorPart, base manifest.ModelReader) (best segment, skippedLength int, err error) {
	l := part.region.layout
	// Entropy coding excludes the groups that the block's boundaries divide.
	skippedLength = min((l.groupSize-int(part.offset%int64(l.groupSize)))%l.groupSize, len(part.data))
	groups := truncateToGroups(part.data[skippedLength:], l)
	best = segment{method: methodRaw, length: len(groups), payload: groups}

	if at := part.region.base; at != nil {
		s := segment{method: methodSparse, length: len(part.data), baseFileIndex: at.fileIndex, baseOffset: at.offset + part.offset}
		prediction := resizeBuffer(&m.prediction, len(part.data))
		if err := readPrediction(prediction, s, base); err != nil {
			return segment{}, 0, err
		}
		var isSparse bool
		m.differencePayload, isSparse = appendChanges(m.differencePayload[:0], part.data, prediction, min(s.length, entropyOverhead+s.length/sparseDivisor))
		if isSparse {
			s.payload = m.differencePayload
			return s, 0, nil
		}
		s.method, s.length, s.baseOffset, s.layout = methodDense, len(groups), s.baseOffset+int64(skippedLength), l
		best = m.tryPlanes(best, s, groups, prediction[skippedLength:], &m.differencePayload)
	}
	if best.method == methodRaw || m.isBaseUnrelated(best, groups) {
		best = m.tryWithoutBase(best, l, groups)
	}
	return best, skippedLength, nil
}

func truncateToGroups(data []byte, l layout) []byte { return data[:len(data)-len(data)%l.groupSize] }

// isBaseUnrelated reports whether the difference is long, and a sample of groups codes better alone.
func (m *methodSelector) isBaseUnrelated(difference segment, groups []byte) bool {
	if 2*len(difference.payload) < len(groups) {
		return false
	}
	sample := truncateToGroups(groups[:min(len(groups), sampleLength)], difference.layout)
	coded := m.tryWithoutBase(segment{payload: sample}, difference.layout, sample)
	return int64(len(coded.payload))*int64(len(groups)) < int64(len(difference.payload))*int64(len(sample))
}

func (m *methodSelector) tryWithoutBase(best segment, l layout, groups []byte) segment {
	zeros := resizeBuffer(&m.prediction, len(groups))
	clear(zeros)
	return m.tryPlanes(best, segment{method: methodEntropy, length: len(groups), layout: l}, groups, zeros, &m.entropyPayload)
}

// tryPlanes computes candidate's payload in buffer, and returns the segment with the shorter payload.
func (m *methodSelector) tryPlanes(best, candidate segment, groups, prediction []byte, buffer *[]byte) segment {
	if len(groups) <= entropyOverhead {
		return best
	}
	*buffer = m.planes.appendPlanes((*buffer)[:0], candidate.layout, groups, prediction[:len(groups)])
	candidate.payload = *buffer
	if len(candidate.payload) < len(best.payload) {
		return candidate
	}
	return best
}
