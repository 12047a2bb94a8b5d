package manifest

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
)

// DefaultChunkSize is the chunk size in bytes when Options has none.
const DefaultChunkSize = 64_000_000

// A relay forwards a block only when it has all of it, so a small model needs
// small blocks to keep the pipeline full. A very large model gets larger blocks
// to bound its manifest.
const (
	minAutomaticBlockSize  = 16 << 10
	preferredBlockSize     = 1 << 20
	minPreferredBlockCount = 1 << 12
	maxPreferredBlockCount = 1 << 18

	maxHashConcurrency = 32
)

// Options are the parameters of a new manifest. The zero value is the default.
type Options struct {
	// ChunkSize is rounded down to a whole number of blocks.
	ChunkSize int64
	// BlockSize is a power of two, or 0 to derive it from the model's size.
	BlockSize int64
	Algorithm Algorithm
}

// Validate checks the sizes against the limits of a manifest.
func (o Options) Validate() error {
	return validateSizes(cmp.Or(o.BlockSize, MinBlockSize), cmp.Or(o.ChunkSize, DefaultChunkSize))
}

// ResolveSizes returns the block and chunk sizes that valid options give a model
// of totalBytes.
func (o Options) ResolveSizes(totalBytes int64) (blockSize, chunkSize int64) {
	chunkSize = cmp.Or(o.ChunkSize, DefaultChunkSize)
	blockSize = cmp.Or(o.BlockSize, chooseBlockSize(totalBytes))
	for blockSize > chunkSize {
		blockSize /= 2
	}
	return blockSize, chunkSize - chunkSize%blockSize
}

// chooseBlockSize returns the default block size for a model of totalBytes.
func chooseBlockSize(totalBytes int64) int64 {
	blockSize := int64(preferredBlockSize)
	for blockSize > minAutomaticBlockSize && totalBytes/blockSize < minPreferredBlockCount {
		blockSize /= 2
	}
	for blockSize < MaxBlockSize && totalBytes/blockSize > maxPreferredBlockCount {
		blockSize *= 2
	}
	return blockSize
}

// Build scans and hashes directory.
func Build(ctx context.Context, directory string, options Options) (*Manifest, error) {
	source, err := ScanDirectory(directory)
	if err != nil {
		return nil, err
	}
	return source.BuildManifest(ctx, options, func(int64) {})
}

// BuildManifest is HashFiles for a caller that does not read the blocks again.
func (s *Source) BuildManifest(ctx context.Context, options Options, addProgress func(byteCount int64)) (*Manifest, error) {
	hashed, err := s.HashFiles(ctx, options, addProgress)
	if err != nil {
		return nil, err
	}
	return hashed.Manifest, nil
}

// HashFiles builds the manifest. It calls addProgress concurrently with the length of each hashed block.
func (s *Source) HashFiles(ctx context.Context, options Options, addProgress func(byteCount int64)) (*HashedSource, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	blockSize, chunkSize := options.ResolveSizes(s.TotalBytes())
	l, err := newLayout(options.Algorithm, int(blockSize), int(chunkSize/blockSize), s.files)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.storage, err)
	}
	header := l.encode()
	m := &Manifest{layout: l, encoded: make([]byte, len(header)+l.BlockCount()*core.DigestSize)}
	m.blockDigests = m.encoded[copy(m.encoded, header):]
	hashed := &HashedSource{Source: s, Manifest: m, checksums: make([]uint32, l.BlockCount()), isReread: make([]atomic.Bool, l.BlockCount())}

	err = visitBlocks(ctx, m, func(index int, buffer []byte) error {
		data, err := s.ReadExtent(m.LocateBlock(index), buffer)
		if err != nil {
			return err
		}
		digest := m.algorithm.Sum(data)
		copy(m.blockDigests[index*core.DigestSize:], digest[:])
		hashed.checksums[index] = computeChecksum(data)
		addProgress(int64(len(data)))
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := s.CheckUnchanged(); err != nil {
		return nil, err
	}
	m.digest = SHA256.Sum(m.encoded)
	return hashed, nil
}

// visitBlocks calls visit with a buffer that fits the block, concurrently for different chunks, until the first error.
func visitBlocks(ctx context.Context, m *Manifest, visit func(index int, buffer []byte) error) error {
	var buffers bufferpool.Pool
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxHashConcurrency))
	for chunkIndex := 0; chunkIndex < m.ChunkCount() && groupCtx.Err() == nil; chunkIndex++ {
		group.Go(func() error {
			blocks := m.BlocksOfChunk(chunkIndex)
			buffer := buffers.GetBuffer(m.BlockLength(blocks.Start))
			defer buffers.PutBuffer(buffer)
			for index := blocks.Start; index < blocks.End; index++ {
				if err := visit(index, buffer); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
