package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/store"
)

func TestReadBackFollowsTheTransferAndWaitsForRepairs(t *testing.T) {
	m := newModel(t, 1)
	bubble.Run(t, func(t *testing.T) {
		fileSystem := faultdisk.New()
		version := stageModel(t, openStore(t, t.TempDir(), store.Options{FS: fileSystem}), m)
		result := make(chan error, 1)
		go func() { result <- version.ReadBack(t.Context()) }()
		fileSystem.SetFaults(faultdisk.Faults{CorruptWrites: true})
		writeBlocks(t, version, m, 3)
		fileSystem.SetFaults(faultdisk.Faults{})
		writeBlocks(t, version, m, listMissingBlocks(version)...)
		time.Sleep(time.Second)
		require.Equal(t, []int{3}, listMissingBlocks(version))
		require.Empty(t, result)

		// One block costs a second to write, and a second to read.
		fileSystem.SetFaults(faultdisk.Faults{BytesPerSecond: blockSize})
		startTime := time.Now()
		writeBlocks(t, version, m, 3)
		require.NoError(t, <-result)
		require.InDelta(t, 2, time.Since(startTime).Seconds(), 0.5)
	})
}

func TestReadBackAfterRestartReliesOnTheRehash(t *testing.T) {
	directory, m := t.TempDir(), newModel(t, 1)
	s := openStore(t, directory, store.Options{})
	storeModel(t, s, m)
	s.Close()
	bubble.Run(t, func(t *testing.T) {
		startTime := time.Now()
		version, _ := openStore(t, directory, store.Options{FS: &serialDisk{}}).Lookup(m.Digest())
		require.NoError(t, version.ReadBack(t.Context()))
		require.True(t, version.GetStatus().Complete)
		require.InDelta(t, m.BlockCount(), time.Since(startTime).Seconds(), 2)
	})
}
