package worker

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/core"
)

// failedChecksDirectoryName is in the data directory. It has an empty file for each digest.
const failedChecksDirectoryName = "failed-checks"

// failedChecks has the versions for which this worker's engine has given a wrong answer, and has not passed
// since. Other workers can commit such a version, and it must then still pass its checks here, also after a restart.
type failedChecks struct {
	directory string
	// latest overrides the files, which a faulty disk may not accept. It maps a core.Digest to a bool.
	latest sync.Map
}

func (f *failedChecks) hasFailed(digest core.Digest) bool {
	if hasFailed, isKnown := f.latest.Load(digest); isKnown {
		return hasFailed.(bool)
	}
	_, err := os.Stat(filepath.Join(f.directory, digest.String()))
	return err == nil
}

func (f *failedChecks) setFailed(digest core.Digest, hasFailed bool) error {
	f.latest.Store(digest, hasFailed)
	path := filepath.Join(f.directory, digest.String())
	if hasFailed {
		return errors.Join(os.MkdirAll(f.directory, 0o750), renameio.WriteFile(path, nil, 0o600, renameio.WithTempDir(f.directory)))
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.Remove(path)
}
