package disk

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// CloneAlignment is the block size of XFS and Btrfs. A cloned range starts at a
// multiple of it, and ends at one or at the end of both files.
const CloneAlignment = 4096

// CanClone reports whether File.CloneRange works in directory. Calls for one
// directory must not be concurrent.
func CanClone(fileSystem FS, directory string) bool {
	path := filepath.Join(directory, "clone-probe")
	defer func() { _ = fileSystem.RemoveAll(path) }()
	if err := WriteFile(fileSystem, path, make([]byte, CloneAlignment)); err != nil {
		return false
	}
	err := UseFile(fileSystem, path, os.O_RDWR, func(file File) error {
		return file.CloneRange(path, Range{Length: CloneAlignment}, CloneAlignment)
	})
	return err == nil
}

// CountSavedBytes returns by how much the sum of the files' sizes exceeds their
// storage, because they are links or clones of each other. It skips a file that it
// cannot open.
func CountSavedBytes(fileSystem FS, paths []string) (savedBytes int64) {
	type inode struct{ device, number uint64 }
	isCounted := map[inode]bool{}
	var ranges []Range
	for _, path := range paths {
		_ = UseFile(fileSystem, path, os.O_RDONLY|syscall.O_NONBLOCK, func(file File) error {
			info, err := file.Stat()
			if err != nil {
				return err
			}
			stat := info.Sys().(*syscall.Stat_t)
			if key := (inode{uint64(stat.Dev), stat.Ino}); isCounted[key] { //nolint:unconvert // Dev is an int32 on Darwin.
				savedBytes += info.Size()
			} else {
				isCounted[key] = true
				ranges = append(ranges, file.ListSharedRanges()...)
			}
			return nil
		})
	}
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) })
	var coveredEnd int64
	for _, shared := range ranges {
		savedBytes += min(max(coveredEnd-shared.Offset, 0), shared.Length)
		coveredEnd = max(coveredEnd, shared.Offset+shared.Length)
	}
	return savedBytes
}
