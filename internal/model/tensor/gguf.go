package tensor

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"math"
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
	// unknownLength sorts after an empty tensor at the same offset.
	unknownLength = math.MaxInt64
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

// parseGGUF reads the header that follows one of ggufPrefixes.
func parseGGUF(reader io.Reader, fileSize int64) (header, error) {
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
	if p.err != nil {
		return header{}, p.err
	}
	return header{tensors: tensors, dataOffset: dataOffset, allowsPadding: true}, inferLengths(tensors, fileSize, alignment)
}

// inferLengths extends each tensor of unknown type to the next tensor, or to the end of the file.
func inferLengths(tensors []Tensor, fileSize, alignment int64) error {
	sortByOffset(tensors)
	end := fileSize
	for index, t := range slices.Backward(tensors) {
		if t.Length == unknownLength {
			// A length of at least 1 makes a tensor past the end of the file an error.
			tensors[index].Length = max(end-t.Offset, 1)
		}
		end = t.Offset
	}
	if len(tensors) == 0 {
		return nil
	}
	last := tensors[len(tensors)-1]
	for _, t := range tensors {
		// Rows of one type and length have one size. Up to alignment-1 bytes of an inferred length are padding.
		rowLength, rowCount := getRows(t)
		lastRowLength, lastRowCount := getRows(last)
		if t.Type == last.Type && rowLength == lastRowLength && min(rowCount, lastRowCount) > 0 && (t.Length-alignment+rowCount)/rowCount > last.Length/lastRowCount {
			return fmt.Errorf("the last tensor %q has %d bytes in %d rows, but %q of the same type and row length has %d in %d",
				last.Name, last.Length, lastRowCount, t.Name, t.Length, rowCount)
		}
	}
	return nil
}

func getRows(t Tensor) (rowLength, rowCount int64) {
	rowLength, rowCount = 1, 1
	for _, dimension := range t.Shape {
		rowLength, rowCount = dimension, rowCount*rowLength
	}
	return rowLength, rowCount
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

// readTensor returns a tensor whose offset is relative to the tensor data. Its length is unknownLength if its type is unknown.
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
	typeID := p.readUint32()
	t.Type = Type(fmt.Sprint("GGML_TYPE_", typeID))
	if info, isKnown := ggufTypes[typeID]; isKnown {
		t.Type, t.Length = info.name, elementCount/info.elementCount*int64(info.groupSize)
	} else if elementCount > 0 {
		t.Length = unknownLength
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
