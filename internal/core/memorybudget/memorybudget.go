// Package memorybudget divides a limit on the memory of request bodies among API keys.
//
// A key's share is a multiple of the memory that remains free, as in a switch with shared
// buffers. So one key can use most of an idle budget, and no set of keys can use all of it.
package memorybudget

import (
	"sync"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/units"
)

// largeSize is the reservation from which a request leaves part of its key's share to smaller ones.
const largeSize = 1 * units.MiB

// Budget is safe for concurrent use. A nil Budget has no limit.
type Budget struct {
	limit units.Bytes

	mutex    sync.Mutex
	usedSize units.Bytes
	// excessSize is the part of usedSize that Resize has added beyond a key's share. It reduces no other key's share.
	excessSize units.Bytes
	// keySizes has no zero value.
	keySizes map[uint64]units.Bytes
}

// New returns a Budget of limit bytes.
func New(limit units.Bytes) *Budget { return &Budget{limit: limit, keySizes: map[uint64]units.Bytes{}} }

// GetUsedSize returns the sum of all reservations.
func (b *Budget) GetUsedSize() units.Bytes {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedSize
}

// IsOvercommitted reports whether keys hold over an eighth of the limit beyond their shares.
func (b *Budget) IsOvercommitted() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.excessSize > b.limit/8
}

// Reservation is one request's part of a Budget. It is not safe for concurrent use.
type Reservation struct {
	budget           *Budget
	keyHash          uint64
	priority         core.Priority
	size, excessSize units.Bytes
}

// NewReservation returns an empty reservation for the key with keyHash.
func (b *Budget) NewReservation(keyHash uint64, priority core.Priority) Reservation {
	return Reservation{budget: b, keyHash: keyHash, priority: priority}
}

// TryResize changes the reservation to size, unless that exceeds the key's share. A
// reduction always succeeds, and so does the only reservation of a budget, up to its limit.
func (r *Reservation) TryResize(size units.Bytes) bool { return r.resize(size, false) }

// Resize changes the reservation to size, even beyond the key's share, and reports whether it is within it.
// It is for memory that is already in use.
func (r *Reservation) Resize(size units.Bytes) (isWithinShare bool) { return r.resize(size, true) }

// GetSize returns the reserved bytes.
func (r *Reservation) GetSize() units.Bytes { return r.size }

func (r *Reservation) resize(size units.Bytes, isForced bool) bool {
	b, increase := r.budget, size-r.size
	if b == nil || increase == 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	keySize, freeSize := b.keySizes[r.keyHash]+increase, b.limit-(b.usedSize-b.excessSize)-increase
	isAlone := !isForced && b.usedSize == r.size && freeSize >= 0
	isWithinShare := increase < 0 || isAlone || keySize <= computeShare(freeSize, size, r.priority)
	if !isWithinShare && !isForced {
		return false
	}
	excessIncrease := max(min(increase, 0), -r.excessSize)
	if !isWithinShare {
		excessIncrease = increase
	}
	b.excessSize, r.excessSize = b.excessSize+excessIncrease, r.excessSize+excessIncrease
	b.usedSize, b.keySizes[r.keyHash], r.size = b.usedSize+increase, keySize, size
	if keySize == 0 {
		delete(b.keySizes, r.keyHash)
	}
	return isWithinShare
}

// Release frees the reservation.
func (r *Reservation) Release() { r.TryResize(0) }

// computeShare lets a single key fill 1/2, 2/3 or 4/5 of the budget with large requests, in order of priority.
func computeShare(freeSize, requestSize units.Bytes, priority core.Priority) units.Bytes {
	factor := units.Bytes(2)
	switch priority {
	case core.PriorityLow:
		factor = 1
	case core.PriorityHigh:
		factor = 4
	}
	if requestSize < largeSize {
		factor *= 4
	}
	return factor * freeSize
}
