package manifest

import (
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"lukechampine.com/blake3"

	"github.com/gulmora/gulmora/internal/core"
)

// hashSegmentBytes fits in the L1 cache, and is both a TLS record and one AVX-512
// pass of BLAKE3. Above 48 KiB, the BLAKE3 library would start goroutines.
const hashSegmentBytes = 16 << 10

var hasherPools = [...]sync.Pool{
	BLAKE3: {New: func() any { return blake3.New(core.DigestSize, nil) }},
	SHA256: {New: func() any { return sha256.New() }},
}

// HashedBlock is data with the digest that this package computed from it. The
// data must not be modified.
type HashedBlock struct {
	data   []byte
	digest core.Digest
}

// Bytes returns the block's data.
func (b HashedBlock) Bytes() []byte { return b.data }

// Sum returns the digest of data.
func (a Algorithm) Sum(data []byte) core.Digest { return a.HashBlock(data).digest }

// HashBlock hashes data.
func (a Algorithm) HashBlock(data []byte) HashedBlock {
	block, _ := a.ReadBlock(data, func([]byte) error { return nil })
	return block
}

// ReadBlock calls readSegment to fill each consecutive segment of buffer, and
// hashes the segment while it is in the processor's cache.
func (a Algorithm) ReadBlock(buffer []byte, readSegment func(segment []byte) error) (HashedBlock, error) {
	hasher := hasherPools[a].Get().(hash.Hash)
	defer hasherPools[a].Put(hasher)
	hasher.Reset()
	for segment := range slices.Chunk(buffer, hashSegmentBytes) {
		if err := readSegment(segment); err != nil {
			return HashedBlock{}, err
		}
		hasher.Write(segment)
	}
	return HashedBlock{data: buffer, digest: core.Digest(hasher.Sum(nil))}, nil
}
