package integrity

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	// A pointer file has a version line, a SHA-256 in hexadecimal and a size.
	minPointerSize = 110
	prefixSize     = 512
	maxConfigSize  = 1 << 20

	weightsExtensions = `\.(?i:safetensors|gguf|bin|pth?|ckpt)`
)

var (
	pointerPattern    = regexp.MustCompile(`^\x{FEFF}?(version https://(git-lfs|hawser)\.github\.com/spec/|# xet version )`)
	tensorFilePattern = regexp.MustCompile(`(?i)\.(safetensors|gguf)$`)
	// torchFilePattern has only well-known names, because other formats use these extensions too.
	torchFilePattern       = regexp.MustCompile(`(^|/)((diffusion_)?pytorch_model[^/]*\.bin|adapter_model\.bin|consolidated\.\d+\.pth)$`)
	weightsFilePattern     = regexp.MustCompile(weightsExtensions + `$`)
	partialDownloadPattern = regexp.MustCompile(weightsExtensions + `_?\.(aria2|crdownload|download|gstmp|incomplete|part|partial|tmp)(/|$)`)
)

// checkFile returns the names of the file's tensors, or nil if it is not a tensor file.
func checkFile(file manifest.File, reader io.ReaderAt) (tensorNames []string, err error) {
	isNamedTensorFile := tensorFilePattern.MatchString(file.Path) || torchFilePattern.MatchString(file.Path)
	isWeightsFile := weightsFilePattern.MatchString(file.Path)
	switch {
	case partialDownloadPattern.MatchString(file.Path):
		return nil, errors.New("it belongs to an unfinished download: finish the download, or delete the file")
	case isNamedTensorFile && file.Size < tensor.SignatureSize:
		return nil, fmt.Errorf("it is truncated to %d bytes", file.Size)
	case path.Base(file.Path) == "generation_config.json" && file.Size <= maxConfigSize && isTruncatedJSON(io.NewSectionReader(reader, 0, file.Size)):
		// vLLM ignores a malformed one, and then lacks its stop tokens and sampling defaults.
		return nil, fmt.Errorf("it is truncated to %d bytes", file.Size)
	case file.Size < tensor.SignatureSize, file.Size < minPointerSize && !isWeightsFile:
		return nil, nil
	}
	prefix := make([]byte, min(file.Size, prefixSize))
	if _, err := reader.ReadAt(prefix, 0); err != nil {
		return nil, err
	}
	switch {
	case pointerPattern.Match(prefix):
		return nil, errors.New("it is a Git LFS pointer, not the content: run `git lfs pull`")
	case tensor.HasSignature(prefix) && isWeightsFile:
		return tensor.CheckFile(reader, file.Size)
	case isNamedTensorFile && strings.HasPrefix(http.DetectContentType(prefix), "text/"):
		return nil, fmt.Errorf("it has text instead of tensors: %.40q", prefix)
	case isNamedTensorFile && bytes.HasPrefix(prefix, make([]byte, tensor.SignatureSize)):
		return nil, errors.New("it starts with zeros instead of a header, as an unfinished download does")
	case isWeightsFile && bytes.HasPrefix(prefix, []byte("PK\x03\x04")):
		// torch.save writes a ZIP archive, whose directory is at its end.
		if _, err := zip.NewReader(reader, file.Size); err != nil {
			return nil, fmt.Errorf("it is a truncated PyTorch archive: %w", err)
		}
	}
	return nil, nil
}

// isTruncatedJSON is false for any other syntax error, because Python also accepts values such as Infinity.
func isTruncatedJSON(reader io.Reader) bool {
	err := json.NewDecoder(reader).Decode(new(json.RawMessage))
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
