package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/gulmora/gulmora/internal/core"
)

// The encoding is big-endian, and each manifest has exactly one:
//
//	"GLMF", format version u8, algorithm u8, block size u32, blocks per chunk u32, file count u32
//	for each file: size u64, path length u16, path
//	for each block: digest
const (
	magic          = "GLMF"
	formatVersion  = 1
	headerSize     = 18
	fileHeaderSize = 10
)

var (
	// ErrInvalid matches every error of Decode.
	ErrInvalid = errors.New("invalid manifest")
	// ErrDigestMismatch means that the bytes are not the expected manifest.
	ErrDigestMismatch = fmt.Errorf("%w: digest mismatch", ErrInvalid)

	errTruncated = errors.New("file list is truncated")
)

// Decode checks encoded against the expected digest, then parses and validates
// it. The Manifest retains encoded.
func Decode(encoded []byte, expected core.Digest) (*Manifest, error) {
	if actual := SHA256.Sum(encoded); actual != expected {
		return nil, fmt.Errorf("%w: computed %s, expected %s", ErrDigestMismatch, actual.Short(), expected.Short())
	}
	l, blockDigests, err := decodeLayout(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w %s: %w", ErrInvalid, expected.Short(), err)
	}
	if len(blockDigests) != l.BlockCount()*core.DigestSize {
		return nil, fmt.Errorf("%w %s: %d bytes of digests for %d blocks", ErrInvalid, expected.Short(), len(blockDigests), l.BlockCount())
	}
	return &Manifest{layout: l, encoded: encoded, digest: expected, blockDigests: blockDigests}, nil
}

func decodeLayout(encoded []byte) (l layout, rest []byte, err error) {
	if len(encoded) < headerSize || !bytes.HasPrefix(encoded, []byte(magic)) {
		return layout{}, nil, fmt.Errorf("header %q is missing", magic)
	}
	if err := core.CheckFormatVersion(encoded[4], formatVersion); err != nil {
		return layout{}, nil, err
	}
	blockSize := binary.BigEndian.Uint32(encoded[6:])
	blocksPerChunk := binary.BigEndian.Uint32(encoded[10:])
	fileCount := binary.BigEndian.Uint32(encoded[14:])
	if fileCount > MaxFileCount {
		return layout{}, nil, fmt.Errorf("file count %d exceeds the limit of %d", fileCount, MaxFileCount)
	}
	rest = encoded[headerSize:]
	files := make([]File, fileCount)
	for i := range files {
		if len(rest) < fileHeaderSize {
			return layout{}, nil, errTruncated
		}
		end := fileHeaderSize + int(binary.BigEndian.Uint16(rest[8:]))
		if len(rest) < end {
			return layout{}, nil, errTruncated
		}
		files[i] = File{Path: string(rest[fileHeaderSize:end]), Size: int64(binary.BigEndian.Uint64(rest))}
		rest = rest[end:]
	}
	l, err = newLayout(Algorithm(encoded[5]), int(blockSize), int(blocksPerChunk), files)
	return l, rest, err
}

// encode returns the encoding up to the block digests.
func (l *layout) encode() []byte {
	encoded := append([]byte(magic), formatVersion, byte(l.algorithm))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(l.blockSize))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(l.blocksPerChunk))
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(l.files)))
	for _, file := range l.files {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(file.Size))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(file.Path)))
		encoded = append(encoded, file.Path...)
	}
	return encoded
}
