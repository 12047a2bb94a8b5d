// Package bufferpool recycles large buffers. A sync.Pool keeps a buffer for each
// processor, which is hundreds of megabytes of blocks on a large machine. A Pool
// never holds more buffers of a size than were in use at one time.
package bufferpool

import (
	"math/bits"
	"sync"
)

// Pool is safe for concurrent use. The zero value is empty.
type Pool struct {
	mutex sync.Mutex
	// free[n] is a stack of buffers of 2^n bytes, so the next one is the likeliest
	// to be in the processor's cache.
	free [bits.UintSize][][]byte
}

// UseBuffer calls use with a temporary buffer of size bytes, which must be
// positive. The buffer's content is arbitrary.
func (p *Pool) UseBuffer(size int, use func(buffer []byte) error) error {
	buffer := p.GetBuffer(size)
	defer p.PutBuffer(buffer)
	return use(buffer)
}

// GetBuffer is UseBuffer for a buffer that the caller returns with PutBuffer.
func (p *Pool) GetBuffer(size int) []byte {
	sizeClass := bits.Len(uint(size - 1))
	if buffer := p.popBuffer(sizeClass); buffer != nil {
		return buffer[:size]
	}
	return make([]byte, size, 1<<sizeClass)
}

// PutBuffer recycles a result of GetBuffer.
func (p *Pool) PutBuffer(buffer []byte) {
	sizeClass := bits.TrailingZeros(uint(cap(buffer)))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free[sizeClass] = append(p.free[sizeClass], buffer)
}

func (p *Pool) popBuffer(sizeClass int) (buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stack := p.free[sizeClass]; len(stack) > 0 {
		buffer, p.free[sizeClass] = stack[len(stack)-1], stack[:len(stack)-1]
	}
	return buffer
}

// Clear leaves the unused buffers to the garbage collector.
func (p *Pool) Clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.free[:])
}
