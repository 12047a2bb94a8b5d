package usage

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/DeRuina/timberjack"

	"github.com/gulmora/gulmora/internal/core"
)

const (
	fileSizeMiB  = 100
	maxFileCount = 100_000
)

// LogConfig is the usage_log section of a router's configuration.
type LogConfig struct {
	IsEnabled bool `yaml:"enabled"`
	// File defaults to usage/usage.jsonl in the data directory.
	File string `yaml:"file,omitempty"`
	// FileCount is the number of files kept, the current one included. 0 keeps them while the disk has room.
	FileCount int `yaml:"file_count"`
}

// DefaultLogConfig keeps records while the disk has room.
func DefaultLogConfig() LogConfig { return LogConfig{IsEnabled: true} }

// Validate reports the first invalid key.
func (c LogConfig) Validate() error {
	if c.FileCount == 0 {
		return nil
	}
	return core.CheckRange("file_count", c.FileCount, 2, maxFileCount)
}

// openFile creates the file and its directory at the first write.
func (c LogConfig) openFile(dataDirectory string) *rotatingFile {
	path := cmp.Or(c.File, filepath.Join(dataDirectory, "usage", "usage.jsonl"))
	return &rotatingFile{path: path, fileCount: c.FileCount, syncer: syncer{syncFile: (*os.File).Sync}}
}

// rotatingFile is a recordFile.
type rotatingFile struct {
	path      string
	fileCount int
	// writer is nil before the first Write. opened is nil unless the file that it has opened existed before.
	writer      *timberjack.Logger
	opened      fs.FileInfo
	writtenSize atomic.Int64
	syncer
}

func (f *rotatingFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	writtenSize, err := f.appendData(data)
	f.writtenSize.Add(int64(writtenSize))
	f.trackWriteLocked(f.path, data[:writtenSize])
	return writtenSize, err
}

func (f *rotatingFile) takeWrittenSize() int64 { return f.writtenSize.Swap(0) }

// appendData opens the path again if a collector or a rotation has replaced its file. It then ends a line
// that an earlier process left incomplete, so that it does not corrupt the next record.
func (f *rotatingFile) appendData(data []byte) (int, error) {
	info, err := os.Stat(f.path)
	if err == nil && os.SameFile(info, f.opened) {
		return f.writer.Write(data)
	}
	isFirst := f.writer == nil
	f.closeWriter()
	f.writer, f.opened = &timberjack.Logger{Filename: f.path, MaxSize: fileSizeMiB, MaxBackups: max(f.fileCount-1, 0)}, info
	if isFirst && err == nil && hasPartialLine(f.path, info.Size()) {
		if _, err := f.writer.Write([]byte{'\n'}); err != nil {
			f.closeWriter()
			return 0, err
		}
	}
	return f.writer.Write(data)
}

func (f *rotatingFile) closeWriter() {
	if f.writer != nil {
		_ = f.writer.Close() // Sync reports a write that has failed late.
	}
	f.writer, f.opened = nil, nil
}

func hasPartialLine(path string, size int64) bool {
	if size == 0 {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}

func (f *rotatingFile) Close() error {
	f.closeSegments()
	f.closeWriter()
	return nil
}
