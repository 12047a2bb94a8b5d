package usage

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rotateFiles rotates the default log fileCount times, and returns its retention on a disk with freeSize.
func rotateFiles(t *testing.T, fileCount int, freeSize *int64) *retention {
	file := DefaultLogConfig().openFile(t.TempDir())
	for range fileCount {
		_, err := file.Write([]byte("{}\n"))
		require.NoError(t, err)
		require.NoError(t, file.writer.RotateWithReason("size"))
	}
	require.NoError(t, file.Close())
	return &retention{path: file.path, getFreeBytes: func(string) (int64, error) { return *freeSize, nil }, takeWrittenSize: file.takeWrittenSize, logger: slog.New(slog.DiscardHandler)}
}

func TestRecordsAreDeletedOnlyFromAFullDisk(t *testing.T) {
	freeSize := int64(reservedSize)
	kept := rotateFiles(t, 30, &freeSize)
	foreign := filepath.Join(filepath.Dir(kept.path), "usage-2020-export.jsonl")
	require.NoError(t, os.WriteFile(foreign, nil, 0o600))
	all, err := kept.listRotatedFiles()
	require.NoError(t, err)
	require.Len(t, all, 30)
	requireRemaining := func(expected []string) {
		require.NoError(t, kept.checkDisk())
		remaining, err := kept.listRotatedFiles()
		require.NoError(t, err)
		require.Equal(t, expected, remaining)
	}
	requireRemaining(all)
	freeSize -= 150 << 20
	requireRemaining(all[2:])
	freeSize = 0
	for range 4 {
		require.NoError(t, kept.checkDisk())
	}
	requireRemaining(all[30-minRotatedCount:])
	require.FileExists(t, foreign)
}

func TestWarningPrecedesTheFirstDeletionByHours(t *testing.T) {
	const sizePerCheck = 2 << 20
	freeSize := int64(20 << 30)
	kept := rotateFiles(t, 1, &freeSize)
	kept.takeWrittenSize = func() int64 { return sizePerCheck }
	for ; !kept.isDiskFilling.Load(); freeSize -= sizePerCheck {
		require.NoError(t, kept.checkDisk())
	}
	remaining := time.Duration((freeSize-reservedSize)/sizePerCheck) * retentionInterval
	require.Greater(t, remaining, warningHorizon)
	require.Less(t, remaining, warningHorizon+time.Hour)
}
