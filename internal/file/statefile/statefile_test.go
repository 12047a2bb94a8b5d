package statefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadDistinguishesAbsentNewerAndCorruptFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json")
	record, err := Read[int](path, 1)
	require.NoError(t, err)
	require.Zero(t, record)

	require.NoError(t, Write(path, 1, 7))
	record, err = Read[int](path, 1)
	require.NoError(t, err)
	require.Equal(t, 7, record)

	require.NoError(t, Write(path, 2, "a record of another type"))
	_, err = Read[int](path, 1)
	require.ErrorContains(t, err, path)
	require.NotErrorIs(t, err, ErrCorrupt)

	require.NoError(t, os.WriteFile(path, []byte("\x00"), 0o600))
	_, err = Read[int](path, 1)
	require.ErrorIs(t, err, ErrCorrupt)
}
