package manifest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrSourceChanged means that a model's files were modified after their scan.
var ErrSourceChanged = errors.New("model directory changed while it was being read")

// Storage holds the files of a model that is not published yet. It is safe for concurrent use.
type Storage interface {
	// String names the storage in error messages.
	fmt.Stringer
	// ListFiles adds the current revision of each file to listing.
	ListFiles(listing *Listing) error
	// ReadAt fills data. It returns ErrSourceChanged if it finds that the file no longer has that revision.
	ReadAt(path string, revision Revision, data []byte, offset int64) error
}

// Revision identifies one state of a file.
type Revision struct {
	Size int64
	// Tag changes when the file is modified or replaced.
	Tag string
}

// Source is a model's Storage as it was when Scan listed it.
type Source struct {
	storage   Storage
	selection Selection
	files     []File
	revisions map[string]Revision
	excluded  []string
}

// Scan lists the files of storage that are in selection.
func Scan(storage Storage, selection Selection) (*Source, error) {
	revisions := map[string]Revision{}
	listing := Listing{selection: selection, revisions: revisions, excluded: map[string]bool{}}
	if err := storage.ListFiles(&listing); err != nil {
		return nil, fmt.Errorf("scan %s: %w", storage, err)
	}
	s := &Source{storage: storage, selection: selection, revisions: revisions, excluded: slices.Sorted(maps.Keys(listing.excluded))}
	for _, path := range slices.Sorted(maps.Keys(revisions)) {
		s.files = append(s.files, File{Path: path, Size: revisions[path].Size})
	}
	return s, nil
}

// Files returns the files in bytewise order of their paths.
func (s *Source) Files() []File { return s.files }

// ExcludedPaths returns the files and directories that the scan left out.
func (s *Source) ExcludedPaths() []string { return s.excluded }

// TotalBytes returns the sum of the file sizes.
func (s *Source) TotalBytes() int64 { return SumSizes(s.files) }

// ReadExtent reads extent into the start of buffer and returns that part.
func (s *Source) ReadExtent(extent Extent, buffer []byte) ([]byte, error) {
	path, data := s.files[extent.FileIndex].Path, buffer[:extent.Length]
	return data, s.storage.ReadAt(path, s.revisions[path], data, extent.Offset)
}

// CheckUnchanged returns ErrSourceChanged if a file was added, removed,
// replaced or modified after the scan.
func (s *Source) CheckUnchanged() error {
	current, err := Scan(s.storage, s.selection)
	if err != nil {
		return err
	}
	for _, file := range slices.Concat(s.files, current.files) {
		before, existedBefore := s.revisions[file.Path]
		after, existsNow := current.revisions[file.Path]
		switch {
		case !existedBefore:
			return fmt.Errorf("%w: %q was added", ErrSourceChanged, file.Path)
		case !existsNow:
			return fmt.Errorf("%w: %q was removed", ErrSourceChanged, file.Path)
		case before != after:
			return fmt.Errorf("%w: %q was modified", ErrSourceChanged, file.Path)
		}
	}
	return nil
}
