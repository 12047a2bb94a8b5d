package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// piecePollInterval is how often ReadPieces looks for new blocks. The last block
// of a version wakes it at once.
const piecePollInterval = 50 * time.Millisecond

// Piece is an aligned part of a staged file.
type Piece struct {
	FileIndex int
	Path      string
	Offset    int64
	// Data is valid until the callback returns. It is shorter than the piece size
	// only at the end of a file.
	Data []byte
}

// span is a run of blocks of one file that is also a whole number of pieces.
type span struct {
	blocks  manifest.BlockRange
	visited bool
}

// ReadPieces reads the staged files in pieces of pieceSize bytes, a power of
// two, and calls visit exactly once for each piece, concurrently and in any
// order. A piece is read as soon as its blocks are stored, so the pass overlaps
// the transfer. The bytes that visit receives are checked against the manifest
// after they are read; a corrupt block becomes missing, and its piece waits for
// the repair. ReadPieces does not wait for fsync.
func (v *Version) ReadPieces(ctx context.Context, pieceSize int, visit func(Piece) error) error {
	if pieceSize <= 0 || bits.OnesCount(uint(pieceSize)) != 1 {
		return fmt.Errorf("piece size %d is not a power of two", pieceSize)
	}
	if !v.checkMemoryCopy() {
		if err := v.layout.repair(ctx); err != nil {
			return err
		}
	}
	spanSize := max(pieceSize, v.manifest.BlockSize())
	var buffers bufferpool.Pool
	remaining := listSpans(v.manifest, spanSize)
	for {
		generation := v.GetGeneration()
		readable, endRead := v.GetBlockState().Verified, v.beginDiskRead()
		if v.IsReadable() {
			readable.SetAll()
		}
		err := visitStoredSpans(ctx, getReadConcurrency(spanSize), remaining, readable, func(blocks manifest.BlockRange) (visited bool, err error) {
			err = buffers.UseBuffer(spanSize, func(buffer []byte) error {
				visited, err = v.readSpan(blocks, buffer, pieceSize, visit)
				return err
			})
			return visited, err
		})
		endRead()
		remaining = slices.DeleteFunc(remaining, func(s span) bool { return s.visited })
		if err != nil || len(remaining) == 0 {
			return err
		}
		if err := v.waitForChange(ctx, generation); err != nil {
			return err
		}
	}
}

func listSpans(m *manifest.Manifest, spanSize int) []span {
	var spans []span
	spanLength := spanSize / m.BlockSize()
	for fileIndex := range m.Files() {
		blocks := m.BlocksOfFile(fileIndex)
		for start := blocks.Start; start < blocks.End; start += spanLength {
			spans = append(spans, span{blocks: manifest.BlockRange{Start: start, End: min(start+spanLength, blocks.End)}})
		}
	}
	return spans
}

// visitStoredSpans calls read concurrently for each span whose blocks are all
// in verified, and records its result in the span.
func visitStoredSpans(ctx context.Context, concurrency int, spans []span, verified *bitset.BitSet, read func(manifest.BlockRange) (bool, error)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for i := 0; i < len(spans) && groupCtx.Err() == nil; i++ {
		s := &spans[i]
		if start, end := uint(s.blocks.Start), uint(s.blocks.End); verified.OnesBetween(start, end) == end-start {
			group.Go(func() (err error) {
				s.visited, err = read(s.blocks)
				return err
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readSpan visits the pieces of a span, unless one of its blocks needs repair.
func (r *blockReader) readSpan(blocks manifest.BlockRange, buffer []byte, pieceSize int, visit func(Piece) error) (visited bool, err error) {
	length, needsRepair := 0, false
	for index := blocks.Start; index < blocks.End; index++ {
		if err := r.readVerifiedBlock(index, buffer[length:]); needsFetch(err) {
			needsRepair = true
		} else if err != nil {
			return false, err
		}
		length += r.manifest.BlockLength(index)
	}
	if needsRepair {
		return false, nil
	}
	extent := r.manifest.LocateBlock(blocks.Start)
	piece := Piece{FileIndex: extent.FileIndex, Path: r.manifest.Files()[extent.FileIndex].Path, Offset: extent.Offset}
	for piece.Data = range slices.Chunk(buffer[:length], pieceSize) {
		if err := visit(piece); err != nil {
			return false, err
		}
		piece.Offset += int64(pieceSize)
	}
	return true, nil
}

// waitForChange blocks until the version's generation differs from generation.
func (t *blockTable) waitForChange(ctx context.Context, generation uint64) error {
	for {
		pollCtx, cancel := context.WithTimeout(ctx, piecePollInterval)
		err := t.waitUntil(pollCtx, func() bool { return t.generation != generation && t.isReadableLocked() })
		cancel()
		if errors.Is(err, ErrClosed) {
			return err
		}
		if ctx.Err() != nil || t.GetGeneration() != generation {
			return ctx.Err()
		}
	}
}
