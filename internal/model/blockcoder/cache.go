package blockcoder

import (
	"io"
	"sync"
	"time"
	"unique"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/store"
)

const (
	// maxEntryCount bounds the index to about 30 MB. It is the block count of a 1 TB version.
	maxEntryCount = 1 << 18
	// minEntryCount keeps a tiny ring from overwriting the blocks that are being sent.
	minEntryCount = 64
	reopenDelay   = 250 * time.Millisecond
)

// cache keeps recent coded blocks in the store's scratch file, as a ring. Nothing
// is fsynced or recovered: a lost block is encoded again, and a receiver rejects a
// corrupt one.
type cache struct {
	store    *store.Store
	maxBytes int64

	mutex sync.Mutex
	// ring is nil while there is no scratch file.
	ring         *ring
	usedAt       time.Time
	nextOpenTime time.Time
}

type cacheKey struct {
	// digests has the target's, and the base's or zero.
	digests unique.Handle[[2]core.Digest]
	index   int
}

func newCacheKey(target *store.Version, base core.Digest, index int) cacheKey {
	return cacheKey{digests: unique.Make([2]core.Digest{target.Manifest().Digest(), base}), index: index}
}

// ring addresses its file by positions that only increase, modulo capacity.
type ring struct {
	file     disk.File
	capacity int64
	end      int64
	entries  map[cacheKey]disk.Range
	// keys is in order of insertion.
	keys []cacheKey
}

// isReadable is false well before an entry is overwritten, which leaves its readers time to finish.
func (r *ring) isReadable(entry disk.Range) bool {
	return entry.Length > 0 && r.end-entry.Offset <= r.capacity-r.capacity/4
}

func (r *ring) canHold(length int64) bool { return r != nil && length <= r.capacity/minEntryCount }

func (r *ring) newReader(entry disk.Range) *io.SectionReader {
	return io.NewSectionReader(r.file, entry.Offset%r.capacity, entry.Length)
}

// findBlock returns nil if the block is not cached.
func (c *cache) findBlock(key cacheKey) *io.SectionReader {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ring == nil || !c.ring.isReadable(c.ring.entries[key]) {
		return nil
	}
	c.usedAt = time.Now()
	return c.ring.newReader(c.ring.entries[key])
}

// addBlock returns the cached copy of coded, or nil if there is no space.
func (c *cache) addBlock(key cacheKey, coded []byte) *io.SectionReader {
	r, entry := c.allocateEntry(int64(len(coded)))
	if r == nil {
		return nil
	}
	_, err := r.file.WriteAt(coded, entry.Offset%r.capacity)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if c.ring == r {
			c.ring = nil
		}
		return nil
	}
	r.entries[key], r.keys = entry, append(r.keys, key)
	for len(r.keys) > maxEntryCount || len(r.keys) > 0 && !r.isReadable(r.entries[r.keys[0]]) {
		delete(r.entries, r.keys[0])
		r.keys = r.keys[1:]
	}
	return r.newReader(entry)
}

func (c *cache) allocateEntry(length int64) (*ring, disk.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedAt = time.Now()
	if c.ring == nil && !c.usedAt.Before(c.nextOpenTime) {
		c.nextOpenTime = c.usedAt.Add(reopenDelay)
		if file, capacity, err := c.store.OpenScratchFile(c.maxBytes); err == nil {
			c.ring = &ring{file: file, capacity: capacity, entries: map[cacheKey]disk.Range{}}
		}
	}
	r := c.ring
	if !r.canHold(length) {
		return nil, disk.Range{}
	}
	if remaining := r.capacity - r.end%r.capacity; length > remaining {
		r.end += remaining
	}
	r.end += length
	return r, disk.Range{Offset: r.end - length, Length: length}
}

// closeIfIdle frees the cache, and reports whether it did so, once after each use.
func (c *cache) closeIfIdle(idleTimeout time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.usedAt.IsZero() || time.Since(c.usedAt) < idleTimeout {
		return false
	}
	c.ring, c.usedAt = nil, time.Time{}
	c.store.CloseScratchFile()
	return true
}
