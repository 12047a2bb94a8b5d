package disk

import (
	"bytes"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"
)

// UpdateFile atomically replaces the file at path, unless it already has content.
func UpdateFile(path string, content []byte, permissions fs.FileMode) error {
	if existing, err := os.ReadFile(path); err == nil && bytes.Equal(existing, content) {
		return nil
	}
	return renameio.WriteFile(path, content, permissions)
}
