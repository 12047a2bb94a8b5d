package store

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Snapshot is the metadata of a version's files and directories before another
// process loads them. That process reads at unknown times, so a hash describes
// what it read only if nothing changed since a snapshot that precedes both. A disk's own
// corruption changes no metadata, so the hash must also follow the process's last read.
//
// The caller starts the process right after PrepareLoad. It calls Verify and then CheckLoaded
// when the load has ended, and CheckUnchanged periodically while the process runs.
type Snapshot struct {
	version     *Version
	lossCount   int
	files       map[string]fs.FileInfo
	directories map[string]fs.FileInfo
	// changeTimes has the files for which readChangeTime succeeded.
	changeTimes map[string]unix.Timespec
}

// PrepareLoad waits until Directory has exactly the manifest's files, with no
// block missing. It does not wait for the rehash that follows Open, which Verify
// replaces.
func (v *Version) PrepareLoad(ctx context.Context) (*Snapshot, error) {
	for {
		lossCount := v.getLossCount()
		if err := v.waitUntil(ctx, func() bool { return v.presumedIntact || v.isCompleteLocked() }); err != nil {
			return nil, err
		}
		if err := v.layout.repair(ctx); err != nil {
			return nil, err
		}
		if v.getLossCount() == lossCount {
			return takeSnapshot(v, lossCount)
		}
	}
}

func takeSnapshot(v *Version, lossCount int) (*Snapshot, error) {
	// Verify must read the files of the snapshot, not ones that they replaced.
	defer v.files.evictHandles()
	s := &Snapshot{version: v, lossCount: lossCount, files: map[string]fs.FileInfo{}, directories: map[string]fs.FileInfo{}, changeTimes: map[string]unix.Timespec{}}
	for relativePath, entryType := range listExpectedEntries(v.manifest) {
		path := filepath.Join(v.files.directory, relativePath)
		info, err := v.files.fs.Stat(path)
		switch {
		case err != nil:
			return nil, err
		case entryType.IsDir():
			s.directories[path] = info
		default:
			s.files[path] = info
			if changeTime, isValid := readChangeTime(path); isValid {
				s.changeTimes[path] = changeTime
			}
		}
	}
	return s, nil
}

// readChangeTime returns a time that, unlike the modification time, a writer cannot set back. It is
// not valid for a file that versions share, because staging or deleting another version changes it.
func readChangeTime(path string) (_ unix.Timespec, isValid bool) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Ctim, err == nil && status.Nlink == 1
}

// Verify hashes every block. A corrupt one becomes missing, and the error then
// matches ErrCorrupt.
func (s *Snapshot) Verify(ctx context.Context) error {
	defer s.version.scanner.budget.beginLoad()()
	if err := s.version.scanner.verifyAllBlocks(ctx, s.version.scanner.budget.loadBytes, s.version.blockReader); err != nil {
		return err
	}
	if s.version.getLossCount() != s.lossCount {
		return fmt.Errorf("the staged files need repair: %w", ErrCorrupt)
	}
	return nil
}

// CheckLoaded fails if a file was modified, or if a directory had an additional
// entry at any time since the snapshot.
func (s *Snapshot) CheckLoaded() error {
	foreignPaths, err := s.version.files.listForeignEntries()
	if err != nil {
		return err
	}
	if len(foreignPaths) > 0 {
		return fmt.Errorf("%q appeared while the engine was loading: nothing may write into a version's directory", foreignPaths[0])
	}
	if err := s.compareMetadata(s.directories); err != nil {
		return err
	}
	for path, expected := range s.changeTimes {
		if actual, isValid := readChangeTime(path); isValid && actual != expected {
			return fmt.Errorf("%s was modified after the engine started", path)
		}
	}
	return s.CheckUnchanged()
}

// CheckUnchanged fails if a file of the manifest was modified, replaced or deleted.
func (s *Snapshot) CheckUnchanged() error { return s.compareMetadata(s.files) }

func (s *Snapshot) compareMetadata(entries map[string]fs.FileInfo) error {
	for path, expected := range entries {
		actual, err := s.version.files.fs.Stat(path)
		if err != nil {
			return err
		}
		if !os.SameFile(expected, actual) || expected.Size() != actual.Size() || !expected.ModTime().Equal(actual.ModTime()) {
			return fmt.Errorf("%s was modified after the engine started", path)
		}
	}
	return nil
}
