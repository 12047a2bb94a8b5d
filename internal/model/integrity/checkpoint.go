package integrity

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/gulmora/gulmora/internal/model/manifest"
	"github.com/gulmora/gulmora/internal/model/tensor"
)

// CheckCheckpoint returns the defects, but no suspicions, of the files that an engine loads from directory. It
// is for versions that were pushed before a check existed, and passes a directory without such files.
func CheckCheckpoint(model manifest.ModelReader, directory string) error {
	fileIndexes, err := listLoadedFiles(model, groupByDirectory(model)[directory])
	if err != nil {
		return err
	}
	tensors := make([][]tensor.Tensor, len(model.Files()))
	defects := checkEachFile(model, func(index int, reader manifest.FileReader) (err error) {
		if slices.Contains(fileIndexes, index) {
			tensors[index], err = checkFile(model.Files()[index], reader)
		}
		return err
	})
	if len(defects) > 0 {
		return joinProblems(defects)
	}
	return checkDuplicates(model, fileIndexes, tensors)
}

// inspectCheckpoints checks the top level and each directory with a config.json. tensors has the result of checkFile for each file.
func inspectCheckpoints(model manifest.ModelReader, tensors [][]tensor.Tensor) (defects, suspicions []error) {
	directories := groupByDirectory(model)
	hasWeights := findDirectoriesWithWeights(model, directories, tensors)
	// A subdirectory with the top level's architecture is another format of that model, whose weights a download may omit.
	topConfig, _ := readConfig(model, directories["."]) // The loop reports the error.
	isOmittedFormat := func(name string) bool { return hasWeights["."] && name == topConfig.getArchitecture() }
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		files := directories[directory]
		if _, hasConfig := files[configFileName]; !hasConfig && directory != "." {
			continue
		}
		fileIndexes, err := listLoadedFiles(model, files)
		config, configErr := readConfig(model, files)
		if err = cmp.Or(err, configErr, checkDuplicates(model, fileIndexes, tensors)); err != nil {
			defects = append(defects, err)
		} else if name := config.getArchitecture(); name != "" && !hasWeights[directory] {
			if !isOmittedFormat(name) {
				suspicions = append(suspicions, fmt.Errorf("%q names the architecture %q, but no file beside it has weights: wait until the checkpoint is written",
					path.Join(directory, configFileName), name))
			}
		} else if err := checkTensorNames(model, config, fileIndexes, tensors); err != nil {
			suspicions = append(suspicions, fmt.Errorf("%q: %w", model.Files()[fileIndexes[0]].Path, err))
		}
	}
	return defects, suspicions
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

// checkTensorNames guesses which tensors the files with fileIndexes lack.
func checkTensorNames(model manifest.ModelReader, config modelConfig, fileIndexes []int, tensors [][]tensor.Tensor) error {
	var loaded []tensor.Tensor
	for _, index := range fileIndexes {
		loaded = append(loaded, tensors[index]...)
	}
	modules := listLayerModules(loaded)
	err := cmp.Or(checkLayers(modules), checkExperts(modules), checkScales(modules))
	if err == nil && listsEveryTensor(model, fileIndexes, tensors) {
		err = checkArchitecture(config, loaded)
	}
	return err
}

// listsEveryTensor is false for PyTorch files, whose names may be incomplete, and for the files of one rank.
func listsEveryTensor(model manifest.ModelReader, fileIndexes []int, tensors [][]tensor.Tensor) bool {
	return len(fileIndexes) > 0 && !slices.ContainsFunc(fileIndexes, func(index int) bool {
		name := path.Base(model.Files()[index].Path)
		return tensors[index] == nil || path.Ext(name) != ".safetensors" || rankPattern.MatchString(name)
	})
}
