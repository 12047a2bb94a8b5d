package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// An engine may open a file after its load, and so after the release of the memory copy. It reaches that file through
// the link, or through the copy's own directory, if that is its working directory or a container's volume.

const (
	// maxSmallFilesBytes and smallFilesDivisor bound the part of a version that stays in a released copy.
	maxSmallFilesBytes = 128 << 20
	smallFilesDivisor  = 16
)

// redirectLink points the link to the files on the disk.
func redirectLink(stored *fileSet) error {
	return renameio.Symlink(filesDirectoryName, filepath.Join(stored.directory, memoryLinkName))
}

// splitFilesBySize returns the smallest files within the bounds above, such as the configuration and the tokenizer, and the others.
func splitFilesBySize(m *manifest.Manifest) (small, large []manifest.File) {
	files := slices.SortedStableFunc(slices.Values(m.Files()), func(a, b manifest.File) int { return cmp.Compare(a.Size, b.Size) })
	spareBytes := min(m.TotalBytes()/smallFilesDivisor, maxSmallFilesBytes)
	for index, file := range files {
		if spareBytes -= file.Size; spareBytes < 0 {
			return files[:index], files[index:]
		}
	}
	return files, nil
}

// replaceLargeFiles frees the memory of the large files, which become links to the disk. The
// small ones stay until close, because a container may be unable to follow such a link.
func (c *memoryCopy) replaceLargeFiles(stored *fileSet) {
	c.unmapFiles()
	_, large := splitFilesBySize(c.manifest)
	for _, file := range large {
		path := c.getFilePath(file)
		target, err := filepath.Abs(filepath.Join(stored.directory, filesDirectoryName, file.Path))
		if err != nil || renameio.Symlink(target, path) != nil {
			_ = os.Remove(path) // close tries again.
		}
	}
}

// checkSmallFiles fails if a file that has stayed in a released copy was modified. A deleted one cannot be read, so it passes.
func (c *memoryCopy) checkSmallFiles() error {
	small, _ := splitFilesBySize(c.manifest)
	for _, file := range small {
		path := c.getFilePath(file)
		if err := c.metadata.compareEntries(map[string]fs.FileInfo{path: c.metadata.files[path]}); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *memoryCopy) getFilePath(file manifest.File) string {
	return filepath.Join(c.metadata.paths.directory, filesDirectoryName, file.Path)
}
