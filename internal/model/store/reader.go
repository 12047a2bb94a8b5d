package store

import (
	"fmt"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Files implements manifest.ModelReader.
func (v *Version) Files() []manifest.File { return v.manifest.Files() }

// ReadExtent implements manifest.ModelReader. It does not hash the data. The
// error matches ErrMissing if the extent has a block that is not stored.
func (v *Version) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	if !v.HasExtent(extent) {
		return nil, fmt.Errorf("version %s, extent %+v: %w", v.manifest.Digest().Short(), extent, ErrMissing)
	}
	return buffer[:extent.Length], v.files.readExtent(extent, buffer)
}

// NewBaseReader returns the reader for decoding blocks against v, on a machine with
// memoryBytes of memory. Unless that can cache v, its successor and the coded blocks, the
// reader evicts what it has read, and the successor reuses those pages (journal/full-size.md).
func (v *Version) NewBaseReader(memoryBytes int64) manifest.ModelReader {
	const cachedCopyCount = 3
	if v.manifest.TotalBytes() <= memoryBytes/cachedCopyCount {
		return v
	}
	return evictingReader{v}
}

type evictingReader struct{ *Version }

func (r evictingReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	data, err := r.Version.ReadExtent(extent, buffer)
	if err != nil {
		return nil, err
	}
	return data, r.files.useFile(extent.FileIndex, func(file disk.File) error {
		file.Evict(disk.Range{Offset: extent.Offset, Length: int64(extent.Length)})
		return nil
	})
}

// HasExtent reports whether extent is inside a file, and its blocks are readable.
func (v *Version) HasExtent(extent manifest.Extent) bool {
	blocks, isValid := v.manifest.FindBlocks(extent)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return isValid && (v.presumedIntact || int(v.verified.OnesBetween(uint(blocks.Start), uint(blocks.End))) == blocks.End-blocks.Start)
}
