package openai

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/gulmora/gulmora/internal/model/store"
)

// fileSnapshot maps each path of a version to its metadata. A server reads the
// files at times unknown to the worker, so a hash describes what it read only
// if no file was written since a snapshot that precedes both.
type fileSnapshot map[string]os.FileInfo

func takeFileSnapshot(weights *store.Version) (fileSnapshot, error) {
	snapshot := fileSnapshot{}
	for _, file := range weights.Manifest().Files() {
		path := filepath.Join(weights.Directory(), filepath.FromSlash(file.Path))
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		snapshot[path] = info
	}
	return snapshot, nil
}

func (s fileSnapshot) checkUnchanged() error {
	for path, expected := range s {
		actual, err := os.Stat(path)
		if err != nil {
			return err
		}
		if !os.SameFile(expected, actual) || expected.Size() != actual.Size() || !expected.ModTime().Equal(actual.ModTime()) {
			return fmt.Errorf("%s was modified after the engine started", path)
		}
	}
	return nil
}
