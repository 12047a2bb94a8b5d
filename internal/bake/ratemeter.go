package bake

import (
	"time"

	"github.com/gulmora/gulmora/internal/core/clock"
)

const rateWindowSecondCount = 30

// rateMeter measures a rate over the window that ends with its latest event, so an
// epoch that no longer gets requests keeps its last rate.
type rateMeter struct {
	firstAt, lastAt clock.Instant
	// counts is indexed by the seconds since firstAt, modulo its length. It is nil before the first event.
	counts []int
}

// addEvents accepts times in any order after the first.
func (m *rateMeter) addEvents(at clock.Instant, count int) {
	if m.counts == nil {
		m.firstAt, m.lastAt, m.counts = at, at, make([]int, rateWindowSecondCount)
	}
	index, lastIndex := m.getSecondIndex(at), m.getSecondIndex(m.lastAt)
	for offset := range min(index-lastIndex, len(m.counts)) {
		m.counts[(index-offset)%len(m.counts)] = 0
	}
	if lastIndex-index < len(m.counts) {
		m.counts[index%len(m.counts)] += count
	}
	m.lastAt = max(m.lastAt, at)
}

func (m *rateMeter) getSecondIndex(at clock.Instant) int { return int(at.Sub(m.firstAt) / time.Second) }

// computeRate returns events per second.
func (m *rateMeter) computeRate() float64 {
	total := 0
	for _, count := range m.counts {
		total += count
	}
	return float64(total) / min(max(m.lastAt.Sub(m.firstAt).Seconds(), 1), rateWindowSecondCount)
}
