package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/core/bufferpool"
	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// codedLogPrefix and the digest of the base, or zeros, are the log's name in a version's directory.
	codedLogPrefix = "coded-"
	// A record is the block's index and the coded length, as big-endian uint32 values, and then the coded block.
	// It needs no checksum, because the decoded block is verified.
	recordHeaderBytes = 8
	// maxLoggedShare is the largest share of a block's length at which logging its coded form first pays.
	maxLoggedShare = 0.75
)

// ErrInUse means that a version is the base of another one that is not yet written whole.
var ErrInUse = errors.New("version is in use")

// codedLog holds a version's blocks as they were coded against one base, or none. With that base it is a durable copy
// that the disk can write sooner than the files, and that needs no memory. It is deleted once the files are durable.
type codedLog struct {
	files *fileSet
	// base is nil unless the log exists.
	base atomic.Pointer[core.Digest]
	// baseVersion, which may be nil, and the record of a block are set before the block's table calls it logged.
	baseVersion *Version
	records     []disk.Range
	buffers     bufferpool.Pool
	// file is nil unless this process has created the log, and has not closed it.
	file atomic.Pointer[disk.File]

	// turn has an element during each append and close, and guards the fields below.
	turn chan struct{}
	size int64
	// isEnded means that the log accepts no more records.
	isEnded bool
}

// openCodedLog finds the log that an earlier process has left.
func openCodedLog(files *fileSet) *codedLog {
	log := &codedLog{files: files, turn: make(chan struct{}, 1)}
	entries, _ := files.fs.ReadDir(files.directory) // A new version has no directory.
	for _, entry := range entries {
		if name, found := strings.CutPrefix(entry.Name(), codedLogPrefix); found {
			if base, err := core.ParseDigest(name); err == nil {
				log.base.Store(&base)
				log.isEnded = true
			}
		}
	}
	return log
}

func (l *codedLog) getPath(base core.Digest) string {
	return filepath.Join(l.files.directory, codedLogPrefix+base.String())
}

func (l *codedLog) hasBase(digest core.Digest) bool {
	base := l.base.Load()
	return base != nil && *base == digest
}

// appendBlock reports false for another base than the log's. The first call creates the log, if selectBase sets its base.
// Records are appended one at a time, and none follows an error, because a replay ends at the first invalid one.
func (l *codedLog) appendBlock(index int, base core.Digest, coded []byte, selectBase func()) (isLogged bool, err error) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	if !l.isEnded && l.base.Load() == nil {
		selectBase()
		if l.isEnded = !l.hasBase(base); !l.isEnded {
			file, err := l.files.fs.OpenFile(l.getPath(base), os.O_RDWR|os.O_CREATE|os.O_TRUNC)
			if err != nil {
				l.isEnded = true
				return false, err
			}
			l.records = make([]disk.Range, l.files.manifest.BlockCount())
			l.file.Store(&file)
		}
	}
	if l.isEnded || !l.hasBase(base) {
		return false, nil
	}
	if l.records[index].Length > 0 {
		return false, nil // The record is a concurrent duplicate's, or was found corrupt.
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(index)), uint32(len(coded)))
	for _, data := range [][]byte{header, coded} {
		if _, err := (*l.file.Load()).WriteAt(data, l.size); err != nil {
			l.isEnded = true
			return false, err
		}
		l.size += int64(len(data))
	}
	l.records[index] = disk.Range{Offset: l.size - int64(len(coded)), Length: int64(len(coded))}
	return true, nil
}

// readPart decodes a block that this process has logged, and copies the bytes at offset in it to buffer.
func (l *codedLog) readPart(index int, offset int64, buffer []byte) error {
	file, record := l.file.Load(), l.records[index]
	if file == nil {
		return ErrClosed
	}
	coded, data := l.buffers.GetBuffer(int(record.Length)), buffer
	defer l.buffers.PutBuffer(coded)
	if _, err := (*file).ReadAt(coded, record.Offset); err != nil {
		return err
	}
	if length := l.files.manifest.BlockLength(index); len(buffer) < length {
		data = l.buffers.GetBuffer(length)
		defer l.buffers.PutBuffer(data)
		defer copy(buffer, data[offset:])
	}
	if l.baseVersion == nil {
		return codec.DecodeBlock(data, coded, nil)
	}
	return codec.DecodeBlock(data, coded, l.baseVersion)
}

// requestBaseScrub follows a block that did not decode to its content.
func (l *codedLog) requestBaseScrub() {
	if l.baseVersion != nil {
		l.baseVersion.RequestScrub()
	}
}

// sync makes the records and the log's name durable.
func (l *codedLog) sync() error {
	file := l.file.Load()
	if file == nil {
		return nil
	}
	if err := (*file).Sync(); err != nil && !errors.Is(err, os.ErrClosed) {
		return err
	}
	return disk.SyncPath(l.files.fs, l.files.directory)
}

func (l *codedLog) close() {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	l.isEnded = true
	l.buffers.Clear()
	if file := l.file.Swap(nil); file != nil {
		_ = (*file).Close() // Durability depends on the result of fsync.
	}
}

func (l *codedLog) remove() {
	l.close()
	if base := l.base.Swap(nil); base != nil {
		_ = l.files.fs.RemoveAll(l.getPath(*base)) // The next start deletes a log that remains.
	}
}

// replay decodes the log's blocks that are not stored, and passes them to write, which verifies them. A torn or corrupt record is no error.
func (l *codedLog) replay(ctx context.Context, baseDigest core.Digest, isStored func(index int) bool, write func(index int, data []byte) error) error {
	m := l.files.manifest
	var baseReader manifest.ModelReader
	if !baseDigest.IsZero() {
		base := &fileSet{fs: l.files.fs, directory: filepath.Join(filepath.Dir(l.files.directory), baseDigest.String()), handles: l.files.handles}
		var err error
		if base.manifest, err = readManifest(base.fs, base.directory, baseDigest); err != nil {
			return fmt.Errorf("base %s: %w", baseDigest.Short(), err)
		}
		defer base.close()
		baseReader = uncheckedReader{base}
	}
	return disk.UseFile(l.files.fs, l.getPath(baseDigest), os.O_RDONLY, func(file disk.File) error {
		var buffers bufferpool.Pool
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(getReadConcurrency(m.BlockSize()))
		reader := io.NewSectionReader(file, 0, math.MaxInt64)
		for ctx.Err() == nil {
			index, coded, err := readRecord(reader, m, isStored)
			if err != nil {
				if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
					err = nil
				}
				return errors.Join(err, group.Wait())
			}
			group.Go(func() error {
				return buffers.UseBuffer(m.BlockLength(index), func(data []byte) error {
					if codec.DecodeBlock(data, coded, baseReader) != nil {
						return nil //nolint:nilerr // The block stays missing, and a peer supplies it.
					}
					if err := write(index, data); !errors.Is(err, ErrCorrupt) {
						return err
					}
					return nil
				})
			})
		}
		return errors.Join(group.Wait(), ctx.Err())
	})
}

// readRecord returns the next record of a block that is not stored, or io.EOF for an invalid header.
func readRecord(reader io.ReadSeeker, m *manifest.Manifest, isStored func(index int) bool) (index int, coded []byte, err error) {
	for {
		var header [recordHeaderBytes]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return 0, nil, err
		}
		index, length := int(binary.BigEndian.Uint32(header[:])), int(binary.BigEndian.Uint32(header[4:]))
		if index >= m.BlockCount() || length == 0 || length > m.BlockSize() {
			return 0, nil, io.EOF
		}
		if !isStored(index) {
			coded = make([]byte, length)
			_, err = io.ReadFull(reader, coded)
			return index, coded, err
		}
		if _, err := reader.Seek(int64(length), io.SeekCurrent); err != nil {
			return 0, nil, err
		}
	}
}

// uncheckedReader is the manifest.ModelReader of files whose rehash may not have begun.
type uncheckedReader struct{ files *fileSet }

func (r uncheckedReader) Files() []manifest.File { return r.files.manifest.Files() }

func (r uncheckedReader) ReadExtent(extent manifest.Extent, buffer []byte) ([]byte, error) {
	return buffer[:extent.Length], r.files.readExtent(extent, buffer)
}
