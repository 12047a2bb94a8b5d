package faultdisk

import (
	"time"

	"github.com/bits-and-blooms/bitset"
)

// cacheUnitBytes is the kernel's default readahead.
const cacheUnitBytes = 128 << 10

// cacheRange adds a range of a file to the emulated page cache, and returns the time until the disk has read the
// part that was absent. A write reads nothing.
func (d *Disk) cacheRange(path string, offset int64, length int, isRead bool) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.faults.ColdReadBytesPerSecond == 0 {
		return 0
	}
	if d.cachedUnits[path] == nil {
		d.cachedUnits[path] = new(bitset.BitSet)
	}
	var absentBytes int64
	for unit := uint(offset / cacheUnitBytes); int64(unit)*cacheUnitBytes < offset+int64(length); unit++ {
		if !d.cachedUnits[path].Test(unit) {
			d.cachedUnits[path].Set(unit)
			absentBytes += cacheUnitBytes
		}
	}
	if !isRead || absentBytes == 0 {
		return 0
	}
	return d.reserveTimeLocked(absentBytes, d.faults.ColdReadBytesPerSecond)
}
