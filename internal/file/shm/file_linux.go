package shm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// fileMode keeps an engine from writing through a mapping, which changes no timestamp on a tmpfs.
	fileMode = 0o440
	// lockOnFault is MLOCK_ONFAULT of mlock2(2).
	lockOnFault = 1
)

func checkSupport() error {
	var status unix.Statfs_t
	if err := unix.Statfs(parentPath, &status); err != nil {
		return fmt.Errorf("statfs %s: %w", parentPath, err)
	}
	if status.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not a tmpfs", parentPath)
	}
	return nil
}

type mappedFile struct {
	path string
	// reservation is the address range in which data is aligned to a huge page.
	reservation []byte
	data        []byte
	units       []allocationUnit
	groupBytes  int64
}

type allocationUnit struct {
	mutex       sync.Mutex
	isAllocated bool
}

// CreateFile creates a sparse file, and its directories, inside a Directory. groupBytes is the size
// of all files that belong together, which determines how much memory an allocation must leave free.
func CreateFile(path string, size, groupBytes int64) (File, error) {
	if err := os.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(size); err != nil {
		return nil, err
	}
	f := &mappedFile{path: path, units: make([]allocationUnit, (size+AllocationBytes-1)/AllocationBytes), groupBytes: groupBytes}
	if size == 0 {
		return f, nil
	}
	if err := f.mapFile(file, int(size)); err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), f.Close())
	}
	return f, nil
}

func (f *mappedFile) mapFile(file *os.File, size int) (err error) {
	if f.reservation, err = unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE); err != nil {
		return err
	}
	padding := -uintptr(unsafe.Pointer(&f.reservation[0])) % hugePageBytes
	f.data = f.reservation[padding:][:size]
	start := unsafe.Pointer(&f.data[0])
	if _, err := unix.MmapPtr(int(file.Fd()), 0, start, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return err
	}
	_ = unix.Madvise(f.data, unix.MADV_HUGEPAGE) // It takes effect on a tmpfs with huge=advise.
	// Without swap space the kernel cannot evict the pages, so they need no lock.
	if _, _, errno := unix.Syscall(unix.SYS_MLOCK2, uintptr(start), uintptr(size), lockOnFault); errno != 0 && hasSwapSpace() {
		return fmt.Errorf("mlock, which needs a sufficient RLIMIT_MEMLOCK: %w", errno)
	}
	return nil
}

func hasSwapSpace() bool {
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) != nil || info.Totalswap > 0
}

// Allocate uses read faults. On a tmpfs they allocate and map a page as writable, and leave the timestamps unchanged.
func (f *mappedFile) Allocate(offset int64) error {
	unit := &f.units[offset/AllocationBytes]
	unit.mutex.Lock()
	defer unit.mutex.Unlock()
	if unit.isAllocated {
		return nil
	}
	data := f.data[offset-offset%AllocationBytes:]
	data = data[:min(len(data), AllocationBytes)]
	var status unix.Statfs_t
	if err := unix.Statfs(parentPath, &status); err != nil {
		return fmt.Errorf("statfs %s: %w", parentPath, err)
	}
	if err := cmp.Or(checkFreeSpace(status, int64(len(data)), f.groupBytes), CheckFreeMemory(int64(len(data)), f.groupBytes)); err != nil {
		return err
	}
	allocateHugePages(data[:len(data)-len(data)%hugePageBytes])
	switch err := unix.Madvise(data, unix.MADV_POPULATE_READ); {
	case errors.Is(err, unix.EINVAL):
		return fmt.Errorf("madvise(MADV_POPULATE_READ), which needs Linux 5.14: %w", err)
	case err != nil:
		return fmt.Errorf("%w for %s: %w", ErrNoMemory, f.path, err)
	}
	unit.isAllocated = true
	return nil
}

// allocateHugePages needs no privilege and no setting, because MADV_COLLAPSE (Linux 6.1) ignores the mount's
// huge option. It requires one small page in each range. Where it fails, the range gets small pages.
func allocateHugePages(data []byte) {
	for offset := 0; offset < len(data); offset += hugePageBytes {
		_ = unix.Madvise(data[offset:][:os.Getpagesize()], unix.MADV_POPULATE_READ)
	}
	if len(data) > 0 {
		_ = unix.Madvise(data, unix.MADV_COLLAPSE)
	}
}

func (f *mappedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 0 || offset+int64(len(buffer)) > int64(len(f.data)) {
		return 0, io.EOF
	}
	return f.copyBytes(buffer, f.data[offset:])
}

func (f *mappedFile) WriteAt(data []byte, offset int64) (int, error) {
	end := offset + int64(len(data))
	if offset < 0 || end > int64(len(f.data)) {
		return 0, fmt.Errorf("%d bytes at offset %d are outside %s", len(data), offset, f.path)
	}
	for unitOffset := offset - offset%AllocationBytes; unitOffset < end; unitOffset += AllocationBytes {
		if err := f.Allocate(unitOffset); err != nil {
			return 0, err
		}
	}
	return f.copyBytes(f.data[offset:], data)
}

// copyBytes turns SIGBUS, from a truncated file or an uncorrectable memory error, into an error.
func (f *mappedFile) copyBytes(destination, source []byte) (byteCount int, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("access to %s: %v", f.path, fault)
		}
	}()
	return copy(destination, source), nil
}

func (f *mappedFile) Close() error {
	if f.reservation == nil {
		return nil
	}
	return unix.Munmap(f.reservation)
}
