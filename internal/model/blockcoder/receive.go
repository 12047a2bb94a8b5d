package blockcoder

import (
	"errors"
	"fmt"
	"io"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// ErrBase means that this node's copy of a coded block's base is missing or corrupt.
var ErrBase = errors.New("the local copy of the base version is unusable")

// StoreBlock decodes, verifies and stores a block. base may be nil. The error
// matches store.ErrCorrupt if the sender is at fault, and ErrBase if base is.
func (c *Coder) StoreBlock(target *store.Version, index int, base *store.Version, coded []byte) error {
	if blockCount := target.Manifest().BlockCount(); index < 0 || index >= blockCount {
		return fmt.Errorf("block index %d is out of range, expected less than %d", index, blockCount)
	}
	data := c.buffers.GetBuffer(target.Manifest().BlockLength(index))
	defer c.buffers.PutBuffer(data)
	var baseReader manifest.ModelReader
	if base != nil {
		baseReader = base.NewBaseReader(c.memoryBytes)
	}
	err := codec.DecodeBlock(data, coded, baseReader)
	if err == nil {
		block := target.Manifest().Algorithm().HashBlock(data)
		if target.Manifest().MatchesHashedBlock(index, block) {
			c.decodedBytes.Add(float64(len(data)))
			if isLogged := c.store.LogBlock(target, index, block, base, coded); isLogged {
				return nil
			}
			// A peer may request the block as soon as it is written.
			c.cache.addBlock(newCacheKey(target, getDigest(base), index), coded)
			return target.WriteHashedBlock(index, block)
		}
	}
	if base != nil {
		if err := verifyBase(base, data, coded); err != nil {
			return fmt.Errorf("%w: %s", ErrBase, err.Error())
		}
	}
	return fmt.Errorf("coded block %d: %w", index, errors.Join(store.ErrCorrupt, err))
}

// cacheLoggedBlock keeps a block's coded form for a rollout that follows the removal of its log.
func (c *Coder) cacheLoggedBlock(target *store.Version, index int, base core.Digest, coded *io.SectionReader) {
	buffer := c.buffers.GetBuffer(int(coded.Size()))
	defer c.buffers.PutBuffer(buffer)
	if _, err := io.ReadFull(coded, buffer); err == nil {
		c.cache.addBlock(newCacheKey(target, base, index), buffer)
	}
}

// verifyBase hashes the blocks of base that coded refers to. A corrupt one becomes
// missing, and the rest of base is then scrubbed.
func verifyBase(base *store.Version, output, coded []byte) error {
	reader := &verifyingReader{Version: base}
	_ = codec.DecodeBlock(output, coded, reader)
	if errors.Is(reader.err, store.ErrCorrupt) {
		base.RequestScrub()
	}
	return reader.err
}

type verifyingReader struct {
	*store.Version
	err error
}

func (r *verifyingReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	blocks, _ := r.Manifest().FindBlocks(extent)
	for index := blocks.Start; index < blocks.End; index++ {
		if r.err = r.VerifyBlock(index); r.err != nil {
			return nil, r.err
		}
	}
	return r.Version.ReadExtent(extent, buffer)
}
