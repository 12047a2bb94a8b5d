package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func evictRange(file *os.File, evicted Range) {
	// A length of 0 would mean the rest of the file.
	if evicted.Length > 0 {
		_ = unix.Fadvise(int(file.Fd()), evicted.Offset, evicted.Length, unix.FADV_DONTNEED)
	}
}
