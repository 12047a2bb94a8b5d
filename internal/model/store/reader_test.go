package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/store"
)

type evictionRecorder struct {
	disk.System
	ranges []disk.Range
}

type recordedFile struct {
	disk.File
	recorder *evictionRecorder
}

func (r *evictionRecorder) OpenFile(path string, flag int) (disk.File, error) {
	file, err := r.System.OpenFile(path, flag)
	return recordedFile{file, r}, err
}

func (f recordedFile) Evict(evicted disk.Range) {
	f.recorder.ranges = append(f.recorder.ranges, evicted)
	f.File.Evict(evicted)
}

func TestBaseReaderEvictsOnlyWhenMemoryIsInsufficient(t *testing.T) {
	recorder, model := &evictionRecorder{}, newModel(t, 1)
	version := storeModel(t, openStore(t, t.TempDir(), store.Options{FS: recorder}), model)
	extent, sizeBytes := version.Manifest().LocateBlock(1), version.Manifest().TotalBytes()
	for _, memoryBytes := range []int64{2 * sizeBytes, 3 * sizeBytes} {
		data, err := version.NewBaseReader(memoryBytes).ReadExtent(extent, make([]byte, extent.Length))
		require.NoError(t, err)
		require.Equal(t, model.getBlock(1), data)
		require.Equal(t, []disk.Range{{Offset: extent.Offset, Length: int64(extent.Length)}}, recorder.ranges)
	}
}
