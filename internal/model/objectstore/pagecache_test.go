package objectstore

import (
	"bytes"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core/bubble"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	requestLatency = 100 * time.Millisecond
	testBlockSize  = 1 << 20
	markerLength   = 8
)

// slowStorage starts each block with a marker of its index.
type slowStorage struct {
	manifest.Storage
	requestCount atomic.Int64
	failedOffset atomic.Int64
}

func createMarker(offset int64) []byte {
	return bytes.Repeat([]byte{byte(offset / testBlockSize)}, markerLength)
}

func (s *slowStorage) ReadAt(_ string, _ manifest.Revision, data []byte, offset int64) error {
	s.requestCount.Add(1)
	time.Sleep(requestLatency)
	if offset > 0 && s.failedOffset.Load() == offset {
		return io.ErrClosedPipe
	}
	for start := 0; start < len(data); start += testBlockSize {
		copy(data[start:], createMarker(offset+int64(start)))
	}
	return nil
}

func readBlocks(cache manifest.Storage, revision manifest.Revision, firstIndex, blockCount int64) error {
	buffer := make([]byte, testBlockSize)
	for offset := firstIndex * testBlockSize; offset < (firstIndex+blockCount)*testBlockSize; offset += testBlockSize {
		if err := cache.ReadAt("weights", revision, buffer, offset); err != nil {
			return err
		}
		if !bytes.HasPrefix(buffer, createMarker(offset)) {
			return errors.New("the cache returned another block")
		}
	}
	return nil
}

func TestConcurrentReadersDownloadEachPageOnceAndAhead(t *testing.T) {
	// A default chunk has 61 blocks, so neighboring readers share a page.
	const readerCount, chunkBlockCount, pageCount = 4, 61, 61
	bubble.Run(t, func(t *testing.T) {
		storage, revision, startTime := &slowStorage{}, manifest.Revision{Size: pageCount * pageSize}, time.Now()
		cache := newPageCache(storage)
		var group errgroup.Group
		for reader := range int64(readerCount) {
			group.Go(func() error { return readBlocks(cache, revision, reader*chunkBlockCount, chunkBlockCount) })
		}
		require.NoError(t, group.Wait())
		require.EqualValues(t, pageCount, storage.requestCount.Load())
		require.LessOrEqual(t, time.Since(startTime), 7*requestLatency, "each reader needs 16 pages")
	})
}

func TestSampleStartsNoReadAhead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		storage := &slowStorage{}
		require.NoError(t, readBlocks(newPageCache(storage), manifest.Revision{Size: 8 * pageSize}, 5, 1))
		require.EqualValues(t, 1, storage.requestCount.Load())
	})
}

func TestFailedPageIsRequestedAgain(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		storage, revision := &slowStorage{}, manifest.Revision{Size: 2 * pageSize}
		cache := newPageCache(storage)
		storage.failedOffset.Store(pageSize)
		require.ErrorIs(t, readBlocks(cache, revision, 0, 8), io.ErrClosedPipe)
		storage.failedOffset.Store(0)
		require.NoError(t, readBlocks(cache, revision, 4, 4))
	})
}

func TestFinishedPagesDoNotEvictThePageOfASlowerReader(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		storage, revision, buffer := &slowStorage{}, manifest.Revision{Size: maxPageCount * pageSize}, make([]byte, pageSize/2)
		cache := newPageCache(storage)
		require.NoError(t, cache.ReadAt("slow", revision, buffer[:1], 0))
		for offset := int64(0); offset < revision.Size; offset += int64(len(buffer)) {
			require.NoError(t, cache.ReadAt("fast", revision, buffer, offset))
		}
		require.NoError(t, cache.ReadAt("slow", revision, buffer[:1], 1))
		require.EqualValues(t, maxPageCount+1, storage.requestCount.Load())
	})
}
