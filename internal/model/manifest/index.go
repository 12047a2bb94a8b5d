package manifest

import (
	"bytes"
	"slices"

	"github.com/gulmora/gulmora/internal/core"
)

// BlockIndex finds a manifest's blocks by digest. It takes 4 bytes for each
// block.
type BlockIndex struct {
	manifest *Manifest
	// sorted has every block index, in bytewise order of the block digests.
	sorted []int32
}

// NewBlockIndex indexes the blocks of m.
func NewBlockIndex(m *Manifest) *BlockIndex {
	x := &BlockIndex{manifest: m, sorted: make([]int32, m.BlockCount())}
	for i := range x.sorted {
		x.sorted[i] = int32(i)
	}
	slices.SortFunc(x.sorted, func(a, b int32) int { return x.compareBlock(a, m.BlockDigest(int(b))) })
	return x
}

// FindBlock returns a block that has the digest.
func (x *BlockIndex) FindBlock(digest core.Digest) (index int, found bool) {
	position, found := slices.BinarySearchFunc(x.sorted, digest, x.compareBlock)
	if !found {
		return 0, false
	}
	return int(x.sorted[position]), true
}

func (x *BlockIndex) compareBlock(index int32, target core.Digest) int {
	digest := x.manifest.BlockDigest(int(index))
	return bytes.Compare(digest[:], target[:])
}

// CountNewBytes returns the size of the blocks of m that none of the older
// manifests has: the bytes that a node with those versions must fetch.
func (m *Manifest) CountNewBytes(older ...*Manifest) int64 {
	reused := make([]bool, m.BlockCount())
	newBytes := m.totalBytes
	for _, other := range older {
		blockIndex := NewBlockIndex(other)
		for i := range reused {
			if _, found := blockIndex.FindBlock(m.BlockDigest(i)); found && !reused[i] {
				reused[i] = true
				newBytes -= int64(m.BlockLength(i))
			}
		}
	}
	return newBytes
}

// FindFile returns the index of the file that has the path.
func (m *Manifest) FindFile(filePath string) (index int, found bool) {
	return searchPath(m.files, filePath)
}
