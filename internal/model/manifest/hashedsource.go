package manifest

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync/atomic"
)

// HashedSource is a Source with its manifest. It is safe for concurrent use.
//
// A write through a memory mapping changes no file's revision, so the manifest could mix two
// states of the files. It describes one state once a second read of every block has matched the first.
// A checksum suffices for that comparison, and costs a quarter of a hash.
type HashedSource struct {
	*Source
	Manifest *Manifest

	checksums []uint32
	isReread  []atomic.Bool
}

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

// ReadBlock reads a block into buffer. It returns ErrSourceChanged if the block differs from the one that was hashed.
func (s *HashedSource) ReadBlock(index int, buffer []byte) ([]byte, error) {
	extent := s.Manifest.LocateBlock(index)
	data, err := s.ReadExtent(extent, buffer)
	if err != nil {
		return nil, err
	}
	if computeChecksum(data) != s.checksums[index] {
		return nil, fmt.Errorf("%w: %q was modified at offset %d", ErrSourceChanged, s.files[extent.FileIndex].Path, extent.Offset)
	}
	s.isReread[index].Store(true)
	return data, nil
}

// RereadBlocks calls ReadBlock for each block that matches, unless such a call has already succeeded.
func (s *HashedSource) RereadBlocks(ctx context.Context, matches func(index int) bool) error {
	return visitBlocks(ctx, s.Manifest, func(index int, buffer []byte) (err error) {
		if matches(index) && !s.isReread[index].Load() {
			_, err = s.ReadBlock(index, buffer)
		}
		return err
	})
}
