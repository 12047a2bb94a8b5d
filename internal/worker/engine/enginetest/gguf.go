package enginetest

import (
	"encoding/binary"
	"math"
)

// Constants of GGUF version 3.
const (
	ggufVersion   = 3
	ggufAlignment = 32

	ggufTypeUint32  = 4
	ggufTypeInt32   = 5
	ggufTypeFloat32 = 6
	ggufTypeString  = 8
	ggufTypeArray   = 9

	ggufTensorFloat32 = 0
)

var littleEndian = binary.LittleEndian

// ggufBuilder accumulates the three sections of a GGUF file.
type ggufBuilder struct {
	metadata, tensorInfos, tensorData []byte
	keyCount, tensorCount             uint64
}

func appendString(buffer []byte, text string) []byte {
	return append(littleEndian.AppendUint64(buffer, uint64(len(text))), text...)
}

func appendFloat(buffer []byte, value float32) []byte {
	return littleEndian.AppendUint32(buffer, math.Float32bits(value))
}

func appendPadding(buffer []byte) []byte {
	return append(buffer, make([]byte, (ggufAlignment-len(buffer)%ggufAlignment)%ggufAlignment)...)
}

func (b *ggufBuilder) addValue(key string, valueType uint32, encoded []byte) {
	b.metadata = append(littleEndian.AppendUint32(appendString(b.metadata, key), valueType), encoded...)
	b.keyCount++
}

func (b *ggufBuilder) addString(key, value string) {
	b.addValue(key, ggufTypeString, appendString(nil, value))
}

func (b *ggufBuilder) addUint32(key string, value uint32) {
	b.addValue(key, ggufTypeUint32, littleEndian.AppendUint32(nil, value))
}

func (b *ggufBuilder) addArray(key string, elementType uint32, elementCount uint64, elements []byte) {
	header := littleEndian.AppendUint64(littleEndian.AppendUint32(nil, elementType), elementCount)
	b.addValue(key, ggufTypeArray, append(header, elements...))
}

// addTensor adds a matrix whose elements getValue supplies, row by row.
func (b *ggufBuilder) addTensor(name string, columnCount, rowCount uint64, getValue func(rowIndex, columnIndex uint64) float32) {
	const dimensionCount = 2
	info := littleEndian.AppendUint32(appendString(b.tensorInfos, name), dimensionCount)
	info = littleEndian.AppendUint64(littleEndian.AppendUint64(info, columnCount), rowCount)
	b.tensorInfos = littleEndian.AppendUint64(littleEndian.AppendUint32(info, ggufTensorFloat32), uint64(len(b.tensorData)))
	for index := range columnCount * rowCount {
		b.tensorData = appendFloat(b.tensorData, getValue(index/columnCount, index%columnCount))
	}
	b.tensorData = appendPadding(b.tensorData)
	b.tensorCount++
}

func (b *ggufBuilder) encodeFile() []byte {
	file := littleEndian.AppendUint32([]byte("GGUF"), ggufVersion)
	file = littleEndian.AppendUint64(littleEndian.AppendUint64(file, b.tensorCount), b.keyCount)
	file = append(append(file, b.metadata...), b.tensorInfos...)
	return append(appendPadding(file), b.tensorData...)
}
