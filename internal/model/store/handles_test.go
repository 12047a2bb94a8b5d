package store_test

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

// limitedDisk has a limit of open files, and an fsync that only takes time.
type limitedDisk struct {
	disk.System
	availableCount atomic.Int32
}

type limitedFile struct {
	disk.File
	disk *limitedDisk
}

func (d *limitedDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.System.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	if d.availableCount.Add(-1) < 0 {
		return nil, syscall.EMFILE
	}
	return limitedFile{File: file, disk: d}, nil
}

func (f limitedFile) Close() error {
	f.disk.availableCount.Add(1)
	return f.File.Close()
}

func (limitedFile) Sync() error {
	time.Sleep(time.Millisecond)
	return nil
}

func TestOpenFilesDoNotGrowWithTheVersionCount(t *testing.T) {
	slowtest.SkipIfShort(t)
	directory, fileSystem := t.TempDir(), &limitedDisk{}
	fileSystem.availableCount.Store(200)
	s := openStore(t, directory, store.Options{FS: fileSystem})
	var models []testModel
	for seed := range byte(40) {
		contents := map[string][]byte{}
		for index := range 30 {
			contents[fmt.Sprint(index)] = generateBytes(seed, 10+index)
		}
		models = append(models, buildModel(t, manifest.Options{}, contents))
		storeModel(t, s, models[seed])
	}
	s.Close()

	s = openStore(t, directory, store.Options{FS: fileSystem})
	for _, m := range models {
		version := stageModel(t, s, m)
		require.Empty(t, listMissingBlocks(version))
		completeVersion(t, version, m)
	}
}
