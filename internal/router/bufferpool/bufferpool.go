// Package bufferpool has the buffers in which responses are encoded. The streams
// that one core writes in turn share a buffer, which so stays in its cache.
package bufferpool

import "sync"

// capacityLimit is the largest capacity that is reused, in bytes.
const capacityLimit = 64 << 10

// Buffer is a reusable slice.
type Buffer struct{ Data []byte }

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// Acquire returns an empty Buffer.
func Acquire() *Buffer { return buffers.Get().(*Buffer) }

// Release ends the caller's use of b and its Data.
func (b *Buffer) Release() {
	if cap(b.Data) <= capacityLimit {
		b.Data = b.Data[:0]
		buffers.Put(b)
	}
}
