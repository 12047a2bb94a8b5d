package store

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// fileMetadata is the metadata of a version's files and directories at one time.
type fileMetadata struct {
	paths       *fileSet
	files       map[string]fs.FileInfo
	directories map[string]fs.FileInfo
	// changeTimes has the files for which readChangeTime succeeded.
	changeTimes map[string]unix.Timespec
}

func newFileMetadata(paths *fileSet) *fileMetadata {
	return &fileMetadata{paths: paths, files: map[string]fs.FileInfo{}, directories: map[string]fs.FileInfo{}, changeTimes: map[string]unix.Timespec{}}
}

func readFileMetadata(paths *fileSet) (_ *fileMetadata, err error) {
	m := newFileMetadata(paths)
	for relativePath, entryType := range listExpectedEntries(paths.manifest) {
		if path := filepath.Join(paths.directory, relativePath); entryType.IsDir() {
			m.directories[path], err = paths.fs.Stat(path)
		} else {
			err = m.addFile(path)
		}
		if err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (m *fileMetadata) addFile(path string) error {
	info, err := m.paths.fs.Stat(path)
	if err != nil {
		return err
	}
	m.files[path] = info
	if changeTime, isValid := readChangeTime(path); isValid {
		m.changeTimes[path] = changeTime
	}
	return nil
}

func (m *fileMetadata) removeFile(path string) {
	delete(m.files, path)
	delete(m.changeTimes, path)
}

// isFileUnchanged is false for a file that was not added.
func (m *fileMetadata) isFileUnchanged(path string) bool {
	info, found := m.files[path]
	return found && m.compareEntries(map[string]fs.FileInfo{path: info}) == nil && !m.hasNewChangeTime(path)
}

func (m *fileMetadata) hasNewChangeTime(path string) bool {
	expected, found := m.changeTimes[path]
	actual, isValid := readChangeTime(path)
	return found && isValid && actual != expected
}

// readChangeTime returns a time that, unlike the modification time, a writer cannot set back. It is
// not valid for a file that versions share, because staging or deleting another version changes it.
func readChangeTime(path string) (_ unix.Timespec, isValid bool) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Ctim, err == nil && status.Nlink == 1
}

// checkAll fails if a file was modified, or if a directory has had an additional entry.
func (m *fileMetadata) checkAll() error {
	foreignPaths, err := m.paths.listForeignEntries()
	if err != nil {
		return err
	}
	if len(foreignPaths) > 0 {
		return fmt.Errorf("%q appeared while the engine was loading: nothing may write into a version's directory", foreignPaths[0])
	}
	if err := m.compareEntries(m.directories); err != nil {
		return err
	}
	for path := range m.changeTimes {
		if m.hasNewChangeTime(path) {
			return fmt.Errorf("%s was modified after the engine started", path)
		}
	}
	return m.checkFiles()
}

// checkFiles fails if a file of the manifest was modified, replaced or deleted.
func (m *fileMetadata) checkFiles() error { return m.compareEntries(m.files) }

func (m *fileMetadata) compareEntries(entries map[string]fs.FileInfo) error {
	for path, expected := range entries {
		actual, err := m.paths.fs.Stat(path)
		if err != nil {
			return err
		}
		if !os.SameFile(expected, actual) || expected.Size() != actual.Size() || !expected.ModTime().Equal(actual.ModTime()) {
			return fmt.Errorf("%s was modified after the engine started", path)
		}
	}
	return nil
}
