package peer

import (
	"crypto/rand"
	"fmt"
	"io"

	"github.com/gulmora/gulmora/internal/core/units"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

// Content is the data of one measurement. It can be read once.
type Content struct {
	io.Reader
	Size units.Bytes
}

// NewRandomContent returns size random bytes.
func NewRandomContent(size units.Bytes) Content { return Content{Reader: rand.Reader, Size: size} }

// NewDirectoryContent returns the concatenation of the files that a push of directory would publish.
func NewDirectoryContent(directory string) (Content, error) {
	source, err := manifest.ScanDirectory(directory)
	if err != nil {
		return Content{}, err
	}
	if source.TotalBytes() == 0 {
		return Content{}, fmt.Errorf("directory %s has no data", directory)
	}
	var readers []io.Reader
	for index, file := range source.Files() {
		readers = append(readers, io.NewSectionReader(sourceFile{source, index}, 0, file.Size))
	}
	return Content{Reader: io.MultiReader(readers...), Size: units.Bytes(source.TotalBytes())}, nil
}

// sourceFile is an io.ReaderAt for ranges inside one file.
type sourceFile struct {
	source    *manifest.Source
	fileIndex int
}

func (f sourceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if _, err := f.source.ReadExtent(manifest.Extent{FileIndex: f.fileIndex, Offset: offset, Length: len(buffer)}, buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
