package shm

import (
	"errors"
	"io"
)

// AllocationBytes is the unit in which a file's memory is allocated.
const AllocationBytes = 16 << 20

// ErrNoMemory means that the machine, a cgroup or /dev/shm has too little memory left.
var ErrNoMemory = errors.New("not enough free memory")

// File is a file of fixed size whose pages never leave memory. Its own writes change none of
// its timestamps, so those reveal a write by another process. It is safe for concurrent
// use, except for Close.
type File interface {
	io.ReaderAt
	// WriteAt allocates the memory that it needs.
	io.WriterAt
	io.Closer
	// Allocate allocates the unit that contains offset, so that a later write is only a copy.
	Allocate(offset int64) error
}
