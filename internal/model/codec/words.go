package codec

import "encoding/binary"

// These conversions move 8 bytes at a time, which makes them cheaper than the entropy coder.

const (
	lowWords = 0x0000ffff0000ffff
	lowBytes = 0x00ff00ff00ff00ff
)

// spreadWords puts each half of pair into the low half of a uint32.
func spreadWords(pair uint32) uint64 { return (uint64(pair)<<16 | uint64(pair)) & lowWords }

// gatherWords reverses spreadWords, and ignores the high halves.
func gatherWords(spread uint64) uint32 {
	spread &= lowWords
	return uint32(spread>>16 | spread)
}

func widenBytes(words, data []byte) {
	i := 0
	for ; i+4 <= len(data); i += 4 {
		spread := spreadWords(binary.LittleEndian.Uint32(data[i : i+4]))
		binary.LittleEndian.PutUint64(words[2*i:2*i+8], (spread<<8|spread)&lowBytes)
	}
	for ; i < len(data); i++ {
		words[2*i], words[2*i+1] = data[i], 0
	}
}

func narrowWords(data, words []byte) {
	i := 0
	for ; i+4 <= len(data); i += 4 {
		spread := binary.LittleEndian.Uint64(words[2*i:2*i+8]) & lowBytes
		binary.LittleEndian.PutUint32(data[i:i+4], gatherWords(spread>>8|spread))
	}
	for ; i < len(data); i++ {
		data[i] = words[2*i]
	}
}

func deinterleaveWords(low, high, data []byte) {
	i := 0
	for ; i+4 <= len(low); i += 4 {
		elements := binary.LittleEndian.Uint64(data[2*i : 2*i+8])
		binary.LittleEndian.PutUint32(low[i:i+4], gatherWords(elements))
		binary.LittleEndian.PutUint32(high[i:i+4], gatherWords(elements>>16))
	}
	if i < len(low) {
		copy(low[i:], data[2*i:])
		copy(high[i:], data[2*i+2:])
	}
}

func interleaveWords(data, low, high []byte) {
	i := 0
	for ; i+4 <= len(low); i += 4 {
		elements := spreadWords(binary.LittleEndian.Uint32(low[i:i+4])) | spreadWords(binary.LittleEndian.Uint32(high[i:i+4]))<<16
		binary.LittleEndian.PutUint64(data[2*i:2*i+8], elements)
	}
	if i < len(low) {
		copy(data[2*i:], low[i:])
		copy(data[2*i+2:], high[i:])
	}
}
