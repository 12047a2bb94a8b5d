// Package hostmemory locks files in the page cache, so that another process reads
// them at the speed of memory, and gets the bytes that the caller has verified.
package hostmemory

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/gulmora/gulmora/internal/file/shm"
)

// maxFolioBytes aligns each locked range. Linux counts a large folio that was locked in parts as reclaimable memory.
const maxFolioBytes = 2 << 20

// Files is a set of mapped files, whose ranges can be locked.
type Files struct {
	files           []lockedFile
	totalBytes      int64
	checkFreeMemory func(neededBytes, groupBytes int64) error

	mutex sync.Mutex
	// checkedBytes can be locked before the next check of the free memory.
	checkedBytes int64
}

type lockedFile struct {
	path    string
	mapping []byte
	// changeTime, unlike the modification time, cannot be set back.
	changeTime unix.Timespec
}

// Map maps the files at paths until Unlock.
func Map(paths []string) (*Files, error) {
	locked := &Files{checkFreeMemory: shm.CheckFreeMemory}
	for _, path := range paths {
		if err := locked.mapFile(path); err != nil {
			locked.Unlock()
			return nil, err
		}
	}
	return locked, nil
}

func (f *Files) mapFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return err
	}
	var mapping []byte
	if status.Size > 0 {
		if mapping, err = unix.Mmap(int(file.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_SHARED); err != nil {
			return fmt.Errorf("mmap: %w", err)
		}
	}
	f.files, f.totalBytes = append(f.files, lockedFile{path, mapping, status.Ctim}), f.totalBytes+status.Size
	return nil
}

// LockRange reads a range of the file at paths[fileIndex] into memory, and keeps it there until Unlock.
// It is safe for concurrent use. The error matches shm.ErrNoMemory if that would leave the engines too little memory.
func (f *Files) LockRange(fileIndex int, offset int64, length int) error {
	mapping := f.files[fileIndex].mapping
	if offset+int64(length) > int64(len(mapping)) {
		return fmt.Errorf("%s has %d bytes, expected at least %d", f.files[fileIndex].path, len(mapping), offset+int64(length))
	}
	if err := f.reserveBytes(int64(length)); err != nil {
		return err
	}
	end := offset + int64(length) + maxFolioBytes - 1
	data := mapping[offset-offset%maxFolioBytes : min(end-end%maxFolioBytes, int64(len(mapping)))]
	_ = unix.Madvise(data, unix.MADV_WILLNEED) // Page faults alone would read the disk in small requests.
	if err := unix.Mlock(data); err != nil {
		return fmt.Errorf("mlock, which needs a sufficient RLIMIT_MEMLOCK: %w", err)
	}
	return nil
}

// reserveBytes checks in steps, because another version may still be freeing its memory, and an engine allocating.
func (f *Files) reserveBytes(byteCount int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.checkedBytes < byteCount {
		stepBytes := max(byteCount, shm.AllocationBytes)
		if err := f.checkFreeMemory(stepBytes, f.totalBytes); err != nil {
			return err
		}
		f.checkedBytes = stepBytes
	}
	f.checkedBytes -= byteCount
	return nil
}

// IsUnchanged reports whether no file was written, replaced or linked since Map. It may be called after Unlock.
func (f *Files) IsUnchanged() bool {
	for _, file := range f.files {
		var status unix.Stat_t
		if err := unix.Stat(file.path, &status); err != nil || status.Ctim != file.changeTime {
			return false
		}
	}
	return true
}

// Unlock lets the kernel evict the files. It must be called once.
func (f *Files) Unlock() {
	for _, file := range f.files {
		_ = unix.Munmap(file.mapping) // It fails only for an empty file.
	}
}
