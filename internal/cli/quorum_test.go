package cli

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupReplacesNoLinkOrPipe(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("volume/links", 0o700))
	for link, target := range map[string]string{"links": "volume/links", "first": "links/second", "volume/links/second": "../backup", "unmounted": "absent/backup", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, link))
	}
	require.NoError(t, writeBackup("first", []byte("state")))
	require.FileExists(t, filepath.Join("volume", "backup"))

	require.NoError(t, syscall.Mkfifo("pipe", 0o600))
	for _, path := range []string{"pipe", "unmounted", "loop"} {
		require.Error(t, writeBackup(path, []byte("state")), path)
		info, err := os.Lstat(path)
		require.NoError(t, err)
		require.False(t, info.Mode().IsRegular(), path)
	}
}
