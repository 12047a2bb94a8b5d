package manifest

import (
	"bytes"
	"encoding/binary"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core"
)

// encodeUnchecked encodes files without validation, with zeroed block digests.
func encodeUnchecked(blockCount int, files ...File) []byte {
	l := layout{blockSize: MinBlockSize, blocksPerChunk: 2, files: files}
	return append(l.encode(), make([]byte, blockCount*core.DigestSize)...)
}

func decodeWithOwnDigest(encoded []byte) (*Manifest, error) {
	return Decode(encoded, SHA256.Sum(encoded))
}

// requireConsistentLayout checks that the chunks cover each block once, and that
// the blocks cover each byte once.
func requireConsistentLayout(t *testing.T, m *Manifest) {
	t.Helper()
	coveredBytes := make([]int64, len(m.Files()))
	index := 0
	for chunkIndex := range m.ChunkCount() {
		blocks := m.BlocksOfChunk(chunkIndex)
		require.Equal(t, index, blocks.Start)
		for ; index < blocks.End; index++ {
			extent := m.LocateBlock(index)
			require.Equal(t, chunkIndex, m.ChunkOfBlock(index))
			require.Equal(t, coveredBytes[extent.FileIndex], extent.Offset)
			require.Positive(t, extent.Length)
			coveredBytes[extent.FileIndex] += int64(extent.Length)
		}
	}
	require.Equal(t, m.BlockCount(), index)
	for fileIndex, file := range m.Files() {
		require.Equal(t, file.Size, coveredBytes[fileIndex])
	}
}

func TestLayoutSkipsEmptyFiles(t *testing.T) {
	m, err := decodeWithOwnDigest(encodeUnchecked(4, File{"a", 0}, File{"b", 2049}, File{"c", 0}, File{"d/e", 1024}, File{"f", 0}))
	require.NoError(t, err)
	require.Equal(t, 3, m.ChunkCount())
	require.Equal(t, Extent{FileIndex: 1, Offset: 2048, Length: 1}, m.LocateBlock(2))
	require.Equal(t, Extent{FileIndex: 3, Offset: 0, Length: 1024}, m.LocateBlock(3))
	requireConsistentLayout(t, m)
}

func TestDecodeRejectsUnsafePaths(t *testing.T) {
	for _, filePath := range []string{
		"", ".", "..", "../a", "a/../../b", "a/../b", "/a", "a//b", "a/", "./a", "a\x00b", "a\nb", "\xff",
		strings.Repeat("a", 256), strings.Repeat("a/", 256) + "a",
	} {
		_, err := decodeWithOwnDigest(encodeUnchecked(1, File{filePath, 1}))
		require.ErrorIs(t, err, ErrInvalid, "path %q", filePath)
		require.ErrorContains(t, err, "path ")
	}
}

func TestDecodeRejectsMalformedManifests(t *testing.T) {
	valid := encodeUnchecked(1, File{"a", 1})
	patchBytes := func(offset int, values ...byte) []byte {
		return slices.Replace(slices.Clone(valid), offset, offset+len(values), values...)
	}
	for expected, encoded := range map[string][]byte{
		`header "GLMF" is missing`:          nil,
		"format_version is 2":               patchBytes(4, 2),
		"hash algorithm 9":                  patchBytes(5, 9),
		"block size 1025":                   patchBytes(9, 1),
		"chunk size 0":                      patchBytes(13, 0),
		"file count 10001":                  patchBytes(14, binary.BigEndian.AppendUint32(nil, MaxFileCount+1)...),
		"file list is truncated":            valid[:headerSize+fileHeaderSize],
		"31 bytes of digests":               valid[:len(valid)-1],
		"64 bytes of digests":               encodeUnchecked(2, File{"a", 1}),
		`"a" is duplicated or out of order`: encodeUnchecked(2, File{"a", 1}, File{"a", 1}),
		"both a file and a directory":       encodeUnchecked(3, File{"a", 1}, File{"a.b", 1}, File{"a/b/c", 1}),
		"of -1 bytes":                       encodeUnchecked(1, File{"a", -1}),
		"limit of 1048576 blocks":           encodeUnchecked(1, File{"a", 1}, File{"b", math.MaxInt64}),
		"the version is empty":              encodeUnchecked(0, File{"a", 0}),
	} {
		_, err := decodeWithOwnDigest(encoded)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
	_, err := Decode(valid, core.Digest{1})
	require.ErrorIs(t, err, ErrDigestMismatch)
}

func TestDefaultBlockSize(t *testing.T) {
	for totalBytes, expected := range map[int64]int64{1: 16 << 10, 256e6: 32 << 10, 280e6: 64 << 10, 2e9: 256 << 10, 140e9: 1 << 20, 1e12: 4 << 20} {
		require.Equal(t, expected, chooseBlockSize(totalBytes), "total bytes %d", totalBytes)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeUnchecked(4, File{"a", 0}, File{"b", 2049}, File{"d/e", 1024}))
	f.Add(encodeUnchecked(1, File{"a/../b", 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := decodeWithOwnDigest(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		require.True(t, bytes.Equal(encoded, append(m.encode(), m.blockDigests...)), "the encoding is not canonical")
		for _, file := range m.Files() {
			require.True(t, filepath.IsLocal(file.Path), "path %q", file.Path)
		}
		requireConsistentLayout(t, m)
	})
}
