package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/store"
)

// pieceReader runs ReadPieces in the background.
type pieceReader struct {
	pieceSize int
	pieces    chan store.Piece
	result    chan error
}

func startPieceReader(t *testing.T, version *store.Version, pieceSize int) pieceReader {
	r := pieceReader{pieceSize: pieceSize, pieces: make(chan store.Piece, 1000), result: make(chan error, 1)}
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		defer close(r.pieces)
		r.result <- version.ReadPieces(ctx, pieceSize, func(piece store.Piece) error {
			piece.Data = slices.Clone(piece.Data)
			r.pieces <- piece
			return nil
		})
	}()
	return r
}

func (r pieceReader) requireAllPieces(t *testing.T, m testModel) {
	t.Helper()
	require.NoError(t, <-r.result)
	var expected, actual []store.Piece
	for fileIndex, file := range m.Files() {
		for offset := int64(0); offset < file.Size; offset += int64(r.pieceSize) {
			data := m.contents[file.Path][offset:min(offset+int64(r.pieceSize), file.Size)]
			expected = append(expected, store.Piece{FileIndex: fileIndex, Path: file.Path, Offset: offset, Data: data})
		}
	}
	for piece := range r.pieces {
		actual = append(actual, piece)
	}
	require.ElementsMatch(t, expected, actual)
}

func TestPiecesAreReadDuringTransfer(t *testing.T) {
	m := newModel(t, 1)
	for pieceSize, expectedEarlyCount := range map[int]int{blockSize / 2: 11, blockSize: 6, 4 * blockSize: 2} {
		t.Run(fmt.Sprint(pieceSize), func(t *testing.T) {
			version := stageModel(t, openStore(t, t.TempDir(), store.Options{}), m)
			reader := startPieceReader(t, version, pieceSize)
			writeBlocks(t, version, m, 0, 5, 6, 7, 8, 9)
			waitUntil(t, func() bool { return len(reader.pieces) == expectedEarlyCount })
			completeVersion(t, version, m)
			reader.requireAllPieces(t, m)
		})
	}
}

func TestPiecesWaitForRepairOfSilentlyCorruptWrites(t *testing.T) {
	fileSystem, m := faultdisk.New(), newModel(t, 1)
	version := stageModel(t, openStore(t, t.TempDir(), store.Options{FS: fileSystem}), m)
	fileSystem.SetFaults(faultdisk.Faults{CorruptWrites: true})
	writeBlocks(t, version, m, 2, 3)
	fileSystem.SetFaults(faultdisk.Faults{})
	writeBlocks(t, version, m, listMissingBlocks(version)...)

	reader := startPieceReader(t, version, 4*blockSize)
	waitUntil(t, func() bool { return slices.Equal([]int{2, 3}, listMissingBlocks(version)) })
	completeVersion(t, version, m)
	reader.requireAllPieces(t, m)
}

func TestReadPiecesEndsOnRemovalOrCallbackError(t *testing.T) {
	s, m := openStore(t, t.TempDir(), store.Options{}), newModel(t, 1)
	reader := startPieceReader(t, stageModel(t, s, m), blockSize)
	require.NoError(t, s.Remove(m.Digest()))
	require.ErrorIs(t, <-reader.result, store.ErrClosed)

	expected := errors.New("engine failed")
	require.ErrorIs(t, storeModel(t, s, m).ReadPieces(t.Context(), blockSize, func(store.Piece) error { return expected }), expected)
}
