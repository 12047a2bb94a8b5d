package store

import (
	"fmt"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/gulmora/gulmora/internal/file/disk"
)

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
		plannedBytes := version.plannedSharedBytes.Load()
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
