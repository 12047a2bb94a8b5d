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

// These are in the data directory, and have an empty file for each digest.
const failedChecksDirectoryName, acceptedVersionsDirectoryName = "failed-checks", "accepted-versions"

// checkResults outlasts a restart. Other workers can commit a version, and it must then still pass its checks here.
type checkResults struct {
	// failed has the versions for which this worker's engine has given a wrong answer, and has not passed since.
	failed digestSet
	// accepted has the versions that have passed here, or have loaded without needing checks.
	accepted digestSet
}

func newCheckResults(dataDirectory string) *checkResults {
	return &checkResults{
		failed:   digestSet{directory: filepath.Join(dataDirectory, failedChecksDirectoryName)},
		accepted: digestSet{directory: filepath.Join(dataDirectory, acceptedVersionsDirectoryName)},
	}
}

func (r *checkResults) recordResult(digest core.Digest, hasPassed bool) error {
	err := r.failed.setMember(digest, !hasPassed)
	if hasPassed {
		err = errors.Join(err, r.accepted.setMember(digest, true))
	}
	return err
}

// digestSet is stored in a directory.
type digestSet struct {
	directory string
	// latest overrides the files, which a faulty disk may not accept. It maps a core.Digest to a bool.
	latest sync.Map
}

func (s *digestSet) contains(digest core.Digest) bool {
	if isMember, isKnown := s.latest.Load(digest); isKnown {
		return isMember.(bool)
	}
	_, err := os.Stat(filepath.Join(s.directory, digest.String()))
	return err == nil
}

func (s *digestSet) setMember(digest core.Digest, isMember bool) error {
	s.latest.Store(digest, isMember)
	path := filepath.Join(s.directory, digest.String())
	switch _, err := os.Stat(path); {
	case isMember && err != nil:
		return errors.Join(os.MkdirAll(s.directory, 0o750), renameio.WriteFile(path, nil, 0o600, renameio.WithTempDir(s.directory)))
	case isMember || errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return os.Remove(path)
	}
}
