// Package hostmemory locks files in the page cache, so that another process reads
// them at the speed of memory, and gets the bytes that the caller has verified.
package hostmemory

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Files is a set of mapped files, whose ranges can be locked.
type Files struct{ files []lockedFile }

type lockedFile struct {
	path    string
	mapping []byte
	// changeTime, unlike the modification time, cannot be set back.
	changeTime unix.Timespec
}

// Map maps the files at paths until Unlock.
func Map(paths []string) (*Files, error) {
	locked := &Files{}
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
	f.files = append(f.files, lockedFile{path, mapping, status.Ctim})
	return nil
}

// LockRange reads a range of the file at paths[fileIndex] into memory, and keeps it there until Unlock.
// It is safe for concurrent use.
func (f *Files) LockRange(fileIndex int, offset int64, length int) error {
	mapping := f.files[fileIndex].mapping
	if offset+int64(length) > int64(len(mapping)) {
		return fmt.Errorf("%s has %d bytes, expected at least %d", f.files[fileIndex].path, len(mapping), offset+int64(length))
	}
	data := mapping[offset-offset%int64(os.Getpagesize()) : offset+int64(length)]
	_ = unix.Madvise(data, unix.MADV_WILLNEED) // Page faults alone would read the disk in small requests.
	if err := unix.Mlock(data); err != nil {
		return fmt.Errorf("mlock, which needs a sufficient RLIMIT_MEMLOCK: %w", err)
	}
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
