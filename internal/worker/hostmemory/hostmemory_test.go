package hostmemory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/shm"
)

func TestLockingEndsWhenTheFreeMemoryReachesTheReserve(t *testing.T) {
	// Locking one range repeatedly stays within any RLIMIT_MEMLOCK.
	const sizeBytes = 32 << 10
	path := filepath.Join(t.TempDir(), "weights")
	require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o600))
	files, err := Map([]string{path})
	require.NoError(t, err)
	defer files.Unlock()
	spareBytes := int64(shm.AllocationBytes)
	files.checkFreeMemory = func(neededBytes, groupBytes int64) error {
		require.EqualValues(t, sizeBytes, groupBytes)
		if spareBytes -= neededBytes; spareBytes < 0 {
			return shm.ErrNoMemory
		}
		return nil
	}
	for range shm.AllocationBytes / sizeBytes {
		require.NoError(t, files.LockRange(0, 0, sizeBytes))
	}
	require.ErrorIs(t, files.LockRange(0, 0, sizeBytes), shm.ErrNoMemory)
}
