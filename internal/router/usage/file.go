package usage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/DeRuina/timberjack"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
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
	// FileCount is the number of files kept, the current one included.
	FileCount int `yaml:"file_count"`
}

// DefaultLogConfig keeps about 2.5 million records.
func DefaultLogConfig() LogConfig { return LogConfig{IsEnabled: true, FileCount: 10} }

// Validate reports the first invalid key.
func (c LogConfig) Validate() error {
	return core.CheckRange("file_count", c.FileCount, 2, maxFileCount)
}

// openFile creates the file and its directory at the first write.
func (c LogConfig) openFile(dataDirectory string) *rotatingFile {
	path := cmp.Or(c.File, filepath.Join(dataDirectory, "usage", "usage.jsonl"))
	return &rotatingFile{writer: timberjack.Logger{Filename: path, MaxSize: fileSizeMiB, MaxBackups: c.FileCount - 1}}
}

// rotatingFile is a recordFile.
type rotatingFile struct {
	writer timberjack.Logger
	// isTailChecked means that no earlier process's partial line precedes the next write.
	isTailChecked bool
	// synced is the file that had the path at the latest Sync. The writer's own Sync would block writes.
	synced *os.File
}

// Write first ends a line that an earlier process left incomplete, so that it does not corrupt the next record.
func (f *rotatingFile) Write(data []byte) (int, error) {
	if !f.isTailChecked && hasPartialLine(f.writer.Filename) {
		if _, err := f.writer.Write([]byte{'\n'}); err != nil {
			return 0, err
		}
	}
	f.isTailChecked = true
	return f.writer.Write(data)
}

func hasPartialLine(path string) bool {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

// Sync includes a file that was rotated since the previous call.
func (f *rotatingFile) Sync() error {
	info, err := os.Stat(f.writer.Filename)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
		return nil
	}
	if err != nil {
		return err
	}
	if f.synced != nil {
		err = f.synced.Sync()
		if syncedInfo, statErr := f.synced.Stat(); statErr == nil && os.SameFile(info, syncedInfo) {
			return err
		}
		_ = f.synced.Close()
	}
	var openErr error
	if f.synced, openErr = os.Open(f.writer.Filename); openErr != nil {
		return openErr
	}
	return errors.Join(err, f.synced.Sync(), disk.SyncPath(disk.System{}, filepath.Dir(f.writer.Filename)))
}

func (f *rotatingFile) Close() error {
	if f.synced != nil {
		_ = f.synced.Close()
	}
	return f.writer.Close()
}
