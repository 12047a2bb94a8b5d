package store_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// meteredDisk delays reads, and records the most bytes that were being read at once.
type meteredDisk struct {
	disk.System
	mutex                   sync.Mutex
	readingBytes, peakBytes int
}

type meteredFile struct {
	disk.File
	meter *meteredDisk
}

func (d *meteredDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	return meteredFile{File: file, meter: d}, err
}

func (d *meteredDisk) addBytes(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readingBytes += count
	d.peakBytes = max(d.peakBytes, d.readingBytes)
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.meter.addBytes(len(buffer))
	defer f.meter.addBytes(-len(buffer))
	time.Sleep(50 * time.Millisecond)
	return f.File.ReadAt(buffer, offset)
}

func TestRehashesOfAllVersionsShareOneBufferLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	directory := t.TempDir()
	s := openStore(t, directory, store.Options{})
	for seed := range byte(2) {
		contents := map[string][]byte{"weights": generateBytes(seed, 6*manifest.MaxBlockSize)}
		storeModel(t, s, buildModel(t, manifest.Options{BlockSize: manifest.MaxBlockSize}, contents))
	}
	s.Close()

	meter := &meteredDisk{}
	for _, version := range openStore(t, directory, store.Options{FS: meter}).List() {
		require.NoError(t, version.WaitComplete(t.Context()))
	}
	require.Positive(t, meter.peakBytes)
	require.LessOrEqual(t, meter.peakBytes, 16<<20)
}
