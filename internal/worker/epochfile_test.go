package worker

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/gen/controlv1"
)

func TestEpochNumberFileIsMigrated(t *testing.T) {
	for content, expectedEpoch := range map[string]uint64{`{"format_version":1,"record":7}`: 7, "\x00\x00": 0} {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		require.NoError(t, os.WriteFile(filepath.Join(directory, epochNumberFileName), []byte(content), 0o600))
		_, err := openEpochFile("worker", directory, logger)
		require.NoError(t, err)
		require.NoFileExists(t, filepath.Join(directory, epochNumberFileName))

		file, err := openEpochFile("worker", directory, logger)
		require.NoError(t, err)
		require.EqualValues(t, expectedEpoch, file.getHighest())
		require.NoError(t, file.recordState(&controlv1.DesiredState{Epoch: 3}))
		require.EqualValues(t, max(expectedEpoch, 3), file.getHighest())
		require.NoError(t, file.recordState(&controlv1.DesiredState{Epoch: 7, Current: &controlv1.Version{Name: "v7"}}))
		require.Equal(t, "v7", file.GetRecord().GetVersion().GetName())
	}
}
