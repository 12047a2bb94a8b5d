package faultdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

const ownerWritable = 0o200

// CorruptVersion changes one byte in each of blockCount evenly spaced blocks of
// a stored version, starting with block 0, on the disk and in memory. The node may be running.
func CorruptVersion(dataDirectory string, digest core.Digest, blockCount int) error {
	m, filesDirectory, err := store.InspectVersion(dataDirectory, digest)
	if err != nil {
		return fmt.Errorf("corrupt version %s: %w", digest.Short(), err)
	}
	memoryDirectory, isInMemory := store.FindMemoryDirectory(dataDirectory, digest)
	if isInMemory {
		// The node may release the copy meanwhile.
		if err := corruptFiles(m, memoryDirectory, blockCount); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return corruptFiles(m, filesDirectory, blockCount)
}

func corruptFiles(m *manifest.Manifest, filesDirectory string, blockCount int) error {
	blockCount = min(blockCount, m.BlockCount())
	for i := range blockCount {
		extent := m.LocateBlock(i * m.BlockCount() / blockCount)
		if err := incrementByte(filepath.Join(filesDirectory, m.Files()[extent.FileIndex].Path), extent.Offset); err != nil {
			return err
		}
	}
	return nil
}

// incrementByte does not invert the byte, so a second call does not restore it.
func incrementByte(path string, offset int64) error {
	// A file in memory is read-only.
	if info, err := os.Stat(path); err == nil && info.Mode()&ownerWritable == 0 {
		if err := os.Chmod(path, info.Mode()|ownerWritable); err != nil {
			return err
		}
	}
	return disk.UseFile(disk.System{}, path, os.O_RDWR, func(file disk.File) error {
		var value [1]byte
		if _, err := file.ReadAt(value[:], offset); err != nil {
			return err
		}
		value[0]++
		_, err := file.WriteAt(value[:], offset)
		return err
	})
}
