package codec

import (
	"crypto/rand"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmora/gulmora/internal/core/slowtest"
	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

func TestReleasesRoundTripWithinSizeLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, r := range append(generateRecipeReleases(t, 8<<20), generateTypedReleases(t, 1<<18)...) {
		t.Run(r.name, func(t *testing.T) {
			_, percent := r.encodeAndVerify(t, 32<<10)
			require.LessOrEqual(t, percent, r.maxPercent)
		})
	}
}

func TestBlockBoundariesMayDivideElements(t *testing.T) {
	for _, r := range generateTypedReleases(t, 1<<12) {
		for _, blockSize := range []int{1, 3, 17, 1001, 1 << 10, 1 << 22} {
			r.encodeAndVerify(t, blockSize)
		}
	}
}

func TestIncompressibleAndMalformedFilesTravelRaw(t *testing.T) {
	random := make([]byte, 1<<20)
	_, _ = rand.Read(random)
	valid := generateTypedReleases(t, 1<<19)[0].target
	for name, content := range map[string][]byte{
		"unknown format": random,
		"random BF16":    newTensorFile(t, tensor.BF16, random),
		"random F32":     newTensorFile(t, tensor.F32, random),
		"unknown type":   newTensorFile(t, "F7", random),
		"truncated file": valid.contents[0][:1<<20],
	} {
		_, percent := release{target: newMemoryModel(content), base: valid}.encodeAndVerify(t, 16<<10)
		require.InDelta(t, 100, percent, 0.1, name)
	}
	require.False(t, NewEncoder(newMemoryModel(random), nil).HasTensors())
}

func TestGGUFTensorsMatchAfterHeaderGrows(t *testing.T) {
	base := loadModel(t, "../tensor/testdata/reference.gguf")
	const metadataCountOffset, metadataOffset = 16, 24
	entry := make([]byte, 64) // A key of 51 bytes, the type uint8, and a value.
	entry[0] = 51
	content := slices.Insert(slices.Clone(base.contents[0]), metadataOffset, entry...)
	content[metadataCountOffset]++
	codedBlocks, _ := release{target: newMemoryModel(content), base: base}.encodeAndVerify(t, 1<<20)
	const tensorBytes = 256 + 512 + 272 + 144 + 512
	require.Less(t, len(codedBlocks[0]), len(content)-tensorBytes+64)
}

type unreadableModel struct{ *memoryModel }

func (unreadableModel) ReadExtent(manifest.Extent, []byte) ([]byte, error) {
	return nil, io.ErrClosedPipe
}

func TestDecodingWithoutUsableBaseFails(t *testing.T) {
	r := generateTypedReleases(t, 1<<12)[1]
	codedBlocks, _ := r.encodeAndVerify(t, 1<<20)
	coded, output := codedBlocks[0], make([]byte, len(r.target.contents[0]))
	require.ErrorIs(t, DecodeBlock(output, coded, nil), ErrCorrupt)
	require.ErrorIs(t, DecodeBlock(output, coded, newMemoryModel(make([]byte, 1000))), ErrCorrupt)
	require.ErrorIs(t, DecodeBlock(output, coded, unreadableModel{r.base}), io.ErrClosedPipe)
	for length := range coded {
		require.ErrorIs(t, DecodeBlock(output, coded[:length], r.base), ErrCorrupt)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	for _, r := range generateTypedReleases(f, 1<<10) {
		codedBlocks, _ := r.encodeAndVerify(f, 1<<20)
		f.Add(codedBlocks[0], uint16(len(r.target.contents[0])))
	}
	base := newMemoryModel(make([]byte, 1<<13))
	f.Fuzz(func(t *testing.T, coded []byte, length uint16) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := DecodeBlock(make([]byte, length), coded, base)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2<<20+8*len(coded)))
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	for _, r := range generateTypedReleases(f, 1<<11) {
		f.Add(r.target.contents[0], slices.Concat(r.base.contents...), uint16(1000))
	}
	f.Fuzz(func(t *testing.T, target, base []byte, blockSize uint16) {
		release{target: newMemoryModel(target), base: newMemoryModel(base)}.encodeAndVerify(t, int(blockSize)+64)
	})
}

func TestRepeatedTensorNamesMatchTheirOwnRank(t *testing.T) {
	baseRanks, targetRanks := make([][]byte, 4), make([][]byte, 4)
	for rank := range baseRanks {
		data := make([]byte, 1<<16)
		_, _ = rand.Read(data)
		baseRanks[rank] = newTensorFile(t, tensor.BF16, data)
		data[rank]++
		targetRanks[rank] = newTensorFile(t, tensor.BF16, data)
	}
	newModel := func(ranks [][]byte, paths string) *memoryModel {
		model := newMemoryModel(ranks...)
		for index, path := range strings.Fields(paths) {
			model.files[index].Path = path
		}
		return model
	}
	for name, target := range map[string]*memoryModel{
		"same paths":    newModel(targetRanks, "a b c d"),
		"renamed files": newModel(targetRanks, "e f g h"),
		"fewer files":   newModel(targetRanks[2:], "c d"),
	} {
		_, percent := release{target: target, base: newModel(baseRanks, "a b c d")}.encodeAndVerify(t, 1<<14)
		require.Less(t, percent, 1.0, name)
	}
}
