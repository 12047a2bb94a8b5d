package manifest

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxDirectoryCount bounds a scan, in which symbolic links can multiply paths.
const maxDirectoryCount = 10 * MaxFileCount

// ScanDirectory lists the visible files of OpenDirectory.
func ScanDirectory(directory string) (*Source, error) {
	storage, err := OpenDirectory(directory)
	if err != nil {
		return nil, err
	}
	return Scan(storage, SelectVisible)
}

// OpenDirectory returns the regular files under directory, with symbolic links followed. Empty
// directories and permissions are not recorded. If directory is a regular file, the model is that one file.
func OpenDirectory(directory string) (Storage, error) {
	parent, entry := directory, "."
	if info, err := os.Stat(directory); err == nil && info.Mode().IsRegular() {
		parent, entry = filepath.Split(directory)
	}
	// filepath.Join would remove a ".." together with the symbolic link before it, and so name another directory.
	if slices.Contains(strings.Split(parent, "/"), "..") {
		var err error
		if parent, err = resolveParents(parent); err != nil {
			return nil, fmt.Errorf("scan model directory %s: %w", directory, err)
		}
	}
	return localDirectory{path: parent, entry: entry}, nil
}

// resolveParents returns an absolute path without ".." elements. The working directory's name may have links too.
func resolveParents(directory string) (string, error) {
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + "/" + directory
	}
	return filepath.EvalSymlinks(directory)
}

// localDirectory implements Storage.
type localDirectory struct {
	path string
	// entry is the name of the model's only file, or "." for all files.
	entry string
}

func (d localDirectory) String() string { return "model directory " + d.resolvePath(d.entry) }

func (d localDirectory) resolvePath(relativePath string) string {
	return filepath.Join(d.path, relativePath)
}

func (d localDirectory) ListFiles(listing *Listing) error {
	s := directoryScan{root: d, listing: listing}
	return s.scanPath(d.entry, nil)
}

func (d localDirectory) ReadAt(filePath string, _ Revision, data []byte, offset int64) error {
	file, err := os.Open(d.resolvePath(filePath))
	if err == nil {
		_, err = file.ReadAt(data, offset)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %q was truncated or removed", ErrSourceChanged, filePath)
	}
	return err
}

type directoryScan struct {
	root           localDirectory
	directoryCount int
	listing        *Listing
}

func (s *directoryScan) scanPath(relativePath string, ancestors []fs.FileInfo) error {
	if s.listing.selection.FindExcludedPrefix(relativePath) != "" {
		return s.listing.AddFile(relativePath, Revision{})
	}
	info, err := os.Stat(s.root.resolvePath(relativePath))
	if target, linkErr := os.Readlink(s.root.resolvePath(relativePath)); linkErr == nil {
		if err != nil {
			return fmt.Errorf("symbolic link %q to %q is broken: %w", relativePath, target, err)
		}
		// The path that the operator has named may be any link.
		if len(ancestors) > 0 && s.listing.selection == SelectVisible {
			err = checkLink(s.root.path, relativePath)
		}
	}
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return s.scanChildren(relativePath, info, ancestors)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q has mode %s, expected a regular file or a directory", relativePath, info.Mode())
	}
	// A writer can set the modification time back, as `cp -p` does, but not the change time.
	var inode unix.Stat_t
	if err := unix.Stat(s.root.resolvePath(relativePath), &inode); err != nil {
		return fmt.Errorf("stat %q: %w", relativePath, err)
	}
	return s.listing.AddFile(relativePath, Revision{Size: inode.Size, Tag: fmt.Sprint(inode.Dev, inode.Ino, inode.Mtim, inode.Ctim)})
}

func (s *directoryScan) scanChildren(relativePath string, info fs.FileInfo, ancestors []fs.FileInfo) error {
	if slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }) {
		return fmt.Errorf("symbolic link cycle at %q", relativePath)
	}
	s.directoryCount++
	if s.directoryCount > maxDirectoryCount {
		return fmt.Errorf("directory count exceeds the limit of %d", maxDirectoryCount)
	}
	entries, err := os.ReadDir(s.root.resolvePath(relativePath))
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
