package integrity

import (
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
	readBufferSize = 64 << 10

	weightsExtensions = `\.(?i:safetensors|gguf|bin|pth?|ckpt)`
)

var (
	pointerPattern    = regexp.MustCompile(`^\x{FEFF}?(version https://(git-lfs|hawser)\.github\.com/spec/|# xet version )`)
	tensorFilePattern = regexp.MustCompile(`(?i)\.(safetensors|gguf)$`)
	// torchFilePattern has only well-known names, because other formats use these extensions too.
	torchFilePattern   = regexp.MustCompile(`(^|/)((diffusion_)?pytorch_model[^/]*\.bin|adapter_model\.bin|consolidated\.\d+\.pth)$`)
	weightsFilePattern = regexp.MustCompile(weightsExtensions + `$`)
	textFilePattern    = regexp.MustCompile(`(?i)\.(json|jinja|txt)$`)
	// partialDownloadPattern allows a hash in the name, as rclone and the AWS CLI add one.
	partialDownloadPattern = regexp.MustCompile(weightsExtensions +
		`((_|\.[[:xdigit:]]{6,})?\.(aria2|crdownload|download|gstmp|incomplete|part|partial|tmp)(/|$)|\.[[:xdigit:]]{8}$)`)
)

// checkFile returns the file's tensors, or nil if it is not a tensor file. Those of a PyTorch file have only names, and may be incomplete.
func checkFile(file manifest.File, reader io.ReaderAt) (tensors []tensor.Tensor, err error) {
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
	case textFilePattern.MatchString(file.Path) && file.Size >= tensor.SignatureSize && isZeroFilled(io.NewSectionReader(reader, file.Size-tensor.SignatureSize, tensor.SignatureSize)):
		return nil, errors.New("it ends with zeros instead of text, as an unfinished download does")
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
		return checkTensorFile(reader, file.Size)
	case isNamedTensorFile && strings.HasPrefix(http.DetectContentType(prefix), "text/"):
		return nil, fmt.Errorf("it has text instead of tensors: %.40q", prefix)
	case isNamedTensorFile && bytes.HasPrefix(prefix, make([]byte, tensor.SignatureSize)):
		return nil, errors.New("it starts with zeros instead of a header, as an unfinished download does")
	case isWeightsFile && bytes.HasPrefix(prefix, []byte("PK\x03\x04")):
		return checkTorchArchive(reader, file.Size)
	case isWeightsFile && bytes.HasPrefix(prefix, []byte(legacyTorchSignature)):
		return checkLegacyTorchFile(reader, file.Size)
	}
	return nil, nil
}

func checkTensorFile(reader io.ReaderAt, size int64) ([]tensor.Tensor, error) {
	tensors, err := tensor.CheckFile(reader, size)
	if err != nil {
		return nil, err
	}
	return append([]tensor.Tensor{}, tensors...), nil
}

// isTruncatedJSON is false for any other syntax error, because Python also accepts values such as Infinity.
func isTruncatedJSON(reader io.Reader) bool {
	err := json.NewDecoder(reader).Decode(new(json.RawMessage))
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
