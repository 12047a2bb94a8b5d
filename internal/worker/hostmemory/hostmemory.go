// Package hostmemory locks files in the page cache, so that another process reads
// them at the speed of memory, and gets the bytes that the caller has verified.
package hostmemory

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// lockStepBytes bounds the time for which Lock ignores its context.
const lockStepBytes = 64 << 20

// Files is a set of locked files.
type Files struct{ files []lockedFile }

type lockedFile struct {
	path    string
	mapping []byte
	// changeTime, unlike the modification time, cannot be set back.
	changeTime unix.Timespec
}

// Lock reads the files at paths into memory, and keeps them there until Unlock.
func Lock(ctx context.Context, paths []string) (*Files, error) {
	locked := &Files{}
	for _, path := range paths {
		if err := locked.lockFile(ctx, path); err != nil {
			locked.Unlock()
			return nil, err
		}
	}
	return locked, nil
}

func (f *Files) lockFile(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil || status.Size == 0 {
		return err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(status.Size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("mmap: %w", err)
	}
	f.files = append(f.files, lockedFile{path, mapping, status.Ctim})
	for start := 0; start < len(mapping) && ctx.Err() == nil; start += lockStepBytes {
		if err := unix.Mlock(mapping[start:min(start+lockStepBytes, len(mapping))]); err != nil {
			return fmt.Errorf("mlock, which needs a sufficient RLIMIT_MEMLOCK: %w", err)
		}
	}
	return ctx.Err()
}

// IsUnchanged reports whether no file was written, replaced or linked since Lock. It may be called after Unlock.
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
		_ = unix.Munmap(file.mapping) // The mapping is valid.
	}
}
