package tensor

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// ggufPrefixes are the magic number with each little-endian version that has 64-bit lengths.
var ggufPrefixes = []string{"GGUF\x02\x00\x00\x00", "GGUF\x03\x00\x00\x00"}

const (
	alignmentKey     = "general.alignment"
	defaultAlignment = 32
	// maxGGUFQuantity bounds offsets and element counts, so that no arithmetic on them overflows.
	maxGGUFQuantity = 1 << 50
	maxArrayDepth   = 4
)

// The types of metadata values.
const (
	valueUint32 = 4
	valueString = 8
	valueArray  = 9
)

var scalarSizes = map[uint32]int64{0: 1, 1: 1, 2: 2, 3: 2, valueUint32: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}

// ggufParser keeps its first error. After that, its methods return zero values.
type ggufParser struct {
	reader *bufio.Reader
	offset int64
	err    error
}

// parseGGUF reads the header that follows one of ggufPrefixes. It omits tensors of unknown types.
func parseGGUF(reader io.Reader) ([]Tensor, error) {
	p := &ggufParser{reader: bufio.NewReaderSize(reader, 64<<10), offset: int64(len(ggufPrefixes[0]))}
	tensorCount := p.readQuantity("tensor count", maxTensorCount)
	alignment := p.readAlignment()
	var tensors []Tensor
	for ; tensorCount > 0 && p.err == nil; tensorCount-- {
		tensors = append(tensors, p.readTensor())
	}
	dataOffset := (p.offset + alignment - 1) / alignment * alignment
	for i := range tensors {
		tensors[i].Offset += dataOffset
	}
	return tensors, p.err
}

// readAlignment consumes the metadata, and returns the alignment of the tensor data.
func (p *ggufParser) readAlignment() int64 {
	alignment := int64(defaultAlignment)
	for count := p.readQuantity("metadata count", maxHeaderSize); count > 0 && p.err == nil; count-- {
		key, valueType := p.readName(), p.readUint32()
		if key == alignmentKey && valueType == valueUint32 {
			alignment = max(1, int64(p.readUint32()))
		} else {
			p.skipValue(valueType, 0)
		}
	}
	return alignment
}

func (p *ggufParser) skipValue(valueType uint32, depth int) {
	switch {
	case scalarSizes[valueType] > 0:
		p.skipBytes(scalarSizes[valueType])
	case valueType == valueString:
		p.skipBytes(p.readQuantity("string length", maxHeaderSize))
	case valueType == valueArray && depth < maxArrayDepth:
		elementType := p.readUint32()
		for count := p.readQuantity("array length", maxHeaderSize); count > 0 && p.err == nil; count-- {
			p.skipValue(elementType, depth+1)
		}
	default:
		p.setError(fmt.Errorf("unexpected value type %d at array depth %d", valueType, depth))
	}
}

// readTensor returns a tensor whose offset is relative to the tensor data. Its length is 0 if its type is unknown.
func (p *ggufParser) readTensor() Tensor {
	t := Tensor{Name: p.readName()}
	rank := p.readUint32()
	if rank > maxRank {
		p.setError(fmt.Errorf("tensor %q has rank %d", t.Name, rank))
		return t
	}
	elementCount := int64(1)
	for range rank {
		dimension := p.readQuantity("dimension", maxGGUFQuantity/max(elementCount, 1))
		t.Shape = append(t.Shape, dimension)
		elementCount *= dimension
	}
	slices.Reverse(t.Shape)
	if info, isKnown := ggufTypes[p.readUint32()]; isKnown {
		t.Type, t.Length = info.name, elementCount/info.elementCount*int64(info.groupSize)
	}
	t.Offset = p.readQuantity("tensor offset", maxGGUFQuantity)
	return t
}

func (p *ggufParser) readName() string {
	return string(p.readBytes(int(p.readQuantity("name length", maxNameLength))))
}

func (p *ggufParser) readUint32() uint32 { return binary.LittleEndian.Uint32(p.readBytes(4)) }

func (p *ggufParser) readQuantity(description string, limit int64) int64 {
	value := binary.LittleEndian.Uint64(p.readBytes(8))
	if value > uint64(limit) {
		p.setError(fmt.Errorf("%s %d exceeds %d", description, value, limit))
		return 0
	}
	return int64(value)
}

// readBytes returns a slice that is valid until the next read.
func (p *ggufParser) readBytes(length int) []byte {
	data, err := p.reader.Peek(length)
	p.setError(err)
	if p.err != nil {
		return make([]byte, length)
	}
	p.skipBytes(int64(length))
	return data
}

func (p *ggufParser) skipBytes(length int64) {
	_, err := p.reader.Discard(int(length))
	p.setError(err)
	p.offset += length
}

func (p *ggufParser) setError(err error) {
	if p.err == nil && err != nil {
		p.err = fmt.Errorf("offset %d: %w", p.offset, err)
	}
}
