package rans

import (
	"encoding/binary"
	"slices"
)

// An encoding is a symbol's frequency, its first slot, and its number of uncoded bits.
const (
	encodingSlotShift    = 16
	encodingUncodedShift = encodingSlotShift + slotBits
)

const (
	keyCount = contextCount * symbolCount
	// sampleStride divides no quantization block's size, so the sample has every position of a block.
	sampleStride        = 13
	minSampledWordCount = 1 << 18
)

// Encoder holds reusable buffers. Its zero value is ready for use, by one goroutine at a time.
type Encoder struct {
	states []uint32
	// keys has context*symbolCount + symbol for each word. Keys index counts and encodings.
	keys []uint16
	// counts has an element for every uint16, so that indexing it needs no bounds check.
	counts    [1 << 16]uint32
	encodings [keyCount]uint32
	table     [symbolCount]tableEntry
	// output fills backward from its end, down to outputOffset.
	output       []byte
	outputOffset int
}

// AppendPlane appends the coded form of plane.Values. It fails, and leaves the
// length of output unchanged, if a context has more symbols than slots. Such a
// plane is almost random.
func (e *Encoder) AppendPlane(output []byte, plane *Plane) (result []byte, isCoded bool) {
	wordCount := plane.wordCount()
	vectorCount := countVectorWords(wordCount)
	e.keys = slices.Grow(e.keys[:0], wordCount)[:wordCount]
	alphabet := plane.getAlphabet()
	classifiedCount := vectorCount - vectorCount%vectorWordCount
	classifyVectors(e, plane, &alphabet, classifiedCount)
	e.classifyWords(plane, alphabet, classifiedCount)
	result, isCoded = e.appendTables(output, plane)
	if !isCoded {
		return output, false
	}

	e.outputOffset = vectorPadding + len(plane.Values)
	e.output = slices.Grow(e.output[:0], e.outputOffset)[:e.outputOffset]
	e.states = e.states[:0]
	for range countLanes(wordCount) {
		e.states = append(e.states, minState)
	}
	e.encodeWords(plane, vectorCount)
	encodeVectors(e, plane, vectorCount)
	for _, state := range e.states {
		result = binary.LittleEndian.AppendUint32(result, state)
	}
	return append(result, e.output[e.outputOffset:]...), true
}

func getWord(words []byte, index int) uint16 {
	return binary.LittleEndian.Uint16(words[index*WordSize : index*WordSize+WordSize])
}

// classifyWords computes the keys from index start on.
func (e *Encoder) classifyWords(plane *Plane, alphabet alphabet, start int) {
	for index := start; index < len(e.keys); index++ {
		difference := int32(int16(getWord(plane.Values, index) - getWord(plane.Predictions, index)))
		magnitude, limit := uint32(difference^difference>>31), uint32(alphabet.limit)
		level := (limit-magnitude)>>31 + (limit-magnitude>>2)>>31 + (limit-magnitude>>4)>>31
		symbol := uint16(level)*symbolsPerLevel + (uint16(difference>>(2*level))+alphabet.bias)&alphabet.mask
		e.keys[index] = getWord(plane.Contexts, index)>>plane.ContextShift%contextCount*symbolCount + symbol
	}
}

// countKeys estimates the counts of a long plane from a sample, and still gives every key that occurs a positive one.
// Unlike an increment, a store does not wait for the previous one to the same key.
func (e *Encoder) countKeys() {
	counts, keys := &e.counts, e.keys
	clear(counts[:keyCount])
	if len(keys) >= minSampledWordCount {
		for ; len(keys) >= 8; keys = keys[8:] {
			counts[keys[0]], counts[keys[1]], counts[keys[2]], counts[keys[3]] = 1, 1, 1, 1
			counts[keys[4]], counts[keys[5]], counts[keys[6]], counts[keys[7]] = 1, 1, 1, 1
		}
		for index := 0; index < len(e.keys); index += sampleStride {
			counts[e.keys[index]] += sampleStride
		}
	}
	for _, key := range keys {
		counts[key]++
	}
}

// appendTables also sets the encoding of every key that occurs.
func (e *Encoder) appendTables(output []byte, plane *Plane) (result []byte, isCoded bool) {
	e.countKeys()
	writer := bitWriter{output: output}
	for firstKey := 0; firstKey < keyCount; firstKey += symbolCount {
		table := e.table[:0]
		for symbol, count := range e.counts[firstKey:][:symbolCount] {
			if count > 0 {
				table = append(table, newTableEntry(symbol, count))
			}
		}
		if len(table) > slotCount {
			return nil, false
		}
		writeTable(&writer, table)
		assignFrequencies(table)
		var slot uint32
		for _, entry := range table {
			level, _ := plane.describeSymbol(entry.symbol)
			e.encodings[firstKey+int(entry.symbol)] = entry.frequency | slot<<encodingSlotShift | 2*level<<encodingUncodedShift
			slot += entry.frequency
		}
	}
	return writer.finishOutput(), true
}

// encodeWords encodes the words from the last one down to index start.
func (e *Encoder) encodeWords(plane *Plane, start int) {
	offset := e.outputOffset
	for index := len(e.keys) - 1; index >= start; index-- {
		lane := index & (len(e.states) - 1)
		state, encoding := e.states[lane], e.encodings[e.keys[index]]
		frequency, uncodedCount := encoding&0xffff, encoding>>encodingUncodedShift&7
		// The store is unconditional, because a branch here is unpredictable.
		binary.LittleEndian.PutUint16(e.output[offset-WordSize:offset], uint16(state))
		flushCount := (frequency - 1 - state>>(32-slotBits-uncodedCount)) >> 31
		offset -= int(flushCount) * WordSize
		state >>= 16 * flushCount
		uncodedBits := uint32(getWord(plane.Values, index)-getWord(plane.Predictions, index)) & (1<<uncodedCount - 1)
		e.states[lane] = (state/frequency<<uncodedCount|uncodedBits)<<slotBits + encoding>>encodingSlotShift%slotCount + state%frequency
	}
	e.outputOffset = offset
}
