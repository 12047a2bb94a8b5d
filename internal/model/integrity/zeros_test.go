package integrity

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/model/tensor"
)

const testRowSize, testRowCount = 1000, 100

// newTwoMatrixModel returns a model whose tensor data starts with prefix, and continues with zeros.
func newTwoMatrixModel(t *testing.T, prefix string) modelFiles {
	const length = testRowSize * testRowCount
	shape := []int64{testRowCount, testRowSize / 2}
	header, err := tensor.EncodeSafetensorsHeader([]tensor.Tensor{
		{Name: "first", Type: tensor.BF16, Shape: shape, Length: length},
		{Name: "second", Type: tensor.BF16, Shape: shape, Length: length, Offset: length},
	})
	require.NoError(t, err)
	return modelFiles{"model.safetensors": string(header) + prefix + strings.Repeat("\x00", 2*length-len(prefix))}
}

func TestDownloadThatStoppedInAPreallocatedFileIsRefused(t *testing.T) {
	requireSuspicion(t, modelFiles{"model.safetensors": newMatrixFile(t, 0)}, "only zeros after its header")
	for byteCount, name := range map[int]string{1001: "first", 16384: "first", 131072: "second", 198500: "second"} {
		err := checkFiles(t, newTwoMatrixModel(t, strings.Repeat("\x01", byteCount))).Suspicions
		require.ErrorContains(t, err, `from the middle of a row of tensor "`+name, "after %d bytes", byteCount)
	}
}

func TestStoppedDownloadOfTensorsWithShortRowsIsRefused(t *testing.T) {
	for _, shape := range [][]int64{{4, 50, 90, 16}, {32, 100, 90}} {
		const length, byteCount = 288_000, 1 << 17
		header, err := tensor.EncodeSafetensorsHeader([]tensor.Tensor{{Name: "experts", Type: "U8", Shape: shape, Length: length}})
		require.NoError(t, err)
		content := string(header) + strings.Repeat("\x01", byteCount) + strings.Repeat("\x00", length-byteCount)
		require.ErrorContains(t, checkFiles(t, modelFiles{"model.safetensors": content}).Suspicions, "from the middle of a row", shape)
	}
}

func TestPaddingAndZeroInitializedLayersPass(t *testing.T) {
	row := strings.Repeat("\x01", testRowSize)
	paddedRow := row[:600] + strings.Repeat("\x00", 400)
	for name, prefix := range map[string]string{
		"zero-initialized layer":     strings.Repeat(row, testRowCount),
		"padded rows":                strings.Repeat(row, 150),
		"padded rows and columns":    strings.Repeat(paddedRow, 150),
		"pruned end of the last row": strings.Repeat(row, 150) + row[:980],
		"one short last row":         strings.Repeat(row, 199) + row[:100],
		"one row":                    paddedRow,
	} {
		require.Zero(t, checkFiles(t, newTwoMatrixModel(t, prefix)), name)
	}
}
