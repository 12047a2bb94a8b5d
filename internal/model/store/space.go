package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/gulmora/gulmora/internal/file/disk"
)

// deletedPrefix begins the names, beside the versions' directories, that are to be deleted.
const deletedPrefix = "deleted-"

// sharingMeter caches the bytes that sharing saves among a set of versions. The
// file system is the only record of what is shared.
type sharingMeter struct {
	mutex      sync.Mutex
	versions   []*Version
	savedBytes int64
}

func (m *sharingMeter) countSavedBytes(fileSystem disk.FS, versions []*Version) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(versions) != len(m.versions) || slices.ContainsFunc(versions, func(v *Version) bool { return !slices.Contains(m.versions, v) }) {
		var paths []string
		for _, version := range versions {
			for fileIndex := range version.manifest.Files() {
				paths = append(paths, version.files.getPath(fileIndex))
			}
		}
		m.versions, m.savedBytes = versions, disk.CountSavedBytes(fileSystem, paths)
	}
	return m.savedBytes
}

// GetUsedBytes returns the space of all versions' files, complete or not. Shared
// data counts once.
func (s *Store) GetUsedBytes() int64 {
	var usedBytes int64
	var measurable []*Version
	for _, version := range s.List() {
		plannedBytes := version.reservation.plannedSharedBytes.Load()
		usedBytes += version.manifest.TotalBytes() - plannedBytes
		if plannedBytes == 0 {
			measurable = append(measurable, version)
		}
	}
	return usedBytes - s.sharing.countSavedBytes(s.options.FS, measurable)
}

func (s *Store) checkQuota(neededBytes int64) error {
	quota := s.options.QuotaBytes
	if quota == 0 {
		return nil
	}
	if usedBytes := s.GetUsedBytes(); usedBytes+neededBytes > quota {
		return fmt.Errorf("%w: the version needs %s, and other versions use %s of the disk quota of %s",
			ErrNoSpace, humanize.Bytes(uint64(neededBytes)), humanize.Bytes(uint64(usedBytes)), humanize.Bytes(uint64(quota)))
	}
	return nil
}

// checkSpace returns ErrNoSpace unless a new version fits. If necessary it waits for
// deletions, and closes the scratch file.
func (s *Store) checkSpace(neededBytes int64, hasFiles bool) error {
	check := func(neededBytes int64) error {
		if err := s.checkQuota(neededBytes); err != nil || hasFiles {
			return err
		}
		return disk.CheckFreeSpace(s.options.FS, s.directory, neededBytes+s.countUnreservedBytes())
	}
	if check(neededBytes+s.scratchBytes) == nil {
		return nil
	}
	s.closeScratchFileLocked()
	s.deletions.Wait()
	return check(neededBytes)
}

func (s *Store) countUnreservedBytes() (byteCount int64) {
	for _, version := range s.List() {
		byteCount += version.reservation.unreservedBytes.Load()
	}
	return byteCount
}

// GetSpareBytes returns the space that the file system and the quota have left once
// the stored versions are complete. It may be negative.
func (s *Store) GetSpareBytes() (int64, error) {
	freeBytes, err := s.options.FS.GetFreeBytes(s.directory)
	if err != nil {
		return 0, err
	}
	spareBytes := freeBytes - s.countUnreservedBytes()
	if quota := s.options.QuotaBytes; quota > 0 {
		spareBytes = min(spareBytes, quota-s.GetUsedBytes())
	}
	return spareBytes, nil
}

// OpenScratchFile replaces the store's file for data that can be recomputed. Its
// capacity is at most half of the spare space. The file has no name, and Stage
// closes it when a version needs the space.
func (s *Store) OpenScratchFile(maxBytes int64) (file disk.File, capacity int64, err error) {
	if !s.changeMutex.TryLock() {
		return nil, 0, errors.New("a version is being staged or removed")
	}
	defer s.changeMutex.Unlock()
	if s.closed {
		return nil, 0, ErrClosed
	}
	s.closeScratchFileLocked()
	spareBytes, err := s.GetSpareBytes()
	if err != nil {
		return nil, 0, err
	}
	path := filepath.Join(s.directory, deletedPrefix+rand.Text())
	if file, err = s.options.FS.OpenFile(path, os.O_RDWR|os.O_CREATE); err != nil {
		return nil, 0, err
	}
	s.scratch, s.scratchBytes = file, max(min(maxBytes, spareBytes/2), 0)
	return file, s.scratchBytes, s.options.FS.RemoveAll(path)
}

// CloseScratchFile frees the space of the scratch file, if there is one.
func (s *Store) CloseScratchFile() {
	s.changeMutex.Lock()
	defer s.changeMutex.Unlock()
	s.closeScratchFileLocked()
}

func (s *Store) closeScratchFileLocked() {
	if file := s.scratch; file != nil {
		s.deletions.Go(func() { _ = file.Close() })
	}
	s.scratch, s.scratchBytes = nil, 0
}

// removeDirectory renames a version's directory and deletes it in the background,
// because deleting a large version takes seconds.
func (s *Store) removeDirectory(directory string) error {
	path := filepath.Join(s.directory, deletedPrefix+rand.Text())
	if err := s.options.FS.Rename(directory, path); err != nil {
		return s.options.FS.RemoveAll(directory)
	}
	s.startDeletion(path)
	return nil
}

func (s *Store) startDeletion(path string) {
	s.deletions.Go(func() {
		if err := s.handles.useTransientSlot(func() error { return s.options.FS.RemoveAll(path) }); err != nil {
			s.options.Logger.Error("cannot delete a removed version", "error", err)
		}
	})
}

// resumeDeletions deletes what an earlier process left.
func (s *Store) resumeDeletions() {
	entries, _ := s.options.FS.ReadDir(s.directory) // ListDigests reports the error.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), deletedPrefix) {
			s.startDeletion(filepath.Join(s.directory, entry.Name()))
		}
	}
}
