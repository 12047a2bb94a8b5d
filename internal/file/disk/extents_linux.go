package disk

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func reserveSpace(file *os.File, reserved Range) error {
	for {
		err := unix.Fallocate(int(file.Fd()), 0, reserved.Offset, reserved.Length)
		if err == nil || errors.Is(err, errors.ErrUnsupported) {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fallocate", Path: file.Name(), Err: err}
		}
	}
}

func cloneRange(destination, source *os.File, sourceRange Range, offset int64) error {
	return os.NewSyscallError("FICLONERANGE", unix.IoctlFileCloneRange(int(destination.Fd()), &unix.FileCloneRange{
		Src_fd: int64(source.Fd()), Src_offset: uint64(sourceRange.Offset), Src_length: uint64(sourceRange.Length), Dest_offset: uint64(offset),
	}))
}

// These follow linux/fiemap.h.
const (
	fiemapRequest      = 0xc020660b
	fiemapExtentShared = 0x2000
)

type fiemap struct {
	start, length                  uint64
	_, mappedCount, extentCount, _ uint32
	extents                        [256]struct {
		logicalOffset, physicalOffset, length, _, _ uint64
		flags, _, _, _                              uint32
	}
}

func listSharedRanges(file *os.File) (ranges []Range) {
	request := new(fiemap)
	for {
		request.length, request.extentCount = math.MaxInt64-request.start, uint32(len(request.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(request))); errno != 0 || request.mappedCount == 0 {
			return ranges
		}
		for _, extent := range request.extents[:request.mappedCount] {
			if extent.flags&fiemapExtentShared != 0 {
				ranges = append(ranges, Range{Offset: int64(extent.physicalOffset), Length: int64(extent.length)})
			}
			request.start = extent.logicalOffset + extent.length
		}
	}
}
