package tensor

import (
	"bytes"
	"encoding/binary"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The Python packages gguf and safetensors wrote these files, and reported the expected positions.
var referenceFiles = map[string][]Tensor{
	"testdata/reference.gguf": {
		{"norm", F32, []int64{64}, 448, 256},
		{"half", F16, []int64{4, 64}, 704, 512},
		{"q8_0", "Q8_0", []int64{4, 64}, 1216, 272},
		{"q4_0", "Q4_0", []int64{4, 64}, 1536, 144},
		{"bf16", BF16, []int64{4, 64}, 1728, 512},
	},
	"testdata/reference.safetensors": {
		{"norm", F32, []int64{64}, 224, 256},
		{"half", F16, []int64{4, 64}, 480, 512},
	},
}

func readFile(t testing.TB, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func parseContent(content []byte) ([]Tensor, error) {
	return ReadHeader(bytes.NewReader(content), int64(len(content)))
}

func newSafetensors(header string) []byte {
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, 16))
}

func newGGUF(fields ...any) []byte {
	content := []byte(ggufPrefixes[1])
	for _, field := range fields {
		content, _ = binary.Append(content, binary.LittleEndian, field)
	}
	return content
}

func TestReferenceFiles(t *testing.T) {
	for path, expected := range referenceFiles {
		content := readFile(t, path)
		tensors, err := parseContent(content)
		require.NoError(t, err)
		require.Equal(t, expected, tensors)
		for length := range content {
			_, err := parseContent(content[:length])
			require.ErrorIs(t, err, ErrFormat, "%s truncated to %d bytes", path, length)
		}
	}
}

func TestMalformedHeadersAreRejected(t *testing.T) {
	for expected, content := range map[string][]byte{
		"not a JSON object":     newSafetensors(`[]`),
		`"b" of 8 bytes`:        newSafetensors(`{"a":{"data_offsets":[0,8]},"b":{"data_offsets":[4,12]}}`),
		"has offsets [8 4]":     newSafetensors(`{"a":{"data_offsets":[8,4]}}`),
		"has offsets [-8 4]":    newSafetensors(`{"a":{"data_offsets":[-8,4]}}`),
		`"a" of 1 bytes`:        newSafetensors(`{"a":{"data_offsets":[9223372036854775806,9223372036854775807]}}`),
		"a name of 513 bytes":   newSafetensors(`{"` + strings.Repeat("a", 513) + `":{}}`),
		"tensor count 262145":   newGGUF(uint64(maxTensorCount + 1)),
		"name length 1048576":   newGGUF(uint64(1), uint64(0), uint64(1<<20)),
		"has rank 9":            newGGUF(uint64(1), uint64(0), uint64(0), uint32(9)),
		"dimension 4294967296":  newGGUF(uint64(1), uint64(0), uint64(0), uint32(2), uint64(1<<32), uint64(1<<32)),
		"unexpected value type": newGGUF(uint64(0), uint64(1), uint64(0), uint32(13)),
	} {
		_, err := parseContent(content)
		require.ErrorIs(t, err, ErrFormat)
		require.ErrorContains(t, err, expected)
	}
}

func TestReadErrorIsNotFormatError(t *testing.T) {
	file, err := os.Open("testdata/reference.gguf")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	_, err = ReadHeader(file, 1000)
	require.ErrorIs(t, err, os.ErrClosed)
	require.NotErrorIs(t, err, ErrFormat)
}

func TestEncodedHeaderRoundTrips(t *testing.T) {
	expected := slices.Clone(referenceFiles["testdata/reference.safetensors"])
	header, err := EncodeSafetensorsHeader(expected)
	require.NoError(t, err)
	tensors, err := parseContent(append(header, make([]byte, 768)...))
	require.NoError(t, err)
	require.Equal(t, expected, tensors)
}

func FuzzReadHeader(f *testing.F) {
	for path := range referenceFiles {
		f.Add(readFile(f, path))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		tensors, _ := parseContent(content)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20+200*len(content)))
		var previousEnd int64
		for _, tensor := range tensors {
			require.NotEmpty(t, content[previousEnd:][tensor.Offset-previousEnd:][:tensor.Length])
			require.LessOrEqual(t, tensor.End(), int64(len(content)))
			previousEnd = tensor.End()
		}
	})
}

func TestGGUFTensorOfUnknownTypeEndsAtTheNext(t *testing.T) {
	const unknownType = uint32(200)
	content := newGGUF(uint64(2), uint64(0),
		uint64(1), byte('a'), uint32(1), uint64(256), unknownType, uint64(0),
		uint64(1), byte('b'), uint32(1), uint64(256), unknownType, uint64(128))
	content = append(content, make([]byte, 96+256-len(content))...)
	tensors, err := parseContent(content)
	require.NoError(t, err)
	require.Equal(t, []Tensor{{"a", "GGML_TYPE_200", []int64{256}, 96, 128}, {"b", "GGML_TYPE_200", []int64{256}, 224, 128}}, tensors)
	for length := range len(content) - defaultAlignment {
		_, err := parseContent(content[:length])
		require.ErrorIs(t, err, ErrFormat, "truncated to %d bytes", length)
	}
}

func TestTruncatedGGUFTensorOfUnknownTypeIsComparedByRows(t *testing.T) {
	const unknownType = uint32(200)
	content := newGGUF(uint64(2), uint64(0),
		uint64(1), byte('a'), uint32(2), uint64(256), uint64(64), unknownType, uint64(0),
		uint64(1), byte('b'), uint32(2), uint64(256), uint64(100), unknownType, uint64(64*50))
	content = append(content, make([]byte, 128+164*50-len(content))...)
	_, err := parseContent(content)
	require.NoError(t, err)
	_, err = parseContent(content[:len(content)-1])
	require.ErrorContains(t, err, `the last tensor "b" has 4999 bytes in 100 rows`)
}
