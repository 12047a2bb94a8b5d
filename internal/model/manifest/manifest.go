// Package manifest describes a model version: its files, and the digest of
// every block of those files.
//
// A block is the unit of verification, transfer and reuse. A chunk is a run of
// consecutive blocks, and is the unit of upload and of stall reports. Neither
// spans two files. Both are numbered from 0 across all files, in bytewise order
// of the file paths. The manifest's own digest covers every block digest.
package manifest

import (
	"sort"

	"github.com/gulmora/gulmora/internal/core"
)

// File is one regular file of a version.
type File struct {
	// Path is relative to the version's directory and separated by slashes.
	Path string
	Size int64
}

// Extent is the position of a block in its file.
type Extent struct {
	FileIndex int
	Offset    int64
	Length    int
}

// BlockRange is the block indexes from Start up to, and excluding, End.
type BlockRange struct{ Start, End int }

// Manifest is a validated, immutable description of a version. Callers must not
// modify the slices that it returns.
type Manifest struct {
	layout
	encoded []byte
	digest  core.Digest
	// blockDigests is the suffix of encoded that has one digest for each block.
	blockDigests []byte
}

// layout is the part of a manifest that does not depend on the files' content.
type layout struct {
	algorithm      Algorithm
	blockSize      int
	blocksPerChunk int
	files          []File
	totalBytes     int64
	// firstBlocks and firstChunks have each file's first index, then the count.
	firstBlocks []int
	firstChunks []int
}

// Digest returns the SHA-256 of Bytes, which identifies the version.
func (m *Manifest) Digest() core.Digest { return m.digest }

// Bytes returns the encoding that Decode accepts.
func (m *Manifest) Bytes() []byte { return m.encoded }

// BlockDigest returns the digest of a block.
func (m *Manifest) BlockDigest(index int) core.Digest {
	return core.Digest(m.blockDigests[index*core.DigestSize:])
}

// HashFile returns the digest of a file's block digests. It identifies the content
// among manifests of one block size and algorithm.
func (m *Manifest) HashFile(fileIndex int) core.Digest {
	blocks := m.BlocksOfFile(fileIndex)
	return m.algorithm.Sum(m.blockDigests[blocks.Start*core.DigestSize : blocks.End*core.DigestSize])
}

// MatchesBlock reports whether data is the content of a block.
func (m *Manifest) MatchesBlock(index int, data []byte) bool {
	return m.MatchesHashedBlock(index, m.algorithm.HashBlock(data))
}

// MatchesHashedBlock is MatchesBlock for data that is already hashed.
func (m *Manifest) MatchesHashedBlock(index int, block HashedBlock) bool {
	return len(block.data) == m.BlockLength(index) && block.digest == m.BlockDigest(index)
}

// Algorithm returns the hash function of the block digests.
func (l *layout) Algorithm() Algorithm { return l.algorithm }

// Files returns the files in bytewise order of their paths.
func (l *layout) Files() []File { return l.files }

// TotalBytes returns the sum of the file sizes.
func (l *layout) TotalBytes() int64 { return l.totalBytes }

// BlockSize returns the length of every block except the last of a file.
func (l *layout) BlockSize() int { return l.blockSize }

// BlockCount returns the number of blocks, which is at least 1.
func (l *layout) BlockCount() int { return l.firstBlocks[len(l.files)] }

// ChunkCount returns the number of chunks.
func (l *layout) ChunkCount() int { return l.firstChunks[len(l.files)] }

// BlockLength returns the length of a block in bytes.
func (l *layout) BlockLength(index int) int { return l.LocateBlock(index).Length }

// LocateBlock returns the position of a block.
func (l *layout) LocateBlock(index int) Extent {
	fileIndex := findFile(l.firstBlocks, index)
	offset := int64(index-l.firstBlocks[fileIndex]) * int64(l.blockSize)
	length := min(int64(l.blockSize), l.files[fileIndex].Size-offset)
	return Extent{FileIndex: fileIndex, Offset: offset, Length: int(length)}
}

// FindBlocks returns the blocks that overlap extent, if that is inside a file.
func (l *layout) FindBlocks(extent Extent) (blocks BlockRange, isValid bool) {
	if extent.FileIndex < 0 || extent.FileIndex >= len(l.files) || extent.Offset < 0 || extent.Length < 0 ||
		extent.Offset > l.files[extent.FileIndex].Size-int64(extent.Length) {
		return BlockRange{}, false
	}
	first, blockSize := l.firstBlocks[extent.FileIndex], int64(l.blockSize)
	return BlockRange{Start: first + int(extent.Offset/blockSize), End: first + int((extent.Offset+int64(extent.Length)+blockSize-1)/blockSize)}, true
}

// ChunkOfBlock returns the index of the chunk that contains a block.
func (l *layout) ChunkOfBlock(index int) int {
	fileIndex := findFile(l.firstBlocks, index)
	return l.firstChunks[fileIndex] + (index-l.firstBlocks[fileIndex])/l.blocksPerChunk
}

// BlocksOfChunk returns the blocks of a chunk.
func (l *layout) BlocksOfChunk(chunkIndex int) BlockRange {
	fileIndex := findFile(l.firstChunks, chunkIndex)
	start := l.firstBlocks[fileIndex] + (chunkIndex-l.firstChunks[fileIndex])*l.blocksPerChunk
	return BlockRange{Start: start, End: min(start+l.blocksPerChunk, l.firstBlocks[fileIndex+1])}
}

// BlocksOfFile returns the blocks of a file. An empty file has none.
func (l *layout) BlocksOfFile(fileIndex int) BlockRange {
	return BlockRange{Start: l.firstBlocks[fileIndex], End: l.firstBlocks[fileIndex+1]}
}

// findFile returns the last file whose first index is at most index, which
// skips empty files.
func findFile(firstIndexes []int, index int) int {
	return sort.SearchInts(firstIndexes, index+1) - 1
}
