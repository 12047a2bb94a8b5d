package codec

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"sort"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	// maxTensorCount bounds an Encoder's memory. The files of a model beyond it travel raw.
	maxTensorCount = 1 << 19
	// minFileSize avoids a read of each small file, whose coding would gain little.
	minFileSize = 1 << 10
)

// Encoder codes the blocks of one model. It is safe for concurrent use.
type Encoder struct {
	base manifest.ModelReader
	// regions has the tensors of each file of the model, sorted by offset.
	regions map[int][]region
}

// region is the position of a tensor, and that of its counterpart in the base.
type region struct {
	start, end int64
	layout     layout
	base       *position // Nil if the base has no such tensor.
}

type position struct {
	fileIndex int
	offset    int64
}

// NewEncoder reads the headers of target and base, and matches their tensors.
// base may be nil. A file whose header is unknown, malformed or unreadable has no
// tensors, so it travels raw.
func NewEncoder(target, base manifest.ModelReader) *Encoder {
	counterparts := newCounterpartIndex(base)
	e := &Encoder{base: base, regions: map[int][]region{}}
	for fileIndex, t := range iterateTensors(target) {
		at := counterparts.takeNext(target.Files()[fileIndex].Path, t)
		e.regions[fileIndex] = append(e.regions[fileIndex], region{t.Offset, t.End(), getLayout(t.Type), at})
	}
	return e
}

// counterpartIndex finds tensors in a base. A checkpoint with one file for
// each tensor-parallel rank has several tensors of one identity.
type counterpartIndex struct {
	// positions has the tensors of each identity in the order of their files.
	positions   map[core.Digest][]position
	fileIndexes map[string]int
	takenCounts map[core.Digest]int
}

func newCounterpartIndex(base manifest.ModelReader) counterpartIndex {
	c := counterpartIndex{positions: map[core.Digest][]position{}, fileIndexes: map[string]int{}, takenCounts: map[core.Digest]int{}}
	if base == nil {
		return c
	}
	for fileIndex, t := range iterateTensors(base) {
		identity := hashIdentity(t)
		c.positions[identity] = append(c.positions[identity], position{fileIndex, t.Offset})
		c.fileIndexes[base.Files()[fileIndex].Path] = fileIndex
	}
	return c
}

// takeNext returns the counterpart of t in the file of the same path. Otherwise the
// Nth tensor of an identity gets the base's Nth. It returns nil if the base has none.
func (c counterpartIndex) takeNext(path string, t tensor.Tensor) *position {
	identity := hashIdentity(t)
	positions := c.positions[identity]
	if len(positions) == 0 {
		return nil
	}
	occurrence := c.takenCounts[identity]
	c.takenCounts[identity]++
	fileIndex, hasPath := c.fileIndexes[path]
	index, isInFile := sort.Find(len(positions), func(i int) int { return fileIndex - positions[i].fileIndex })
	if hasPath && isInFile {
		return &positions[index]
	}
	return &positions[occurrence%len(positions)]
}

// hashIdentity returns a key of constant size for the properties by which tensors match.
func hashIdentity(t tensor.Tensor) core.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %d %d", t.Name, t.Type, t.Shape, t.Length))
}

// iterateTensors yields each tensor with the index of its file.
func iterateTensors(model manifest.ModelReader) iter.Seq2[int, tensor.Tensor] {
	return func(yield func(int, tensor.Tensor) bool) {
		tensorCount := 0
		for fileIndex, file := range model.Files() {
			if file.Size < minFileSize {
				continue
			}
			tensors, _ := tensor.ReadHeader(manifest.FileReader{Model: model, FileIndex: fileIndex}, file.Size)
			for _, t := range tensors {
				tensorCount++
				if tensorCount > maxTensorCount || !yield(fileIndex, t) {
					return
				}
			}
		}
	}
}

// HasTensors reports whether any block can be shorter coded than raw.
func (e *Encoder) HasTensors() bool { return len(e.regions) > 0 }

// EncodeBlock appends the coded form of data, which is the content of extent.
// The result depends only on the two models. It fails only if reading the base does.
func (e *Encoder) EncodeBlock(output []byte, extent manifest.Extent, data []byte) ([]byte, error) {
	output = append(output, formatVersion)
	headerEnd := len(output)
	selector := methodSelectors.Get().(*methodSelector)
	defer methodSelectors.Put(selector)

	regions := e.regions[extent.FileIndex]
	regions = regions[sort.Search(len(regions), func(i int) bool { return regions[i].end > extent.Offset }):]
	codedEnd := 0
	for _, r := range regions {
		if r.start >= extent.Offset+int64(len(data)) {
			break
		}
		start, end := int(max(r.start-extent.Offset, 0)), int(min(r.end-extent.Offset, int64(len(data))))
		part := tensorPart{data: data[start:end], offset: extent.Offset + int64(start) - r.start, region: r}
		s, skippedLength, err := selector.encodePart(part, e.base)
		if err != nil {
			return nil, err
		}
		if s.method != methodRaw {
			output = s.appendTo(appendRawSegment(output, data[codedEnd:start+skippedLength]))
			codedEnd = start + skippedLength + s.length
		}
	}
	output = appendRawSegment(output, data[codedEnd:])
	if codedEnd > 0 && len(output)-headerEnd > len(data) {
		output = appendRawSegment(output[:headerEnd], data)
	}
	return output, nil
}
