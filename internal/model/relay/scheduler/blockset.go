package scheduler

import (
	"iter"
	"math"
	"math/bits"

	"github.com/bits-and-blooms/bitset"
)

// StripeCount is the largest number of workers in a site that fetch blocks from
// other sites. It is part of the protocol, and is 2, 4 or 8. More stripes lighten
// each owner, but add queued bytes on capped links; see journal/relay-distribution.md.
const StripeCount = 4

// StripeMask is a set of stripes, one bit for each.
type StripeMask uint8

// AllStripes contains every stripe.
const AllStripes StripeMask = 1<<StripeCount - 1

const wordBitCount = 64

func (m StripeMask) containsStripe(stripe int) bool { return m>>stripe&1 != 0 }

func (m StripeMask) containsBlock(block BlockIndex) bool {
	return m.containsStripe(int(block % StripeCount))
}

func (m StripeMask) countStripes() int { return bits.OnesCount(uint(m)) }

// expandToWord repeats m over the bits of a blockSet word.
func (m StripeMask) expandToWord() uint64 {
	return uint64(m) * (math.MaxUint64 / uint64(AllStripes))
}

// blockSet is a bit set of blocks that knows its size in each stripe.
type blockSet struct {
	words []uint64
	// counts[s] is the number of set bits whose index is s modulo StripeCount.
	counts [StripeCount]int
	// firstWordIndex is at most the index of the first nonzero word.
	firstWordIndex int
}

// convertBitSet copies source, which may be nil.
func convertBitSet(source *bitset.BitSet, blockCount int) blockSet {
	set := newBlockSet(blockCount)
	if source != nil {
		copy(set.words, source.Words())
		set.assignWords(func(index int) uint64 { return set.words[index] })
	}
	return set
}

func newBlockSet(blockCount int) blockSet {
	return blockSet{words: make([]uint64, (blockCount+wordBitCount-1)/wordBitCount)}
}

func (s *blockSet) contains(block BlockIndex) bool {
	index := int(block / wordBitCount)
	return index < len(s.words) && s.words[index]>>(block%wordBitCount)&1 != 0
}

func (s *blockSet) add(block BlockIndex) {
	if !s.contains(block) {
		s.words[block/wordBitCount] |= 1 << (block % wordBitCount)
		s.counts[block%StripeCount]++
		s.firstWordIndex = min(s.firstWordIndex, int(block/wordBitCount))
	}
}

func (s *blockSet) remove(block BlockIndex) {
	if s.contains(block) {
		s.words[block/wordBitCount] &^= 1 << (block % wordBitCount)
		s.counts[block%StripeCount]--
	}
}

// assignWords replaces each word by computeWord of its index.
func (s *blockSet) assignWords(computeWord func(index int) uint64) {
	s.counts, s.firstWordIndex = [StripeCount]int{}, 0
	for index := range s.words {
		word := computeWord(index)
		s.words[index] = word
		for stripe := range StripeCount {
			s.counts[stripe] += bits.OnesCount64(word & StripeMask(1<<stripe).expandToWord())
		}
	}
}

func (s *blockSet) countBlocks() int {
	total := 0
	for _, count := range s.counts {
		total += count
	}
	return total
}

// getStripes returns the stripes in which s has a block.
func (s *blockSet) getStripes() StripeMask {
	var stripes StripeMask
	for stripe, count := range s.counts {
		if count > 0 {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

// findLastBlock returns the highest block of s, which must not be empty.
func (s *blockSet) findLastBlock() BlockIndex {
	index := len(s.words) - 1
	for s.words[index] == 0 {
		index--
	}
	return BlockIndex(index*wordBitCount + bits.Len64(s.words[index]) - 1)
}

// iterate yields the blocks in stripes in ascending order.
func (s *blockSet) iterate(stripes StripeMask) iter.Seq[BlockIndex] {
	return s.iterateFrom(s.skipEmptyWords(), stripes)
}

// skipEmptyWords returns the first index of the first nonzero word.
func (s *blockSet) skipEmptyWords() BlockIndex {
	for s.firstWordIndex < len(s.words) && s.words[s.firstWordIndex] == 0 {
		s.firstWordIndex++
	}
	return BlockIndex(s.firstWordIndex * wordBitCount)
}

// iterateFrom yields the blocks in stripes in ascending order. It begins at the
// word that contains start, and wraps around.
func (s *blockSet) iterateFrom(start BlockIndex, stripes StripeMask) iter.Seq[BlockIndex] {
	return func(yield func(BlockIndex) bool) {
		mask := stripes.expandToWord()
		index := int(start / wordBitCount)
		for range s.words {
			if index >= len(s.words) {
				index = 0
			}
			for word := s.words[index] & mask; word != 0; word &= word - 1 {
				if !yield(BlockIndex(index*wordBitCount + bits.TrailingZeros64(word))) {
					return
				}
			}
			index++
		}
	}
}
