package intake

import (
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

const arrivalBytesPerSecond = 500e6

// optionalSyncDisk skips every fsync while isEnabled is false.
type optionalSyncDisk struct {
	disk.System
	isEnabled atomic.Bool
}

type optionalSyncFile struct {
	disk.File
	isEnabled *atomic.Bool
}

func (d *optionalSyncDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	return optionalSyncFile{File: file, isEnabled: &d.isEnabled}, err
}

func (f optionalSyncFile) Sync() error {
	if !f.isEnabled.Load() {
		return nil
	}
	return f.File.Sync()
}

// BenchmarkTail measures the time from the last block until the version is
// fsynced and an engine has hashed it, with each overlap turned off in turn.
func BenchmarkTail(b *testing.B) {
	m := generateModel(b, manifest.BLAKE3)
	for _, overlaps := range []struct{ sync, read bool }{{true, false}, {false, true}, {true, true}} {
		b.Run(fmt.Sprintf("overlap-fsync=%t/overlap-read=%t", overlaps.sync, overlaps.read), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(measureTail(b, m, overlaps.sync, overlaps.read).Seconds()*1000, "tail-ms")
			}
		})
	}
}

func measureTail(b *testing.B, m syntheticModel, overlapSync, overlapRead bool) time.Duration {
	fileSystem := &optionalSyncDisk{}
	versions, err := store.Open(b.TempDir(), store.Options{FS: fileSystem})
	require.NoError(b, err)
	defer versions.Close()
	version := m.stageVersion(b, versions)
	hashPieces := func() error {
		return version.ReadPieces(b.Context(), 1<<20, func(piece store.Piece) error {
			sha256.Sum256(piece.Data)
			return nil
		})
	}
	var engine errgroup.Group
	if overlapRead {
		engine.Go(hashPieces)
	}
	start := time.Now()
	m.writeBlocks(b, version, func(index int) {
		time.Sleep(time.Duration(float64(index*m.BlockSize())/arrivalBytesPerSecond*float64(time.Second)) - time.Since(start))
		fileSystem.isEnabled.Store(overlapSync || index == m.BlockCount()-1)
	})
	lastBlockTime := time.Now()
	if !overlapRead {
		engine.Go(hashPieces)
	}
	require.NoError(b, engine.Wait())
	require.NoError(b, version.WaitComplete(b.Context()))
	return time.Since(lastBlockTime)
}
