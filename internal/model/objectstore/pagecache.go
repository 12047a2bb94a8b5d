package objectstore

import (
	"io"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// pageSize makes a request's transfer time exceed its latency.
	pageSize = 4 << 20
	// readAheadPageCount pages are requested ahead of each sequential reader, because S3 sends under 100 MB/s on a connection.
	readAheadPageCount = 3
	// sequentialBytes exceeds what a header or a sample reads of a page.
	sequentialBytes = pageSize / 4
	// maxPageCount holds those pages, the current one and one that is shared with a neighbor, for the 32 streams of a push to two origins.
	maxPageCount = 32 * (readAheadPageCount + 2)
	// maxFinishedPageCount covers the distance between the first and the last reader.
	maxFinishedPageCount = 1024
)

type pageKey struct {
	path   string
	offset int64
}

type page struct {
	// data and err are valid once downloaded is closed.
	data       []byte
	err        error
	downloaded chan struct{}
	// The cache's mutex guards the counts. The cache, the download and each reader hold a reference.
	referenceCount int
	readByteCount  int
}

// pageCache turns the small reads of a push into large, concurrent requests. A push reads each
// byte once in each pass, so a page is dropped when as many bytes were read as it has.
type pageCache struct {
	manifest.Storage
	buffers bufferpool.Pool

	mutex sync.Mutex
	pages *simplelru.LRU[pageKey, *page]
	// finished keeps a read-ahead from repeating the pages of the next reader.
	finished *simplelru.LRU[pageKey, struct{}]
}

func newPageCache(storage manifest.Storage) *pageCache {
	c := &pageCache{Storage: storage}
	// NewLRU fails only for a size below 1.
	c.pages, _ = simplelru.NewLRU(maxPageCount, func(_ pageKey, evicted *page) { c.releasePageLocked(evicted) })
	c.finished, _ = simplelru.NewLRU[pageKey, struct{}](maxFinishedPageCount, nil)
	return c
}

// ListFiles also ends a pass, because a push checks the revisions after each.
func (c *pageCache) ListFiles(listing *manifest.Listing) error {
	c.mutex.Lock()
	c.pages.Purge()
	c.finished.Purge()
	c.mutex.Unlock()
	return c.Storage.ListFiles(listing)
}

func (c *pageCache) ReadAt(path string, revision manifest.Revision, data []byte, offset int64) error {
	if offset+int64(len(data)) > revision.Size {
		return io.ErrUnexpectedEOF
	}
	for len(data) > 0 {
		start := int(offset % pageSize)
		length := min(len(data), pageSize-start)
		p := c.acquirePage(pageKey{path, offset - int64(start)}, revision, length)
		<-p.downloaded
		copy(data[:length], p.data[start:])
		c.mutex.Lock()
		c.releasePageLocked(p)
		c.mutex.Unlock()
		if p.err != nil {
			return p.err
		}
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

// acquirePage records a read of byteCount bytes. The caller must release the page.
func (c *pageCache) acquirePage(key pageKey, revision manifest.Revision, byteCount int) *page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, isCached := c.pages.Get(key)
	if !isCached {
		p = c.startDownloadLocked(key, revision)
	}
	p.referenceCount++
	if p.readByteCount += byteCount; p.readByteCount >= len(p.data) {
		c.pages.Remove(key)
		c.finished.Add(key, struct{}{})
	}
	for count := 0; count < readAheadPageCount && p.readByteCount > sequentialBytes; count++ {
		if key.offset += pageSize; key.offset < revision.Size && !c.pages.Contains(key) && !c.finished.Contains(key) {
			c.startDownloadLocked(key, revision)
		}
	}
	return p
}

func (c *pageCache) startDownloadLocked(key pageKey, revision manifest.Revision) *page {
	p := &page{data: c.buffers.GetBuffer(int(min(pageSize, revision.Size-key.offset))), downloaded: make(chan struct{}), referenceCount: 2}
	c.pages.Add(key, p)
	go func() {
		defer close(p.downloaded)
		p.err = c.Storage.ReadAt(key.path, revision, p.data, key.offset)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if cached, _ := c.pages.Peek(key); cached == p && p.err != nil {
			c.pages.Remove(key)
		}
		c.releasePageLocked(p)
	}()
	return p
}

func (c *pageCache) releasePageLocked(p *page) {
	if p.referenceCount--; p.referenceCount == 0 {
		c.buffers.PutBuffer(p.data)
	}
}
