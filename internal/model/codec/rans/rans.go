// Package rans entropy-codes the differences between 16-bit words and their
// predictions, with range asymmetric numeral systems.
//
// Each difference is a symbol and 0, 2, 4 or 6 uncoded low bits. Each of 16
// contexts has its own symbol frequencies. Consecutive words use different
// states (lanes), so that vector instructions can advance many at once.
// A coded plane is:
//
//	the frequency table of each context, padded to a whole byte (table.go)
//	a little-endian uint32 state for each lane
//	little-endian uint16 words, in the order in which the states consume them
package rans

import "errors"

// WordSize is the number of bytes in a word.
const WordSize = 2

const (
	contextCount = 16
	stateSize    = 4
	// The frequencies of one context sum to slotCount.
	slotBits  = 10
	slotCount = 1 << slotBits
	// A state is at least minState between words. One word removes at most
	// slotBits + 2*maxLevel = 16 bits, so one refill restores that.
	minState = 1 << 16

	// A difference at level n has 2n uncoded bits. The last level covers every difference.
	maxLevel        = 3
	symbolsPerLevel = 16
	symbolCount     = maxLevel*symbolsPerLevel + 1<<(16-2*maxLevel)

	// Each lane costs about 3 bytes, so a short plane has fewer.
	vectorLaneCount = 8
	maxLaneCount    = 128
	minWordsPerLane = 256

	// vectorWordCount is the number of words that fit in a vector of states.
	vectorWordCount = vectorLaneCount * stateSize / WordSize
	// vectorPadding is how far a vector kernel may access beyond the coded words.
	vectorPadding = maxLaneCount * WordSize
)

// ErrCorrupt means that a coded plane is malformed. Not all corruption is detected.
var ErrCorrupt = errors.New("corrupt entropy-coded data")

// Plane is a sequence of little-endian words. Its slices have one length, and may be the same slice.
type Plane struct {
	Values      []byte
	Predictions []byte
	// The context of a value is its word of Contexts, shifted right by ContextShift, mod 16.
	Contexts     []byte
	ContextShift uint
	// IsNarrow codes only the low byte of each word. Decoding leaves the high byte undefined.
	IsNarrow bool
}

func (p *Plane) wordCount() int { return len(p.Values) / WordSize }

// alphabet maps differences to symbols.
type alphabet struct {
	// A difference moves up a level while its remaining high bits are outside [-limit-1, limit].
	limit uint16
	// Within a level, the symbol is (high bits + bias) & mask.
	bias, mask uint16
}

func (p *Plane) getAlphabet() alphabet {
	if p.IsNarrow {
		return alphabet{limit: 1<<15 - 1, bias: 1 << 7, mask: 1<<8 - 1}
	}
	return alphabet{limit: symbolsPerLevel/2 - 1, bias: symbolsPerLevel / 2, mask: 1<<(16-2*maxLevel) - 1}
}

// describeSymbol returns a symbol's level, and the high bits of its differences.
func (p *Plane) describeSymbol(symbol uint32) (level, highBits uint32) {
	if !p.IsNarrow {
		level = min(symbol/symbolsPerLevel, maxLevel)
	}
	return level, symbol - level*symbolsPerLevel - uint32(p.getAlphabet().bias)
}

// countLanes returns a power of two.
func countLanes(wordCount int) int {
	laneCount := vectorLaneCount
	for laneCount < maxLaneCount && 2*laneCount*minWordsPerLane < wordCount {
		laneCount *= 2
	}
	return laneCount
}

// countVectorWords returns the length of the prefix that the vector kernels process.
func countVectorWords(wordCount int) int {
	if !hasVectorKernels {
		return 0
	}
	return wordCount - wordCount%countLanes(wordCount)
}
