package store

import (
	"fmt"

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

// HasExtent reports whether extent is inside a file, and its blocks are readable.
func (v *Version) HasExtent(extent manifest.Extent) bool {
	blocks, isValid := v.manifest.FindBlocks(extent)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return isValid && (v.presumedIntact || int(v.verified.OnesBetween(uint(blocks.Start), uint(blocks.End))) == blocks.End-blocks.Start)
}
