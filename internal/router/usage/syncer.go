package usage

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// syncer fsyncs the files that a rotatingFile has written. Linux marks the pages of a failed writeback
// clean, so a later fsync succeeds without them. The syncer therefore writes those bytes again first.
type syncer struct {
	syncFile func(*os.File) error

	// mutex orders writes and rewrites. No fsync holds it.
	mutex sync.Mutex
	// segments is in the order of the writes. Only the last one grows.
	segments []*segment
}

// segment is consecutive writes to one file. syncer.mutex guards the fields that change.
type segment struct {
	// file is a descriptor of its own, because the rotation library's Sync would block writes.
	file *os.File
	info fs.FileInfo
	// The unsynced bytes precede endOffset, and end unsyncedCount records.
	endOffset     int64
	unsyncedCount int
	// unsynced is nil once a later segment exists, so fileSizeMiB bounds the memory.
	unsynced []byte
	// The goroutine that calls Sync owns the remaining fields.
	hasFailed, isDirectorySynced bool
}

// trackWriteLocked follows a write of data to the end of path. It ignores a pipe or a device, and data that a collector has taken.
func (s *syncer) trackWriteLocked(path string, data []byte) {
	info, err := os.Stat(path)
	if len(data) == 0 || err != nil || !info.Mode().IsRegular() || info.Size() < int64(len(data)) {
		return
	}
	current := s.getCurrentLocked()
	if current == nil || !os.SameFile(info, current.info) || info.Size() != current.endOffset+int64(len(data)) {
		file, err := os.Open(path)
		if err != nil {
			return
		}
		if current != nil {
			current.unsynced = nil
		}
		current = &segment{file: file, info: info}
		s.segments = append(s.segments, current)
	}
	current.endOffset, current.unsynced = info.Size(), append(current.unsynced, data...)
	current.unsyncedCount += bytes.Count(data, []byte{'\n'})
}

func (s *syncer) getCurrentLocked() *segment {
	if len(s.segments) == 0 {
		return nil
	}
	return s.segments[len(s.segments)-1]
}

// Sync implements recordFile. Calls must not overlap.
func (s *syncer) Sync() (lostCount int, err error) {
	s.mutex.Lock()
	segments := slices.Clone(s.segments)
	s.mutex.Unlock()
	if len(segments) == 0 {
		return 0, nil
	}
	replaced, current := segments[:len(segments)-1], segments[len(segments)-1]
	for _, ended := range replaced {
		if ended.hasFailed || ended.unsyncedCount > 0 && s.syncFile(ended.file) != nil {
			lostCount += ended.unsyncedCount
		}
		_ = ended.file.Close()
	}
	s.mutex.Lock()
	s.segments = slices.Delete(s.segments, 0, len(replaced))
	s.mutex.Unlock()
	return lostCount, s.syncSegment(current)
}

func (s *syncer) syncSegment(current *segment) (err error) {
	s.mutex.Lock()
	size, recordCount := len(current.unsynced), current.unsyncedCount
	if current.hasFailed {
		err = current.rewriteUnsynced()
	}
	s.mutex.Unlock()
	if size == 0 {
		return err
	}
	if err == nil {
		err = s.syncFile(current.file)
	}
	current.hasFailed = err != nil
	if err != nil {
		return err
	}
	s.mutex.Lock()
	current.unsynced, current.unsyncedCount = bytes.Clone(current.unsynced[min(size, len(current.unsynced)):]), current.unsyncedCount-recordCount
	s.mutex.Unlock()
	if current.isDirectorySynced {
		return nil
	}
	current.isDirectorySynced = true
	return disk.SyncPath(disk.System{}, filepath.Dir(current.file.Name()))
}

// rewriteUnsynced writes at the original offset, so that no record appears twice.
func (s *segment) rewriteUnsynced() error {
	file, err := os.OpenFile(s.file.Name(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if s.unsynced == nil || !os.SameFile(info, s.info) || info.Size() != s.endOffset {
		return fmt.Errorf("%s was replaced or truncated after a failed fsync", s.file.Name())
	}
	_, err = file.WriteAt(s.unsynced, s.endOffset-int64(len(s.unsynced)))
	return err
}

func (s *syncer) closeSegments() {
	for _, open := range s.segments {
		_ = open.file.Close()
	}
	s.segments = nil
}
