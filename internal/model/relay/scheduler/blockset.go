package scheduler

import (
	"iter"
	"math"
	"math/bits"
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

// blockSet is a growing bit set of blocks that knows its size in each stripe.
// The zero value is empty.
type blockSet struct {
	words []uint64
	// counts[s] is the number of set bits whose index is s modulo StripeCount.
	counts [StripeCount]int
	// firstWordIndex is at most the index of the first nonzero word.
	firstWordIndex int
}

func (s *blockSet) getWord(index int) uint64 {
	if index < len(s.words) {
		return s.words[index]
	}
	return 0
}

func (s *blockSet) contains(block BlockIndex) bool {
	return s.getWord(int(block/wordBitCount))>>(block%wordBitCount)&1 != 0
}

func (s *blockSet) add(block BlockIndex) {
	if s.contains(block) {
		return
	}
	index := int(block / wordBitCount)
	if index >= len(s.words) {
		s.words = append(s.words, make([]uint64, index+1-len(s.words))...)
	}
	s.words[index] |= 1 << (block % wordBitCount)
	s.counts[block%StripeCount]++
	s.firstWordIndex = min(s.firstWordIndex, index)
}

func (s *blockSet) remove(block BlockIndex) {
	if s.contains(block) {
		s.words[block/wordBitCount] &^= 1 << (block % wordBitCount)
		s.counts[block%StripeCount]--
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

// selectStripes returns a view of the blocks of s in stripes.
func (s *blockSet) selectStripes(stripes StripeMask) blockView {
	for s.firstWordIndex < len(s.words) && s.words[s.firstWordIndex] == 0 {
		s.firstWordIndex++
	}
	mask := stripes.expandToWord()
	return blockView{start: s.firstWordIndex, end: len(s.words), getWord: func(index int) uint64 { return s.words[index] & mask }}
}

// blockView is a set of blocks that is computed word by word when it is read.
type blockView struct {
	// The words before start and from end on are empty.
	start, end int
	getWord    func(index int) uint64
}

// filter returns the blocks of v whose bits getMask sets.
func (v blockView) filter(getMask func(index int) uint64) blockView {
	return blockView{start: v.start, end: v.end, getWord: func(index int) uint64 {
		word := v.getWord(index)
		if word == 0 {
			return 0
		}
		return word & getMask(index)
	}}
}

// countUpTo returns the number of blocks, or limit if there are more.
func (v blockView) countUpTo(limit int) int {
	count := 0
	for index := v.start; index < v.end && count < limit; index++ {
		count += bits.OnesCount64(v.getWord(index))
	}
	return min(count, limit)
}

// iterate yields the blocks in ascending order, without the first skipCount.
func (v blockView) iterate(skipCount int) iter.Seq[BlockIndex] {
	return func(yield func(BlockIndex) bool) {
		for index := v.start; index < v.end; index++ {
			word := v.getWord(index)
			if count := bits.OnesCount64(word); count <= skipCount {
				skipCount -= count
				continue
			}
			for ; word != 0; word &= word - 1 {
				if skipCount > 0 {
					skipCount--
				} else if !yield(BlockIndex(index*wordBitCount + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (v blockView) findFirst() (BlockIndex, bool) {
	for block := range v.iterate(0) {
		return block, true
	}
	return 0, false
}

func (v blockView) findLast() (BlockIndex, bool) {
	for index := v.end - 1; index >= v.start; index-- {
		if word := v.getWord(index); word != 0 {
			return BlockIndex(index*wordBitCount + bits.Len64(word) - 1), true
		}
	}
	return 0, false
}
