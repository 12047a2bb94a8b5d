package clientapi

import "sync"

// pooledBufferLimit is the largest capacity that is reused, in bytes.
const pooledBufferLimit = 64 << 10

// pooledBuffer is shared by the streams that one core writes in turn, and so stays in its cache.
type pooledBuffer struct{ data []byte }

var pooledBuffers = sync.Pool{New: func() any { return new(pooledBuffer) }}

// acquireBuffer returns an empty buffer.
func acquireBuffer() *pooledBuffer { return pooledBuffers.Get().(*pooledBuffer) }

func releaseBuffer(buffer *pooledBuffer) {
	if cap(buffer.data) <= pooledBufferLimit {
		buffer.data = buffer.data[:0]
		pooledBuffers.Put(buffer)
	}
}
