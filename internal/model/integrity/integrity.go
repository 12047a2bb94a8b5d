// Package integrity finds the signs of an incomplete or ambiguous copy of a model before it is
// pushed. An engine can load such a model and serve wrong output. Files of unknown
// formats are opaque, and always pass.
package integrity

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

const (
	maxReadConcurrency = 16
	maxReportedCount   = 10
)

// CheckModel returns an error that names each defective or missing file.
func CheckModel(model manifest.ModelReader) error {
	files := model.Files()
	tensors, problems := make([][]tensor.Tensor, len(files)), make([]error, len(files))
	var group errgroup.Group
	group.SetLimit(maxReadConcurrency)
	for index, file := range files {
		group.Go(func() error {
			var err error
			if tensors[index], err = checkFile(file, manifest.FileReader{Model: model, FileIndex: index}); err != nil {
				problems[index] = fmt.Errorf("%q: %w", file.Path, err)
			}
			return nil
		})
	}
	_ = group.Wait()
	problems = slices.DeleteFunc(problems, func(err error) bool { return err == nil })
	if len(problems) == 0 {
		problems = findMissingShards(model, tensors)
	}
	if len(problems) == 0 {
		problems = findDefectiveCheckpoints(model, tensors)
	}
	if len(problems) > maxReportedCount {
		problems = append(problems[:maxReportedCount], fmt.Errorf("and %d more", len(problems)-maxReportedCount))
	}
	return errors.Join(problems...)
}
