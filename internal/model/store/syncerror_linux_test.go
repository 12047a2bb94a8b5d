package store_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/lab/faultdisk"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/store"
)

const tensorsPath = "model.safetensors"

// syncErrorDisk fails one fsync of a file as Linux does: all of its dirty ranges are lost,
// and only the descriptors that are open at that time report the error.
type syncErrorDisk struct {
	*faultdisk.Disk
	path string

	mutex     sync.Mutex
	dirty     []disk.Range
	hasFailed bool
}

type syncErrorFile struct {
	disk.File
	disk         *syncErrorDisk
	reportsError bool
}

func openSyncErrorStore(t *testing.T, m testModel) (*store.Store, *syncErrorDisk) {
	t.Helper()
	directory := t.TempDir()
	fileSystem := &syncErrorDisk{Disk: faultdisk.New(), path: filepath.Join(directory, "versions", m.Digest().String(), "files", tensorsPath)}
	return openStore(t, directory, store.Options{FS: fileSystem}), fileSystem
}

func (d *syncErrorDisk) OpenFile(path string, flag int) (disk.File, error) {
	file, err := d.Disk.OpenFile(path, flag)
	if path != d.path {
		return file, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &syncErrorFile{File: file, disk: d, reportsError: !d.hasFailed}, err
}

// WriteAt dirties the range a second before it returns.
func (f *syncErrorFile) WriteAt(data []byte, offset int64) (int, error) {
	defer time.Sleep(time.Second)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.dirty = append(f.disk.dirty, disk.Range{Offset: offset, Length: int64(len(data))})
	return f.File.WriteAt(data, offset)
}

func (f *syncErrorFile) Sync() error {
	time.Sleep(1500 * time.Millisecond)
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if !f.disk.hasFailed && len(f.disk.dirty) > 0 {
		f.disk.hasFailed = true
		content, _ := os.ReadFile(f.disk.path)
		for _, lost := range f.disk.dirty {
			clear(content[lost.Offset:][:lost.Length])
		}
		_ = os.WriteFile(f.disk.path, content, 0o600)
	}
	if f.disk.hasFailed && f.reportsError {
		f.reportsError = false
		return syscall.EIO
	}
	return nil
}

func (m testModel) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	return append(buffer[:0], m.contents[m.Files()[extent.FileIndex].Path][extent.Offset:][:extent.Length]...), nil
}

func TestFailedSyncAlsoInvalidatesConcurrentWrites(t *testing.T) {
	m := buildModel(t, manifest.Options{BlockSize: 1 << 20}, map[string][]byte{tensorsPath: generateBytes(1, 8<<20)})
	bubble.Run(t, func(t *testing.T) {
		s, fileSystem := openSyncErrorStore(t, m)
		version := stageModel(t, s, m)
		writeBlocks(t, version, m, listMissingBlocks(version)...)
		time.Sleep(time.Minute)
		require.True(t, fileSystem.hasFailed)
		completeVersion(t, version, m)
	})
}

func TestFailedSyncInvalidatesEveryLaneOfALogsWriteBack(t *testing.T) {
	// One lane writes four blocks, and another one fsyncs the fifth meanwhile.
	const header = `{"layer":{"dtype":"U8","shape":[17000000],"data_offsets":[0,17000000]}}`
	options := manifest.Options{BlockSize: 4 << 20}
	content := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), generateBytes(1, 17000000))
	changed := bytes.Clone(content)
	for offset := 1000; offset < len(changed); offset += 1 << 20 {
		changed[offset]++
	}
	release := codedRelease{base: buildModel(t, options, map[string][]byte{tensorsPath: content}), target: buildModel(t, options, map[string][]byte{tensorsPath: changed})}
	release.encoder = codec.NewEncoder(release.target, release.base)
	bubble.Run(t, func(t *testing.T) {
		s, fileSystem := openSyncErrorStore(t, release.target)
		s.EnableCodedLogs(func() bool { return true })
		version := release.stageBlocks(t, s, release.target.BlockCount(), func() {})
		require.True(t, version.IsLogged(0))
		time.Sleep(time.Minute)
		require.True(t, version.GetStatus().Durable)
		require.True(t, fileSystem.hasFailed)
		completeVersion(t, version, release.target)
	})
}
