package disk

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// GetMemoryBytes returns the machine's memory, which bounds the page cache, or math.MaxInt64 if it is unknown.
func GetMemoryBytes() int64 {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return math.MaxInt64
	}
	return int64(info.Totalram) * int64(info.Unit)
}

func evictRange(file *os.File, evicted Range) {
	// A length of 0 would mean the rest of the file.
	if evicted.Length > 0 {
		_ = unix.Fadvise(int(file.Fd()), evicted.Offset, evicted.Length, unix.FADV_DONTNEED)
	}
}
