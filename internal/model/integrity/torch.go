package integrity

import (
	"archive/zip"
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	// legacyTorchSignature is the pickled magic number of the format that preceded ZIP archives.
	legacyTorchSignature = "\x80\x02\x8a\x0al\xfc\x9cF\xf9 j\xa8P\x19."
	// A legacy file has pickles of the magic number, the version, the system, the object and the storage keys.
	legacyPickleCount, legacyObjectIndex = 5, 3
	// storagePrefixSize is the size of the element count before each storage's data.
	storagePrefixSize = 8
)

var (
	parameterNamePattern = regexp.MustCompile(`^[\w.]+\.(weight|bias)$`)
	storageElementSizes  = map[string]int64{
		"BoolStorage": 1, "ByteStorage": 1, "CharStorage": 1, "ShortStorage": 2, "HalfStorage": 2, "BFloat16Storage": 2,
		"IntStorage": 4, "FloatStorage": 4, "LongStorage": 8, "DoubleStorage": 8,
	}
)

// checkTorchArchive checks the ZIP archive that torch.save writes, whose directory is at its end.
func checkTorchArchive(reader io.ReaderAt, size int64) ([]tensor.Tensor, error) {
	archive, err := zip.NewReader(reader, size)
	if err != nil {
		return nil, fmt.Errorf("it is a truncated PyTorch archive: %w", err)
	}
	for _, file := range archive.File {
		if path.Base(file.Name) != "data.pkl" {
			continue
		}
		content, err := file.Open()
		if err != nil {
			return nil, fmt.Errorf("it is a malformed PyTorch archive: %w", err)
		}
		defer content.Close()
		// Any other pickle is opaque.
		literals, _ := (&pickleScanner{reader: bufio.NewReaderSize(content, readBufferSize)}).readLiterals()
		return listParameters(literals), nil
	}
	return nil, nil
}

// checkLegacyTorchFile compares the file's size with that of its pickles and the storages that they name.
func checkLegacyTorchFile(reader io.ReaderAt, size int64) ([]tensor.Tensor, error) {
	scanner := pickleScanner{reader: bufio.NewReaderSize(io.NewSectionReader(reader, 0, size), readBufferSize)}
	var object []pickleLiteral
	for index := range legacyPickleCount {
		literals, err := scanner.readLiterals()
		switch {
		case errors.Is(err, errUnknownPickle):
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("it is a truncated PyTorch file: %w", err)
		case index == legacyObjectIndex:
			object = literals
		}
	}
	expectedSize, isCounted := scanner.offset, map[string]bool{}
	// A storage's ID is ("storage", class, key, device, element count, ...).
	for index := range len(object) - 4 {
		id := object[index : index+5]
		if elementSize := storageElementSizes[id[1].text]; id[0].text == "storage" && elementSize > 0 && !isCounted[id[2].text] {
			isCounted[id[2].text] = true
			expectedSize += storagePrefixSize + elementSize*id[4].number
		}
	}
	if size < expectedSize {
		return nil, fmt.Errorf("it is a truncated PyTorch file: it describes %d bytes, but has %d", expectedSize, size)
	}
	return listParameters(object), nil
}

func listParameters(literals []pickleLiteral) (parameters []tensor.Tensor) {
	for _, literal := range literals {
		if parameterNamePattern.MatchString(literal.text) {
			parameters = append(parameters, tensor.Tensor{Name: literal.text})
		}
	}
	return parameters
}
