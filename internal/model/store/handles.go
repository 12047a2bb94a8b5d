package store

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// These bound a store's descriptors, whatever the number of versions.
const (
	maxCachedFileCount    = 128
	maxTransientFileCount = 32
)

// handleCache keeps the most recently used files of all versions open.
type handleCache struct {
	// transientSlots has an element for each operation that opens a path itself.
	transientSlots chan struct{}

	mutex   sync.Mutex
	handles *simplelru.LRU[handleKey, *fileHandle]
}

type handleKey struct {
	files     *fileSet
	fileIndex int
}

type fileHandle struct {
	disk.File
	// referenceCount counts the operations in progress, plus 1 while cached.
	referenceCount int
}

func newHandleCache() *handleCache {
	// NewLRU fails only for a size below 1.
	handles, _ := simplelru.NewLRU(maxCachedFileCount, func(_ handleKey, handle *fileHandle) { handle.release() })
	return &handleCache{transientSlots: make(chan struct{}, maxTransientFileCount), handles: handles}
}

func (h *fileHandle) release() {
	if h.referenceCount--; h.referenceCount == 0 {
		_ = h.Close() // Durability depends on the result of fsync, not of close.
	}
}

// useTransientSlot runs an operation that has one descriptor open at a time.
func (c *handleCache) useTransientSlot(operation func() error) error {
	c.transientSlots <- struct{}{}
	defer func() { <-c.transientSlots }()
	return operation()
}

func (c *handleCache) useFile(key handleKey, use func(disk.File) error) error {
	handle, err := c.acquireHandle(key)
	if err != nil {
		return err
	}
	err = use(handle.File)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	handle.release()
	return err
}

func (c *handleCache) acquireHandle(key handleKey) (*fileHandle, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if key.files.closed.Load() {
		return nil, ErrClosed
	}
	handle, found := c.handles.Get(key)
	if !found {
		file, err := key.files.fs.OpenFile(key.files.getPath(key.fileIndex), os.O_RDWR)
		if errors.Is(err, syscall.EROFS) {
			file, err = key.files.fs.OpenFile(key.files.getPath(key.fileIndex), os.O_RDONLY)
		}
		if err != nil {
			return nil, err
		}
		handle = &fileHandle{File: file, referenceCount: 1}
		c.handles.Add(key, handle)
	}
	handle.referenceCount++
	return handle, nil
}

func (c *handleCache) evictFiles(files *fileSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.handles.Keys() {
		if key.files == files {
			c.handles.Remove(key)
		}
	}
}
