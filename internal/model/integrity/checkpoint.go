package integrity

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

// CheckCheckpoint is the part of CheckModel for the files that an engine loads from directory. It
// is for versions that were pushed before a check existed, and passes a directory without such files.
func CheckCheckpoint(model manifest.ModelReader, directory string) error {
	files := groupByDirectory(model)[directory]
	fileIndexes, err := listLoadedFiles(model, files)
	if err != nil {
		return err
	}
	tensors := make([][]tensor.Tensor, len(model.Files()))
	for _, index := range fileIndexes {
		file := model.Files()[index]
		if tensors[index], err = checkFile(file, manifest.FileReader{Model: model, FileIndex: index}); err != nil {
			return fmt.Errorf("%q: %w", file.Path, err)
		}
	}
	return checkLoadedFiles(model, files, fileIndexes, tensors)
}

// findDefectiveCheckpoints checks the top level and each directory with a config.json. tensors has the result of checkFile for each file.
func findDefectiveCheckpoints(model manifest.ModelReader, tensors [][]tensor.Tensor) (problems []error) {
	directories := groupByDirectory(model)
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		if _, hasConfig := directories[directory][configFileName]; !hasConfig && directory != "." {
			continue
		}
		fileIndexes, err := listLoadedFiles(model, directories[directory])
		if err == nil {
			err = checkLoadedFiles(model, directories[directory], fileIndexes, tensors)
		}
		if err != nil {
			problems = append(problems, err)
		}
	}
	return problems
}

// groupByDirectory returns the indexes of the files, by directory and name.
func groupByDirectory(model manifest.ModelReader) map[string]map[string]int {
	directories := map[string]map[string]int{}
	for index, file := range model.Files() {
		directory := path.Dir(file.Path)
		if directories[directory] == nil {
			directories[directory] = map[string]int{}
		}
		directories[directory][path.Base(file.Path)] = index
	}
	return directories
}

func checkLoadedFiles(model manifest.ModelReader, directory map[string]int, fileIndexes []int, tensors [][]tensor.Tensor) error {
	if err := checkDuplicates(model, fileIndexes, tensors); err != nil {
		return err
	}
	var loaded []tensor.Tensor
	for _, index := range fileIndexes {
		loaded = append(loaded, tensors[index]...)
	}
	err := checkLayers(loaded)
	if err == nil && listsEveryTensor(model, fileIndexes, tensors) {
		err = checkArchitecture(model, directory, loaded)
	}
	if err != nil {
		return fmt.Errorf("%q: %w", model.Files()[fileIndexes[0]].Path, err)
	}
	return nil
}

// listsEveryTensor is false for PyTorch files, whose names may be incomplete, and for the files of one rank.
func listsEveryTensor(model manifest.ModelReader, fileIndexes []int, tensors [][]tensor.Tensor) bool {
	return len(fileIndexes) > 0 && !slices.ContainsFunc(fileIndexes, func(index int) bool {
		name := path.Base(model.Files()[index].Path)
		return tensors[index] == nil || path.Ext(name) != ".safetensors" || rankPattern.MatchString(name)
	})
}
