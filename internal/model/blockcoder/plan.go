package blockcoder

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	sampleCount = 32
	sampleBytes = 64 << 10
	// minSavedShare is the share of the raw size that a coding must save over the
	// alternatives before it, which cost less or suit more nodes.
	minSavedShare = 0.01
)

// Plan is the coding of one model.
type Plan struct {
	// Encoder is nil if no coding is worth its cost.
	Encoder *codec.Encoder
	// BaseIndex is the index of the base that Encoder uses, or -1.
	BaseIndex int
	// HasTensors is false if no base could help.
	HasTensors bool
}

// ChoosePlan encodes samples of target alone and against each of bases, which are
// in order of preference. It takes the samples from the given blocks of m.
func ChoosePlan(m *manifest.Manifest, blocks *bitset.BitSet, target manifest.ModelReader, bases []manifest.ModelReader) Plan {
	best, encoder := Plan{BaseIndex: -1}, codec.NewEncoder(target, nil)
	if !encoder.HasTensors() {
		return best
	}
	best.HasTensors = true
	samples, rawBytes := readSamples(m, blocks, target)
	bestBytes := rawBytes
	for baseIndex := -1; baseIndex < len(bases); baseIndex++ {
		if baseIndex >= 0 {
			encoder = codec.NewEncoder(target, bases[baseIndex])
		}
		if codedBytes, err := measureSamples(encoder, samples); err == nil && float64(bestBytes-codedBytes) > minSavedShare*float64(rawBytes) {
			best.Encoder, best.BaseIndex, bestBytes = encoder, baseIndex, codedBytes
		}
	}
	return best
}

type sample struct {
	extent manifest.Extent
	data   []byte
}

func readSamples(m *manifest.Manifest, blocks *bitset.BitSet, target manifest.ModelReader) (samples []sample, totalBytes int) {
	blockCount := blocks.Count()
	count := min(blockCount, sampleCount)
	for position := range count {
		extent := m.LocateBlock(int(blocks.Select((2*position + 1) * blockCount / (2 * count))))
		extent.Length = min(extent.Length, sampleBytes)
		if data, err := target.ReadExtent(extent, make([]byte, extent.Length)); err == nil {
			samples, totalBytes = append(samples, sample{extent, data}), totalBytes+len(data)
		}
	}
	return samples, totalBytes
}

func measureSamples(encoder *codec.Encoder, samples []sample) (codedBytes int, err error) {
	var coded []byte
	for _, s := range samples {
		if coded, err = encoder.EncodeBlock(coded[:0], s.extent, s.data); err != nil {
			return 0, err
		}
		codedBytes += len(coded)
	}
	return codedBytes, nil
}
