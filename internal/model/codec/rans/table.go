package rans

import "math"

// maxWeight exceeds the weight of 2^32 occurrences.
const maxWeight = 1 << 16

// tableEntry is a symbol that occurs in a context. A table is sorted by symbol.
type tableEntry struct {
	symbol uint32
	// weight is about half the square root of the symbol's count. That
	// quantization costs one bit for each symbol, whatever its count.
	weight    int32
	frequency uint32
}

func newTableEntry(symbol int, count uint32) tableEntry {
	return tableEntry{symbol: uint32(symbol), weight: int32(math.Sqrt(float64(count)))/2 + 1}
}

func (e tableEntry) estimateCount() uint64 {
	root := uint64(2*e.weight - 1)
	return root * root
}

// assignFrequencies shares slotCount among at most that many entries, and gives each at least 1.
func assignFrequencies(table []tableEntry) {
	var remainingCount uint64
	for _, entry := range table {
		remainingCount += entry.estimateCount()
	}
	remainingSlots := uint64(slotCount)
	for previousSlots := uint64(0); previousSlots != remainingSlots; {
		previousSlots = remainingSlots
		for i, entry := range table {
			if entry.frequency == 0 && entry.estimateCount()*remainingSlots < remainingCount {
				table[i].frequency = 1
				remainingSlots--
				remainingCount -= entry.estimateCount()
			}
		}
	}
	// Every other entry's exact share is now at least 1, so rounding the running sum gives none of them 0.
	var countSum, slotSum uint64
	for i, entry := range table {
		if entry.frequency == 0 {
			countSum += entry.estimateCount()
			end := (countSum*remainingSlots + remainingCount/2) / remainingCount
			table[i].frequency, slotSum = uint32(end-slotSum), end
		}
	}
}

// writeTable writes the entry count, then each entry's symbol gap and change of weight.
func writeTable(writer *bitWriter, table []tableEntry) {
	writer.writeUnsigned(uint32(len(table)))
	var nextSymbol uint32
	var weight int32
	for _, entry := range table {
		writer.writeUnsigned(entry.symbol - nextSymbol)
		writer.writeSigned(entry.weight - weight)
		nextSymbol, weight = entry.symbol+1, entry.weight
	}
}

func readTable(reader *bitReader, buffer *[slotCount]tableEntry) (table []tableEntry, isValid bool) {
	entryCount := reader.readUnsigned()
	if entryCount > slotCount {
		return nil, false
	}
	table = buffer[:entryCount]
	var nextSymbol uint32
	var weight int32
	for i := range table {
		symbol := nextSymbol + reader.readUnsigned()
		weight += reader.readSigned()
		if symbol >= symbolCount || weight < 1 || weight > maxWeight {
			return nil, false
		}
		table[i], nextSymbol = tableEntry{symbol: symbol, weight: weight}, symbol+1
	}
	return table, !reader.isCorrupt
}
