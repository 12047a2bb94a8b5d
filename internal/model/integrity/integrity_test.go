package integrity

import (
	"archive/zip"
	"bytes"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

type modelFiles map[string]string

func checkFiles(t *testing.T, files modelFiles) error {
	directory, tree := t.TempDir(), fstest.MapFS{}
	for path, content := range files {
		tree[path] = &fstest.MapFile{Data: []byte(content)}
	}
	require.NoError(t, os.CopyFS(directory, tree))
	source, err := manifest.ScanDirectory(directory)
	require.NoError(t, err)
	return CheckModel(source)
}

func readReference(t *testing.T, extension string) string {
	content, err := os.ReadFile("../tensor/testdata/reference." + extension)
	require.NoError(t, err)
	return string(content)
}

func newArchive(t *testing.T) string {
	var content bytes.Buffer
	writer := zip.NewWriter(&content)
	_, err := writer.Create("archive/" + strings.Repeat("data", 50))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return content.String()
}

const twoShardIndex = `{"metadata": {}, "weight_map": {"norm": "a.safetensors", "half": "b.safetensors"}}`

func TestIncompleteModelsAreRefused(t *testing.T) {
	safetensors, gguf := readReference(t, "safetensors"), readReference(t, "gguf")
	pointer := "version https://git-lfs.github.com/spec/v1\noid sha256:" + strings.Repeat("a", 64) + "\nsize 1\n"
	for expected, files := range map[string]modelFiles{
		`"model.safetensors": it is a Git LFS`:                       {"model.safetensors": pointer},
		`"a/tokenizer.json": it is a Git LFS`:                        {"a/tokenizer.json": "\uFEFF" + strings.ReplaceAll(pointer, "\n", "\r\n")},
		"describes 992 bytes, but it has 993":                        {"model.safetensors": safetensors + "x"},
		`"Model.GGUF": it has text`:                                  {"Model.GGUF": "<html>Access denied</html>"},
		"starts with zeros":                                          {"model.safetensors": strings.Repeat("\x00", 999)},
		`"ggml-model.bin": truncated`:                                {"ggml-model.bin": gguf[:1000]},
		"truncated PyTorch archive":                                  {"pytorch_model.bin": newArchive(t)[:300]},
		`"pytorch_model.bin": it is truncated to 0`:                  {"pytorch_model.bin": ""},
		`"unet/diffusion_pytorch_model.fp16.bin": it has text`:       {"unet/diffusion_pytorch_model.fp16.bin": "Entry not found"},
		`"consolidated.00.pth": it starts with zeros`:                {"consolidated.00.pth": strings.Repeat("\x00", 999)},
		`"adapter_model.bin": it is a truncated PyTorch`:             {"adapter_model.bin": newArchive(t)[:60]},
		`"model.pt": it is a truncated PyTorch`:                      {"model.pt": newArchive(t)[:60]},
		`"model.safetensors.download/model.safetensors": it belongs`: {"model.safetensors.download/model.safetensors": safetensors},
		`"model.gguf.tmp": it belongs`:                               {"model.gguf.tmp": gguf[:1000]},
		`"generation_config.json": it is truncated`:                  {"model.safetensors": safetensors, "generation_config.json": ""},
		`"a/generation_config.json": it is truncated`:                {"a/generation_config.json": `{"eos_token_id": [1, `},
		"unfinished download":                                        {"model.gguf": gguf, "model.gguf.aria2": ""},
		`names "unet/b.safetensors"`:                                 {"unet/model.safetensors.index.fp16.json": twoShardIndex, "unet/a.safetensors": safetensors, "b.safetensors": safetensors},
		`names "a.safetensors"`:                                      {"model.safetensors.index.json": twoShardIndex, "model.safetensors": safetensors},
		`names "b.bin"`:                                              {"pytorch_model.bin.index.json": strings.ReplaceAll(twoShardIndex, "safetensors", "bin"), "a.bin": "x"},
		`names tensor "k_proj"`:                                      {"model.safetensors.index.json": `{"weight_map": {"k_proj": "a.safetensors"}}`, "a.safetensors": safetensors},
		"index is truncated":                                         {"model.safetensors.index.json": twoShardIndex[:40]},
		`"m-00001-of-00002.gguf" is missing`:                         {"m-00002-of-00002.gguf": gguf},
		`"m-02-of-03.safetensors" is missing`:                        {"m-01-of-03.safetensors": safetensors, "m-03-of-03.safetensors": safetensors},
		`"pytorch_model-1-of-2.bin" is missing,`:                     {"pytorch_model-0-of-2.bin": newArchive(t)},
	} {
		require.ErrorContains(t, checkFiles(t, files), expected)
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	for _, extension := range []string{"safetensors", "gguf"} {
		content := readReference(t, extension)
		for length := range content {
			_, err := checkFile(manifest.File{Path: "model." + extension, Size: int64(length)}, strings.NewReader(content[:length]))
			require.Error(t, err, "%s of %d bytes", extension, length)
		}
	}
}

func TestCompleteAndOpaqueModelsPass(t *testing.T) {
	safetensors, gguf := readReference(t, "safetensors"), readReference(t, "gguf")
	random := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	for name, files := range map[string]modelFiles{
		"opaque":             {"weights.bin": string(random), "encrypted.safetensors": string(random), "notes.txt": "text", "empty": ""},
		"indexed":            {"model.safetensors.index.json": twoShardIndex, "a.safetensors": safetensors, "b.safetensors": safetensors},
		"unused index":       {"pytorch_model.bin.index.json": `{"weight_map": {"norm": "a.bin"}}`, "model.safetensors": safetensors},
		"split GGUF":         {"m-00001-of-00002.gguf": gguf, "m-00002-of-00002.gguf": gguf},
		"numbered from zero": {"m-0-of-2.safetensors": safetensors, "m-1-of-2.safetensors": safetensors, "m-2-of-2.safetensors": safetensors},
		"similar names":      {"README.pt": "texto", "site.pth": "/usr/lib", "empty.bin": "", "notes.tmp": "text", "data.json": "{"},
		"configuration":      {"generation_config.json": "{}\r\n", "a/generation_config.json": `{"max_time": Infinity}`, "b/generation_config.json": string(random)},
		"legacy PyTorch":     {"pytorch_model.bin": "\x80\x02\x8a\x0al\xfc\x9cF\xf9 j\xa8P\x19.\x80\x02M\xe9\x03."},
		"PyTorch":            {"pytorch_model.bin": newArchive(t)},
	} {
		require.NoError(t, checkFiles(t, files), name)
	}
}
