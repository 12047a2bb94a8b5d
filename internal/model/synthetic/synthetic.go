// Package synthetic generates model files: incompressible bytes, or BF16
// safetensors with the statistics of trained weights. The output depends only on
// the options.
package synthetic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	maxConcurrency = 16
)

// Options describe the model to generate.
type Options struct {
	// Size is the total size in bytes, without safetensors headers. With From it
	// is 0 or the size of From.
	Size int64
	Seed uint64
	// From is an optional model directory to derive the new model from.
	From string
	// Recipe selects safetensors. If it is nil, the files are random bytes.
	Recipe *Recipe
	// ChangedFraction is the share of the bytes of From to randomize, from 0 to 1.
	// The changes fill randomly chosen chunks, and a prefix of one more. It does
	// not apply to a Recipe.
	ChangedFraction float64
	// ChunkSize is the length of a changed region; 0 is the default chunk size.
	ChunkSize int64
}

// Validate checks the options that do not depend on the content of From.
func (o Options) Validate() error {
	if o.Size < 0 || o.Size > MaxSize || o.Size == 0 && o.From == "" {
		return fmt.Errorf("size %d must be from 1 to %d bytes", o.Size, int64(MaxSize))
	}
	recipe := cmp.Or(o.Recipe, &Recipe{})
	return errors.Join(
		validateFraction("changed fraction", o.ChangedFraction),
		validateFraction("scale", recipe.Scale),
		validateFraction("drift", recipe.Drift),
		manifest.Options{ChunkSize: o.ChunkSize}.Validate())
}

func validateFraction(name string, value float64) error {
	if value >= 0 && value <= 1 {
		return nil
	}
	return fmt.Errorf("%s %v must be from 0 to 1", name, value)
}

func (o Options) validateBaseSize(baseSize int64) error {
	switch {
	case baseSize == 0:
		return fmt.Errorf("base model %s is empty", o.From)
	case o.Size != 0 && o.Size != baseSize:
		return fmt.Errorf("size %d differs from the %d bytes of base model %s", o.Size, baseSize, o.From)
	}
	return nil
}

// plan is the content of a model. Its regions cover its files exactly.
type plan struct {
	files   []manifest.File
	regions []region
}

// region is the unit of parallel work.
type region struct {
	manifest.Extent
	// fill computes the bytes of a part of the region.
	fill func(data []byte, part manifest.Extent) error
}

// splitRange divides length bytes of a file into extents of at most maxLength.
func splitRange(fileIndex int, offset, length, maxLength int64) (extents []manifest.Extent) {
	for end := offset + length; offset < end; offset += maxLength {
		extents = append(extents, manifest.Extent{FileIndex: fileIndex, Offset: offset, Length: int(min(maxLength, end-offset))})
	}
	return extents
}

// Generate writes a model into directory, which must be empty or absent.
func Generate(ctx context.Context, directory string, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	planModel := planRandomBytes
	if options.Recipe != nil {
		planModel = planSafetensors
	}
	p, err := planModel(options)
	if err != nil {
		return err
	}
	if err := createFiles(directory, p.files); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrency))
	for _, r := range p.regions {
		if groupCtx.Err() == nil {
			group.Go(func() error { return writeRegion(filepath.Join(directory, p.files[r.FileIndex].Path), r) })
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("output directory %s is incomplete: %w", directory, err)
	}
	return nil
}

func createFiles(directory string, files []manifest.File) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("output directory %s is not empty", directory)
	}
	fileSystem := disk.System{}
	if err := fileSystem.MkdirAll(directory); err != nil {
		return err
	}
	if err := disk.CheckFreeSpace(fileSystem, directory, manifest.SumSizes(files)); err != nil {
		return err
	}
	for _, file := range files {
		if err := disk.CreateSparseFile(fileSystem, filepath.Join(directory, file.Path), file.Size); err != nil {
			return err
		}
	}
	return nil
}

func writeRegion(path string, r region) error {
	return disk.UseFile(disk.System{}, path, os.O_WRONLY, func(file disk.File) error {
		buffer := make([]byte, min(bufferSize, r.Length))
		for _, part := range splitRange(r.FileIndex, r.Offset, int64(r.Length), bufferSize) {
			if err := r.fill(buffer[:part.Length], part); err != nil {
				return err
			}
			if _, err := file.WriteAt(buffer[:part.Length], part.Offset); err != nil {
				return err
			}
		}
		return nil
	})
}
