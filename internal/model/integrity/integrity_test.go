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
	"github.com/gulmora/gulmora/internal/model/tensor"
)

type modelFiles map[string]string

func checkFiles(t *testing.T, files modelFiles) Findings {
	directory, tree := t.TempDir(), fstest.MapFS{}
	for path, content := range files {
		tree[path] = &fstest.MapFile{Data: []byte(content)}
	}
	require.NoError(t, os.CopyFS(directory, tree))
	source, err := manifest.ScanDirectory(directory)
	require.NoError(t, err)
	findings := CheckModel(source)
	if findings.Defects == nil {
		require.NoError(t, CheckCheckpoint(source, "."), "only a defect may stop a stored version")
	}
	return findings
}

func requireSuspicion(t *testing.T, files modelFiles, expected string) {
	t.Helper()
	findings := checkFiles(t, files)
	require.NoError(t, findings.Defects)
	require.ErrorContains(t, findings.Suspicions, expected)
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

// readTorchFile returns the state of three Linear layers, two with a shared weight, as torch.save 2.8 wrote it.
func readTorchFile(t *testing.T, format string) string {
	content, err := os.ReadFile("testdata/" + format + ".bin")
	require.NoError(t, err)
	return string(content)
}

// newMatrixFile returns a safetensors file whose only tensor has value in each byte.
func newMatrixFile(t *testing.T, value byte) string {
	header, err := tensor.EncodeSafetensorsHeader([]tensor.Tensor{{Name: "lm_head.weight", Type: tensor.BF16, Shape: []int64{300, 200}, Length: 120_000}})
	require.NoError(t, err)
	return string(header) + strings.Repeat(string(value), 120_000)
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
		"index is truncated":                                         {"model.safetensors.index.json": twoShardIndex[:40]},
		`"m-00001-of-00002.gguf" is missing`:                         {"m-00002-of-00002.gguf": gguf},
		`"m-02-of-03.safetensors" is missing`:                        {"m-01-of-03.safetensors": safetensors, "m-03-of-03.safetensors": safetensors},
		`"pytorch_model-1-of-2.bin" is missing,`:                     {"pytorch_model-0-of-2.bin": newArchive(t)},
	} {
		require.ErrorContains(t, checkFiles(t, files).Defects, expected)
	}
}

func TestIndexedTensorThatNoShardHasIsSuspected(t *testing.T) {
	files := modelFiles{"model.safetensors.index.json": `{"weight_map": {"k_proj": "a.safetensors"}}`, "a.safetensors": readReference(t, "safetensors")}
	requireSuspicion(t, files, `names tensor "k_proj"`)
}

func TestDamagedFilesAreRefused(t *testing.T) {
	matrix, legacy := newMatrixFile(t, 1), readTorchFile(t, "legacy")
	for expected, files := range map[string]modelFiles{
		"shape [300 100] has 120000 bytes":                 {"model.safetensors": strings.Replace(matrix, "[300,200]", "[300,100]", 1)},
		`"generation_config.json": it ends with zeros`:     {"generation_config.json": strings.Repeat("\x00", 200)},
		`"chat_template.jinja": it ends with zeros`:        {"chat_template.jinja": "{{ messages" + strings.Repeat("\x00", 200)},
		`"model.safetensors.1f2e3d4c.partial": it belongs`: {"model.safetensors.1f2e3d4c.partial": matrix},
		`"model.safetensors.1F2e3d4C": it belongs`:         {"model.safetensors.1F2e3d4C": matrix},
	} {
		t.Run(expected, func(t *testing.T) { require.ErrorContains(t, checkFiles(t, files).Defects, expected) })
	}
	for length := 15; length < len(legacy); length++ {
		_, err := checkFile(manifest.File{Path: "pytorch_model.bin", Size: int64(length)}, strings.NewReader(legacy[:length]))
		require.ErrorContains(t, err, "truncated PyTorch file", "%d of %d bytes", length, len(legacy))
	}
}

func TestTensorInTwoLoadedFilesIsRefused(t *testing.T) {
	first, second := newMatrixFile(t, 1), newMatrixFile(t, 2)
	for name, files := range map[string]modelFiles{
		"leftover":      {"model.safetensors": first, "checkpoint-100.safetensors": second},
		"epochs":        {"model_ep0.safetensors": first, "model_ep1.safetensors": second},
		"adapter ranks": {"merged-rank8.safetensors": first, "merged-rank16.safetensors": second},
		"one rank":      {"model.safetensors": first, "model-rank-0.safetensors": second},
		"steps":         {"step-100.safetensors": first, "step-200.safetensors": second},
		"variant":       {"model.safetensors": first, "model.fp16.safetensors": strings.Replace(first, `"BF16"`, `"F16" `, 1)},
		"subdirectory":  {"a/config.json": "{}", "a/model.safetensors": first, "a/old.safetensors": second},
		"PyTorch":       {"pytorch_model.bin": readTorchFile(t, "archive"), "pytorch_model_old.bin": readTorchFile(t, "legacy")},
		"indexed": {
			"model.safetensors.index.json": `{"weight_map": {"lm_head.weight": "b.safetensors", "norm": "c.safetensors", "half": "a.safetensors"}}`,
			"a.safetensors":                first, "b.safetensors": second, "c.safetensors": readReference(t, "safetensors"),
		},
	} {
		t.Run(name, func(t *testing.T) { require.ErrorContains(t, checkFiles(t, files).Defects, "both have tensor") })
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
		"opaque":              {"weights.bin": string(random), "encrypted.safetensors": string(random), "notes.txt": "text", "empty": ""},
		"indexed":             {"model.safetensors.index.json": twoShardIndex, "a.safetensors": safetensors, "b.safetensors": safetensors},
		"unused index":        {"pytorch_model.bin.index.json": `{"weight_map": {"norm": "a.bin"}}`, "model.safetensors": safetensors},
		"split GGUF":          {"m-00001-of-00002.gguf": gguf, "m-00002-of-00002.gguf": gguf},
		"numbered from zero":  {"m-0-of-2.safetensors": safetensors, "m-1-of-2.safetensors": safetensors, "m-2-of-2.safetensors": safetensors},
		"similar names":       {"README.pt": "texto", "site.pth": "/usr/lib", "empty.bin": "", "notes.tmp": "text", "data.json": "{"},
		"configuration":       {"generation_config.json": "{}\r\n", "a/generation_config.json": `{"max_time": Infinity}`, "b/generation_config.json": string(random)},
		"legacy PyTorch":      {"pytorch_model.bin": readTorchFile(t, "legacy")},
		"trainer's state":     {"pytorch_model.bin": readTorchFile(t, "archive"), "optimizer.pt": readTorchFile(t, "archive"), "optimizer.bin": readTorchFile(t, "archive")},
		"unloaded format":     {"model.safetensors": safetensors, "a.bin": readTorchFile(t, "archive"), "b.bin": readTorchFile(t, "archive")},
		"equal duplicate":     {"a.safetensors": newMatrixFile(t, 1), "b.safetensors": newMatrixFile(t, 1)},
		"unindexed duplicate": {"model.safetensors.index.json": `{"weight_map": {"lm_head.weight": "a.safetensors"}}`, "a.safetensors": newMatrixFile(t, 1), "b.safetensors": newMatrixFile(t, 2)},
		"other directory":     {"model.safetensors": newMatrixFile(t, 1), "original/model.safetensors": newMatrixFile(t, 2)},
		"ranks":               {"model-rank-0-part-0.safetensors": newMatrixFile(t, 1), "model-rank-1-part-0.safetensors": newMatrixFile(t, 2)},
		"DeepSeek's ranks":    {"model0-mp2.safetensors": newMatrixFile(t, 1), "model1-mp2.safetensors": newMatrixFile(t, 2)},
		"Meta's ranks":        {"consolidated.00.safetensors": newMatrixFile(t, 1), "consolidated.01.safetensors": newMatrixFile(t, 2)},
		"short ranks":         {"rank0.safetensors": newMatrixFile(t, 1), "rank1.safetensors": newMatrixFile(t, 2)},
		"PyTorch":             {"pytorch_model.bin": newArchive(t)},
	} {
		require.Zero(t, checkFiles(t, files), name)
	}
}
