package store_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/model/store"
)

func TestSlowTransferIsSyncedByAge(t *testing.T) {
	m := newModel(t, 1)
	bubble.Run(t, func(t *testing.T) {
		fileSystem := newVolatileDisk()
		version := stageModel(t, openStore(t, t.TempDir(), store.Options{FS: fileSystem}), m)
		writeBlocks(t, version, m, 1)
		time.Sleep(time.Second)
		writeBlocks(t, version, m, 2)
		synctest.Wait()
		require.Zero(t, fileSystem.countSyncedPaths())

		time.Sleep(2 * time.Second)
		writeBlocks(t, version, m, 3)
		synctest.Wait()
		require.Positive(t, fileSystem.countSyncedPaths())
	})
}
