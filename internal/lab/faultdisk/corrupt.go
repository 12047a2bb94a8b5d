package faultdisk

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/store"
)

// CorruptVersion changes one byte in each of blockCount evenly spaced blocks of
// a stored version, starting with block 0. The node may be running.
func CorruptVersion(dataDirectory string, digest core.Digest, blockCount int) error {
	m, filesDirectory, err := store.InspectVersion(dataDirectory, digest)
	if err != nil {
		return fmt.Errorf("corrupt version %s: %w", digest.Short(), err)
	}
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
