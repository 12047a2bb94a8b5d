package rans

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A slot holds its position among its symbol's slots, the symbol's frequency - 1,
// its level, and the signed high bits of its differences.
const (
	slotFrequencyShift = slotBits
	slotLevelShift     = 2 * slotBits
	slotHighBitsShift  = slotLevelShift + 2
)

// Decoder holds reusable buffers. Its zero value is ready for use, by one goroutine at a time.
type Decoder struct {
	states []uint32
	// slots keeps stale values for a context without a table. Any value is memory-safe.
	slots [contextCount * slotCount]uint32
	table [slotCount]tableEntry
	// input is the coded words, followed by vectorPadding bytes of capacity.
	input       []byte
	inputOffset int
	inputCopy   []byte
}

// DecodePlane overwrites plane.Values.
func (d *Decoder) DecodePlane(plane *Plane, coded []byte) error {
	reader := bitReader{input: coded}
	for context := range contextCount {
		table, isValid := readTable(&reader, &d.table)
		if !isValid {
			return fmt.Errorf("%w: the table of context %d is invalid", ErrCorrupt, context)
		}
		fillSlots(d.slots[context*slotCount:], table, plane)
	}
	coded = reader.getRemainder()
	laneCount := countLanes(plane.wordCount())
	if len(coded) < laneCount*stateSize {
		return fmt.Errorf("%w: %d bytes cannot hold %d states", ErrCorrupt, len(coded), laneCount)
	}
	d.states = d.states[:0]
	for range laneCount {
		d.states, coded = append(d.states, binary.LittleEndian.Uint32(coded)), coded[stateSize:]
	}

	// The end of coded is the padding of the rest, so only that end needs a copy.
	decodedCount, vectorCount := 0, countVectorWords(plane.wordCount())
	if len(coded) > vectorPadding {
		d.input, d.inputOffset = coded[:len(coded)-vectorPadding], 0
		decodedCount = decodeVectors(d, plane, 0, vectorCount)
		coded = coded[d.inputOffset:]
	}
	d.inputCopy = append(slices.Grow(d.inputCopy[:0], len(coded)+vectorPadding), coded...)
	d.input, d.inputOffset = d.inputCopy, 0
	d.decodeWords(plane, decodeVectors(d, plane, decodedCount, vectorCount))
	if d.inputOffset != len(coded) || slices.Max(d.states[:]) != minState {
		return fmt.Errorf("%w: decoding consumed %d of the last %d bytes, or did not reach the initial states", ErrCorrupt, d.inputOffset, len(coded))
	}
	return nil
}

func fillSlots(slots []uint32, table []tableEntry, plane *Plane) {
	assignFrequencies(table)
	for _, entry := range table {
		level, highBits := plane.describeSymbol(entry.symbol)
		first := (entry.frequency-1)<<slotFrequencyShift | level<<slotLevelShift | highBits<<slotHighBitsShift
		for position := range slots[:entry.frequency] {
			slots[position] = first + uint32(position)
		}
		slots = slots[entry.frequency:]
	}
}

// decodeWords decodes the words from index start on. It stops if it passes the end of the input.
func (d *Decoder) decodeWords(plane *Plane, start int) {
	input, offset := d.input, d.inputOffset
	values, predictions, contexts, contextShift := plane.Values, plane.Predictions, plane.Contexts, plane.ContextShift%16
	for index := start; index < len(values)/WordSize && offset <= len(input); index++ {
		lane := index & (len(d.states) - 1)
		state := d.states[lane]
		slot := d.slots[uint32(getWord(contexts, index))>>contextShift%contextCount*slotCount+state%slotCount]
		uncodedCount := slot >> (slotLevelShift - 1) & 6
		quotient := state >> slotBits >> uncodedCount
		difference := (uint32(int32(slot)>>slotHighBitsShift)-quotient)<<uncodedCount + state>>slotBits
		binary.LittleEndian.PutUint16(values[index*WordSize:index*WordSize+WordSize], getWord(predictions, index)+uint16(difference))
		state = quotient*(slot>>slotFrequencyShift%slotCount+1) + slot%slotCount
		// The load is unconditional, because a branch here is unpredictable.
		refillCount := (state>>16 - 1) >> 31
		refill := uint32(binary.LittleEndian.Uint16(input[offset : offset+WordSize]))
		d.states[lane] = state<<(16*refillCount) | refill&-refillCount
		offset += int(refillCount) * WordSize
	}
	d.inputOffset = offset
}
