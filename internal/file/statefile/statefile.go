// Package statefile stores one small record durably, as JSON with a format version.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/gulmora/gulmora/internal/core"
	"github.com/gulmora/gulmora/internal/file/disk"
)

// ErrCorrupt reports a file that cannot be decoded.
var ErrCorrupt = errors.New("corrupt state file")

type envelope[Record any] struct {
	FormatVersion int    `json:"format_version"`
	Record        Record `json:"record"`
}

// Read returns the record at path, or the zero Record if there is no file.
func Read[Record any](path string, formatVersion int) (Record, error) {
	var record Record
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record, nil
	}
	if err != nil {
		return record, err
	}
	var stored envelope[json.RawMessage]
	if err = json.Unmarshal(encoded, &stored); err == nil {
		if err := core.CheckFormatVersion(stored.FormatVersion, formatVersion); err != nil {
			return record, fmt.Errorf("%s: %w", path, err)
		}
		err = json.Unmarshal(stored.Record, &record)
	}
	if err != nil {
		return record, fmt.Errorf("%w %s: %w", ErrCorrupt, path, err)
	}
	return record, nil
}

// Write replaces the record at path atomically, and fsyncs it. Calls for one
// path must not be concurrent.
func Write[Record any](path string, formatVersion int, record Record) error {
	encoded, err := json.Marshal(envelope[Record]{formatVersion, record})
	if err != nil {
		return err
	}
	return disk.ReplaceFile(disk.System{}, path, encoded)
}
