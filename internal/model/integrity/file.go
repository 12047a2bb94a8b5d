package integrity

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	// A pointer file has a version line, a SHA-256 in hexadecimal and a size.
	minPointerSize = 110
	prefixSize     = 512

	weightsExtensions = `\.(?i:safetensors|gguf|bin|pth?|ckpt)`
)

var (
	pointerPattern         = regexp.MustCompile(`^\x{FEFF}?(version https://(git-lfs|hawser)\.github\.com/spec/|# xet version )`)
	tensorFilePattern      = regexp.MustCompile(`(?i)\.(safetensors|gguf)$`)
	weightsFilePattern     = regexp.MustCompile(weightsExtensions + `$`)
	partialDownloadPattern = regexp.MustCompile(weightsExtensions + `_?\.(aria2|crdownload|gstmp|incomplete|part|partial)$`)
)

// checkFile returns the names of the file's tensors, or nil if it is not a tensor file.
func checkFile(file manifest.File, reader io.ReaderAt) (tensorNames []string, err error) {
	isNamedTensorFile := tensorFilePattern.MatchString(file.Path)
	switch {
	case partialDownloadPattern.MatchString(file.Path):
		return nil, errors.New("it belongs to an unfinished download: finish the download, or delete the file")
	case isNamedTensorFile && file.Size < tensor.SignatureSize:
		return nil, fmt.Errorf("it is truncated to %d bytes", file.Size)
	case file.Size < minPointerSize && !isNamedTensorFile:
		return nil, nil
	}
	prefix := make([]byte, min(file.Size, prefixSize))
	if _, err := reader.ReadAt(prefix, 0); err != nil {
		return nil, err
	}
	switch {
	case pointerPattern.Match(prefix):
		return nil, errors.New("it is a Git LFS pointer, not the content: run `git lfs pull`")
	case tensor.HasSignature(prefix) && (isNamedTensorFile || weightsFilePattern.MatchString(file.Path)):
		return tensor.CheckFile(reader, file.Size)
	case isNamedTensorFile && strings.HasPrefix(http.DetectContentType(prefix), "text/"):
		return nil, fmt.Errorf("it has text instead of tensors: %.40q", prefix)
	case isNamedTensorFile && bytes.HasPrefix(prefix, make([]byte, tensor.SignatureSize)):
		return nil, errors.New("it starts with zeros instead of a header, as an unfinished download does")
	case weightsFilePattern.MatchString(file.Path) && bytes.HasPrefix(prefix, []byte("PK\x03\x04")):
		// torch.save writes a ZIP archive, whose directory is at its end.
		if _, err := zip.NewReader(reader, file.Size); err != nil {
			return nil, fmt.Errorf("it is a truncated PyTorch archive: %w", err)
		}
	}
	return nil, nil
}
