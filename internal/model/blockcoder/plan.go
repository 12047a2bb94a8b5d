package blockcoder

import (
	"slices"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/model/codec"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	sampleCount = 32
	sampleBytes = 64 << 10
	// maxSampleConcurrency hides the latency of a bucket, which is about 100 ms for each read.
	maxSampleConcurrency = 8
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
	samples = make([]sample, count)
	var reads errgroup.Group
	reads.SetLimit(maxSampleConcurrency)
	for position := range count {
		extent := m.LocateBlock(int(blocks.Select((2*position + 1) * blockCount / (2 * count))))
		extent.Length = min(extent.Length, sampleBytes)
		reads.Go(func() error {
			if data, err := target.ReadExtent(extent, make([]byte, extent.Length)); err == nil {
				samples[position] = sample{extent, data}
			}
			return nil
		})
	}
	_ = reads.Wait()
	for _, s := range samples {
		totalBytes += len(s.data)
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return s.data == nil }), totalBytes
}

func measureSamples(encoder *codec.Encoder, samples []sample) (codedBytes int, err error) {
	var sum atomic.Int64
	var group errgroup.Group
	group.SetLimit(maxSampleConcurrency)
	for _, s := range samples {
		group.Go(func() error {
			coded, err := encoder.EncodeBlock(nil, s.extent, s.data)
			sum.Add(int64(len(coded)))
			return err
		})
	}
	err = group.Wait()
	return int(sum.Load()), err
}
