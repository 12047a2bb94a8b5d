package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

type countingStorage struct {
	manifest.Storage
	readCount int
}

func (s *countingStorage) ReadAt(string, manifest.Revision, []byte, int64) error {
	s.readCount++
	return nil
}

func TestFinishedPagesDoNotEvictThePageOfASlowerReader(t *testing.T) {
	storage, revision, buffer := &countingStorage{}, manifest.Revision{Size: maxPageCount * pageSize}, make([]byte, pageSize/2)
	cache := newPageCache(storage)
	require.NoError(t, cache.ReadAt("slow", revision, buffer, 0))
	for offset := int64(0); offset < revision.Size; offset += int64(len(buffer)) {
		require.NoError(t, cache.ReadAt("fast", revision, buffer, offset))
	}
	require.NoError(t, cache.ReadAt("slow", revision, buffer, int64(len(buffer))))
	require.Equal(t, maxPageCount+1, storage.readCount)
}
