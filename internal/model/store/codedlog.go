package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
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
	// codedLogPrefix and the digest of the base, or zeros, name the log's directory in a version's directory.
	codedLogPrefix = "coded-"
	// logSegmentCount files take the records in parallel, because the kernel serializes the writes of one.
	logSegmentCount = 8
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
	records     []logRecord
	buffers     bufferpool.Pool

	segments [logSegmentCount]logSegment
	// idleSegments has those that no append is using. The holder of all of them may change isEnded and the fields above.
	idleSegments chan *logSegment
	// turn has an element while its holder collects or has all segments.
	turn chan struct{}
	// isEnded means that the log accepts no more records.
	isEnded bool
	// isDecided means that createIfAbsent has nothing left to do.
	isDecided atomic.Bool
}

// logSegment is one file of a log. Its records are appended one at a time, and none follows
// an error, because a replay ends at the first invalid one.
type logSegment struct {
	name      string
	size      int64
	hasFailed bool
}

type logRecord struct {
	isClaimed atomic.Bool
	segment   *logSegment
	disk.Range
}

// openCodedLog finds the log that an earlier process has left.
func openCodedLog(files *fileSet) *codedLog {
	log := &codedLog{files: files, turn: make(chan struct{}, 1), idleSegments: make(chan *logSegment, logSegmentCount)}
	for index := range log.segments {
		log.segments[index].name = strconv.Itoa(index)
		log.idleSegments <- &log.segments[index]
	}
	entries, _ := files.fs.ReadDir(files.directory) // A new version has no directory.
	for _, entry := range entries {
		if name, found := strings.CutPrefix(entry.Name(), codedLogPrefix); found {
			if base, err := core.ParseDigest(name); err == nil {
				log.base.Store(&base)
				log.isEnded = true
				log.isDecided.Store(true)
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

func (l *codedLog) getSegmentPath(base core.Digest, segment *logSegment) string {
	return filepath.Join(l.getPath(base), segment.name)
}

// useExclusively calls use while no record is being appended.
func (l *codedLog) useExclusively(use func()) {
	l.turn <- struct{}{}
	for range l.segments {
		<-l.idleSegments
	}
	use()
	for index := range l.segments {
		l.idleSegments <- &l.segments[index]
	}
	<-l.turn
}

// createIfAbsent creates the log's files, if selectBase sets its base. Otherwise there will be no log.
func (l *codedLog) createIfAbsent(selectBase func()) (err error) {
	if l.isDecided.Load() {
		return nil
	}
	l.useExclusively(func() {
		if l.isEnded || l.isDecided.Load() {
			return
		}
		selectBase()
		if base := l.base.Load(); base != nil {
			l.records = make([]logRecord, l.files.manifest.BlockCount())
			for index := range l.segments {
				err = cmp.Or(err, disk.CreateSparseFile(l.files.fs, l.getSegmentPath(*base, &l.segments[index]), 0))
			}
		}
		l.isEnded = err != nil || l.records == nil
		l.isDecided.Store(true)
	})
	return err
}

// appendBlock reports false for another base than the log's, and for a block that has had a record.
func (l *codedLog) appendBlock(index int, base core.Digest, coded []byte) (isLogged bool, err error) {
	segment := <-l.idleSegments
	defer func() { l.idleSegments <- segment }()
	if l.isEnded || segment.hasFailed || !l.hasBase(base) || l.records[index].isClaimed.Swap(true) {
		return false, nil
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(index)), uint32(len(coded)))
	record := disk.Range{Offset: segment.size + recordHeaderBytes, Length: int64(len(coded))}
	err = disk.UseFile(l.files.fs, l.getSegmentPath(base, segment), os.O_WRONLY, func(file disk.File) error {
		_, headerErr := file.WriteAt(header, segment.size)
		_, err := file.WriteAt(coded, record.Offset)
		return cmp.Or(headerErr, err)
	})
	segment.size, segment.hasFailed = record.Offset+record.Length, err != nil
	l.records[index].segment, l.records[index].Range = segment, record
	return err == nil, err
}

// useRecord calls use with the coded form of a logged block, which stays readable if the log is removed meanwhile.
func (l *codedLog) useRecord(index int, use func(base core.Digest, coded *io.SectionReader) error) error {
	base, record := l.base.Load(), &l.records[index]
	if base == nil {
		return ErrClosed
	}
	return disk.UseFile(l.files.fs, l.getSegmentPath(*base, record.segment), os.O_RDONLY, func(file disk.File) error {
		return use(*base, io.NewSectionReader(file, record.Offset, record.Length))
	})
}

// readPart decodes a block that this process has logged, and copies the bytes at offset in it to buffer.
func (l *codedLog) readPart(index int, offset int64, buffer []byte) error {
	coded, data := l.buffers.GetBuffer(int(l.records[index].Length)), buffer
	defer l.buffers.PutBuffer(coded)
	err := l.useRecord(index, func(_ core.Digest, record *io.SectionReader) error {
		_, err := io.ReadFull(record, coded)
		return err
	})
	if err != nil {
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

// sync makes the records and their names durable.
func (l *codedLog) sync() error {
	base := l.base.Load()
	if base == nil || !l.isDecided.Load() || l.records == nil {
		return nil
	}
	paths := []string{l.files.directory, l.getPath(*base)}
	for index := range l.segments {
		paths = append(paths, l.getSegmentPath(*base, &l.segments[index]))
	}
	if err := l.files.syncPaths(paths); l.base.Load() != nil {
		return err
	}
	return nil // The log was removed meanwhile.
}

func (l *codedLog) close() {
	l.useExclusively(func() { l.isEnded = true })
	l.buffers.Clear()
}

func (l *codedLog) remove() {
	l.close()
	if base := l.base.Swap(nil); base != nil {
		_ = l.files.fs.RemoveAll(l.getPath(*base)) // The next start deletes a log that remains.
	}
}

// replay decodes the log's blocks that are not stored, and passes them to write, which verifies them. A torn or corrupt record is no error.
func (l *codedLog) replay(ctx context.Context, baseDigest core.Digest, isStored func(index int) bool, write func(index int, data []byte) error) error {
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
	// An earlier build wrote one segment, at the directory's path.
	if info, err := l.files.fs.Stat(l.getPath(baseDigest)); err == nil && !info.IsDir() {
		return l.replaySegment(ctx, l.getPath(baseDigest), baseReader, isStored, write)
	}
	var err error
	for index := range l.segments {
		err = errors.Join(err, l.replaySegment(ctx, l.getSegmentPath(baseDigest, &l.segments[index]), baseReader, isStored, write))
	}
	return err
}

func (l *codedLog) replaySegment(ctx context.Context, path string, baseReader manifest.ModelReader, isStored func(index int) bool, write func(index int, data []byte) error) error {
	m := l.files.manifest
	return disk.UseFile(l.files.fs, path, os.O_RDONLY, func(file disk.File) error {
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
