package codec

import (
	"flag"
	"sync/atomic"
	"testing"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

var (
	targetPattern      = flag.String("target", "", "glob of the files that BenchmarkRelease codes instead of synthetic ones")
	basePattern        = flag.String("base", "", "glob of the base files of -target")
	benchmarkBlockSize = flag.Int("block-size", 1<<20, "block size of BenchmarkRelease")
)

// BenchmarkRelease reports raw bytes per second over all threads; use -cpu to choose their number.
func BenchmarkRelease(b *testing.B) {
	releases := []release{{name: "files", target: loadModel(b, *targetPattern), base: loadModel(b, *basePattern)}}
	if *targetPattern == "" {
		releases = append(generateRecipeReleases(b, 256<<20), generateTypedReleases(b, 16<<20)...)
	}
	for _, r := range releases {
		b.Run(r.name, func(b *testing.B) {
			blocks := r.target.listBlocks(*benchmarkBlockSize)
			codedBlocks, percent := r.encodeAndVerify(b, *benchmarkBlockSize)
			encoder := NewEncoder(r.target, r.base)
			measureOperation := func(name string, processBlock func(buffer []byte, index int) error) {
				b.Run(name, func(b *testing.B) {
					b.SetBytes(manifest.SumSizes(r.target.files) / int64(len(blocks)))
					var blockCount atomic.Int64
					b.RunParallel(func(iterations *testing.PB) {
						buffer := make([]byte, *benchmarkBlockSize+MaxOverhead)
						for iterations.Next() {
							if err := processBlock(buffer, int(blockCount.Add(1))%len(blocks)); err != nil {
								b.Error(err)
							}
						}
					})
					b.ReportMetric(percent, "%raw")
				})
			}
			measureOperation("encode", func(buffer []byte, index int) error {
				_, err := encoder.EncodeBlock(buffer[:0], blocks[index], r.target.getBytes(blocks[index]))
				return err
			})
			measureOperation("decode", func(buffer []byte, index int) error {
				return DecodeBlock(buffer[:blocks[index].Length], codedBlocks[index], r.base)
			})
		})
	}
}
