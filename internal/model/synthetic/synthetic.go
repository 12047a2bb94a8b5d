// Package synthetic generates synthetic, incompressible model files. The output
// depends only on the options.
package synthetic

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/file/disk"
	"github.com/gulmora/gulmora/internal/model/manifest"
)

const (
	// MaxSize is the size of the largest model that a manifest can describe.
	MaxSize = 4_000_000_000_000

	shardSize      = 16 * manifest.DefaultChunkSize
	bufferSize     = 1 << 20
	maxConcurrency = 8
)

// Options describe the model to generate.
type Options struct {
	// Size is the total size in bytes. With From it is 0 or the size of From.
	Size int64
	Seed uint64
	// From is an optional model directory to derive the new model from.
	From string
	// ChangedFraction is the share of the bytes of From to change, from 0 to 1.
	// The changes fill randomly chosen chunks, and a prefix of one more.
	ChangedFraction float64
	// ChunkSize is the length of a changed region; 0 is the default chunk size.
	ChunkSize int64
}

// Validate checks the options that do not depend on the content of From.
func (o Options) Validate() error {
	switch {
	case o.Size < 0 || o.Size > MaxSize || o.Size == 0 && o.From == "":
		return fmt.Errorf("size %d must be from 1 to %d bytes", o.Size, int64(MaxSize))
	case math.IsNaN(o.ChangedFraction) || o.ChangedFraction < 0 || o.ChangedFraction > 1:
		return fmt.Errorf("changed fraction %v must be from 0 to 1", o.ChangedFraction)
	}
	return manifest.Options{ChunkSize: o.ChunkSize}.Validate()
}

// region is one chunk of an output file, whose first changedLength bytes are
// random and whose other bytes are those of the base model.
type region struct {
	manifest.Extent
	changedLength int
}

type generator struct {
	directory string
	options   Options
	files     []manifest.File
	// base is nil unless Options.From is set.
	base *manifest.Source
}

// Generate writes a model into directory, which must be empty or absent.
func Generate(ctx context.Context, directory string, options Options) error {
	g, err := newGenerator(directory, options)
	if err != nil {
		return err
	}
	if err := g.createFiles(); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrency))
	for _, r := range g.planRegions() {
		if groupCtx.Err() == nil {
			group.Go(func() error { return g.writeRegion(r) })
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("output directory %s is incomplete: %w", directory, err)
	}
	return nil
}

func newGenerator(directory string, options Options) (*generator, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.From == "" {
		options.ChangedFraction = 1
		return &generator{directory: directory, options: options, files: listShards(options.Size)}, nil
	}
	base, err := manifest.ScanDirectory(options.From)
	if err != nil {
		return nil, err
	}
	if base.TotalBytes() == 0 {
		return nil, fmt.Errorf("base model %s is empty", options.From)
	}
	if options.Size != 0 && options.Size != base.TotalBytes() {
		return nil, fmt.Errorf("size %d differs from the %d bytes of base model %s", options.Size, base.TotalBytes(), options.From)
	}
	options.Size = base.TotalBytes()
	return &generator{directory: directory, options: options, files: base.Files(), base: base}, nil
}

func listShards(totalBytes int64) []manifest.File {
	files := make([]manifest.File, (totalBytes+shardSize-1)/shardSize)
	for i := range files {
		files[i] = manifest.File{
			Path: fmt.Sprintf("weights-%05d.bin", i+1),
			Size: min(shardSize, totalBytes-int64(i)*shardSize),
		}
	}
	return files
}

func (g *generator) createFiles() error {
	entries, err := os.ReadDir(g.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", g.directory)
	}
	fileSystem := disk.System{}
	if err := fileSystem.MkdirAll(g.directory); err != nil {
		return err
	}
	if err := disk.CheckFreeSpace(fileSystem, g.directory, g.options.Size); err != nil {
		return err
	}
	for _, file := range g.files {
		if err := disk.AllocateFile(fileSystem, filepath.Join(g.directory, file.Path), file.Size); err != nil {
			return err
		}
	}
	return nil
}

// planRegions divides the files at the chunk boundaries of a manifest with the
// same chunk size, and distributes the changed bytes.
func (g *generator) planRegions() []region {
	_, chunkSize := manifest.Options{ChunkSize: g.options.ChunkSize}.ResolveSizes(g.options.Size)
	var regions []region
	for fileIndex, file := range g.files {
		for offset := int64(0); offset < file.Size; offset += chunkSize {
			length := int(min(chunkSize, file.Size-offset))
			regions = append(regions, region{Extent: manifest.Extent{FileIndex: fileIndex, Offset: offset, Length: length}})
		}
	}
	remainingBytes := int64(math.Round(g.options.ChangedFraction * float64(g.options.Size)))
	for _, i := range rand.New(rand.NewPCG(g.options.Seed, 0)).Perm(len(regions)) {
		regions[i].changedLength = int(min(remainingBytes, int64(regions[i].Length)))
		remainingBytes -= int64(regions[i].changedLength)
	}
	return regions
}

func (g *generator) writeRegion(r region) error {
	path := filepath.Join(g.directory, g.files[r.FileIndex].Path)
	return disk.UseFile(disk.System{}, path, os.O_WRONLY, func(file disk.File) error {
		buffer := make([]byte, min(bufferSize, r.Length))
		for start := 0; start < r.Length; start += bufferSize {
			extent := manifest.Extent{FileIndex: r.FileIndex, Offset: r.Offset + int64(start), Length: min(bufferSize, r.Length-start)}
			if g.base != nil {
				if _, err := g.base.ReadExtent(extent, buffer); err != nil {
					return err
				}
			}
			g.randomizeBytes(buffer[:min(max(r.changedLength-start, 0), extent.Length)], extent)
			if _, err := file.WriteAt(buffer[:extent.Length], extent.Offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// randomizeBytes overwrites data. The key covers a prefix of the old content, so
// the bytes change even if the base model was generated with the same seed.
func (g *generator) randomizeBytes(data []byte, extent manifest.Extent) {
	prefix := data[:min(len(data), sha256.Size)]
	key := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %x", g.options.Seed, extent.FileIndex, extent.Offset, prefix))
	_, _ = rand.NewChaCha8(key).Read(data) // ChaCha8.Read never fails.
}
