// Package faultdisk injects disk faults into a version store or a Raft database.
package faultdisk

import (
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// Faults are the active faults of a Disk. The zero value is a healthy disk.
type Faults struct {
	// Full fails writes and allocations with ENOSPC, and reports no free space.
	Full bool
	// BytesPerSecond limits the sum of reads and writes; 0 is no limit.
	BytesPerSecond int64
	// WriteBackBytesPerSecond models a healthy disk under a large page cache: an fsync waits
	// for the file's new bytes at this rate, and reads and writes cost nothing. 0 is no limit.
	WriteBackBytesPerSecond int64
	// ColdReadBytesPerSecond models an empty page cache: the first read of bytes that were not written
	// meanwhile waits at this rate, in one queue with the write-back. 0 is no limit.
	ColdReadBytesPerSecond int64
	// WriteDelay is added to every write of a file.
	WriteDelay time.Duration
	// SyncDelay is added to every fsync.
	SyncDelay time.Duration
	// CorruptWrites inverts one byte of every write, also to memory, and reports success.
	CorruptWrites bool
	// FailSync fails every fsync with EIO.
	FailSync bool
	// FullMemory fails every write to a file in memory, as if its pages could not be allocated.
	FullMemory bool
}

// Disk is the real file system with injected faults.
type Disk struct {
	disk.System

	mutex  sync.Mutex
	faults Faults
	// busyUntil is when the queued transfers end.
	busyUntil time.Time
	// dirtyBytes has, for each path, the bytes that were written under WriteBackBytesPerSecond since its last fsync.
	dirtyBytes map[string]int64
	// cachedUnits has, for each path, what was read or written under ColdReadBytesPerSecond.
	cachedUnits map[string]*bitset.BitSet
}

// New returns a healthy Disk.
func New() *Disk {
	return &Disk{dirtyBytes: map[string]int64{}, cachedUnits: map[string]*bitset.BitSet{}}
}

// SetFaults replaces the active faults, for files that are already open too.
func (d *Disk) SetFaults(faults Faults) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.faults = faults
	if faults.ColdReadBytesPerSecond == 0 {
		clear(d.cachedUnits)
	}
}

func (d *Disk) getFaults() Faults {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.faults
}

// reserveTransfer queues a transfer and returns the time until it ends.
func (d *Disk) reserveTransfer(byteCount int) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.reserveTimeLocked(int64(byteCount), d.faults.BytesPerSecond)
}

func (d *Disk) recordDirtyBytes(path string, byteCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.faults.WriteBackBytesPerSecond > 0 {
		d.dirtyBytes[path] += int64(byteCount)
	}
}

// reserveWriteBack queues the dirty bytes of path, and returns the time until they are written.
func (d *Disk) reserveWriteBack(path string) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	defer delete(d.dirtyBytes, path)
	return d.reserveTimeLocked(d.dirtyBytes[path], d.faults.WriteBackBytesPerSecond)
}

func (d *Disk) reserveTimeLocked(byteCount, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	delay := max(time.Until(d.busyUntil), 0) + time.Duration(float64(byteCount)/float64(bytesPerSecond)*float64(time.Second))
	d.busyUntil = time.Now().Add(delay)
	return delay
}

// EmulateSyncedWrite applies Full, BytesPerSecond and SyncDelay to a write and its
// fsync that the caller performs without this Disk.
func (d *Disk) EmulateSyncedWrite(byteCount int) error {
	faults := d.getFaults()
	if faults.Full {
		return syscall.ENOSPC
	}
	time.Sleep(d.reserveTransfer(byteCount) + faults.SyncDelay)
	return nil
}

// OpenFile implements disk.FS.
func (d *Disk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, disk: d, path: path}, nil
}

// GetFreeBytes implements disk.FS.
func (d *Disk) GetFreeBytes(path string) (int64, error) {
	if d.getFaults().Full {
		return 0, nil
	}
	return d.System.GetFreeBytes(path)
}

type faultyFile struct {
	disk.File
	disk *Disk
	path string
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	time.Sleep(f.disk.reserveTransfer(len(buffer)) + f.disk.cacheRange(f.path, offset, len(buffer), true))
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	faults := f.disk.getFaults()
	if faults.Full {
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	time.Sleep(faults.WriteDelay + f.disk.reserveTransfer(len(data)) + f.disk.cacheRange(f.path, offset, len(data), false))
	f.disk.recordDirtyBytes(f.path, len(data))
	return f.File.WriteAt(faults.corruptData(data), offset)
}

func (f Faults) corruptData(data []byte) []byte {
	if f.CorruptWrites && len(data) > 0 {
		data = slices.Clone(data)
		data[len(data)/2] ^= 0xff
	}
	return data
}

func (f *faultyFile) Reserve(reserved disk.Range) error {
	switch faults := f.disk.getFaults(); {
	case faults.Full:
		return &fs.PathError{Op: "fallocate", Path: f.path, Err: syscall.ENOSPC}
	case faults.WriteBackBytesPerSecond > 0:
		return nil // A disk only records extents. A tmpfs would allocate the page cache here, instead of at the write.
	default:
		return f.File.Reserve(reserved)
	}
}

func (f *faultyFile) Sync() error {
	faults := f.disk.getFaults()
	time.Sleep(faults.SyncDelay + f.disk.reserveWriteBack(f.path))
	if faults.FailSync {
		return &fs.PathError{Op: "fsync", Path: f.path, Err: syscall.EIO}
	}
	return f.File.Sync()
}
