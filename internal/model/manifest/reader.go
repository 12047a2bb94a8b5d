package manifest

// ModelReader reads the files of one model. It is safe for concurrent use.
type ModelReader interface {
	// Files returns the files in bytewise order of their paths.
	Files() []File
	// ReadExtent reads any range of a file into the start of buffer, and returns that part.
	ReadExtent(extent Extent, buffer []byte) ([]byte, error)
}

// FileReader is the io.ReaderAt of one file of a model. A read must lie inside the file.
type FileReader struct {
	Model     ModelReader
	FileIndex int
}

// ReadAt implements io.ReaderAt.
func (r FileReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if _, err := r.Model.ReadExtent(Extent{FileIndex: r.FileIndex, Offset: offset, Length: len(buffer)}, buffer); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// ReadFile returns the content of one file of model.
func ReadFile(model ModelReader, fileIndex int) ([]byte, error) {
	buffer := make([]byte, model.Files()[fileIndex].Size)
	if len(buffer) == 0 {
		return nil, nil
	}
	return model.ReadExtent(Extent{FileIndex: fileIndex, Length: len(buffer)}, buffer)
}

// SumSizes returns the total size of files in bytes.
func SumSizes(files []File) (totalBytes int64) {
	for _, file := range files {
		totalBytes += file.Size
	}
	return totalBytes
}
