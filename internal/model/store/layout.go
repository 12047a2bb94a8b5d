package store

import (
	"errors"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// listExpectedEntries maps the path of everything that belongs in the files
// directory, itself included, to its type. Paths are relative to the version's
// directory.
func listExpectedEntries(m *manifest.Manifest) map[string]fs.FileMode {
	const regularFile fs.FileMode = 0
	entries := map[string]fs.FileMode{}
	for _, file := range m.Files() {
		filePath := path.Join(filesDirectoryName, file.Path)
		entries[filePath] = regularFile
		for parent := path.Dir(filePath); parent != "."; parent = path.Dir(parent) {
			entries[parent] = fs.ModeDir
		}
	}
	return entries
}

// listForeignEntries returns the paths in the files directory that the manifest
// lacks, or that have the wrong type. It follows no symbolic link.
func (f *fileSet) listForeignEntries() (foreignPaths []string, err error) {
	expected := listExpectedEntries(f.manifest)
	for queue := []string{"."}; len(queue) > 0; queue = queue[1:] {
		entries, err := f.fs.ReadDir(filepath.Join(f.directory, queue[0]))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			entryPath := path.Join(queue[0], entry.Name())
			expectedType, isExpected := expected[entryPath]
			switch {
			case !isExpected && queue[0] == ".": // No engine sees a sibling of the files directory.
			case !isExpected || entry.Type() != expectedType:
				foreignPaths = append(foreignPaths, filepath.Join(f.directory, entryPath))
			case entry.IsDir():
				queue = append(queue, entryPath)
			}
		}
	}
	return foreignPaths, nil
}

// removeForeignEntries deletes what listForeignEntries returns. Engines select
// files by pattern, so an additional file changes the model.
func (v *Version) removeForeignEntries() error {
	foreignPaths, err := v.files.listForeignEntries()
	if len(foreignPaths) > 0 {
		v.logger.Warn("removing entries that are not in the version's manifest", "first_path", foreignPaths[0], "entry_count", len(foreignPaths))
	}
	for _, foreignPath := range foreignPaths {
		err = errors.Join(err, v.files.fs.RemoveAll(foreignPath))
	}
	return err
}
