package synthetic

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/gulmora/gulmora/internal/model/manifest"
)

// planRandomBytes divides the files at the chunk boundaries of a manifest with
// the same chunk size, and distributes the changed bytes.
func planRandomBytes(options Options) (p plan, err error) {
	var base *manifest.Source
	if options.From == "" {
		options.ChangedFraction = 1
		for i, shard := range splitRange(0, 0, options.Size, shardSize) {
			p.files = append(p.files, manifest.File{Path: fmt.Sprintf("weights-%05d.bin", i+1), Size: int64(shard.Length)})
		}
	} else {
		if base, err = manifest.ScanDirectory(options.From); err != nil {
			return plan{}, err
		}
		if err := options.validateBaseSize(base.TotalBytes()); err != nil {
			return plan{}, err
		}
		p.files, options.Size = base.Files(), base.TotalBytes()
	}
	_, chunkSize := manifest.Options{ChunkSize: options.ChunkSize}.ResolveSizes(options.Size)
	for fileIndex, file := range p.files {
		for _, chunk := range splitRange(fileIndex, 0, file.Size, chunkSize) {
			p.regions = append(p.regions, region{Extent: chunk})
		}
	}
	remainingBytes := int64(math.Round(options.ChangedFraction * float64(options.Size)))
	for _, i := range rand.New(rand.NewPCG(options.Seed, 0)).Perm(len(p.regions)) {
		changedLength := min(remainingBytes, int64(p.regions[i].Length))
		remainingBytes -= changedLength
		p.regions[i].fill = randomChunk{base: base, seed: options.Seed, changedEnd: p.regions[i].Offset + changedLength}.fill
	}
	return p, nil
}

// randomChunk has random bytes below the file offset changedEnd, and those of base from there on.
type randomChunk struct {
	base       *manifest.Source
	seed       uint64
	changedEnd int64
}

func (c randomChunk) fill(data []byte, part manifest.Extent) error {
	if c.base != nil {
		if _, err := c.base.ReadExtent(part, data); err != nil {
			return err
		}
	}
	data = data[:min(max(c.changedEnd-part.Offset, 0), int64(len(data)))]
	// The key covers a prefix of the old content, so the bytes change even if
	// the base model was generated with the same seed.
	prefix := data[:min(len(data), sha256.Size)]
	key := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %x", c.seed, part.FileIndex, part.Offset, prefix))
	_, err := rand.NewChaCha8(key).Read(data)
	return err
}
