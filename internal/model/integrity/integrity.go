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

// Findings are the result of CheckModel. Each error names the files that it concerns.
type Findings struct {
	Defects error
	// Suspicions is nil if there are Defects, which would cause false ones.
	Suspicions error
}

// CheckModel inspects every file of model.
func CheckModel(model manifest.ModelReader) Findings {
	tensors := make([][]tensor.Tensor, len(model.Files()))
	defects := checkEachFile(model, func(index int, reader manifest.FileReader) (err error) {
		tensors[index], err = checkFile(model.Files()[index], reader)
		return err
	})
	if len(defects) > 0 {
		return Findings{Defects: joinProblems(defects)}
	}
	defects, suspicions := findMissingShards(model, tensors)
	if len(defects) > 0 {
		return Findings{Defects: joinProblems(defects)}
	}
	defects, checkpointSuspicions := inspectCheckpoints(model, tensors)
	if len(defects) > 0 {
		return Findings{Defects: joinProblems(defects)}
	}
	zeroFilled := checkEachFile(model, func(index int, reader manifest.FileReader) error {
		return checkTrailingZeros(reader, model.Files()[index].Size, tensors[index])
	})
	return Findings{Suspicions: joinProblems(slices.Concat(zeroFilled, suspicions, checkpointSuspicions))}
}

// checkEachFile calls check concurrently, and returns its errors in the order of the files.
func checkEachFile(model manifest.ModelReader, check func(index int, reader manifest.FileReader) error) []error {
	problems := make([]error, len(model.Files()))
	var group errgroup.Group
	group.SetLimit(maxReadConcurrency)
	for index, file := range model.Files() {
		group.Go(func() error {
			if err := check(index, manifest.FileReader{Model: model, FileIndex: index}); err != nil {
				problems[index] = fmt.Errorf("%q: %w", file.Path, err)
			}
			return nil
		})
	}
	_ = group.Wait()
	return slices.DeleteFunc(problems, func(err error) bool { return err == nil })
}

func joinProblems(problems []error) error {
	if len(problems) > maxReportedCount {
		problems = append(problems[:maxReportedCount], fmt.Errorf("and %d more", len(problems)-maxReportedCount))
	}
	return errors.Join(problems...)
}
