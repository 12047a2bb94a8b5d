package objectstore

import (
	"io"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// pageSize makes a request's transfer time exceed its latency.
	pageSize = 4 << 20
	// maxPageCount exceeds the number of streams of a push to two origins.
	maxPageCount = 40
)

type pageKey struct {
	path   string
	offset int64
}

// pageCache turns the small reads of a push into few, large requests.
type pageCache struct {
	manifest.Storage
	pages *lru.Cache[pageKey, func() ([]byte, error)]
}

func newPageCache(storage manifest.Storage) pageCache {
	pages, _ := lru.New[pageKey, func() ([]byte, error)](maxPageCount) // It fails only for a size below 1.
	return pageCache{Storage: storage, pages: pages}
}

func (c pageCache) ReadAt(path string, revision manifest.Revision, data []byte, offset int64) error {
	if offset+int64(len(data)) > revision.Size {
		return io.ErrUnexpectedEOF
	}
	for len(data) > 0 {
		key := pageKey{path, offset - offset%pageSize}
		page, err := c.getPage(key, revision)
		if err != nil {
			return err
		}
		length := copy(data, page[offset%pageSize:])
		data, offset = data[length:], offset+int64(length)
		// Reads are sequential. A finished page would otherwise evict the page of a slower reader.
		if offset%pageSize == 0 {
			c.pages.Remove(key)
		}
	}
	return nil
}

func (c pageCache) getPage(key pageKey, revision manifest.Revision) ([]byte, error) {
	readPage := sync.OnceValues(func() ([]byte, error) {
		page := make([]byte, min(pageSize, revision.Size-key.offset))
		return page, c.Storage.ReadAt(key.path, revision, page, key.offset)
	})
	if cached, isCached, _ := c.pages.PeekOrAdd(key, readPage); isCached {
		readPage = cached
		c.pages.Get(key) // Marks the page as recently used.
	}
	page, err := readPage()
	if err != nil {
		c.pages.Remove(key)
	}
	return page, err
}
