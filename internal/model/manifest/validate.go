package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"path"
	"slices"
	"strings"
	"unicode"
)

// Limits of a manifest.
const (
	MinBlockSize   = 1 << 10
	MaxBlockSize   = 4 << 20
	MaxChunkSize   = 1 << 30
	MaxBlockCount  = 1 << 20
	MaxFileCount   = 10_000
	MaxPathLength  = 512
	MaxEncodedSize = headerSize + MaxFileCount*(fileHeaderSize+MaxPathLength) + MaxBlockCount*32

	maxPathElementLength = 255
)

// newLayout validates the parameters and numbers the blocks and chunks.
func newLayout(algorithm Algorithm, blockSize, blocksPerChunk int, files []File) (layout, error) {
	if algorithm != BLAKE3 && algorithm != SHA256 {
		return layout{}, fmt.Errorf("hash algorithm %d is unknown", algorithm)
	}
	if err := validateSizes(int64(blockSize), int64(blockSize)*int64(blocksPerChunk)); err != nil {
		return layout{}, err
	}
	if err := validatePaths(files); err != nil {
		return layout{}, err
	}
	l := layout{
		algorithm: algorithm, blockSize: blockSize, blocksPerChunk: blocksPerChunk, files: files,
		firstBlocks: make([]int, len(files)+1), firstChunks: make([]int, len(files)+1),
	}
	for i, file := range files {
		if file.Size < 0 || file.Size > int64(MaxBlockCount-l.firstBlocks[i])*int64(blockSize) {
			return layout{}, fmt.Errorf("file %q of %d bytes exceeds the version's limit of %d blocks of %d bytes",
				file.Path, file.Size, MaxBlockCount, blockSize)
		}
		blockCount := int((file.Size + int64(blockSize) - 1) / int64(blockSize))
		l.firstBlocks[i+1] = l.firstBlocks[i] + blockCount
		l.firstChunks[i+1] = l.firstChunks[i] + (blockCount+blocksPerChunk-1)/blocksPerChunk
		l.totalBytes += file.Size
	}
	if l.totalBytes == 0 {
		return layout{}, errors.New("the version is empty: it needs at least one file with content")
	}
	return l, nil
}

func validateSizes(blockSize, chunkSize int64) error {
	if blockSize < MinBlockSize || blockSize > MaxBlockSize || bits.OnesCount64(uint64(blockSize)) != 1 {
		return fmt.Errorf("block size %d must be a power of two from 1KiB to 4MiB, such as 256KiB", blockSize)
	}
	if chunkSize < blockSize || chunkSize > MaxChunkSize {
		return fmt.Errorf("chunk size %d must be from %d to %d bytes", chunkSize, blockSize, MaxChunkSize)
	}
	return nil
}

// validatePaths checks that all files can be created inside one directory.
func validatePaths(files []File) error {
	for i, file := range files {
		if err := validatePath(file.Path); err != nil {
			return err
		}
		if i > 0 && files[i-1].Path >= file.Path {
			return fmt.Errorf("path %q is duplicated or out of order", file.Path)
		}
		for parent := path.Dir(file.Path); parent != "."; parent = path.Dir(parent) {
			if _, found := searchPath(files[:i], parent); found {
				return fmt.Errorf("path %q is both a file and a directory", parent)
			}
		}
	}
	return nil
}

func validatePath(filePath string) error {
	switch {
	case len(filePath) > MaxPathLength:
		return fmt.Errorf("path %.40q... has %d bytes, the limit is %d", filePath, len(filePath), MaxPathLength)
	case !fs.ValidPath(filePath) || filePath == ".":
		return fmt.Errorf("path %q must be UTF-8 and relative, with no empty, '.' or '..' element", filePath)
	case strings.ContainsFunc(filePath, unicode.IsControl):
		return fmt.Errorf("path %q contains a control character", filePath)
	}
	for element := range strings.SplitSeq(filePath, "/") {
		if len(element) > maxPathElementLength {
			return fmt.Errorf("path %q has an element longer than %d bytes", filePath, maxPathElementLength)
		}
	}
	return nil
}

func searchPath(files []File, filePath string) (index int, found bool) {
	return slices.BinarySearchFunc(files, filePath, func(file File, target string) int {
		return strings.Compare(file.Path, target)
	})
}
