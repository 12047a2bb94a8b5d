package worker

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEpochFileReplacesCorruptionAndNeverDecreases(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, epochFileName), []byte("\x00\x00"), 0o600))
	var output bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&output, nil))
	file, err := openEpochFile(directory, logger)
	require.NoError(t, err)
	require.Contains(t, output.String(), epochFileName)
	require.NoError(t, file.raiseHighest(7))
	require.NoError(t, file.raiseHighest(3))

	reopened, err := openEpochFile(directory, logger)
	require.NoError(t, err)
	require.EqualValues(t, 7, reopened.getHighest())
}
