package manifest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
)

// maxDirectoryCount bounds a scan, in which symbolic links can multiply paths.
const maxDirectoryCount = 10 * MaxFileCount

// ErrSourceChanged means that a model directory was modified after its scan.
var ErrSourceChanged = errors.New("model directory changed while it was being read")

// Source is a model directory as it was when ScanDirectory listed it.
type Source struct {
	directory      string
	directoryCount int
	files          []File
	infos          map[string]fs.FileInfo
}

// ScanDirectory lists the regular files under directory. It follows symbolic
// links, also to targets outside directory, because a Hugging Face snapshot
// consists of such links. Empty directories and permissions are not recorded.
func ScanDirectory(directory string) (*Source, error) {
	s := &Source{directory: directory, infos: map[string]fs.FileInfo{}}
	if err := s.scanPath(".", nil); err != nil {
		return nil, fmt.Errorf("scan model directory %s: %w", directory, err)
	}
	for _, filePath := range slices.Sorted(maps.Keys(s.infos)) {
		s.files = append(s.files, File{Path: filePath, Size: s.infos[filePath].Size()})
	}
	return s, nil
}

func (s *Source) scanPath(relativePath string, ancestors []fs.FileInfo) error {
	info, err := os.Stat(s.resolvePath(relativePath))
	switch {
	case err != nil:
		if target, linkErr := os.Readlink(s.resolvePath(relativePath)); linkErr == nil {
			return fmt.Errorf("symbolic link %q to %q is broken: %w", relativePath, target, err)
		}
		return err
	case info.IsDir():
		return s.scanChildren(relativePath, info, ancestors)
	case relativePath == ".":
		return errors.New("not a directory")
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q has mode %s, expected a regular file or a directory", relativePath, info.Mode())
	case len(s.infos) == MaxFileCount:
		return fmt.Errorf("file count exceeds the limit of %d", MaxFileCount)
	}
	s.infos[relativePath] = info
	return nil
}

func (s *Source) scanChildren(relativePath string, info fs.FileInfo, ancestors []fs.FileInfo) error {
	if slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }) {
		return fmt.Errorf("symbolic link cycle at %q", relativePath)
	}
	if s.directoryCount++; s.directoryCount > maxDirectoryCount {
		return fmt.Errorf("directory count exceeds the limit of %d", maxDirectoryCount)
	}
	entries, err := os.ReadDir(s.resolvePath(relativePath))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := s.scanPath(path.Join(relativePath, entry.Name()), append(ancestors, info)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Source) resolvePath(relativePath string) string {
	return filepath.Join(s.directory, relativePath)
}

// Files returns the files in bytewise order of their paths.
func (s *Source) Files() []File { return s.files }

// TotalBytes returns the sum of the file sizes.
func (s *Source) TotalBytes() int64 {
	var totalBytes int64
	for _, file := range s.files {
		totalBytes += file.Size
	}
	return totalBytes
}

// ReadExtent reads extent into the start of buffer and returns that part.
func (s *Source) ReadExtent(extent Extent, buffer []byte) ([]byte, error) {
	filePath := s.files[extent.FileIndex].Path
	data := buffer[:extent.Length]
	file, err := os.Open(s.resolvePath(filePath))
	if err == nil {
		_, err = file.ReadAt(data, extent.Offset)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %q was truncated or removed", ErrSourceChanged, filePath)
	}
	return data, err
}

// CheckUnchanged returns ErrSourceChanged if a file was added, removed,
// replaced or modified after the scan.
func (s *Source) CheckUnchanged() error {
	current, err := ScanDirectory(s.directory)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSourceChanged, err)
	}
	for _, file := range slices.Concat(s.files, current.files) {
		before, after := s.infos[file.Path], current.infos[file.Path]
		switch {
		case before == nil:
			return fmt.Errorf("%w: %q was added", ErrSourceChanged, file.Path)
		case after == nil:
			return fmt.Errorf("%w: %q was removed", ErrSourceChanged, file.Path)
		case !os.SameFile(before, after) || before.Size() != after.Size() || !before.ModTime().Equal(after.ModTime()):
			return fmt.Errorf("%w: %q was modified", ErrSourceChanged, file.Path)
		}
	}
	return nil
}
